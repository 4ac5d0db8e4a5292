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
	nodes, wallet := c.dialAllNodes(t), c.takeWallet()
	var payment signedPayment
	// Another payment replaces each stalled one, so a node that is always slow cannot pass.
	checkedCount, stalledCount := 0, 0
	for nonce := uint64(0); checkedCount < paymentCount; nonce++ {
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
			stalledCount++
			require.Less(t, stalledCount, paymentCount, "payments with several successes")
			continue
		}
		require.Equal(t, map[int]int{0: 1, -32002: len(nodes) - 1}, countByCode, "nonce %d", nonce)
		checkedCount++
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
