package check

import (
	"fmt"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	maxOutcomeDelay = int64(30 * time.Second)
	// predecessorTimeout is how long an abandoned payment must wait for its predecessor before it may be rejected.
	predecessorTimeout = int64(24 * time.Second)
	latencyTarget      = int64(100 * time.Millisecond)
)

var outcomeLabels = [...]string{
	"outcome unknown", "refused", "nonce too low", "nonce too high", "unfunded", "declined", "another hash",
	"undocumented", "accepted", "preconfirmed", "final", "provisional",
}

// indexCall is the first pass over the calls.
func (c *checker) indexCall(call *record.Call) {
	state := c.payments.Get(call.ID)
	if state.hashPrefix == 0 {
		c.Counts["payments sent"]++
		state.hashPrefix, state.sender, state.receiver, state.nonce = record.GetHashPrefix(call.Hash), call.Sender, call.Receiver, call.Nonce
	}
	keepEarliest(&state.firstSentAt, call.SentAt)
	state.isPossiblyTaken = state.isPossiblyTaken || call.Outcome == record.OutcomeUnknown ||
		call.Outcome == record.OutcomeOtherHash || call.Outcome.IsSequenced()
	if call.Outcome.IsSequenced() {
		keepEarliest(&state.sequencedAt, call.AnsweredAt)
	}
	if call.Outcome.IsAccepted() {
		keepEarliest(&state.acceptedAt, call.AnsweredAt)
	}
	if call.Outcome == record.OutcomeFinal {
		keepEarliest(&state.finalAt, call.AnsweredAt)
	}
}

// checkCall is the second pass, when the final position of each payment is known.
func (c *checker) checkCall(call *record.Call) {
	state, node := c.payments.Get(call.ID), int(call.Node)
	describe := func() string {
		return fmt.Sprintf("%s answered %q %v for %s, between %s and %s",
			c.getNodeName(node), outcomeLabels[call.Outcome], call.Position, c.describePayment(call.ID), c.formatTime(call.SentAt), c.formatTime(call.AnsweredAt))
	}
	c.outcomeCounts[call.Outcome]++
	isPreconfirmed := call.Outcome == record.OutcomePreconfirmed
	if call.IsSync {
		c.checkFreshness(call.ID, node, call.SentAt, call.AnsweredAt, isPreconfirmed)
		if c.logDown.contains(state.firstSentAt, call.AnsweredAt) {
			c.expect(Durability, !isPreconfirmed, func() string { return describe() + ", when no majority of the brokers was running" })
		}
	}
	isInChain, isFunded := state.position.Block != 0, c.isFunded(call.ID, call.Sender)
	var isTrue bool
	switch call.Outcome {
	case record.OutcomeUnknown, record.OutcomeOtherHash:
		return
	case record.OutcomePreconfirmed:
		c.checkPromisedPosition(call.ID, call.Position, node, call.AnsweredAt)
		c.hasPreconfirmationInSecond[call.AnsweredAt/int64(time.Second)] = true
		if call.AnsweredAt-call.ScheduledAt <= latencyTarget {
			c.timelyCount++
		}
		isTrue = isFunded && call.BlockHashPrefix == 0
	case record.OutcomeFinal:
		isTrue = isInChain && call.Position == state.position && call.BlockHashPrefix == record.GetHashPrefix(c.getBlockHash(call.Position.Block))
	case record.OutcomeAccepted:
		isTrue = isFunded
	case record.OutcomeProvisional:
		isTrue = isFunded && record.UsesProvisionalPath(call.Sender)
	case record.OutcomeRefused, record.OutcomeDeclined:
		isTrue = !isInChain || state.isPossiblyTaken
	case record.OutcomeNonceTooLow:
		// A twin may have held the nonce and then lost its position, which needs a fault on the producers.
		isTrue = !isInChain || state.isPossiblyTaken && !c.isBefore(c.getFinalTime(state), call.SentAt) && c.isNearProducerFault(call.SentAt, call.AnsweredAt)
	case record.OutcomeNonceTooHigh:
		predecessor := c.getNoncePosition(call.Sender, call.Nonce-1)
		isPredecessorFinal := call.Nonce == 0 || predecessor.Block != 0 && c.isBefore(c.finalAt[predecessor.Block], call.SentAt)
		isTrue = !isPredecessorFinal && (!isInChain || state.isPossiblyTaken)
	case record.OutcomeUnfunded:
		isTrue = !isFunded
	}
	c.expect(SendAnswers, isTrue, describe)
}

// soloMargin is how long after a fault a producer may still be on a chain of its own.
const soloMargin = int64(10 * time.Second)

func (c *checker) isNearProducerFault(from, to int64) bool {
	return c.producerFaults.measureOverlap(from-soloMargin, to) > 0
}

// checkOutcomes checks promise 4 for each accepted payment.
func (c *checker) checkOutcomes() {
	for outcome, count := range c.outcomeCounts {
		c.Counts["answers: "+outcomeLabels[outcome]] = count
	}
	c.Counts["preconfirmations within 100 ms of the scheduled send"] = c.timelyCount
	var slowestFinal, slowestSeal int64
	quorumTimes := c.findQuorumTimes()
	for id, state := range c.payments.All() {
		if state.acceptedAt == 0 {
			c.checkProvisionalOutcome(id, state)
			continue
		}
		isInChain := state.position.Block != 0
		c.expect(OneOutcome, isInChain != state.isRejected, func() string {
			return fmt.Sprintf("%s was accepted at %s; in the chain: %t, rejected: %t", c.describePayment(id), c.formatTime(state.acceptedAt), isInChain, state.isRejected)
		})
		finalAt := c.getFinalTime(state)
		sealedAt := finalAt
		if isInChain {
			sealedAt = min(sealedAt, c.sealedAt[state.position.Block])
		}
		if provisionalAt, isProvisional := c.provisionalAt[state.hashPrefix]; isProvisional {
			sealedAt = min(sealedAt, provisionalAt)
		}
		// pendingAt is the last time at which the payment was certainly not rejected.
		pendingAt := int64(never)
		if state.isRejected {
			var rejectedAt int64
			pendingAt, rejectedAt = c.checkRejection(id, state)
			sealedAt, finalAt = min(sealedAt, rejectedAt), rejectedAt
		}
		if finalAt == never {
			continue
		}
		deadline := state.acceptedAt + maxOutcomeDelay + c.clockError
		if finalAt > deadline {
			c.Counts["payments final or seen rejected after more than 30 s"]++
		}
		if openUntil := min(finalAt, pendingAt); openUntil > deadline {
			c.expectf(OutcomeDelay, quorumTimes.measureOverlap(state.acceptedAt, openUntil) <= maxOutcomeDelay+c.clockError,
				"%s was accepted at %s, and had no outcome until %s, although blocks became final for over 30 s", c.describePayment(id), c.formatTime(state.acceptedAt), c.formatTime(openUntil))
		}
		if sealedAt > deadline && pendingAt <= deadline {
			c.Counts["rejections undecided because no poll was answered in time"]++
			continue
		}
		slowestFinal, slowestSeal = max(slowestFinal, finalAt-state.acceptedAt), max(slowestSeal, sealedAt-state.acceptedAt)
		c.expect(OutcomeDelay, sealedAt <= deadline, func() string {
			return fmt.Sprintf("%s was accepted at %s, and first seen sealed or rejected at %s", c.describePayment(id), c.formatTime(state.acceptedAt), c.formatTime(sealedAt))
		})
	}
	c.updateMaximum("slowest final outcome", slowestFinal)
	c.updateMaximum("slowest seal or rejection", slowestSeal)
}

// findQuorumTimes returns the times in which blocks became final at most two intervals apart.
func (c *checker) findQuorumTimes() intervals {
	var parts []interval
	for height, finalAt := range c.finalAt[1:] {
		if finalAt-c.finalAt[height] <= 2*c.blockInterval {
			parts = append(parts, interval{c.finalAt[height], finalAt})
		}
	}
	return mergeIntervals(parts)
}

// checkProvisionalOutcome requires an outcome for a payment that has only a provisional receipt, unless its one disk may have been lost.
func (c *checker) checkProvisionalOutcome(id record.PaymentID, state *paymentState) {
	isInChain := state.position.Block != 0
	if state.sequencedAt == 0 {
		return
	}
	if !isInChain && !state.isRejected && c.producerLosses.measureOverlap(state.firstSentAt, state.sequencedAt+maxOutcomeDelay) > 0 {
		c.Counts["payments with only a provisional receipt that were lost with a disk"]++
		return
	}
	c.expectf(OneOutcome, isInChain != state.isRejected, "%s had a provisional receipt at %s; in the chain: %t, rejected: %t",
		c.describePayment(id), c.formatTime(state.sequencedAt), isInChain, state.isRejected)
	if state.isRejected {
		c.checkRejection(id, state)
	}
}

// checkRejection requires a true reason. It returns the times of the last status before the rejection, and of the rejection.
func (c *checker) checkRejection(id record.PaymentID, state *paymentState) (pendingAt, rejectedAt int64) {
	c.Counts["payments rejected"]++
	for _, probe := range c.outcomeProbes[id] {
		result := gjson.ParseBytes(probe.Result)
		if result.Get("status").Str != "rejected" {
			if result.Get("hasQuorum").Bool() {
				pendingAt = probe.SentAt
			}
			continue
		}
		reason, predecessor := result.Get("reason").Str, c.getNoncePosition(state.sender, state.nonce-1)
		isNonceTaken := strings.HasPrefix(reason, "nonce too low") && c.getNoncePosition(state.sender, state.nonce).Block != 0
		hasNoPredecessor := strings.HasPrefix(reason, "nonce too high") && state.nonce > 0 &&
			(predecessor.Block == 0 || c.finalAt[predecessor.Block]+c.clockError > state.firstSentAt+predecessorTimeout)
		isTrue := isNonceTaken || hasNoPredecessor
		if id.IsIntent() {
			isTrue = c.isTrueRejection(id, result, probe.AnsweredAt)
		}
		c.expectf(OneOutcome, isTrue, "%s was rejected at %s with the false reason %q",
			c.describePayment(id), c.formatTime(probe.AnsweredAt), reason)
		return pendingAt, probe.AnsweredAt
	}
	return pendingAt, never
}
