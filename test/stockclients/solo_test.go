package stockclients

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"
)

// soloWaitBlockCount is the number of provisional blocks for which every client waits before the quorum returns.
const soloWaitBlockCount = 2

// testClientsWithOneProducerLeft sends payments right after two producers are paused. No client may report a failure.
func (c *cluster) testClientsWithOneProducerLeft(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	payments := make([]signedPayment, 5)
	for index := range payments {
		payments[index] = c.signPayment(c.takeWallet(), 0, nil)
	}
	node := dialEndpoint(t, c.rpcURL)
	c.Fault("pause", "producer-0,producer-1")

	var group errgroup.Group
	script := exec.CommandContext(ctx, "node", "build/solo.js", c.rpcURL, payments[0].raw.String(), payments[1].raw.String(), payments[2].raw.String())
	var scriptErrors bytes.Buffer
	script.Stderr = &scriptErrors
	scriptOutput, err := script.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, script.Start())
	group.Go(func() error { return sendAndWaitWithEthclient(ctx, ethclient.NewClient(node.client), payments[3]) })
	group.Go(func() error {
		output, err := (&clientRun{cluster: c}).callCast(ctx, "publish", payments[4].raw.String())
		if err == nil && !strings.Contains(output, `"status":"0x1"`) {
			return fmt.Errorf("cast publish printed %.500q, expected a receipt with status 1", output)
		}
		return err
	})

	// The script prints a line when it waits, or ends if it has failed.
	if bufio.NewScanner(scriptOutput).Scan() {
		for _, payment := range payments {
			node.waitUntil(func(status gjson.Result, _ error) bool { return status.Get("status").Str == "provisional" }, getStatus, payment.hash)
		}
		provisional := dialEndpoint(t, c.rpcURL+"/provisional")
		height := hexutil.MustDecodeUint64(provisional.call("eth_blockNumber").Str)
		provisional.waitUntil(func(block gjson.Result, _ error) bool { return block.IsObject() },
			"eth_getBlockByNumber", hexutil.Uint64(height+soloWaitBlockCount), false)
	}
	c.Fault("resume", "producer-0,producer-1")
	err = script.Wait()
	require.NoError(t, err, scriptErrors.String())
	require.NoError(t, group.Wait())
	c.WaitUntilPreconfirming()
}

func sendAndWaitWithEthclient(ctx context.Context, client *ethclient.Client, payment signedPayment) error {
	var transaction types.Transaction
	if err := transaction.UnmarshalBinary(payment.raw); err != nil {
		return err
	}
	if err := client.SendTransaction(ctx, &transaction); err != nil {
		return fmt.Errorf("ethclient: %w", err)
	}
	if _, isPending, err := client.TransactionByHash(ctx, payment.hash); err != nil || !isPending {
		return fmt.Errorf("ethclient: TransactionByHash returned isPending %t, expected true, and error: %w", isPending, err)
	}
	for {
		if _, err := client.TransactionReceipt(ctx, payment.hash); !errors.Is(err, ethereum.NotFound) {
			return err
		}
		time.Sleep(pollInterval)
	}
}
