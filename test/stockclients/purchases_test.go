package stockclients

import (
	"context"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runNode runs a script to its end, and returns its output.
func runNode(t *testing.T, arguments ...string) string {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, "node", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func (c *cluster) testSeparatePurchases(t *testing.T) {
	ethersKey, viemKey := c.formatPrivateKey(c.takeWallet()), c.formatPrivateKey(c.takeWallet())
	t.Log(runNode(t, "build/purchases.js", c.rpcURL, ethersKey, viemKey))
}

// testCopiesAtAllGateways sends each payment to all nodes at the same moment.
func (c *cluster) testCopiesAtAllGateways(t *testing.T) {
	// A node may date a payment's arrival up to arrivalResolution too early.
	const paymentCount, arrivalResolution = 50, 50 * time.Millisecond
	var nodes []endpoint
	for _, address := range append(c.ListRPCURLs("gateway"), c.ListRPCURLs("producer")...) {
		nodes = append(nodes, dialEndpoint(t, address))
	}
	wallet := c.takeWallet()
	var payment signedPayment
	for nonce := range uint64(paymentCount) {
		payment = c.signPayment(wallet, nonce, nil)
		codes := make([]int, len(nodes))
		var group sync.WaitGroup
		startTime := time.Now()
		for index, node := range nodes {
			group.Go(func() {
				_, err := node.tryCall("eth_sendRawTransaction", payment.raw)
				codes[index] = getErrorCode(err)
			})
		}
		group.Wait()
		countByCode := map[int]int{}
		for _, code := range codes {
			countByCode[code]++
		}
		if time.Since(startTime) >= repeatWindow-arrivalResolution && countByCode[0] > 1 {
			// A stall may have delayed a copy past the window, where the hash is the documented answer.
			require.Equal(t, len(nodes), countByCode[0]+countByCode[-32002], "nonce %d: %v", nonce, countByCode)
			continue
		}
		require.Equal(t, map[int]int{0: 1, -32002: len(nodes) - 1}, countByCode, "nonce %d", nonce)
	}
	for _, node := range nodes {
		require.True(t, node.call("eth_sendRawTransactionSync", payment.raw).Get("duplicate").Bool())
	}
	// Each node has answered for the payment, so its window has begun.
	time.Sleep(repeatWindow)
	for _, node := range nodes {
		require.Equal(t, payment.hash.Hex(), node.call("eth_sendRawTransaction", payment.raw).Str)
	}
}
