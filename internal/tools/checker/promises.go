package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
)

// proofLossWindow is how long after a preconfirmation a fault of the answering node may lose its proof.
const proofLossWindow = 5 * time.Second

// BlockGap is the wait for one new height, not counting time in which no producer was up.
type BlockGap struct {
	Number uint64
	SeenAt time.Duration
	Gap    time.Duration
}

// findBlockGaps includes the unfinished wait at the end of the history if it is the longest.
func (e *evidence) findBlockGaps() []BlockGap {
	var gaps []BlockGap
	var previous Head
	var longest time.Duration
	for index, head := range e.Heads {
		if index > 0 && head.Number <= previous.Number {
			continue
		}
		if index > 0 {
			gap := e.measureGap(previous.SeenAt, head.SeenAt)
			gaps, longest = append(gaps, BlockGap{head.Number, head.SeenAt, gap}), max(longest, gap)
		}
		previous = head
	}
	if gap := e.measureGap(previous.SeenAt, e.End); gap > longest {
		gaps = append(gaps, BlockGap{previous.Number + 1, e.End, gap})
	}
	return gaps
}

// measureGap returns the longest part of start to end in which a producer was up throughout.
func (e *evidence) measureGap(start, end time.Duration) time.Duration {
	var longest time.Duration
	for _, outage := range e.producerOutages {
		if outage.start < end && outage.end > start {
			longest, start = max(longest, outage.start-start), min(outage.end, end)
		}
	}
	return max(longest, end-start)
}

func (e *evidence) checkCadence(gaps []BlockGap, limit time.Duration) Verdict {
	verdict := Verdict{
		Name:     "Promise 1: blocks are sealed on time",
		Evidence: fmt.Sprintf("%d gaps between new heights, limit %s", len(gaps), limit),
	}
	for _, gap := range gaps {
		if gap.Gap > limit {
			verdict.addViolation("no node showed block %d until %s, a gap of %s while a producer was up",
				gap.Number, formatTime(gap.SeenAt), formatTime(gap.Gap))
		}
	}
	return verdict
}

func (e *evidence) checkDurability() Verdict {
	verdict := Verdict{Name: "Promise 2: a preconfirmation is stored by a majority of the brokers"}
	verifier, err := proof.NewVerifier(e.Genesis)
	if err != nil {
		verdict.addViolation("the genesis cannot verify proofs: %v", err)
		return verdict
	}
	verifiedCount, lostCount := 0, 0
	for _, sample := range e.Proofs {
		payment, claim := &e.Payments[sample.Payment], sample.Preconfirmation
		if payment.Outcome == OutcomeFinal {
			continue
		}
		if claim == nil {
			if e.mayHaveLostProof(payment) {
				lostCount++
			} else {
				verdict.addViolation("no node returned a proof for %s", e.describePayment(payment))
			}
			continue
		}
		provenSlot := chain.Slot{Block: uint64(claim.BlockNumber), Index: uint32(claim.TransactionIndex)}
		switch err := verifier.Verify(claim); {
		case err != nil:
			verdict.addViolation("the proof of %s fails: %v", e.describePayment(payment), err)
		case claim.TransactionHash == payment.Hash && provenSlot == payment.Slot:
			verifiedCount++
		case claim.TransactionHash == payment.Hash && e.mayHaveLostProof(payment) && e.isFinalAt(payment.Hash, provenSlot):
			lostCount++
		default:
			verdict.addViolation("%s was promised %s, but its proof is for %s at %s",
				e.describePayment(payment), formatSlot(payment.Slot), claim.TransactionHash, formatSlot(provenSlot))
		}
	}
	verdict.Evidence = fmt.Sprintf("signed acks verified for %d of %d preconfirmations", verifiedCount, e.countPreconfirmed())
	if lostCount > 0 {
		verdict.Evidence += fmt.Sprintf("; %d sampled preconfirmations were lost with their node or voided", lostCount)
	}
	return verdict
}

// mayHaveLostProof reports whether payment was voided, or its answering node stopped right after the answer.
func (e *evidence) mayHaveLostProof(payment *Payment) bool {
	return !e.isFinalAt(payment.Hash, payment.Slot) || slices.ContainsFunc(e.Faults, func(fault Fault) bool {
		return fault.EndsProcessesSoonAfter(payment) && slices.Contains(fault.From, e.Nodes[payment.AnsweringNode].Name)
	})
}

// EndsProcessesSoonAfter reports whether f ended processes that may have held the certificate of payment only in memory.
func (f *Fault) EndsProcessesSoonAfter(payment *Payment) bool {
	return slices.Contains([]string{"stop", "kill", "wipe"}, f.Action) &&
		f.InForceAt >= payment.ScheduledAt && f.BeganAt <= payment.AnsweredAt()+proofLossWindow
}

func (e *evidence) countPreconfirmed() int {
	count := 0
	for index := range e.Payments {
		if e.Payments[index].Outcome == OutcomePreconfirmed {
			count++
		}
	}
	return count
}

// findVoidMark returns the first sighting of a final mark that can cancel slot for a payment sent
// at sentAt: a mark of its block, at or before slot, that did not exist when the payment was sent.
func (e *evidence) findVoidMark(slot chain.Slot, sentAt time.Duration) (found Void, exists bool) {
	for _, void := range e.Voids {
		isCovering := void.Mark.Block == slot.Block && void.Mark.Index <= slot.Index
		if isCovering && void.IsFinal && void.SeenAt >= sentAt && (!exists || void.SeenAt < found.SeenAt) {
			found, exists = void, true
		}
	}
	return found, exists
}

// isHonoredOrVoided reports whether a preconfirmation of payment at slot is kept or publicly cancelled.
func (e *evidence) isHonoredOrVoided(payment *Payment, slot chain.Slot) bool {
	_, isVoided := e.findVoidMark(slot, payment.ScheduledAt)
	return isVoided || e.isFinalAt(payment.Hash, slot)
}

func (e *evidence) checkOrder(result *Result) Verdict {
	verdict := Verdict{Name: "Promise 3: a preconfirmation is honored or publicly voided"}
	provisional := indexProvisionalBlocks(e.History)
	for index := range e.Payments {
		payment := &e.Payments[index]
		if payment.Outcome != OutcomePreconfirmed {
			continue
		}
		if markIndex, isContradicted := provisional.findLateMark(payment); isContradicted {
			verdict.addViolation("%s was promised %s, which a provisional block does not honor, and whose void mark starts at index %d",
				e.describePayment(payment), formatSlot(payment.Slot), markIndex)
		}
		if e.isFinalAt(payment.Hash, payment.Slot) {
			continue
		}
		description := fmt.Sprintf("%s was promised %s but %s",
			e.describePayment(payment), formatSlot(payment.Slot), e.describeFinalSlot(payment.Hash))
		void, isVoided := e.findVoidMark(payment.Slot, payment.ScheduledAt)
		if !isVoided {
			verdict.addViolation("%s, and no final void mark covers it", description)
			continue
		}
		if wasLogInReach(e.History, void.SeenAt) {
			verdict.addViolation("%s, although no fault kept the surviving producer from the log", description)
		}
		delay := e.producerOutages.measureOutside(payment.AnsweredAt(), void.SeenAt)
		result.VoidedCount++
		result.WorstVoidDelay = max(result.WorstVoidDelay, delay)
		if delay > VoidDeadline {
			verdict.addViolation("%s, and the void mark at %s appeared after %s, limit %s",
				description, formatSlot(void.Mark), formatTime(delay), VoidDeadline)
		}
	}
	verdict.Evidence = fmt.Sprintf("%d preconfirmations compared with the final chain, %d voided",
		e.countPreconfirmed(), result.VoidedCount)
	return verdict
}

// findSealTimes returns, for each final block, the earliest time at which it is known to have existed.
func (e *evidence) findSealTimes(firstSeenAt map[common.Hash]time.Duration) map[uint64]time.Duration {
	sealTimes := make(map[uint64]time.Duration, len(e.Blocks))
	earliest := forever
	for _, block := range slices.Backward(e.Blocks) {
		earliest = min(earliest, block.FetchedAt)
		if seenAt, wasSeen := firstSeenAt[block.Hash]; wasSeen {
			earliest = min(earliest, seenAt)
		}
		sealTimes[block.Number] = earliest
	}
	return sealTimes
}

func (e *evidence) checkSealing() Verdict {
	verdict := Verdict{Name: "Promise 4: an accepted payment is sealed or rejected in time, and sealed once"}
	for _, slot := range e.listRepeatedSlots() {
		hash := e.blocksByNumber[slot.Block].Payments[slot.Index]
		verdict.addViolation("payment %s %s and again at %s", hash, e.describeFinalSlot(hash), formatSlot(slot))
	}
	firstSeenAt := make(map[common.Hash]time.Duration, len(e.Heads))
	for _, head := range slices.Backward(e.Heads) {
		firstSeenAt[head.Hash] = head.SeenAt
	}
	sealTimes := e.findSealTimes(firstSeenAt)
	provisionalSealTimes := map[hashKey]time.Duration{}
	for _, block := range slices.Backward(e.ProvisionalBlocks) {
		for _, hash := range block.Payments {
			provisionalSealTimes[toHashKey(hash)] = block.FetchedAt
		}
	}

	finalityStalls := findFinalityStalls(e.History)
	acceptedCount, rejectedCount := 0, 0
	var worstDelay time.Duration
	for index := range e.Payments {
		payment := &e.Payments[index]
		if !payment.Outcome.IsAccepted() {
			continue
		}
		acceptedCount++
		slot, isFinal := e.findFinalSlot(payment)
		status := e.statuses[payment.Hash]
		isRejected := status != nil && status.Status == StatusRejected
		var resolvedAt time.Duration
		switch {
		case isFinal && isRejected:
			verdict.addViolation("%s is rejected (%s) and final at %s", e.describePayment(payment), status.Reason, formatSlot(slot))
			continue
		case isFinal:
			resolvedAt = sealTimes[slot.Block]
		case isRejected:
			resolvedAt = status.SeenAt
			rejectedCount++
		default:
			verdict.addViolation("%s is neither final nor rejected at %s%s", e.describePayment(payment), formatTime(e.End), describeStatus(status))
			continue
		}
		sentAt := payment.ScheduledAt + payment.LastSendDelay.Duration()
		if delay := finalityStalls.measureOutside(sentAt, resolvedAt); delay > SealDeadline && payment.Outcome != OutcomeProvisional {
			verdict.addViolation("%s had no lasting outcome while blocks became final for %s, limit %s", e.describePayment(payment), formatTime(delay), SealDeadline)
			continue
		}
		if sealedAt, wasSealed := provisionalSealTimes[toHashKey(payment.Hash)]; wasSealed {
			resolvedAt = min(resolvedAt, sealedAt)
		}
		if payment.Outcome == OutcomeProvisional {
			resolvedAt = min(resolvedAt, payment.AnsweredAt())
		}
		delay := e.producerOutages.measureOutside(sentAt, resolvedAt)
		worstDelay = max(worstDelay, delay)
		if delay > SealDeadline {
			verdict.addViolation("%s was sealed or rejected after %s, limit %s", e.describePayment(payment), formatTime(delay), SealDeadline)
		}
	}
	e.checkConflicts(&verdict)
	verdict.Evidence = fmt.Sprintf("%d accepted, %d of them rejected, slowest %s", acceptedCount, rejectedCount, formatTime(worstDelay))
	return verdict
}

func describeStatus(status *Status) string {
	if status == nil {
		return ""
	}
	return fmt.Sprintf("; its status is %q", status.Status)
}

// checkConflicts reports two final payments with one sender and nonce.
func (e *evidence) checkConflicts(verdict *Verdict) {
	spent := map[[2]uint32]*Payment{}
	for index := range e.Payments {
		payment := &e.Payments[index]
		if payment.Flags&FlagConflict == 0 {
			continue
		}
		if _, isFinal := e.findFinalSlot(payment); !isFinal {
			continue
		}
		key := [2]uint32{payment.Sender, payment.Nonce}
		if other := spent[key]; other != nil && other.Hash != payment.Hash {
			verdict.addViolation("%s and %s are both final", e.describePayment(other), e.describePayment(payment))
		}
		spent[key] = payment
	}
}

func (e *evidence) checkFreshness() Verdict {
	verdict := Verdict{Name: "Promise 5: no preconfirmation comes from a stale or unreachable log"}
	logOutages := findFaultWindows(e.History, (*clusterState).isLogUnreachable)
	staleWindows := make([]windows, len(e.Nodes))
	for index, node := range e.Nodes {
		if node.Role == RoleGateway {
			staleWindows[index] = findFaultWindows(e.History, func(state *clusterState) bool { return state.isGatewayStale(node.Name) })
		}
	}
	exposedCount := 0
	var greatestGrace time.Duration
	for index := range e.Payments {
		payment := &e.Payments[index]
		grace := e.GetStalenessGrace(payment.Slot.Block)
		if payment.Outcome == OutcomePreconfirmed {
			greatestGrace = max(greatestGrace, grace)
		}
		// A resend may repeat a preconfirmation that was earned before the outage, so the log is
		// judged from the first send, and the answering gateway from the last.
		cause := "the log was unreachable"
		outage, isExposed := logOutages.findCovering(payment.ScheduledAt+payment.FirstSendDelay.Duration()-grace, payment.AnsweredAt())
		if !isExposed {
			cause = "that gateway was frozen or cut from the brokers"
			outage, isExposed = staleWindows[payment.AnsweringNode].findCovering(payment.ScheduledAt+payment.LastSendDelay.Duration()-grace, payment.AnsweredAt())
		}
		if !isExposed {
			continue
		}
		exposedCount++
		if payment.Outcome == OutcomePreconfirmed {
			verdict.addViolation("%s, although %s since %s", e.describePayment(payment), cause, formatTime(outage.start))
		}
	}
	verdict.Evidence = fmt.Sprintf("%d payments were sent and answered during a recorded outage, after a grace of %s",
		exposedCount, cmp.Or(greatestGrace, e.GetStalenessGrace(0)))
	return verdict
}
