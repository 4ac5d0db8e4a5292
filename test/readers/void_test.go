package readers

import (
	"os"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
)

// TestVoid makes one producer miss a preconfirmed payment and then seal alone.
func TestVoid(t *testing.T) {
	for range 3 {
		isFaultInTime := true
		t.Run("attempt", func(t *testing.T) {
			testVoid(t, func() {
				isFaultInTime = false
				t.Skip("the block was sealed before the fault took effect")
			})
		})
		if isFaultInTime {
			return
		}
	}
	t.Fatal("no attempt applied the fault within one block")
}

type heights struct{ SealedHeight, FinalHeight hexutil.Uint64 }

func getHeights(t *testing.T, connection *client.Client) (node heights) {
	require.NoError(t, connection.Call(newContext(t), &node, "zanzibar_getStatus"))
	return node
}

// testVoid calls abandonAttempt, which does not return, if the machine was too slow to cause a void.
func testVoid(t *testing.T, abandonAttempt func()) {
	cluster := startDevnet(t, true)
	urls := cluster.ListRPCURLs("gateway")
	connection := newClient(t, urls[0])
	wallet := newWallet(t, connection, 0)
	sequence := record(t, connection.FollowSequence(newContext(t), client.FollowOptions{FromBlock: 1}))
	payments := record(t, connection.FollowPayments(newContext(t), []common.Address{merchant}, client.FollowOptions{}))
	genesisJSON, err := os.ReadFile(cluster.ReadManifest().GenesisFile)
	require.NoError(t, err)
	verifier, err := client.NewVerifier(genesisJSON)
	require.NoError(t, err)

	// The survivor must hold a seal but not the payment that follows it, and the block must stay open.
	const survivor, others = "producer-2", "producer-0,producer-1"
	genesis := cluster.ReadGenesis()
	cluster.Fault("kill", "gateway-2")
	height := uint64(getHeights(t, connection).FinalHeight) + 1
	getTurnOwner := func(block uint64) uint8 { return genesis.Members().GetTurnOwner(block, genesis.TurnLength) }
	for getTurnOwner(height) == 2 || getTurnOwner(height+1) != getTurnOwner(height) {
		height++
	}
	sequence.waitForEvent(t, matchSeal(height))
	cluster.Fault("cut", survivor, others+",gateways")
	receipt := pay(t, wallet, merchant)
	if receipt.Confirmation != client.StatusPreconfirmed || receipt.BlockNumber != height+1 {
		abandonAttempt()
	}
	_, preconfirmation, err := connection.VerifyPayment(newContext(t), verifier, receipt.Hash)
	require.NoError(t, err)
	paymentCursor := getLast(payments.waitForEvent(t, matchPayment(receipt.Hash, client.StatusPreconfirmed))).Cursor
	sequenceCursor := getLast(sequence.waitForEvent(t, func(event client.Event) bool { return event.Batch != nil })).Cursor
	cluster.Fault("kill", others+",brokers")
	if uint64(getHeights(t, connection).FinalHeight) != height {
		abandonAttempt()
	}

	survivorClient := newClient(t, cluster.GetNode(survivor).RPCURL)
	require.Eventually(t, func() bool { return uint64(getHeights(t, survivorClient).SealedHeight) >= receipt.BlockNumber+2 }, testTimeout, pollInterval)
	cluster.Fault("heal")
	isVoid := func(event client.Event) bool { return event.Void != nil }
	assert.Equal(t, receipt.Position, *getLast(sequence.waitForEvent(t, isVoid)).Void)
	assert.Equal(t, receipt.Position, getLast(payments.waitForEvent(t, matchPayment(receipt.Hash, client.StatusVoid))).Payment.Position)
	outcome, err := connection.GetOutcome(newContext(t), preconfirmation)
	require.NoError(t, err)
	assert.Equal(t, client.OutcomeProvisionallyVoided, outcome)

	cluster.Fault("start", others+",brokers")
	final := getLast(payments.waitForEvent(t, matchPayment(receipt.Hash, client.StatusFinal))).Payment
	assert.Greater(t, final.BlockNumber, receipt.BlockNumber)
	assert.Equal(t, map[client.Position]common.Hash{final.Position: receipt.Hash},
		listSequence(t, sequence.waitForEvent(t, matchSeal(final.BlockNumber)), client.Position{BlockNumber: 1}))
	outcome, err = connection.GetOutcome(newContext(t), preconfirmation)
	require.NoError(t, err)
	assert.Equal(t, client.OutcomeVoided, outcome)

	// This gateway was down throughout, and never saw the abandoned batch.
	cluster.Fault("start", "gateway-2")
	restarted := newClient(t, urls[2])
	require.Eventually(t, func() bool {
		status, err := restarted.GetPaymentStatus(newContext(t), receipt.Hash)
		return err == nil && len(status.Voided) > 0
	}, testTimeout, pollInterval)
	resumed := record(t, restarted.FollowSequence(newContext(t), client.FollowOptions{Cursor: sequenceCursor}))
	assert.Equal(t, receipt.Position, *getLast(resumed.waitForEvent(t, isVoid)).Void)
	resumed = record(t, restarted.FollowPayments(newContext(t), []common.Address{merchant}, client.FollowOptions{Cursor: paymentCursor}))
	assert.True(t, slices.ContainsFunc(resumed.waitForEvent(t, matchPayment(receipt.Hash, client.StatusFinal)), matchPayment(receipt.Hash, client.StatusVoid)))

	output, err := cluster.Run("verify", "--dir", cluster.Directory)
	require.NoError(t, err, output)
	assert.Regexp(t, `with 1 payments and [1-9]\d* void marks`, output)
}
