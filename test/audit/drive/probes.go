package drive

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"time"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	probedPaymentsPerSecond = 30
	// An accepted payment that the final chain lacks after overdueAge is polled, to time its rejection.
	overdueAge          = 4 * time.Second
	overduePollInterval = time.Second
	maxOverduePolls     = 2000 // For each shard and overduePollInterval.
)

// probeDelays are the upper bounds of the random delays between an acceptance and the reads of that payment.
var probeDelays = []time.Duration{time.Microsecond, 1500 * time.Millisecond, 8 * time.Second}

var probeMethods = []string{record.MethodStatus, record.MethodReceipt, record.MethodNonce, record.MethodPreconfirmation, record.MethodPaymentProof}

type openPayment struct {
	payment    *payment
	acceptedAt int64
	callCount  int
}

func newProbe(call record.Call, node int, method string, answer reply) record.Probe {
	probe := record.Probe{ID: call.ID, Hash: call.Hash, Node: node, Method: method, SentAt: answer.sentAt, AnsweredAt: answer.answeredAt}
	if answer.err != nil {
		probe.ErrorCode, probe.Error = answer.code, answer.err.Error()
	} else {
		probe.Result = json.RawMessage(answer.result.Raw)
	}
	return probe
}

func encodeProbeParameters(call record.Call, method string) string {
	if method == record.MethodNonce {
		return encodeNonceParameters(call.Sender)
	}
	return `"` + call.Hash.Hex() + `"`
}

func (s *shard) pickReadConnection() *connection {
	return s.readConnections[rand.IntN(len(s.readConnections))]
}

// startProbe calls method on a random node and records the answer. onReply may be nil.
func (s *shard) startProbe(call record.Call, method string, onReply func(reply)) {
	c := s.pickReadConnection()
	c.startCall(method, encodeProbeParameters(call, method), func(answer reply) {
		s.writer.AppendJSON(record.ProbesFile, newProbe(call, c.node, method, answer))
		if onReply != nil {
			onReply(answer)
		}
	})
}

// sampleProbes reads a sample of the accepted payments back, with each method and after each of probeDelays.
// intent is nil for the plain load.
func (s *shard) sampleProbes(call record.Call, intent *record.Intent) {
	if rand.Float64() >= min(0.03, probedPaymentsPerSecond/s.plan.Rate) {
		return
	}
	startProbes := func() {
		for _, method := range probeMethods {
			if method != record.MethodNonce || intent == nil {
				s.startProbe(call, method, nil)
			} else if intent.NonceKey != record.ExpiringNonceKey {
				s.startKeyNonceProbe(call, intent)
			}
		}
	}
	for _, delay := range probeDelays {
		time.AfterFunc(rand.N(delay), startProbes)
	}
	if s.plan.RetentionBlocks > 0 {
		time.AfterFunc(s.drawExpiryDelay(), startProbes)
	}
}

// startKeyNonceProbe records the pending nonce of an intent's key, as if eth_getTransactionCount had given it.
func (s *shard) startKeyNonceProbe(call record.Call, intent *record.Intent) {
	c := s.pickReadConnection()
	read := record.Operation{Function: record.GetNonce, From: intent.Sender, Key: intent.NonceKey}
	method, parameters := encodeStateRead(read, "pending")
	c.startCall(method, parameters, func(answer reply) {
		probe := newProbe(call, c.node, record.MethodNonce, answer)
		if nonce := parseStateValue(read, answer); nonce != nil {
			probe.Result = json.RawMessage(`"` + nonce.String() + `"`)
		}
		s.writer.AppendJSON(record.ProbesFile, probe)
	})
}

// trackPayment registers p before its callCount calls are sent, because its seal can arrive before their answers.
func (w *worker) trackPayment(p *payment, callCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.openPayments[p.call.ID] = &openPayment{payment: p, callCount: callCount}
}

// updateOpenPayment notes the last answer to p. The caller holds the mutex.
func (w *worker) updateOpenPayment(p *payment, outcome record.Outcome, answeredAt int64) {
	open := w.openPayments[p.call.ID]
	if open == nil {
		return
	}
	open.callCount--
	if outcome.IsSequenced() && open.acceptedAt == 0 {
		open.acceptedAt = answeredAt
	}
	if open.acceptedAt == 0 && open.callCount == 0 {
		delete(w.openPayments, p.call.ID)
	}
}

// closePayment ends the tracking of a payment that is final or rejected.
func (s *shard) closePayment(id record.PaymentID) {
	index := int(id>>32) - s.options.Shard*maxWorkerCount
	if id.IsIntent() && s.intents != nil {
		index = len(s.workers) - 1
	}
	if index < 0 || index >= len(s.workers) {
		return
	}
	w := s.workers[index]
	w.mutex.Lock()
	open := w.openPayments[id]
	delete(w.openPayments, id)
	w.mutex.Unlock()
	if open != nil && open.payment.isRepeated {
		repeat := &payment{call: open.payment.call, parameters: open.payment.parameters}
		repeat.call.ScheduledAt = 0
		w.sendPayment(repeat, rand.IntN(len(s.sendConnections)))
		if delay := s.drawExpiryDelay(); s.plan.RetentionBlocks > 0 && s.isDuringLoad(delay) {
			lateRepeat := &payment{call: repeat.call, parameters: repeat.parameters}
			time.AfterFunc(delay, func() { w.sendPayment(lateRepeat, rand.IntN(len(s.sendConnections))) })
		}
	}
}

// listOpenPayments returns at most limit payments that were accepted before acceptedBefore, in random order,
// but those with a twin first, because they are the ones that get rejected.
func (w *worker) listOpenPayments(acceptedBefore int64, limit int) []record.Call {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var contested, others []record.Call
	for _, open := range w.openPayments {
		switch {
		case open.acceptedAt == 0 || open.acceptedAt > acceptedBefore:
		case open.payment.isContested && len(contested) < limit:
			contested = append(contested, open.payment.call)
		case len(others) < limit:
			others = append(others, open.payment.call)
		}
	}
	return append(contested, others...)[:min(limit, len(contested)+len(others))]
}

func (s *shard) pollOverduePayments(ctx context.Context) {
	for sleepFor(ctx, overduePollInterval) {
		for _, w := range s.workers {
			for _, call := range w.listOpenPayments(record.Now()-int64(overdueAge), min(maxOverduePolls, int(s.plan.Rate)/4+1)/len(s.workers)+1) {
				s.startProbe(call, record.MethodStatus, func(answer reply) {
					status := answer.result.Get("status").Str
					if status == "rejected" || status == "final" && call.ID.IsIntent() {
						s.closePayment(call.ID)
					}
				})
			}
		}
	}
}
