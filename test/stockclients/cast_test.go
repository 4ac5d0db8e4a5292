package stockclients

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common"
)

func newAddress() (address common.Address) {
	_, _ = rand.Read(address[:]) // It never fails.
	return address
}

func (r *clientRun) callCast(ctx context.Context, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, "node_modules/.bin/cast", arguments...)
	command.Env = append(os.Environ(), "ETH_RPC_URL="+r.rpcURL)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	// The npm package's launcher exits with 0 whatever the status of cast.
	if err == nil && strings.Contains(errorOutput.String(), "Error:") {
		err = errors.New("printed an error")
	}
	if err != nil {
		return "", fmt.Errorf("cast %s: %w: %s", arguments[0], err, errorOutput.String())
	}
	return strings.TrimSpace(string(output)), nil
}

func (r *clientRun) runCast(ctx context.Context) error {
	to := newAddress().Hex()
	send := []string{"send", "--private-key", r.formatPrivateKey(r.wallet), "--value", "1", to}
	var hash string
	paymentCount := 0
	for ; r.isPaying(); paymentCount++ {
		var err error
		if hash, err = r.callCast(ctx, append(send, "--async")...); err != nil {
			return err
		}
		// cast takes its nonce from the latest block, so it waits for each receipt.
		if _, err := r.callCast(ctx, "receipt", hash, "status"); err != nil {
			return err
		}
		r.reportPayment()
	}
	for _, step := range []struct {
		arguments []string
		expected  string
	}{
		{[]string{"receipt", hash, "status"}, "true"},
		{[]string{"tx", hash, "to"}, to},
		{[]string{"balance", to}, strconv.Itoa(paymentCount)},
		{[]string{"block", "latest", "--full"}, r.genesis.FeeAccount.Hex()},
		{[]string{"base-fee"}, strconv.FormatUint(r.genesis.BaseFee, 10)},
	} {
		output, err := r.callCast(ctx, step.arguments...)
		if err != nil {
			return err
		}
		if !strings.Contains(output, step.expected) {
			return fmt.Errorf("cast %v printed %.500q, expected %q", step.arguments, output, step.expected)
		}
	}
	return nil
}
