package readerapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestPaymentsOfSendersAndReceivers(t *testing.T) {
	t.Parallel()
	branch := network.NewBranch()
	gateway := startGateway(t, branch, Limits{})
	reader := gateway.subscribe(t, "/", "payments", options{"addresses": getAddresses(1, 2)})
	payments := branch.AddTransfers(
		chainfixture.Transfer{Sender: 0, Receiver: 1, Value: 7}, chainfixture.Transfer{Sender: 3, Receiver: 4},
		chainfixture.Transfer{Sender: 2, Receiver: 5}, chainfixture.Transfer{Sender: 1, Receiver: 2},
	).Payments()
	gateway.publishAll(branch)
	first := reader.readEvent()
	assert.Equal(t, "payment 1/0 preconfirmed", first.String())
	assert.Equal(t, []any{payments[0].Hash, payments[0].Sender, payments[0].To, "0x7"}, []any{first.Hash, first.From, first.To, first.Value.String()})
	reader.expect("payment 1/2 preconfirmed", "payment 1/3 preconfirmed")

	other := startGateway(t, branch, Limits{})
	resumed := other.subscribe(t, "/", "payments", options{"addresses": getAddresses(1, 2), "cursor": first.Cursor})
	resumed.expect("payment 1/2 preconfirmed", "payment 1/3 preconfirmed")

	branch.Seal()
	gateway.publishAll(branch)
	reader.expect("payment 1/0 final")
	// The other gateway does not hold the seal yet, and must not repeat a preconfirmation.
	resumed = other.subscribe(t, "/", "payments", options{"addresses": getAddresses(1, 2), "cursor": reader.cursor})
	resumed.expectHeartbeats(1)
	other.publishAll(branch)
	for _, reader := range []*testReader{reader, resumed} {
		reader.expect("payment 1/2 final", "payment 1/3 final")
		reader.expectHeartbeats(1)
	}
}

func TestPaymentVoids(t *testing.T) {
	t.Parallel()
	abandoned := network.NewBranch()
	solo := abandoned.Fork(addBatch(abandoned, 1, 1))
	lost := addBatch(abandoned, 3, 1).Payments()
	witness := startGateway(t, abandoned, Limits{})
	live := witness.subscribe(t, "/", "payments", options{"addresses": getAddresses(1), "fromBlock": 1})
	live.expect("payment 1/0 preconfirmed", "payment 1/1 preconfirmed", "payment 1/2 preconfirmed", "payment 1/3 preconfirmed")
	beforeVoid := options{"addresses": getAddresses(1), "cursor": live.cursor}

	// The solo producer happens to honor index 1. The other two payments move to block 2.
	solo.OpenSoloEpoch()
	solo.AddPayments(&lost[0])
	solo.Seal()
	witness.publishAll(solo)
	live.expect("payment 1/3 void")
	betweenVoids := options{"addresses": getAddresses(1), "cursor": live.cursor}
	live.expect("payment 1/2 void")

	solo.OpenQuorumEpoch()
	solo.AddNotices(chain.Notice{Hash: lost[1].Hash, Voided: chain.Slot{Block: 1, Index: 2}}, chain.Notice{Hash: lost[2].Hash, Voided: chain.Slot{Block: 1, Index: 3}})
	solo.AddPayments(&lost[1], &lost[2])
	solo.Seal()
	witness.publishAll(solo)
	finals := []string{"payment 1/0 final", "payment 1/1 final", "payment 2/0 final", "payment 2/1 final"}
	live.expect(finals...)
	witness.subscribe(t, "/", "payments", betweenVoids).expect(append([]string{"payment 1/2 void"}, finals...)...)

	restarted := startGateway(t, solo, Limits{})
	restarted.subscribe(t, "/", "payments", beforeVoid).expect(append([]string{"payment 1/3 void", "payment 1/2 void", "void 1/1"}, finals...)...)
}

func TestPaymentVoidsOnAGatewayThatWasBehindTheReader(t *testing.T) {
	t.Parallel()
	abandoned := network.NewBranch()
	solo := abandoned.Fork(abandoned.Head())
	addBatch(abandoned, 1, 1)
	behind := startGateway(t, abandoned, Limits{})
	start := options{"addresses": getAddresses(1), "fromBlock": 1}
	observer := behind.subscribe(t, "/", "payments", start)
	observer.expect("payment 1/0 preconfirmed")
	last := addBatch(abandoned, 1, 1)
	reader := startGateway(t, abandoned, Limits{}).subscribe(t, "/", "payments", start)
	reader.expect("payment 1/0 preconfirmed", "payment 1/1 preconfirmed")

	solo.OpenSoloEpoch()
	behind.Publish(solo, solo.Seal(), last)
	observer.expect("payment 1/0 void")
	behind.subscribe(t, "/", "payments", options{"addresses": getAddresses(1), "cursor": reader.cursor}).expect("payment 1/1 void", "payment 1/0 void")
}

func TestCursorBetweenVoidsOnAGatewayWithAnEarlierFork(t *testing.T) {
	t.Parallel()
	abandoned := network.NewBranch()
	early := abandoned.Fork(abandoned.Head())
	late := abandoned.Fork(addBatch(abandoned, 1, 1))
	addBatch(abandoned, 1, 1)
	first, second := startGateway(t, abandoned, Limits{}), startGateway(t, abandoned, Limits{})
	start := options{"addresses": getAddresses(1), "fromBlock": 1}
	reader := first.subscribe(t, "/", "payments", start)
	reader.expect("payment 1/0 preconfirmed", "payment 1/1 preconfirmed")
	second.subscribe(t, "/", "payments", start).expect("payment 1/0 preconfirmed")
	for gateway, branch := range map[*testGateway]*chainfixture.Branch{first: late, second: early} {
		branch.OpenSoloEpoch()
		branch.Seal()
		gateway.publishAll(branch)
	}
	reader.expect("payment 1/1 void")
	second.subscribe(t, "/", "payments", options{"addresses": getAddresses(1), "cursor": reader.cursor}).expect("payment 1/0 void")
}

func TestPaymentThatOnlyAProvisionalBlockHonorsIsVoidedWithIt(t *testing.T) {
	t.Parallel()
	abandoned := network.NewBranch()
	honoring, winner := abandoned.Fork(abandoned.Head()), abandoned.Fork(abandoned.Head())
	payments := addBatch(abandoned, 2, 1).Payments()
	gateway := startGateway(t, abandoned, Limits{})
	reader := gateway.subscribe(t, "/", "payments", options{"addresses": getAddresses(1), "fromBlock": 1})
	reader.expect("payment 1/0 preconfirmed", "payment 1/1 preconfirmed")

	honoring.OpenSoloEpoch()
	honoring.AddPayments(&payments[0])
	honoring.Seal()
	gateway.publishAll(honoring)
	reader.expect("payment 1/1 void")
	reader.expectHeartbeats(1)

	winner.OpenQuorumEpoch()
	winner.Seal()
	gateway.publishAll(winner)
	reader.expect("payment 1/0 void")
}

func TestAddressLimitIsReleasedByUnsubscribe(t *testing.T) {
	t.Parallel()
	limits := DefaultLimits()
	limits.MaxAddresses = 3
	gateway := startGateway(t, network.NewBranch(), limits)
	reader := gateway.subscribe(t, "/", "payments", options{"addresses": getAddresses(1, 2)})
	_, refusal := gateway.trySubscribe(t, "/", "payments", options{"addresses": getAddresses(3, 4)})
	require.NotNil(t, refusal)
	assert.Equal(t, jsonrpc.CodeUnavailable, refusal.Code)

	require.NoError(t, reader.socket.WriteJSON(options{"jsonrpc": "2.0", "id": 2, "method": "zanzibar_unsubscribe", "params": []string{reader.id}}))
	require.Eventually(t, func() bool { return gateway.service.addresses.GetUsed() == 0 }, testTimeout, heartbeatStep)
	gateway.subscribe(t, "/", "payments", options{"addresses": getAddresses(3, 4)})
}

func TestCertificateThatArrivesWithTheSealPrecedesTheFinalEvents(t *testing.T) {
	t.Parallel()
	for isPreconfirming, expected := range map[bool][]string{true: {"payment 1/1 preconfirmed"}, false: nil} {
		branch := network.NewBranch()
		addBatch(branch, 1, 1)
		gateway := startGateway(t, branch, Limits{})
		reader := gateway.subscribe(t, "/", "payments", options{"addresses": getAddresses(1), "fromBlock": 1})
		reader.expect("payment 1/0 preconfirmed")
		addBatch(branch, 1, 1)
		addBatch(branch, 1, 1)
		branch.Seal()
		gateway.SetFreshness(chainview.Freshness{Final: true, Provisional: true, Preconfirming: isPreconfirming})
		gateway.PublishCertified(branch, 2)
		reader.expect(append(expected, "payment 1/0 final", "payment 1/1 final", "payment 1/2 final")...)
	}
}

func TestPreconfirmationsOfABusyReceiverPassItsFinalEvents(t *testing.T) {
	t.Parallel()
	const paymentCount = 4 * finalSliceCount
	limits := DefaultLimits()
	limits.LiveQueueBytes = 512 << 10
	branch := network.NewBranch()
	gateway := startGateway(t, branch, limits)
	reader := gateway.subscribe(t, "/", "payments", options{"addresses": getAddresses(1)})
	reader.expectHeartbeats(2)
	for range 8 {
		addBatch(branch, paymentCount/8, 1)
	}
	branch.Seal()
	addBatch(branch, 1, 1)
	gateway.publishAll(branch)

	finalCount := 0
	for next := reader.readEvent().String(); next != "payment 2/0 preconfirmed"; next = reader.readEvent().String() {
		require.Equal(t, fmt.Sprintf("payment 1/%d final", finalCount), next)
		finalCount++
	}
	require.Less(t, finalCount, paymentCount)

	// The cursor names both the part of block 1 and the preconfirmation.
	other := startGateway(t, branch, Limits{})
	resumed := other.subscribe(t, "/", "payments", options{"addresses": getAddresses(1), "cursor": reader.cursor})
	addBatch(branch, 1, 1)
	for _, reader := range []*testReader{reader, resumed} {
		for index := finalCount; index < paymentCount; index++ {
			reader.expect(fmt.Sprintf("payment 1/%d final", index))
		}
	}
	gateway.publishAll(branch)
	other.publishAll(branch)
	reader.expect("payment 2/1 preconfirmed")
	resumed.expect("payment 2/1 preconfirmed")
}

func TestPaymentWithOtherTransfersAtItsSlotIsVoid(t *testing.T) {
	t.Parallel()
	abandoned := network.NewBranch()
	solo := abandoned.Fork(abandoned.Head())
	lost := abandoned.AddSplit(0, 0, chainfixture.Transfer{Receiver: 1, Value: 50}).Payments()[0]
	witness, lateWitness := startGateway(t, abandoned, Limits{}), startGateway(t, abandoned, Limits{})
	start := options{"addresses": getAddresses(1), "fromBlock": 1}
	live, late := witness.subscribe(t, "/", "payments", start), lateWitness.subscribe(t, "/", "payments", start)
	live.expect("payment 1/0 preconfirmed")
	late.expect("payment 1/0 preconfirmed")
	beforeVoid := options{"addresses": getAddresses(1), "cursor": live.cursor}

	solo.OpenSoloEpoch()
	require.Equal(t, lost.Hash, solo.AddSplit(0, 0, chainfixture.Transfer{Receiver: 1, Value: 40}).Payments()[0].Hash)
	solo.Seal()
	witness.publishAll(solo)
	live.expect("payment 1/0 void")

	solo.OpenQuorumEpoch()
	solo.AddNotices(chain.Notice{Hash: lost.Hash, Voided: chain.Slot{Block: 1}})
	solo.Seal()
	witness.publishAll(solo)
	live.expect("payment 1/0 final")
	lateWitness.publishAll(solo)
	late.expect("payment 1/0 void", "payment 1/0 final")
	restarted := startGateway(t, solo, Limits{})
	restarted.subscribe(t, "/", "payments", beforeVoid).expect("payment 1/0 void", "void 1/0", "payment 1/0 final")
}
