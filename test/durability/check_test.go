package durability

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
)

const callsPerBatch = 50

// answer is a result, or else a "pruned" error.
type answer struct {
	result json.RawMessage
	pruned error
}

// callForEach calls method with the hash of each of payments. It repeats only the calls that fail in a way which says nothing.
func (c *cluster) callForEach(name, method string, payments []receipt) []answer {
	c.t.Helper()
	answers := make([]answer, len(payments))
	for first := 0; first < len(payments); first += callsPerBatch {
		c.waitUntil(fmt.Sprintf("%s answers %s", name, method), func() (failure error) {
			var batch []rpc.BatchElem
			var targets []*answer
			for index := first; index < min(first+callsPerBatch, len(payments)); index++ {
				if target := &answers[index]; target.result == nil && target.pruned == nil {
					batch, targets = append(batch, rpc.BatchElem{Method: method, Args: []any{payments[index].TransactionHash}, Result: &target.result}), append(targets, target)
				}
			}
			if err := c.connections[name].BatchCallContext(c.t.Context(), batch); err != nil {
				return err
			}
			for index, call := range batch {
				if rpcError, isRPCError := errors.AsType[rpcFailure](call.Error); isRPCError && rpcError.ErrorCode() == jsonrpc.CodeNotFound {
					targets[index].pruned = call.Error
				} else if call.Error != nil {
					require.True(c.t, isRPCError && rpcError.ErrorCode() == jsonrpc.CodeUnavailable, "%s %v on %s: %v", method, call.Args, name, call.Error)
					failure = fmt.Errorf("%v: %w", call.Args, call.Error)
				}
			}
			return failure
		})
	}
	return answers
}

type rpcFailure interface {
	error
	ErrorCode() int
}

// checkPayments requires that every node gives each of payments its receipt and a valid proof of that position. A node may
// instead say that the payment is pruned, if it names its block and that is below the retention.
func (c *cluster) checkPayments(payments []receipt) (prunedCount int) {
	c.t.Helper()
	genesisJSON, err := os.ReadFile(c.ReadManifest().GenesisFile)
	require.NoError(c.t, err)
	verifier, err := client.NewVerifier(genesisJSON)
	require.NoError(c.t, err)
	var changes []client.ConfigChange
	require.NoError(c.t, json.Unmarshal([]byte(c.listChanges()), &changes))
	require.NoError(c.t, verifier.LearnConfigChanges(changes))
	for _, name := range servingNodes {
		receipts, proofs := c.callForEach(name, "eth_getTransactionReceipt", payments), c.callForEach(name, "zanzibar_getPaymentProof", payments)
		var finalHeight uint64
		for _, producer := range producers {
			finalHeight = max(finalHeight, c.getFinalHeight(producer))
		}
		for index, expected := range payments {
			isPruned := func(given answer) bool {
				if given.pruned == nil {
					return false
				}
				require.True(c.t, c.retentionBlocks > 0 && uint64(expected.BlockNumber)+c.retentionBlocks <= finalHeight, "%s at block %d, for %+v: %v", name, finalHeight, expected, given.pruned)
				require.ErrorContains(c.t, given.pruned, fmt.Sprintf("block %d ", expected.BlockNumber), name)
				return true
			}
			if isPruned(receipts[index]) {
				prunedCount++
			} else {
				var actual receipt
				require.NoError(c.t, json.Unmarshal(receipts[index].result, &actual))
				require.Equal(c.t, expected, actual, "the receipt on %s", name)
			}
			if !isPruned(proofs[index]) {
				var proof *client.PaymentProof
				require.NoError(c.t, json.Unmarshal(proofs[index].result, &proof))
				require.NotNil(c.t, proof, "%s has no proof of %+v", name, expected)
				require.NoError(c.t, verifier.VerifyPaymentProof(proof, expected.TransactionHash), "the proof on %s of %+v", name, expected)
				claim := proof.GetClaim()
				require.Equal(c.t, [2]hexutil.Uint64{expected.BlockNumber, expected.TransactionIndex}, [2]hexutil.Uint64{claim.BlockNumber, claim.TransactionIndex}, "the proof on %s", name)
			}
		}
	}
	return prunedCount
}

// checkAbsent requires that no node has a receipt for any of payments, or says that it is pruned.
func (c *cluster) checkAbsent(payments []receipt) {
	c.t.Helper()
	for _, name := range servingNodes {
		answers := c.callForEach(name, "eth_getTransactionReceipt", payments)
		index := slices.IndexFunc(answers, func(given answer) bool { return string(given.result) != "null" })
		if index >= 0 {
			c.t.Fatalf("%s answers for the lost payment %+v: %s %v", name, payments[index], answers[index].result, answers[index].pruned)
		}
	}
}

// checkBalance requires that on every node the merchant has one unit for each payment, so that no other payment has executed.
func (c *cluster) checkBalance(paymentCount int) {
	c.t.Helper()
	for _, name := range servingNodes {
		var balance hexutil.Uint64
		c.waitUntil(name+" gives the balance", func() error { return c.connections[name].Call(&balance, "eth_getBalance", merchant, "pending") })
		require.EqualValues(c.t, paymentCount, balance, "the merchant's balance on %s", name)
	}
}

func (c *cluster) listChanges() string {
	return c.runCommand("change", "list", "--json", "--dir", c.Directory)
}
