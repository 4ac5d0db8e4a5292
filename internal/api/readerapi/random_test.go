package readerapi

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// revision is one state of the cluster's chain.
type revision struct {
	branch *chainfixture.Branch
	last   *chain.Entry
}

// generateRevisions returns a history with takeovers, voided preconfirmations and abandoned
// provisional blocks. It ends with a final seal.
func generateRevisions(random *rand.Rand) []revision {
	var revisions []revision
	branch := network.NewBranch()
	record := func() { revisions = append(revisions, revision{branch, branch.Head()}) }
	openNewEpoch := func() { branch.OpenEpoch(uint64(2 + len(revisions))) }
	addTransfers := func() {
		transfers := make([]chainfixture.Transfer, 1+random.IntN(3))
		for index := range transfers {
			transfers[index] = chainfixture.Transfer{Sender: random.Uint64N(4), Receiver: random.Uint64N(4), Value: random.Int64N(1 << 30)}
		}
		branch.AddTransfers(transfers...)
	}
	forkWithinTail := func() {
		tail := branch.Entries[branch.BuildView(branch.Head()).Final.Sequence:]
		branch = branch.Fork(tail[random.IntN(len(tail))])
	}
	for range 50 {
		switch choice := random.IntN(12); {
		case choice < 8:
			addTransfers()
		case choice < 10:
			branch.Seal()
		case choice < 11:
			openNewEpoch()
		default:
			forkWithinTail()
			branch.OpenSoloEpoch()
			for range 1 + random.IntN(3) {
				addTransfers()
				branch.Seal()
				record()
			}
			if random.IntN(2) == 0 {
				forkWithinTail()
			}
			openNewEpoch()
			branch.Seal()
		}
		record()
	}
	// A gateway that never saw an abandoned block knows of the fork only once it has reached that height.
	for range 3 {
		branch.AddTransfers(chainfixture.Transfer{Receiver: 1})
		branch.Seal()
	}
	record()
	return revisions
}

// placedPayment is a payment at a slot.
type placedPayment struct {
	slot chain.Slot
	hash common.Hash
}

func listFinalPayments(branch *chainfixture.Branch, isSelected func(*chain.Payment) bool) (payments []placedPayment) {
	for _, block := range branch.Blocks {
		for index, payment := range block.Payments() {
			if isSelected(payment) {
				payments = append(payments, placedPayment{chain.Slot{Block: block.Number(), Index: index}, payment.Hash})
			}
		}
	}
	return payments
}

func discardFrom(payments []placedPayment, slot chain.Slot) []placedPayment {
	return slices.DeleteFunc(payments, func(payment placedPayment) bool { return payment.slot.Compare(slot) >= 0 })
}

// sequenceModel is a reader that requires each event to continue exactly where the last one ended.
type sequenceModel struct {
	payments    []placedPayment
	next        chain.Slot
	finalHeight uint64
}

func (m *sequenceModel) apply(t *testing.T, received testEvent, final *chainfixture.Branch) (isDone bool) {
	slot := chain.Slot{Block: uint64(received.BlockNumber), Index: uint32(received.FirstIndex)}
	switch received.Type {
	case "batch":
		require.Equal(t, m.next, slot, "%v", received)
		for _, raw := range received.Transactions {
			m.payments = append(m.payments, placedPayment{m.next, crypto.Keccak256Hash(raw)})
			m.next.Index++
		}
	case "void":
		require.True(t, slot.Compare(m.next) < 0 && slot.Block > m.finalHeight, "%v at %v", received, m.next)
		m.payments, m.next = discardFrom(m.payments, slot), slot
	case "seal":
		if received.Confirmation == "final" {
			m.finalHeight++
			require.Equal(t, final.Blocks[m.finalHeight].SealEntry().Seal().BlockHash, received.BlockHash)
		}
		if received.Confirmation != "final" || slot.Block >= m.next.Block {
			require.Equal(t, m.next, chain.Slot{Block: slot.Block, Index: uint32(received.TransactionCount)})
			m.next = chain.Slot{Block: slot.Block + 1}
		}
	}
	if isDone = m.finalHeight == final.Head().Block; isDone {
		require.Equal(t, listFinalPayments(final, func(*chain.Payment) bool { return true }), m.payments)
	}
	return isDone
}

// paymentsModel is a merchant that requires one final event for each payment, in order, and a void
// or a final event for each earlier promise.
type paymentsModel struct {
	promised, expected []placedPayment
}

func (m *paymentsModel) apply(t *testing.T, received testEvent, _ *chainfixture.Branch) (isDone bool) {
	payment := placedPayment{chain.Slot{Block: uint64(received.BlockNumber), Index: uint32(received.TransactionIndex)}, received.Hash}
	switch received.Status {
	case "":
		m.promised = discardFrom(m.promised, chain.Slot{Block: payment.slot.Block, Index: uint32(received.FirstIndex)})
	case "void":
		require.Contains(t, m.promised, payment)
		m.promised = slices.DeleteFunc(m.promised, func(other placedPayment) bool { return other == payment })
	case "final":
		require.Equal(t, m.expected[0], payment)
		m.expected, m.promised = m.expected[1:], slices.DeleteFunc(m.promised, func(other placedPayment) bool { return other == payment })
	default:
		require.False(t, payment.slot.Compare(chain.Slot{Block: m.expected[0].slot.Block}) < 0 && slices.Contains(m.expected, payment))
		require.False(t, slices.ContainsFunc(m.promised, func(other placedPayment) bool { return other.slot == payment.slot }), "%v repeats a slot", received)
		m.promised = append(m.promised, payment)
	}
	if isDone = len(m.expected) == 0; isDone {
		require.Empty(t, m.promised)
	}
	return isDone
}

// TestReadersThatSwitchGateways runs readers that resume on a random gateway after random events,
// while each gateway lags and skips views on its own.
func TestReadersThatSwitchGateways(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			revisions := generateRevisions(random)
			final := revisions[len(revisions)-1].branch
			name, path, start := "sequence", []string{"/", "/provisional"}[seed%2], options{"fromBlock": 1}
			if seed%8 >= 4 {
				start["heartbeatMilliseconds"] = maxHeartbeatGap.Milliseconds()
			}
			apply := (&sequenceModel{next: chain.Slot{Block: 1}}).apply
			if seed%4 >= 2 {
				merchant := getAddresses(1)[0]
				name, start["addresses"] = "payments", getAddresses(1)
				apply = (&paymentsModel{expected: listFinalPayments(final, func(payment *chain.Payment) bool {
					return payment.Sender == merchant || payment.To == merchant
				})}).apply
			}

			var gateways []*testGateway
			for gatewayIndex := range uint64(3) {
				gateway := startGateway(t, network.NewBranch(), Limits{})
				gateway.FailBarriers()
				gateways = append(gateways, gateway)
				go func() {
					random := rand.New(rand.NewPCG(seed, 1+gatewayIndex))
					for index, next := range revisions {
						// The random arrival times are the workload: they vary the interleaving with the reader. No assertion depends on them.
						time.Sleep(time.Duration(random.IntN(4000)) * time.Microsecond)
						if random.Uint64N(3) >= gatewayIndex || index == len(revisions)-1 {
							gateway.Publish(next.branch, next.last)
						}
					}
				}()
			}
			reader := gateways[0].subscribe(t, path, name, start)
			for !apply(t, reader.readEvent(), final) {
				if random.IntN(4) == 0 {
					require.NoError(t, reader.socket.Close())
					delete(start, "fromBlock")
					start["cursor"] = reader.cursor
					reader = gateways[random.IntN(len(gateways))].subscribe(t, path, name, start)
				}
			}
		})
	}
}

// TestIdleSubscribersThatShareAFeed keeps subscribers without heartbeats connected while their gateway skips views and
// their queues overflow. A member's own position is then far older than that of the feed.
func TestIdleSubscribersThatShareAFeed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 4))
			revisions := generateRevisions(random)
			final, limits := revisions[len(revisions)-1].branch, DefaultLimits()
			limits.LiveQueueBytes = []int{1, 2000, limits.LiveQueueBytes}[seed%3]
			gateway := startGateway(t, network.NewBranch(), limits)
			gateway.FailBarriers()
			readers := map[common.Address]*testReader{}
			for _, address := range getAddresses(0, 1, 2, 3) {
				readers[address] = gateway.subscribe(t, []string{"/", "/provisional"}[seed%2], "payments", options{
					"addresses": []common.Address{address}, "heartbeatMilliseconds": maxHeartbeatGap.Milliseconds(),
				})
			}
			for index, next := range revisions {
				// The random pauses vary the interleaving with the feed. No assertion depends on them.
				time.Sleep(time.Duration(random.IntN(2000)) * time.Microsecond)
				if random.Uint64N(5) >= seed%5 || index == len(revisions)-1 {
					gateway.Publish(next.branch, next.last)
				}
			}
			for address, reader := range readers {
				model := &paymentsModel{expected: listFinalPayments(final, func(payment *chain.Payment) bool {
					return payment.Sender == address || payment.To == address
				})}
				for len(model.expected) > 0 {
					model.apply(t, reader.readEvent(), final)
				}
			}
		})
	}
}
