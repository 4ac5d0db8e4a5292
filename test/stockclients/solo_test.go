package stockclients

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
)

// soloWaitBlockCount is the number of provisional blocks for which every client waits before the quorum returns.
const soloWaitBlockCount = 2

// acceptAndPauseProducers returns payments that were accepted in the block that was open when two producers were paused.
func (c *cluster) acceptAndPauseProducers(t *testing.T, paymentCount int) []signedPayment {
	survivor := dialEndpoint(t, c.GetNode("producer-2").RPCURL)
	for deadline := time.Now().Add(stepTimeout); time.Now().Before(deadline); c.WaitUntilPreconfirming() {
		c.payUntilFinal(survivor)
		payments := make([]signedPayment, paymentCount)
		for index := range payments {
			payments[index] = c.signPayment(c.takeWallet(), 0, nil)
			survivor.call(send, payments[index].raw)
		}
		// A pending read has passed a barrier, so that gateway knows that they are accepted.
		for _, address := range c.ListRPCURLs("gateway") {
			dialEndpoint(t, address).call("eth_getBalance", c.genesis.FeeAccount, "pending")
		}
		c.Fault("pause", "producer-0,producer-1")
		isSealed := func(status gjson.Result, _ error) bool {
			return status.Get("status").Str == "provisional" || status.Get("status").Str == "final"
		}
		isProvisional := true
		for _, address := range append(c.ListRPCURLs("gateway"), c.GetNode("producer-2").RPCURL) {
			isProvisional = isProvisional && dialEndpoint(t, address).waitUntil(isSealed, getStatus, payments[0].hash).Get("status").Str == "provisional"
		}
		if isProvisional {
			return payments
		}
		// The block became final before the pause.
		c.Fault("resume", "producer-0,producer-1")
	}
	require.FailNow(t, "no attempt paused the producers within one block")
	return nil
}

// testClientsWithOneProducerLeft sends accepted payments again while two producers are paused, and waits for them. No client may report a failure.
// New payments are refused meanwhile, and never execute.
func (c *cluster) testClientsWithOneProducerLeft(t *testing.T) {
	payments, node := c.acceptAndPauseProducers(t, 5), dialEndpoint(t, c.rpcURL)
	// Every node has held the payments since before this time, so the clients' sends are no repeats within the window.
	repeatWindowEnd := time.After(repeatWindow)
	refused := c.sendRefusedPayments(t)
	<-repeatWindowEnd
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()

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
	// A node that had kept a refused payment would have forwarded it before a later one.
	for _, address := range c.ListRPCURLs("gateway") {
		gateway := dialEndpoint(t, address)
		gateway.call(sendSync, c.signPayment(c.takeWallet(), 0, nil).raw, 30_000)
	}
	c.payUntilFinal(node)
	for _, payment := range refused {
		status := node.waitUntil(func(_ gjson.Result, err error) bool { return err == nil }, getStatus, payment.hash)
		require.Equal(t, "unknown", status.Get("status").Str)
	}
}

// sendRefusedPayments sends a new payment with each client, and requires -32005. cast reports it after 8 retries.
func (c *cluster) sendRefusedPayments(t *testing.T) []signedPayment {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	payments := make([]signedPayment, 4)
	for index := range payments {
		payments[index] = c.signPayment(c.takeWallet(), 0, nil)
	}
	var clients sync.WaitGroup
	defer clients.Wait()
	clients.Go(func() {
		output, err := exec.CommandContext(ctx, "node", "build/refused.js", c.rpcURL, payments[0].raw.String(), payments[1].raw.String()).CombinedOutput()
		assert.NoError(t, err, "%s", output)
	})
	clients.Go(func() {
		_, err := (&clientRun{cluster: c}).callCast(ctx, "publish", "--async", payments[2].raw.String())
		assert.ErrorContains(t, err, "-32005")
	})
	err := sendAndWaitWithEthclient(ctx, ethclient.NewClient(dialEndpoint(t, c.rpcURL).client), payments[3])
	assert.Equal(t, jsonrpc.CodeUnavailable, getErrorCode(err), err)
	assert.ErrorContains(t, err, "/provisional")
	return payments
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
