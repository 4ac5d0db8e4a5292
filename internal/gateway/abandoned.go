package gateway

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

const (
	// maxClassifiedPerStep bounds the work of reading the nonces of the senders.
	maxClassifiedPerStep = 16384
	// maxClassificationLag is the number of final blocks that the view may lack. Further behind, most nonces would be free in
	// the view and used in the chain.
	maxClassificationLag = 4
	// maxAdmittedPerPeriod and maxOutsideAbandonedCount keep the abandoned payments below the capacity of the leader's queue.
	maxAdmittedPerPeriod     = 1024
	admissionPeriod          = 10 * time.Millisecond
	maxOutsideAbandonedCount = 49152
	// maxAdmittedPeriodCount bounds the periods that one step makes up for, which keeps the rate on a busy event loop.
	maxAdmittedPeriodCount = 4
	// maxAbandonedLookupCount bounds those that wait for a lookup, which load no leader.
	maxAbandonedLookupCount = 1 << 18
)

// abandonedQueue holds the batches that a final block abandoned, until each of their payments is final or rejected.
//
// A payment whose nonce is free goes to the leader, in its original order. One whose nonce is used goes
// to a nonceSearch instead, so neither kind waits for the other.
//
//  1. classifyPayments compares each nonce with the final state.
//  2. stepSearch finds the final payments that used the nonces.
//  3. admitPayments hands the rest to the tracker at a bounded rate. The tracker calls resolve at each outcome.
//
// Invariants: resolve is called exactly once per payment of a batch, and resolvedCount passes no batch with an unresolved payment.
type abandonedQueue struct {
	*localNode
	upstream *upstream
	tracker  *tracker

	unclassified []abandonedEntry
	// unspent holds the payments whose nonce was free, until they are tracked.
	unspent []abandonedBatch
	// search is in progress, and nextSearch collects payments meanwhile.
	search, nextSearch nonceSearch

	// resolvedCount is the number of batches before the first unresolved one. From that one on, openCounts
	// holds the number of unresolved payments of each classified batch.
	resolvedCount uint64
	openCounts    []int
	// outsideCount is the number of tracked payments before stageInChain.
	outsideCount int
	admittedAt   monotime.Time
	// undecidedAt is when an accepted payment last re-entered the chain, or lacked a verdict on its validity.
	undecidedAt monotime.Time
	// lookups holds the abandoned payments of stageLookup, which wait behind those of the clients.
	lookups []*payment
}

type abandonedEntry struct {
	*chain.Entry
	firstBlock uint64
}

// abandonedBatch is some of the payments of one abandoned batch.
type abandonedBatch struct {
	payments []*chain.Payment
	// number is the number of batches that Resubmit got before this one.
	number uint64
	// firstBlock is the least final block that can have used the nonce of one of the payments.
	firstBlock uint64
}

// Resubmit takes the abandoned batches of the producer that embeds this gateway. Their chains hold every
// final block below firstBlock.
func (m *Machine) Resubmit(batches []*chain.Entry, firstBlock uint64) {
	for _, batch := range batches {
		m.tracker.abandoned.unclassified = append(m.tracker.abandoned.unclassified, abandonedEntry{batch, firstBlock})
	}
}

// GetResubmittedCount returns the greatest n for which all payments of the first n batches from Resubmit are final or rejected.
func (m *Machine) GetResubmittedCount() uint64 { return m.tracker.abandoned.resolvedCount }

// resolve records the outcome of one payment of the batch with that number.
func (q *abandonedQueue) resolve(batchNumber uint64) { q.openCounts[batchNumber-q.resolvedCount]-- }

// takeFirst removes and returns the first element of queue, and leaves no reference to it.
func takeFirst[Element any](queue *[]Element) Element {
	var zero Element
	first := (*queue)[0]
	(*queue)[0], *queue = zero, (*queue)[1:]
	return first
}

func (q *abandonedQueue) step(now monotime.Time) {
	q.stepSearch()
	if q.replica.KnownFinal().Block <= q.replica.View().Final.Block+maxClassificationLag {
		q.classifyPayments()
	}
	// The nonces of a view that is behind would send final payments to the leader.
	if q.upstream.isFollowingLeader(now) {
		q.admitPayments(now)
	}
	for ; len(q.openCounts) > 0 && q.openCounts[0] == 0; q.openCounts = q.openCounts[1:] {
		q.resolvedCount++
	}
}

func (q *abandonedQueue) classifyPayments() {
	for classifiedCount := 0; len(q.unclassified) > 0 && classifiedCount < maxClassifiedPerStep; {
		entry := q.unclassified[0]
		batch := abandonedBatch{number: q.resolvedCount + uint64(len(q.openCounts)), firstBlock: entry.firstBlock}
		for _, content := range chain.IteratePayments([]*chain.Entry{entry.Entry}) {
			batch.payments = append(batch.payments, content)
		}
		nonces, isReadable := q.readFinalNonces(batch)
		if !isReadable {
			return
		}
		takeFirst(&q.unclassified)
		q.openCounts, classifiedCount = append(q.openCounts, len(batch.payments)), classifiedCount+len(batch.payments)
		q.tracker.counters.ResubmittedCount += uint64(len(batch.payments))
		batch = q.selectUnspent(batch, nonces)
		if len(batch.payments) > 0 {
			q.unspent = append(q.unspent, batch)
		}
	}
}

// readFinalNonces returns the final nonce of the sender of each payment. It fails while the view lags so far behind
// its replica.AccountReader that the state is released.
func (q *abandonedQueue) readFinalNonces(batch abandonedBatch) (nonces []uint64, isReadable bool) {
	final := q.replica.View().Final.Position()
	nonces = make([]uint64, len(batch.payments))
	for index, content := range batch.payments {
		account, err := q.replica.GetAccount(content.Sender, final)
		if err != nil {
			return nil, false
		}
		nonces[index] = account.Nonce
	}
	return nonces, true
}

// selectUnspent returns the payments of batch whose nonce is free in the final state. It resolves those
// that are rejected, and adds the others to the next search.
func (q *abandonedQueue) selectUnspent(batch abandonedBatch, finalNonces []uint64) abandonedBatch {
	final := q.replica.View().Final.Position()
	unspent := abandonedBatch{payments: batch.payments[:0], number: batch.number, firstBlock: max(batch.firstBlock, final.Block+1)}
	spent := abandonedBatch{number: batch.number, firstBlock: batch.firstBlock}
	for index, content := range batch.payments {
		// The leader writes the expiry of a hold again by itself. An envelope needs its verdict: see intent.go.
		if q.replica.GetRejection(content.Hash) != "" || rule.IsExpiry(content) {
			q.resolve(batch.number)
		} else if content.IsEnvelope() || content.Nonce >= finalNonces[index] {
			unspent.payments = append(unspent.payments, content)
		} else {
			spent.payments = append(spent.payments, content)
		}
	}
	q.nextSearch.add(spent, final.Block)
	return unspent
}

// admitPayments tracks the next payments that a search has left without an outcome, and then those whose nonce is free.
func (q *abandonedQueue) admitPayments(now monotime.Time) {
	t := q.tracker
	if now-q.admittedAt < admissionPeriod {
		return
	}
	periodCount := int(min((now-q.admittedAt)/admissionPeriod, maxAdmittedPeriodCount))
	queuedLimit, examinedCount := len(t.queued)+periodCount*maxAdmittedPerPeriod, 0
	q.admittedAt = now
	hasRoom := func() bool {
		return len(t.queued) < queuedLimit && t.large.hasRoomForResend() && examinedCount < maxClassifiedPerStep &&
			q.outsideCount-len(q.lookups) < maxOutsideAbandonedCount && len(q.lookups) < maxAbandonedLookupCount
	}
	for q.search.isComplete() && len(q.search.batches) > 0 && hasRoom() {
		batch := takeFirst(&q.search.batches)
		examinedCount += len(batch.payments)
		q.admitSpent(now, batch)
	}
	for len(q.unspent) > 0 && hasRoom() {
		nonces, isReadable := q.readFinalNonces(q.unspent[0])
		if !isReadable {
			return
		}
		batch := takeFirst(&q.unspent)
		examinedCount += len(batch.payments)
		batch = q.selectUnspent(batch, nonces)
		for _, content := range batch.payments {
			// A second copy of a large payment in flight would only load the link.
			if p := q.trackAbandoned(now, content, batch); p != nil && p.stage != stageLookup && (!p.isLarge || p.stage > stageSent) {
				q.tracker.requeueAccepted(now, p, now+q.genesis.Scale(reorderWait))
			}
		}
	}
}

func (q *abandonedQueue) admitSpent(now monotime.Time, batch abandonedBatch) {
	for _, content := range batch.payments {
		winner, isFound := q.search.getWinner(content)
		if winner == content.Hash {
			q.resolve(batch.number)
		} else if p := q.trackAbandoned(now, content, batch); p != nil && isFound {
			q.tracker.requestNonceRejection(now, p)
		} else if p != nil {
			p.refusal = nil
			q.tracker.setStage(now, p, stageLookup)
		}
	}
}

// trackAbandoned makes the tracker resolve a payment of batch. It returns the payment if the caller must choose its stage.
func (q *abandonedQueue) trackAbandoned(now monotime.Time, content *chain.Payment, batch abandonedBatch) *payment {
	t := q.tracker
	p := t.byHash[content.Hash]
	if p == nil {
		p = &payment{Payment: content, stage: stageDone, isAccepted: true}
		q.tracker.trackPayment(now, p, stageDisplaced)
	} else if p.isAbandoned {
		// Another batch holds the payment too. The cursor must wait for the earlier of the two.
		t.abandoned.resolve(max(p.batchNumber, batch.number))
		p.batchNumber = min(p.batchNumber, batch.number)
		return nil
	}
	// If a client's call is tracking the payment, it must now outlive that call, and no overload may refuse it.
	if p.stage == stageHeld {
		t.setStage(now, p, stageDisplaced)
	}
	// The keys of the index are those of the client's form of the payment, which a record with effects lacks.
	t.dependencies.remove(p)
	if p.stage != stageBuffered {
		t.assignOrder(p)
	}
	t.countOutside(p, -1)
	p.Payment, p.isAbandoned, p.isAccepted, p.batchNumber, p.firstBlock = content, true, true, batch.number, batch.firstBlock
	t.countOutside(p, 1)
	if p.stage == stageInChain {
		return nil
	}
	p.knownOrigin = content.Origin
	return p
}
