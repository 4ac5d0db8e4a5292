package bench

import (
	"context"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"sort"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/valyala/fastjson"

	"github.com/zamora-pay/zanzibar/internal/base/fasthex"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/pipeline"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

const (
	// answerSlack is added to the confirmation wait to give the client's own timeout.
	answerSlack = time.Second
	// openPoolDuration is the latency for which the HTTP connections that are opened before the load suffice.
	openPoolDuration = 100 * time.Millisecond
	// backlogInterval is how often due resends are released.
	backlogInterval = 5 * time.Millisecond
	// answerGroupLength bounds the answers that share one acquisition of the lock.
	answerGroupLength = 64
	// One receipt in parsedReceiptPeriod is parsed whole, which checks its syntax.
	parsedReceiptPeriod = 32
)

// generator sends the payments of a plan on schedule, resends those that fail, and records the answers.
type generator struct {
	*clock
	plan      *plan
	workload  *Workload
	sendNodes []uint8
	isPlain   bool
	// The call of a payment is callPrefix, the signed bytes in hex, and callSuffix.
	callPrefix, callSuffix string
	// connections holds one connection per endpoint, then as many for large payments if there are
	// any, so that small payments do not queue behind large ones in the client.
	connections []pipeline.Connection

	// mu also guards the mutable fields of plan.payments.
	mu struct {
		spinMutex
		// dueCount is the number of payments whose time has come. openCount of them await an answer or a resend.
		dueCount, openCount int
		backlog             *backlog
		// failoverCounts holds, per account, how many endpoints its payments are moved from the planned one.
		failoverCounts []uint8
		// proofSample holds sampled confirmed payments until they are taken. Each outcome is sampled apart, because few are final.
		proofSample  []uint32
		lastSampleAt [checker.OutcomeCount]time.Duration
		interval     intervalStatistics
	}
	// firstInvalidAnswer is the first validation error for a payment that should be valid.
	firstInvalidAnswer atomic.Pointer[string]
}

// answer is the result of one attempt of the payment with that index.
type answer struct {
	index   uint32
	outcome checker.Outcome
	slot    chain.Slot
}

// intervalStatistics counts the answers since the last progress line.
type intervalStatistics struct {
	preconfirmedCount, finalCount, failedCount int
	latencies                                  *hdrhistogram.Histogram
}

func newIntervalStatistics() intervalStatistics {
	return intervalStatistics{latencies: hdrhistogram.New(1, time.Hour.Microseconds(), 2)}
}

func newGenerator(r *run) (*generator, error) {
	g := &generator{clock: &r.clock, plan: r.plan, workload: r.workload, sendNodes: r.sendNodes, isPlain: r.history.Genesis == nil}
	g.callPrefix = `"method":"eth_sendRawTransactionSync","params":["0x`
	g.callSuffix = fmt.Sprintf(`",%d]`, r.workload.ConfirmationWait.Milliseconds())
	if g.isPlain {
		g.callPrefix, g.callSuffix = `"method":"eth_sendRawTransaction","params":["0x`, `"]`
	}
	g.mu.backlog = newBacklog(r.workload.Rate, r.workload.ResendBudget)
	g.mu.failoverCounts = make([]uint8, len(r.plan.wallets))
	g.mu.interval = newIntervalStatistics()
	if r.wallets != nil {
		var err error
		g.connections, err = r.wallets.openConnections()
		return g, err
	}
	path := ""
	if r.workload.UsesProvisional {
		path = provisionalPath
	}
	g.connections = r.connect(r.sendNodes, path, pipeline.Options{
		Handler: g, BatchSize: r.workload.BatchSize,
		OpenTLSCount: int(r.workload.Rate*openPoolDuration.Seconds()) / r.workload.BatchSize / len(r.sendNodes),
	})
	if r.workload.BurstCount > 0 {
		g.connections = append(g.connections, r.connect(r.sendNodes, path, pipeline.Options{Handler: g, BatchSize: 1})...)
	}
	return g, nil
}

// sendPayments sends on schedule until the plan or loadContext ends, and then resends until every
// payment has an answer or the drain timeout passes. It calls onLoadEnd between the two.
func (g *generator) sendPayments(loadContext context.Context, onLoadEnd func()) {
	pacer := newPacer(g.clock, g.workload.IsSpinning)
	defer pacer.close()
	payments := g.plan.payments
	coalesceInterval := g.workload.getCoalesceInterval(g.workload.Rate)
	outgoing := make([][]uint32, len(g.connections))
	route := func(index uint32) {
		connection := g.startAttempt(index)
		outgoing[connection] = append(outgoing[connection], index)
	}
	var nextReleaseAt, drainDeadline time.Duration
	isLoading, sentCount := true, 0
	for {
		now := g.getTime()
		if isLoading && (now >= g.workload.Duration && g.mu.dueCount == len(payments) || loadContext.Err() != nil) {
			isLoading, drainDeadline = false, now+g.workload.DrainTimeout
			onLoadEnd()
		}
		g.mu.Lock()
		for ; isLoading && g.mu.dueCount < len(payments) && payments[g.mu.dueCount].ScheduledAt <= now; g.mu.dueCount++ {
			index := uint32(g.mu.dueCount)
			g.mu.openCount++
			if g.mu.backlog.hold(payments[index].Sender, index) {
				payments[index].Flags |= checker.FlagHeld
				payments[index].Outcome = checker.OutcomeRefused
			} else {
				route(index)
				sentCount++
			}
		}
		if now >= nextReleaseAt {
			g.mu.backlog.release(now, sentCount, route)
			nextReleaseAt, sentCount = now+backlogInterval, 0
		}
		isDrained := g.mu.openCount == 0
		g.mu.Unlock()

		for connection, indexes := range outgoing {
			if len(indexes) > 0 {
				g.connections[connection].Send(indexes)
				outgoing[connection] = indexes[:0]
			}
		}
		if !isLoading && (isDrained || now >= drainDeadline) {
			return
		}
		wakeAt := nextReleaseAt
		if isLoading && g.mu.dueCount < len(payments) {
			wakeAt = min(wakeAt, payments[g.mu.dueCount].ScheduledAt)
		}
		pacer.waitUntil(max(wakeAt, now+coalesceInterval))
	}
}

func (g *generator) findEndpoint(index uint32) int {
	transfer := &g.plan.transfers[index]
	return (int(transfer.endpoint) + int(g.mu.failoverCounts[transfer.sender])) % len(g.sendNodes)
}

// startAttempt returns the index of the connection for the next attempt of a payment. It needs g.mu.
func (g *generator) startAttempt(index uint32) int {
	payment, endpoint := &g.plan.payments[index], g.findEndpoint(index)
	payment.AnsweringNode = g.sendNodes[endpoint]
	payment.AttemptCount = max(payment.AttemptCount+1, payment.AttemptCount)
	if payment.Flags&checker.FlagLarge != 0 {
		return len(g.sendNodes) + endpoint
	}
	return endpoint
}

// RecordSends implements pipeline.Handler.
func (g *generator) RecordSends(indexes []uint32) {
	now := g.getTime()
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, index := range indexes {
		payment := &g.plan.payments[index]
		delay := checker.ToMicroseconds(now - payment.ScheduledAt)
		if payment.AttemptCount == 1 {
			payment.FirstSendDelay = delay
		}
		if !payment.Outcome.IsAccepted() {
			payment.LastSendDelay = delay
		}
	}
}

// AppendCall implements pipeline.Handler.
func (g *generator) AppendCall(buffer []byte, index uint32) []byte {
	buffer = fasthex.Append(append(buffer, g.callPrefix...), g.plan.getSigned(index))
	return append(buffer, g.callSuffix...)
}

// HandleResponses implements pipeline.Handler.
func (g *generator) HandleResponses(responses iter.Seq2[uint32, pipeline.Response]) {
	answers := make([]answer, 0, answerGroupLength)
	for index, response := range responses {
		answers = append(answers, g.readAnswer(index, response))
		if len(answers) == answerGroupLength {
			g.recordAnswers(answers...)
			answers = answers[:0]
		}
	}
	g.recordAnswers(answers...)
}

// readAnswer is parseAnswer, but reads only the start of most receipts.
func (g *generator) readAnswer(index uint32, response pipeline.Response) answer {
	if !g.isPlain && index%parsedReceiptPeriod != 0 {
		outcome, slot, isReceipt := scanReceiptStart(response.RawResult)
		if isReceipt {
			return answer{index: index, outcome: outcome, slot: slot}
		}
	}
	parsed := response.Parse()
	if parsed == nil {
		g.firstInvalidAnswer.CompareAndSwap(nil, new("malformed JSON: "+string(response.RawResult)))
		return answer{index: index, outcome: checker.OutcomeInvalid}
	}
	return g.parseAnswer(index, parsed)
}

// parseAnswer interprets the response to the payment with that index. A nil response is no answer.
func (g *generator) parseAnswer(index uint32, response *fastjson.Value) answer {
	parsed := answer{index: index}
	if g.isPlain {
		parsed.outcome = classifyPlainAnswer(response, g.getPayment(index).AttemptCount > 1)
	} else {
		parsed.outcome, parsed.slot = classifySyncAnswer(response)
	}
	const mayBeInvalid = checker.FlagOversized | checker.FlagUnfunded | checker.FlagConflict
	if parsed.outcome == checker.OutcomeInvalid && g.getPayment(index).Flags&mayBeInvalid == 0 {
		g.firstInvalidAnswer.CompareAndSwap(nil, new(response.String()))
	}
	return parsed
}

// recordAnswers dates answers by the time of this call, which is after each of them was read.
func (g *generator) recordAnswers(answers ...answer) {
	now := g.getTime()
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, parsed := range answers {
		g.finishAttempt(now, parsed.index, parsed.outcome, parsed.slot)
	}
}

// HandleFailure implements pipeline.Handler.
func (g *generator) HandleFailure(index uint32, mayBeSent bool) {
	outcome := checker.OutcomeRefused
	if mayBeSent {
		outcome = checker.OutcomeUnanswered
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.finishAttempt(g.getTime(), index, outcome, chain.Slot{})
}

func (g *generator) finishAttempt(now time.Duration, index uint32, outcome checker.Outcome, slot chain.Slot) {
	payment := &g.plan.payments[index]
	if payment.Outcome == checker.OutcomeFinal {
		// The receipt of a plain node arrived before the answer to the call.
		g.mu.openCount--
		return
	}
	g.recordOutcome(now, index, outcome, slot)
	if outcome >= checker.OutcomeInvalid || g.plan.transfers[index].isTwin {
		g.mu.openCount--
		return
	}
	payment.Flags |= checker.FlagFailed
	if outcome == checker.OutcomeRefused {
		milliseconds := (payment.Latency.Duration() - payment.LastSendDelay.Duration()).Milliseconds() + 1
		payment.RefusalMilliseconds = max(payment.RefusalMilliseconds, uint16(min(milliseconds, math.MaxUint16)))
	}
	g.mu.interval.failedCount++
	if outcome != checker.OutcomeNonceGap && g.sendNodes[g.findEndpoint(index)] == payment.AnsweringNode {
		failoverCount := &g.mu.failoverCounts[g.plan.transfers[index].sender]
		*failoverCount = uint8((int(*failoverCount) + 1) % len(g.sendNodes))
	}
	if backoff := g.workload.ResendBackoff; backoff > 0 {
		g.mu.backlog.addIndependent(index, now+rand.N(backoff))
	} else {
		g.mu.backlog.addFailed(now, payment.Sender, index, payment.AttemptCount)
	}
}

func (g *generator) recordOutcome(now time.Duration, index uint32, outcome checker.Outcome, slot chain.Slot) {
	payment := &g.plan.payments[index]
	payment.Outcome, payment.Slot, payment.Latency = outcome, slot, checker.ToMicroseconds(now-payment.ScheduledAt)
	if !outcome.IsConfirmed() {
		return
	}
	_ = g.mu.interval.latencies.RecordValue(int64(payment.Latency))
	if outcome == checker.OutcomeFinal {
		g.mu.interval.finalCount++
	} else {
		g.mu.interval.preconfirmedCount++
	}
	if proofRate := g.workload.ProofRate; proofRate >= g.workload.Rate || (now-g.mu.lastSampleAt[outcome]).Seconds()*proofRate >= 1 {
		g.mu.proofSample, g.mu.lastSampleAt[outcome] = append(g.mu.proofSample, index), now
	}
}

// recordReceipt confirms a payment on a plain Ethereum node.
func (g *generator) recordReceipt(index uint32, slot chain.Slot) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.recordOutcome(g.getTime(), index, checker.OutcomeFinal, slot)
}

// recordFirstSend sets FirstSendDelay for a payment whose first attempt ended with a refused fill.
func (g *generator) recordFirstSend(index uint32) {
	g.mu.Lock()
	defer g.mu.Unlock()
	payment := &g.plan.payments[index]
	payment.FirstSendDelay = checker.ToMicroseconds(g.getTime() - payment.ScheduledAt)
}

// recordRefusedFill ends an attempt before its send. The time of the refusal counts from sendDelay.
func (g *generator) recordRefusedFill(index uint32, sendDelay checker.Microseconds) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.plan.payments[index].LastSendDelay = sendDelay
	g.finishAttempt(g.getTime(), index, checker.OutcomeRefused, chain.Slot{})
}

// recordRefusedProof makes a confirmed payment a miss, so that a node cannot improve the latency by shedding proofs.
func (g *generator) recordRefusedProof(index uint32) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.plan.payments[index].Flags |= checker.FlagFailed
	g.mu.interval.failedCount++
}

func (g *generator) getPayment(index uint32) checker.Payment {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.plan.payments[index]
}

// countDueAt returns the number of payments that were scheduled before limit and whose time has come.
func (g *generator) countDueAt(limit time.Duration) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return sort.Search(g.mu.dueCount, func(index int) bool { return g.plan.payments[index].ScheduledAt >= limit })
}

// countOpenPayments returns the number of payments that await an answer or a resend.
func (g *generator) countOpenPayments() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.mu.openCount
}

func (g *generator) takeProofSample() []uint32 {
	g.mu.Lock()
	defer g.mu.Unlock()
	sample := g.mu.proofSample
	g.mu.proofSample = nil
	return sample
}

// takeInterval returns the statistics since the last call.
func (g *generator) takeInterval() intervalStatistics {
	next := newIntervalStatistics()
	g.mu.Lock()
	defer g.mu.Unlock()
	previous := g.mu.interval
	g.mu.interval = next
	return previous
}
