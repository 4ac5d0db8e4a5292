package checker_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	. "github.com/zamora-pay/zanzibar/internal/tools/checker"
)

const (
	blockCount = 40
	second     = time.Second
	// gateway0 is the index of gateway-0 in the nodes of buildHistory.
	gateway0 = 8
)

var (
	network   = chainfixture.NewNetwork(1)
	producers = []string{"producer-0", "producer-1", "producer-2"}
	brokers   = []string{"broker-0", "broker-1", "broker-2", "broker-3", "broker-4"}
	gateways  = []string{"gateway-0", "gateway-1"}
)

// buildHistory returns a correct run. Block n is sealed at n seconds. Payment i is sent at i.5 s
// and preconfirmed by gateway-0 as the only payment of block i+1. Payment 0 has a proof.
func buildHistory(t testing.TB) *History {
	history := &History{Origin: time.Unix(1e9, 0), Genesis: network.Genesis, Duration: blockCount * second, End: blockCount * second}
	for _, name := range slices.Concat(producers, brokers, gateways) {
		role, _, _ := strings.Cut(name, "-")
		history.Nodes = append(history.Nodes, Node{Name: name, Role: role})
	}
	branch := network.NewBranch()
	batch := branch.AddTransfers(chainfixture.Transfer{Sender: 0, Receiver: 1, Value: 1})
	preconfirmation, err := proof.Build(branch.Entries[1:], network.Certify(batch, batch, batch, batch), 0)
	require.NoError(t, err)
	history.Proofs = []Proof{{Payment: 0, Preconfirmation: preconfirmation}}
	history.Readers, history.Merchants = []Reader{{HasHashDigests: true}, {}}, []Merchant{{}}

	for number := range uint64(blockCount + 1) {
		sealedAt := time.Duration(number) * second
		block := Block{Number: number, Hash: common.Hash{1, byte(number)}, ParentHash: common.Hash{1, byte(number - 1)}, FetchedAt: sealedAt + second}
		history.Heads = append(history.Heads, Head{Number: number, Hash: block.Hash, SeenAt: sealedAt, IsFinal: true})
		if number > 0 {
			payment := Payment{
				Hash: common.Hash{2, byte(number)}, ScheduledAt: sealedAt - second/2, Slot: chain.Slot{Block: number}, Nonce: uint32(number - 1),
				Latency: 5000, PlannedNode: gateway0, AnsweringNode: gateway0, AttemptCount: 1, Outcome: OutcomePreconfirmed,
			}
			if number == 1 {
				payment.Hash = preconfirmation.TransactionHash
			}
			block.Payments, history.Payments = []common.Hash{payment.Hash}, append(history.Payments, payment)
		}
		history.Blocks = append(history.Blocks, block)
	}
	watched := &history.Payments[1]
	watched.Merchant = 1
	history.Merchants[0].Events = []MerchantEvent{
		{Hash: watched.Hash, Slot: watched.Slot, Status: StatusPreconfirmed}, {Hash: watched.Hash, Slot: watched.Slot, Status: StatusFinal},
	}
	for index := range history.Readers {
		block := history.Blocks[2]
		history.Readers[index].Seals = []ReaderSeal{
			{Number: 2, Hash: block.Hash, PaymentCount: 1, ContentDigest: 7, HashDigest: ComputeHashDigest(block.Payments)},
		}
	}
	history.Reads = []Read{{ScheduledAt: 5 * second, Payment: 1, Kind: ReadStatus, Result: ReadFinal, Slot: watched.Slot}}
	return history
}

func addFault(history *History, at time.Duration, action string, from, to []string) *Fault {
	history.Faults = append(history.Faults, Fault{BeganAt: at, InForceAt: at + time.Millisecond, Action: action, From: from, To: to})
	return &history.Faults[len(history.Faults)-1]
}

// movePayment takes payment 4, which was promised block 5, out of the chain, and appends it to block unless that is 0.
func movePayment(history *History, block int) *Payment {
	payment := &history.Payments[4]
	history.Blocks[5].Payments = nil
	if block != 0 {
		history.Blocks[block].Payments = append(history.Blocks[block].Payments, payment.Hash)
	}
	return payment
}

func addVoid(history *History, mark chain.Slot, seenAt time.Duration, isFinal bool) {
	history.Voids = append(history.Voids, Void{Mark: mark, SeenAt: seenAt, IsFinal: isFinal})
}

const (
	cadence, durability, order, sealing, freshness = "Promise 1", "Promise 2", "Promise 3", "Promise 4", "Promise 5"
	finality, answers, reads, readers, merchants   = "A final block", "Receipts", "Reads", "Readers", "Merchants"
)

// Each case changes a correct history, and names the only check that must then fail, if any.
var doctoredHistories = []struct {
	name, failingCheck string
	change             func(h *History)
}{
	{"unchanged", "", func(*History) {}},

	{"gap of 1.5 s", "", func(h *History) { h.Heads[5].SeenAt += second / 2 }},
	{"gap above 1.5 s", cadence, func(h *History) { h.Heads[5].SeenAt += second/2 + 1 }},
	{"no block at the end", cadence, func(h *History) { h.End += 2 * second }},
	{"no block at all", cadence, func(h *History) { h.Heads = nil }},
	{"a fork at an old height is no progress", cadence, func(h *History) { h.Heads[5].Number, h.Heads[5].IsFinal = 4, false }},
	{"gap with one producer up", cadence, func(h *History) {
		addFault(h, 4*second, "kill", producers[:2], nil)
		h.Heads = slices.Delete(h.Heads, 5, 8)
	}},
	{"gap with no producer up", "", func(h *History) {
		addFault(h, 4500*time.Millisecond, "kill", producers, nil)
		addFault(h, 6*second, "start", producers[:1], nil)
		h.Payments[5].Outcome = OutcomeFinal
		h.Heads = slices.Delete(h.Heads, 5, 10)
	}},
	{"gap long after a restart", cadence, func(h *History) {
		addFault(h, 4500*time.Millisecond, "kill", producers, nil)
		addFault(h, 6*second, "start", producers[:1], nil)
		h.Payments[5].Outcome = OutcomeFinal
		h.Heads = slices.Delete(h.Heads, 5, 11)
	}},
	{"gap after a resume", cadence, func(h *History) {
		addFault(h, 4500*time.Millisecond, "pause", producers, nil)
		addFault(h, 5*second, "resume", producers[:1], nil)
		h.Heads = slices.Delete(h.Heads, 5, 7)
	}},

	{"two acks", durability, func(h *History) {
		h.Proofs[0].Preconfirmation.BrokerAcks = h.Proofs[0].Preconfirmation.BrokerAcks[:2]
	}},
	{"forged ack", durability, func(h *History) { h.Proofs[0].Preconfirmation.BrokerAcks[1].Signature[0]++ }},
	{"proof of another payment", durability, func(h *History) { h.Proofs[0].Payment = 1 }},
	{"no proof", durability, func(h *History) { h.Proofs[0].Preconfirmation = nil }},
	{"proof lost with its gateway", "", func(h *History) {
		h.Proofs[0].Preconfirmation = nil
		addFault(h, second, "kill", gateways[:1], nil)
		addFault(h, second+time.Millisecond, "start", gateways[:1], nil)
	}},

	{"moved with no mark", order, func(h *History) { movePayment(h, 7) }},
	{"moved within its block", order, func(h *History) { h.Blocks[5].Payments = slices.Insert(h.Blocks[5].Payments, 0, common.Hash{9}) }},
	{"voided in time", "", func(h *History) { movePayment(h, 7); addVoid(h, chain.Slot{Block: 5}, 9*second, true) }},
	{"voided with a healthy log", order, func(h *History) {
		movePayment(h, 7)
		addFault(h, 4600*time.Millisecond, "kill", producers[:2], nil)
		addVoid(h, chain.Slot{Block: 5}, 6*second, true)
	}},
	{"voided by a survivor that was cut from the log", "", func(h *History) {
		movePayment(h, 7)
		addFault(h, 4400*time.Millisecond, "cut", producers[2:], gateways)
		addFault(h, 4600*time.Millisecond, "kill", producers[:2], nil)
		addFault(h, 4700*time.Millisecond, "heal", nil, nil)
		addVoid(h, chain.Slot{Block: 5}, 6*second, true)
	}},
	{"another payment under a provisional mark", "", func(h *History) {
		h.ProvisionalBlocks = []Block{{Number: 5, Payments: []common.Hash{{9}}}}
		addVoid(h, chain.Slot{Block: 5}, 6*second, false)
	}},
	{"another payment before a provisional mark", order, func(h *History) {
		h.ProvisionalBlocks = []Block{{Number: 5, Payments: []common.Hash{{9}}}}
		addVoid(h, chain.Slot{Block: 5, Index: 1}, 6*second, false)
	}},
	{"voided late", order, func(h *History) { movePayment(h, 7); addVoid(h, chain.Slot{Block: 5}, 10*second, true) }},
	{"mark after the position", order, func(h *History) { movePayment(h, 7); addVoid(h, chain.Slot{Block: 5, Index: 1}, 6*second, true) }},
	{"mark withdrawn", order, func(h *History) { movePayment(h, 7); addVoid(h, chain.Slot{Block: 5}, 6*second, false) }},
	{"mark older than the payment", order, func(h *History) { movePayment(h, 7); addVoid(h, chain.Slot{Block: 5}, 2*second, true) }},
	{"mark of an earlier block", order, func(h *History) { movePayment(h, 7); addVoid(h, chain.Slot{Block: 4}, 6*second, true) }},

	{"sealed twice", sealing, func(h *History) { h.Blocks[9].Payments = append(h.Blocks[9].Payments, h.Payments[4].Hash) }},
	{"accepted and lost", sealing, func(h *History) { movePayment(h, 0).Outcome = OutcomeAccepted }},
	{"provisional and lost", sealing, func(h *History) { movePayment(h, 0).Outcome = OutcomeProvisional }},
	{"voided and lost", sealing, func(h *History) { movePayment(h, 0); addVoid(h, chain.Slot{Block: 5}, 6*second, true) }},
	{"unanswered and absent", "", func(h *History) { movePayment(h, 0).Outcome = OutcomeUnanswered }},
	{"sealed in 29.5 s", "", func(h *History) { movePayment(h, 34).Outcome = OutcomeAccepted }},
	{"sealed in 30.5 s", sealing, func(h *History) { movePayment(h, 35).Outcome = OutcomeAccepted }},
	{"sealed in an abandoned block, and again after 30 s of final blocks", sealing, func(h *History) {
		payment := movePayment(h, 39)
		payment.Outcome = OutcomeAccepted
		h.ProvisionalBlocks = []Block{{Number: 5, Payments: []common.Hash{payment.Hash}, FetchedAt: 6 * second}}
	}},
	{"sealed provisionally in time, and finally after a long wait for a quorum", "", func(h *History) {
		for number := 6; number < 20; number++ {
			h.Blocks[number].FetchedAt = 20 * second
		}
		payment := movePayment(h, 39)
		payment.Outcome = OutcomeAccepted
		h.ProvisionalBlocks = []Block{{Number: 5, Payments: []common.Hash{payment.Hash}, FetchedAt: 6 * second}}
	}},
	{"rejected in time", "", func(h *History) {
		movePayment(h, 0).Outcome = OutcomeAccepted
		h.Statuses = []Status{{Hash: h.Payments[4].Hash, Status: StatusRejected, SeenAt: 20 * second}}
	}},
	{"rejected late", sealing, func(h *History) {
		movePayment(h, 0).Outcome = OutcomeAccepted
		h.Statuses = []Status{{Hash: h.Payments[4].Hash, Status: StatusRejected, SeenAt: 36 * second}}
	}},
	{"rejected and final", sealing, func(h *History) { h.Statuses = []Status{{Hash: h.Payments[4].Hash, Status: StatusRejected}} }},
	{"one nonce spent twice", sealing, func(h *History) {
		h.Payments[4].Flags, h.Payments[5].Flags, h.Payments[5].Nonce = FlagConflict, FlagConflict, 4
	}},

	{"two brokers down", "", func(h *History) { addFault(h, 4*second, "kill", brokers[:2], nil) }},
	{"three brokers down", freshness, func(h *History) {
		addFault(h, 3*second, "kill", brokers[:2], nil)
		addFault(h, 4*second, "pause", brokers[4:], nil)
	}},
	{"three brokers down between two payments", "", func(h *History) {
		addFault(h, 4300*time.Millisecond, "kill", brokers[:3], nil)
		addFault(h, 5400*time.Millisecond, "start", brokers[:1], nil)
	}},
	{"another gateway frozen", "", func(h *History) { addFault(h, 4*second, "freeze", gateways[1:], nil) }},
	{"answering gateway frozen", freshness, func(h *History) { addFault(h, 4*second, "freeze", gateways[:1], nil) }},
	{"freeze within a raised bound", "", func(h *History) {
		h.BoundChanges = []BoundChange{{Height: 2, Bound: 900 * time.Millisecond}}
		addFault(h, 4*second, "freeze", gateways[:1], nil)
		addFault(h, 5400*time.Millisecond, "heal", gateways[:1], producers)
	}},
	{"freeze beyond a lowered bound", freshness, func(h *History) {
		h.BoundChanges = []BoundChange{{Height: 2, Bound: 900 * time.Millisecond}, {Height: 4, Bound: second / 4}}
		addFault(h, 4*second, "freeze", gateways[:1], nil)
		addFault(h, 5400*time.Millisecond, "heal", gateways[:1], producers)
	}},
	{"freeze healed", "", func(h *History) {
		addFault(h, 4600*time.Millisecond, "freeze", gateways[:1], nil)
		addFault(h, 5400*time.Millisecond, "heal", gateways[:1], producers)
	}},
	{"answering gateway hears no broker", freshness, func(h *History) { addFault(h, 4*second, "cut", brokers[:3], gateways[:1]).IsOneWay = true }},
	{"no write reaches the log", freshness, func(h *History) { addFault(h, 4*second, "cut", producers, gateways).IsOneWay = true }},
	{"cut healed", "", func(h *History) {
		addFault(h, 4600*time.Millisecond, "cut", gateways, brokers)
		addFault(h, 5400*time.Millisecond, "heal", nil, nil)
	}},

	{"broken link", finality, func(h *History) { h.Blocks[5].ParentHash = common.Hash{9} }},
	{"final block replaced", finality, func(h *History) { h.Heads[5].Hash = common.Hash{9} }},

	{"wrong final receipt", answers, func(h *History) { movePayment(h, 7).Outcome = OutcomeFinal }},
	{"valid payment called invalid", answers, func(h *History) { h.Payments[4].Outcome = OutcomeInvalid }},
	{"oversized payment accepted", answers, func(h *History) { h.Payments[4].Flags = FlagOversized }},
	{"refused payment sealed", answers, func(h *History) { h.Payments[4].Outcome = OutcomeRefused }},
	{"status hides a void", answers, func(h *History) {
		h.Statuses = []Status{{Hash: movePayment(h, 7).Hash, Status: StatusFinal}}
		addVoid(h, chain.Slot{Block: 5}, 6*second, true)
	}},

	{"read of a wrong final position", reads, func(h *History) { h.Reads[0].Slot.Block++ }},
	{"read of a wrong preconfirmed position", reads, func(h *History) { h.Reads[0].Result, h.Reads[0].Slot.Index = ReadPreconfirmed, 1 }},
	{"unknown after the answer", reads, func(h *History) { h.Reads[0].Result = ReadAbsent }},
	{"unknown after error 4", reads, func(h *History) { h.Payments[1].Outcome, h.Reads[0].Result = OutcomeAccepted, ReadAbsent }},
	{"unknown after a provisional receipt", "", func(h *History) { h.Payments[1].Outcome, h.Reads[0].Result = OutcomeProvisional, ReadAbsent }},
	{"unknown before the answer", "", func(h *History) { h.Reads[0].Result, h.Reads[0].ScheduledAt = ReadAbsent, second }},
	{"old pending nonce", reads, func(h *History) {
		h.Reads[0].Kind, h.Reads[0].Result, h.Reads[0].Nonce = ReadPendingNonce, ReadPresent, 1
	}},
	{"zero balance", reads, func(h *History) { h.Reads[0].Kind, h.Reads[0].Result = ReadBalance, ReadAbsent }},
	{"no receipt after a final one", reads, func(h *History) {
		h.Payments[1].Outcome, h.Reads[0].Kind, h.Reads[0].Result = OutcomeFinal, ReadReceipt, ReadAbsent
	}},

	{"reader gap", readers, func(h *History) { h.Readers[1].Discontinuities = []Discontinuity{{}} }},
	{"reader without a block", readers, func(h *History) { h.Readers[1].Seals = nil }},
	{"reader with a wrong count", readers, func(h *History) { h.Readers[1].Seals[0].PaymentCount++ }},
	{"reader differs from the chain", readers, func(h *History) { h.Readers[0].Seals[0].HashDigest++ }},
	{"readers in two encodings", "", func(h *History) { h.Readers[1].IsBinary, h.Readers[1].Seals[0].ContentDigest = true, 8 }},
	{"readers differ", readers, func(h *History) { h.Readers[1].Seals[0].ContentDigest++ }},

	{"merchant misses the final event", merchants, func(h *History) { h.Merchants[0].Events = h.Merchants[0].Events[:1] }},
	{"merchant hears twice", merchants, func(h *History) { h.Merchants[0].Events = slices.Repeat(h.Merchants[0].Events, 2) }},
	{"merchant misses a void", merchants, func(h *History) { h.Merchants[0].Events[0].Slot.Index++ }},
	{"merchant gets the void of the position", "", func(h *History) { insertPositionVoid(h, 1, 1) }},
	{"merchant gets a provisional event", merchants, func(h *History) { h.Merchants[0].Events[0].Status = "provisional" }},
	{"merchant gets a second final event after a void", merchants, func(h *History) {
		events := h.Merchants[0].Events
		h.Merchants[0].Events = append(events, MerchantEvent{Slot: events[0].Slot, Status: StatusVoid}, events[1])
	}},
	{"merchant gets a voided preconfirmation again", merchants, func(h *History) {
		insertPositionVoid(h, 1, 1)
		h.Merchants[0].Events = append(h.Merchants[0].Events, h.Merchants[0].Events[0])
	}},
	{"merchant gets the void of a later position", merchants, func(h *History) { insertPositionVoid(h, 1, 2) }},
	{"merchant gets the void before the preconfirmation", merchants, func(h *History) { insertPositionVoid(h, 0, 1) }},
}

// insertPositionVoid moves the merchant's preconfirmation to index 1, which is not honored, and inserts a void from firstIndex on.
func insertPositionVoid(h *History, eventIndex int, firstIndex uint32) {
	events := h.Merchants[0].Events
	events[0].Slot.Index = 1
	h.Merchants[0].Events = slices.Insert(events, eventIndex, MerchantEvent{Slot: chain.Slot{Block: events[0].Slot.Block, Index: firstIndex}, Status: StatusVoid})
}

func TestDoctoredHistoryFailsExactlyTheExpectedCheck(t *testing.T) {
	for _, testCase := range doctoredHistories {
		t.Run(testCase.name, func(t *testing.T) {
			history := buildHistory(t)
			testCase.change(history)
			verdicts := Check(history).Verdicts
			require.Len(t, verdicts, 10)
			for _, verdict := range verdicts {
				isExpectedToFail := testCase.failingCheck != "" && strings.HasPrefix(verdict.Name, testCase.failingCheck)
				assert.Equal(t, isExpectedToFail, verdict.ViolationCount > 0, "%s: %v", verdict.Name, verdict.Counterexamples)
				assert.Equal(t, isExpectedToFail, len(verdict.Counterexamples) > 0, verdict.Name)
			}
		})
	}
}

func TestCounterexampleNamesThePaymentAndBothPositions(t *testing.T) {
	history := buildHistory(t)
	payment := movePayment(history, 7)
	counterexample := Check(history).Verdicts[2].Counterexamples[0]
	for _, expected := range []string{payment.Hash.String(), "gateway-0", "promised block 5 index 0", "final at block 7 index 1"} {
		assert.Contains(t, counterexample, expected)
	}
}
