package check

import (
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

// paymentState has what the record says about one payment. A time of 0 means that the event is not in the record.
type paymentState struct {
	hashPrefix              uint64 // 0 if the payment was never sent.
	sender, receiver, nonce uint32
	position                record.Position // In the final chain.
	isPossiblyTaken         bool            // Some answer was not a refusal.
	isRejected              bool
	isVoided                bool
	firstSentAt             int64
	// These are the times of the first answers that said at least so much.
	sequencedAt, acceptedAt, preconfirmedAt, finalAt int64
}

type checker struct {
	Input
	*Report
	timeline
	replay
	clockError, blockInterval int64

	payments    record.Table[paymentState]
	blockHashes []common.Hash
	// noncePositions has the final position of each nonce of each sender.
	noncePositions [][]record.Position
	// sealedAt and finalAt have the time at which any node first showed each final block as sealed, and as final.
	sealedAt, finalAt []int64
	finalMarks        map[uint32]uint32 // The first index of the mark of each final block that has one.
	markedBlocks      map[uint32][]markedBlock
	// voidedAt has the time of the first preconfirmation of each position that the chain did not honor.
	voidedAt map[record.Position]int64
	// outcomeProbes has the statuses of each payment that is not in the chain.
	outcomeProbes map[record.PaymentID][]record.Probe
	// provisionalAt has the time at which a hash prefix was first seen in a provisional block.
	provisionalAt  map[uint64]int64
	outcomeCounts  [len(outcomeLabels)]int64
	timelyCount    int64
	freezeSentAt   map[common.Address]int64
	minHoldAmounts map[holdKey]uint64
	// hasPreconfirmationInSecond has Unix seconds as keys.
	hasPreconfirmationInSecond map[int64]bool
}

// Run checks input. clockError bounds the difference between the clocks of the machines that wrote it.
func Run(input Input, clockError time.Duration) (*Report, error) {
	c := &checker{
		Input: input, Report: newReport(listNames(input.Plan)), hasPreconfirmationInSecond: map[int64]bool{},
		clockError:    int64(clockError),
		blockInterval: input.Plan.Genesis.BlockIntervalMilliseconds * int64(time.Millisecond),
		voidedAt:      map[record.Position]int64{}, outcomeProbes: map[record.PaymentID][]record.Probe{}, provisionalAt: map[uint64]int64{},
	}
	c.buildTimeline()
	c.checkBlocks()
	c.checkScrubs()
	c.checkSealGaps()
	c.checkVoidMarks()
	c.indexMarkedBlocks()
	if err := c.ScanCalls(c.indexCall); err != nil {
		return nil, err
	}
	if err := c.checkChainPayments(); err != nil {
		return nil, err
	}
	if err := c.ScanCalls(c.checkCall); err != nil {
		return nil, err
	}
	if input.Plan.IntentRate > 0 {
		c.replayLedger()
		c.indexFreezes()
		c.indexHolds()
		c.checkIntentAnswers()
		c.checkAccess()
	}
	if input.Plan.HistoryURL != "" {
		c.checkUploads()
		c.checkStorageOutages()
	}
	c.checkReaders()
	c.checkProbes()
	c.checkVoidDelays()
	c.checkOutcomes()
	c.checkCompleteness()
	return c.Report, nil
}

// minSentShare is the part of the planned payments that a run must have sent to count as a run at that rate.
const minSentShare = 0.8

func (c *checker) checkCompleteness() {
	c.expectf(RecordComplete, len(c.Summaries) == c.Plan.ShardCount, "%d of %d shards ended", len(c.Summaries), c.Plan.ShardCount)
	for _, summary := range c.Summaries {
		c.Counts["payments skipped by the rig"] += summary.SkippedCount
	}
	plannedCount, sentCount := c.Plan.Rate*c.Plan.Duration.Seconds(), c.Counts["payments sent"]
	c.expectf(RecordComplete, float64(sentCount) >= minSentShare*plannedCount, "%d of %.0f planned payments were sent", sentCount, plannedCount)
	// A cluster that refuses everything breaks no promise, so such a run must not pass.
	c.expectf(RecordComplete, 2*c.Counts["payments final"] >= sentCount, "%d of %d sent payments are final, expected half", c.Counts["payments final"], sentCount)
}

func (c *checker) getNodeName(node int) string { return c.Plan.Cluster.Nodes[node].Name }

func (c *checker) describePayment(id record.PaymentID) string {
	state := c.payments.Get(id)
	return fmt.Sprintf("payment %#x (hash 0x%016x..., sender %d, nonce %d, final position %v)", uint64(id), state.hashPrefix, state.sender, state.nonce, state.position)
}

func keepEarliest(earliest *int64, at int64) {
	if *earliest == 0 || at < *earliest {
		*earliest = at
	}
}

// isBefore reports whether the event at the time first exists, and certainly preceded second.
func (c *checker) isBefore(first, second int64) bool {
	return first != 0 && first+c.clockError < second
}

// getFinalTime returns the first time at which any node showed the payment or its block as final, or never.
func (c *checker) getFinalTime(state *paymentState) int64 {
	at := int64(never)
	if state.position.Block != 0 {
		at = c.finalAt[state.position.Block]
	}
	if state.finalAt != 0 {
		at = min(at, state.finalAt)
	}
	return at
}
