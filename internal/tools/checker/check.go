package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// The bounds of the promises.
const (
	VoidDeadline = 5 * time.Second
	SealDeadline = 30 * time.Second
	// stalenessMargin, for a 1 s interval, is added to the lifetime of a gateway's proof of freshness.
	stalenessMargin = 50 * time.Millisecond

	maxCounterexamples = 5
)

// Verdict is the result of one check.
type Verdict struct {
	Name string `json:"name"`
	// Evidence says what the check examined.
	Evidence       string `json:"evidence"`
	ViolationCount int    `json:"violationCount"`
	// Counterexamples describes the first few violations.
	Counterexamples []string `json:"counterexamples,omitempty"`
}

func (v *Verdict) addViolation(format string, arguments ...any) {
	v.ViolationCount++
	if len(v.Counterexamples) < maxCounterexamples {
		v.Counterexamples = append(v.Counterexamples, fmt.Sprintf(format, arguments...))
	}
}

// Merge adds the verdict of the same check on another history.
func (v *Verdict) Merge(other Verdict) {
	v.ViolationCount += other.ViolationCount
	v.Counterexamples = append(v.Counterexamples, other.Counterexamples...)
	v.Counterexamples = v.Counterexamples[:min(len(v.Counterexamples), maxCounterexamples)]
	if other.Evidence != "" && other.Evidence != v.Evidence {
		v.Evidence += " | " + other.Evidence
	}
}

// Result holds the verdicts, the five promises first, and the figures that the checks compute.
type Result struct {
	Verdicts []Verdict
	// BlockGaps has one element per new height.
	BlockGaps []BlockGap
	// GapLimit is the bound of promise 1, or 0 for a history without a genesis.
	GapLimit time.Duration
	// VoidedCount is the number of preconfirmations that the final chain does not honor.
	VoidedCount int
	// WorstVoidDelay is the longest time from a preconfirmation to the sighting of the mark that voids it.
	WorstVoidDelay time.Duration
}

// hashKey is a hash prefix. It halves the size of the index, and 128 bits do not collide.
type hashKey [16]byte

func toHashKey(hash common.Hash) hashKey { return hashKey(hash[:16]) }

// blocksByNumber holds the first block of a history at each height.
type blocksByNumber map[uint64]*Block

func indexBlocks(blocks []Block) blocksByNumber {
	index := make(blocksByNumber, len(blocks))
	for offset := range slices.Backward(blocks) {
		index[blocks[offset].Number] = &blocks[offset]
	}
	return index
}

func (b blocksByNumber) findHash(slot chain.Slot) (common.Hash, bool) {
	if block := b[slot.Block]; block != nil && int(slot.Index) < len(block.Payments) {
		return block.Payments[slot.Index], true
	}
	return common.Hash{}, false
}

// isFinalAt reports whether the final chain holds hash at slot.
func (b blocksByNumber) isFinalAt(hash common.Hash, slot chain.Slot) bool {
	found, exists := b.findHash(slot)
	return exists && found == hash
}

// evidence is a history with the indexes that the checks share.
type evidence struct {
	*History
	producerOutages windows
	blocksByNumber
	*chainIndex
	statuses map[common.Hash]*Status
}

func newEvidence(history *History) *evidence {
	e := &evidence{
		History: history, producerOutages: findProducerOutages(history), blocksByNumber: indexBlocks(history.Blocks),
		statuses: make(map[common.Hash]*Status, len(history.Statuses)),
	}
	e.chainIndex = newChainIndex(e.blocksByNumber)
	for index := range history.Statuses {
		e.statuses[history.Statuses[index].Hash] = &history.Statuses[index]
	}
	return e
}

// findFinalSlot returns the position of payment in the final chain.
func (e *evidence) findFinalSlot(payment *Payment) (chain.Slot, bool) {
	if e.isFinalAt(payment.Hash, payment.Slot) {
		return payment.Slot, true
	}
	return e.findFirstSlot(payment.Hash)
}

func (e *evidence) describePayment(payment *Payment) string {
	return fmt.Sprintf("payment %s (wallet %d, nonce %d, sent at %s, answered %q by %s at %s)",
		payment.Hash, payment.Sender, payment.Nonce, formatTime(payment.ScheduledAt+payment.FirstSendDelay.Duration()),
		payment.Outcome, e.Nodes[payment.AnsweringNode].Name, formatTime(payment.AnsweredAt()))
}

func (e *evidence) describeFinalSlot(hash common.Hash) string {
	if slot, isFinal := e.findFirstSlot(hash); isFinal {
		return "is final at " + formatSlot(slot)
	}
	return "is not in the final chain"
}

func formatTime(offset time.Duration) string { return fmt.Sprintf("%.3f s", offset.Seconds()) }

func formatSlot(slot chain.Slot) string {
	return fmt.Sprintf("block %d index %d", slot.Block, slot.Index)
}

// Check judges history. A history without a genesis is checked for wrong answers only.
func Check(history *History) *Result {
	e := newEvidence(history)
	result := &Result{BlockGaps: e.findBlockGaps()}
	if history.Genesis != nil {
		result.GapLimit = history.Genesis.Interval() * 3 / 2
		result.Verdicts = []Verdict{
			e.checkCadence(result.BlockGaps, result.GapLimit), e.checkDurability(), e.checkOrder(result), e.checkSealing(), e.checkFreshness(),
		}
	}
	result.Verdicts = append(result.Verdicts, e.checkChain(), e.checkAnswers())
	if slices.ContainsFunc(history.Proofs, func(sample Proof) bool { return sample.IsPaymentProofRequested }) {
		result.Verdicts = append(result.Verdicts, e.checkPaymentProofs())
	}
	if len(history.Reads) > 0 {
		result.Verdicts = append(result.Verdicts, e.checkReads())
	}
	if len(history.WalletCalls) > 0 {
		result.Verdicts = append(result.Verdicts, e.checkWalletCalls())
	}
	if len(history.Readers) > 0 {
		result.Verdicts = append(result.Verdicts, e.checkReaders())
	}
	if len(history.Merchants) > 0 {
		result.Verdicts = append(result.Verdicts, e.checkMerchants())
	}
	return result
}

// GetStalenessGrace returns for how long into an outage of the log a client may get a preconfirmation in block.
func (h *History) GetStalenessGrace(block uint64) time.Duration {
	// A node applies the bound of its first block that is not final, which may be the one before.
	bound := max(h.getFreshnessBound(block), h.getFreshnessBound(max(block, 1)-1))
	return bound + h.Genesis.Scale(stalenessMargin)
}

func (h *History) getFreshnessBound(block uint64) time.Duration {
	for _, change := range slices.Backward(h.BoundChanges) {
		if change.Height <= block {
			return change.Bound
		}
	}
	return chain.Schedule{Genesis: h.Genesis}.GetFreshnessBound(0)
}
