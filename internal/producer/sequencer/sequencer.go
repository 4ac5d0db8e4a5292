// Package sequencer admits payments in arrival order, executes them, and builds the leader's entries.
// There is no mempool: a payment is sequenced on arrival, or waits for a bounded time for an earlier nonce
// or for funds. The package is deterministic and has no goroutine, clock, socket or file.
package sequencer

import (
	"math"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

const (
	// maxFundsWait lets a payment overtake the one that funds it, and leaves time to refuse it within 100 ms.
	maxFundsWait = 25 * time.Millisecond
	// maxQueueTime bounds the wait for a leader or for room in a block.
	maxQueueTime = 2500 * time.Millisecond
	// expiryPeriod is the least time between two scans of the parking table.
	expiryPeriod = 20 * time.Millisecond
	// MaxBatchRequestCount bounds the work of one batch, which a seal may have to wait for. Each request may have its own origin.
	MaxBatchRequestCount = wire.MaxOriginCount
	// maxBatchCallCount bounds that work for envelopes, whose calls run even if the last one then fails.
	maxBatchCallCount = 16384
	// maxRootBacklogCount bounds the payments whose hashing, about 1.5 µs each, a seal may have to wait for.
	maxRootBacklogCount = 16384
	// overloadRequestCount is the number of queued small payments from which a leader is overloaded.
	overloadRequestCount = 24576
	// A former leader passes on one parked request per resumedForwardSpacing, and saves up resumedForwardBurst, which is the longest
	// time between its steps. A full parking table at once would delay the votes on that link, and overflow the successor's queue.
	resumedForwardSpacing = 4 * time.Microsecond
	resumedForwardBurst   = 25 * time.Millisecond
)

// RootBuilder computes the roots of the open block. See package commitment.
type RootBuilder interface {
	Reset(parent *chain.Lattice)
	// Restore is Reset for a result of any builder's TakeCheckpoint.
	Restore(checkpoint []byte) error
	Add(batch *chain.Entry, changes []ledger.Change)
	// BeginCheckpoint starts to save the state after the added entries. TakeCheckpoint returns nil until that is done.
	BeginCheckpoint()
	TakeCheckpoint() []byte
	// GetBacklogCount returns the number of added payments that Finish would have to wait for.
	GetBacklogCount() int
	Finish() chain.Roots
}

// Refused is a request with the reason why it was not sequenced.
type Refused struct {
	Request *Request
	Refusal wire.Refusal
}

// Sequencer holds a producer's pending requests and, while the producer leads, its open block.
type Sequencer struct {
	genesis *chain.Genesis
	index   uint8
	signer  chain.Signer
	chain   *execution.Chain
	roots   RootBuilder
	// getUnixTime returns the timestamp for a block that starts now.
	getUnixTime func() uint64

	inbox   inbox
	parking parking
	// resumedForwardAt is the virtual time of the token bucket for forwarding requests that were parked.
	resumedForwardAt monotime.Time
	// rejections holds requests whose RejectIf matched, and voids the void notices, until CutNotices.
	rejections []*Request
	voids      []chain.Notice
	refused    []Refused
	// dequeued is the result of TakeDequeued, and reported that of TakeParkingReport.
	dequeued, reported []*Request
	// largeSequence is the sequence number of the newest batch with a large payment.
	largeSequence uint64
	block         openBlock
	// drafts are in the order of execution.
	drafts []*draft
	// checkpoints are in the order of arrival.
	checkpoints []*wire.RootCheckpoint
	// proposedChange is described at ProposeConfigChange.
	proposedChange *chain.ConfigChange
	// voidCandidates holds abandoned entries that can have been preconfirmed, by block, until the final block with that number is known.
	voidCandidates map[uint64][]*chain.Entry
	// finalVoids is described at HandleFinalized. queueFinalVoids has checked the first queuedVoidCount in this epoch.
	finalVoids      []chain.Notice
	queuedVoidCount int

	// sequenced and payments are scratch space of ExecuteBatch.
	sequenced []*Request
	payments  []*chain.Payment
}

// New returns the sequencer of the producer with that index.
func New(
	genesis *chain.Genesis, index uint8, signer chain.Signer, executed *execution.Chain, roots RootBuilder,
	getUnixTime func() uint64,
) *Sequencer {
	return &Sequencer{
		genesis: genesis, index: index, signer: signer, chain: executed, roots: roots, getUnixTime: getUnixTime,
		parking: newParking(), voidCandidates: map[uint64][]*chain.Entry{},
	}
}

// Add queues a request, or refuses it if the queue is full.
func (s *Sequencer) Add(request *Request) {
	if !s.inbox.add(request) {
		s.RefuseUnavailable(request, "the producer's queue is full")
	}
}

// IsOverloaded reports whether the queue is longer than a short stall explains.
func (s *Sequencer) IsOverloaded() bool { return len(s.inbox.small.requests) >= overloadRequestCount }

// CountQueued returns the number of requests that wait for nothing but the next batch. Large ones have their own pace.
func (s *Sequencer) CountQueued() int {
	return len(s.inbox.small.requests) + len(s.inbox.resumedSmall.requests)
}

// HasRequestFrom reports whether a small payment that arrived at or before arrivedAt still waits for its first execution.
func (s *Sequencer) HasRequestFrom(arrivedAt monotime.Time) bool {
	oldest := s.inbox.small.peek()
	return oldest != nil && oldest.ArrivedAt <= arrivedAt
}

// GetQueueAge returns for how long the oldest small payment has waited for its first execution, or 0.
func (s *Sequencer) GetQueueAge(now monotime.Time) time.Duration {
	if oldest := s.inbox.small.peek(); oldest != nil {
		return now - oldest.ArrivedAt
	}
	return 0
}

// RefuseUnavailable refuses a request that the caller holds, for a reason that is not the payment's.
func (s *Sequencer) RefuseUnavailable(request *Request, message string) {
	s.refuse(request, wire.Refusal{Code: wire.RefusalUnavailable, Message: message})
}

func (s *Sequencer) refuse(request *Request, refusal wire.Refusal) {
	refusal.Hash, refusal.AttemptID, refusal.MergedCount = request.Payment.Hash, request.AttemptID, request.MergedCount
	s.refused = append(s.refused, Refused{request, refusal})
}

// TakeDequeued returns the large requests that had their first execution since the last call.
func (s *Sequencer) TakeDequeued() []*Request {
	dequeued := s.dequeued
	s.dequeued = nil
	return dequeued
}

// TakeParkingReport returns the parked requests that have become due for a report since the last call.
func (s *Sequencer) TakeParkingReport() []*Request {
	reported := slices.DeleteFunc(s.reported, func(request *Request) bool { return !request.isParked })
	s.reported = nil
	return reported
}

// TakeRefused returns the refusals since the last call, after it has refused the requests that waited too long.
func (s *Sequencer) TakeRefused(now monotime.Time) []Refused {
	for request := s.inbox.takeOlderThan(now - maxQueueTime); request != nil; request = s.inbox.takeOlderThan(now - maxQueueTime) {
		s.RefuseUnavailable(request, "no leader sequenced the payment in time")
	}
	refused := s.refused
	s.refused = nil
	return refused
}

// StepDown drops the open block of a producer that no longer leads, and queues its parked requests for TakeForForwarding.
func (s *Sequencer) StepDown(now monotime.Time) {
	s.DropDrafts()
	s.parking.resumeAll(now, &s.inbox)
	for _, request := range s.rejections {
		s.inbox.resume(request)
	}
	s.rejections, s.voids = nil, nil
}

// TakeForForwarding removes and returns the next request that a follower may pass on, or nil.
func (s *Sequencer) TakeForForwarding(now monotime.Time) *Request {
	request := s.inbox.take(now, func(request *Request) bool { return request.resumedAt == 0 || now >= s.resumedForwardAt })
	if request == nil {
		return nil
	}
	if s.inbox.charge(now, request); request.resumedAt != 0 {
		s.resumedForwardAt = max(s.resumedForwardAt, now-resumedForwardBurst) + resumedForwardSpacing
	}
	return request
}

// TakeByOrigin removes and returns the queued requests that origin took from its clients, until they exceed maxBytes.
func (s *Sequencer) TakeByOrigin(origin wire.NodeID, maxBytes int) (taken []*Request) {
	for _, queue := range s.inbox.listQueues() {
		queue.requests = slices.DeleteFunc(queue.requests, func(request *Request) bool {
			if request.Origin != origin || maxBytes <= 0 {
				return false
			}
			taken, maxBytes = append(taken, request), maxBytes-len(request.Raw)
			queue.byteCount -= request.getMemoryBytes()
			return true
		})
	}
	return taken
}

// GetWakeTime returns when queued requests can make progress without further input, or false.
func (s *Sequencer) GetWakeTime(now monotime.Time) (monotime.Time, bool) {
	return s.inbox.largeReadyAt, s.HasLargeRequests() && s.inbox.largeReadyAt > now
}

// HasLargeRequests reports whether a large payment waits for a batch.
func (s *Sequencer) HasLargeRequests() bool {
	return s.inbox.large.peek() != nil || s.inbox.resumedLarge.peek() != nil
}

// HasLargeBatchAfter reports whether a batch or a draft after sequence may have a large payment.
func (s *Sequencer) HasLargeBatchAfter(sequence uint64) bool {
	return sequence < s.largeSequence && s.largeSequence <= s.chain.Head().Sequence+uint64(len(s.drafts))
}

// Room is what the links have room for. A batch takes no further small payment once those have SmallBytes, and no further
// large one once those have LargeBytes.
type Room struct{ SmallBytes, LargeBytes int }

// UnlimitedRoom leaves only the limits of a batch and of its block.
var UnlimitedRoom = Room{SmallBytes: math.MaxInt, LargeBytes: math.MaxInt}

func (r *Room) getBytes(request *Request) *int {
	if request.isLarge() {
		return &r.LargeBytes
	}
	return &r.SmallBytes
}

// ExecuteBatch executes queued requests into a draft, and returns the number of its payments. The batch is cut by
// encoded bytes, so it is never larger than the brokers' record limit.
func (s *Sequencer) ExecuteBatch(now monotime.Time, room Room) (paymentCount int) {
	if !s.CanExecute() {
		return 0
	}
	s.parking.resumeExpired(now, &s.inbox)
	s.reported = s.parking.appendReported(now, s.reported)
	header, previousBytes := s.getDraftHeader(), s.block.byteCount
	if s.isTimestampStale(&header) {
		return 0
	}
	schedule := s.chain.Ledger().GetSchedule()
	blockByteLimit, blockGasLimit := schedule.GetBlockByteLimit(header.Block), schedule.GetBlockGasLimit(header.Block)
	s.chain.Ledger().SelectBlock(&header)
	batchBytes, gasUsed := chain.BatchOverheadBytes+chain.BoundSubtreeRootBytes(MaxBatchRequestCount), header.GasUsed
	// batchBytes always includes the hash prefix of the next payment.
	batchBytes += chain.HashPrefixBytes
	fits := func(request *Request) bool {
		if *room.getBytes(request) <= 0 {
			return false
		}
		recordBytes := s.chain.Ledger().BoundRecordBytes(request.Payment)
		byteLimit, gasLimit := blockByteLimit, blockGasLimit
		if request.isLarge() && s.block.byteCount > 0 {
			// Half of each block stays free for small payments. But recordBytes alone may exceed half of a low limit.
			byteLimit = min(byteLimit, max(byteLimit/2, byteLimit/4+uint64(recordBytes)))
			gasLimit /= 2
		}
		return uint64(batchBytes+recordBytes+chain.RunBytes) <= s.genesis.RecordByteLimit &&
			uint64(s.block.byteCount+recordBytes) <= byteLimit && gasUsed+request.Payment.GasUsed <= gasLimit
	}
	clear(s.sequenced)
	clear(s.payments)
	s.sequenced = s.sequenced[:0]
	var expiryBytes, callCount int
	s.payments, expiryBytes = s.expireHolds(now, &header, blockByteLimit, s.payments[:0])
	s.block.byteCount += expiryBytes
	batchBytes += expiryBytes + min(len(s.payments), 1)*chain.RunBytes + len(s.payments)*chain.HashPrefixBytes
	firstRefusal := len(s.refused)
	for range MaxBatchRequestCount {
		if next := s.inbox.small.peek(); next != nil && !next.isPrefetched {
			s.prefetchAccounts()
		}
		if callCount >= maxBatchCallCount {
			break
		}
		request := s.inbox.take(now, fits)
		if request == nil {
			break
		}
		callCount += request.Payment.CountCalls()
		if request.isLarge() && request.resumedAt == 0 {
			s.dequeued = append(s.dequeued, request)
		}
		if s.execute(now, request) {
			recordBytes := chain.GetBatchRecordBytes(request.Payment)
			batchBytes, s.block.byteCount, gasUsed = batchBytes+recordBytes, s.block.byteCount+recordBytes, gasUsed+request.Payment.GasUsed
			batchBytes += chain.HashPrefixBytes
			*room.getBytes(request) -= recordBytes
			if request.isLarge() {
				s.largeSequence = s.chain.Head().Sequence + uint64(len(s.drafts)) + 1
			}
			if len(s.payments) == 0 || s.payments[len(s.payments)-1].Origin != request.Payment.Origin {
				batchBytes += chain.RunBytes
			}
			s.sequenced, s.payments = append(s.sequenced, request), append(s.payments, request.Payment)
		}
	}
	if len(s.payments) > 0 {
		s.addDraft(&header, s.block.byteCount-previousBytes)
	}
	s.placeVerdicts(firstRefusal)
	return len(s.payments)
}

// prefetchAccounts overlaps the cache misses of the next small requests. A request keeps its hints while it is parked.
func (s *Sequencer) prefetchAccounts() {
	payments, queued := make([]*chain.Payment, 0, ledger.PrefetchPaymentCount), s.inbox.small.requests
	for _, request := range queued[:min(len(queued), cap(payments))] {
		payments = append(payments, request.Payment)
	}
	hints := s.chain.Ledger().Prefetch(payments)
	for index, request := range queued[:len(payments)] {
		request.hints = hints[index]
		request.isPrefetched = true
	}
}

// execute applies, parks or refuses request, and reports whether it was applied.
func (s *Sequencer) execute(now monotime.Time, request *Request) bool {
	payment := request.Payment
	// Up to half of the payments overtake a predecessor, if busy senders use several gateways.
	if request.RejectIf == 0 && s.chain.Ledger().IsAheadOfNonce(payment, request.hints) {
		request.lacksFunds, request.isUnknownSender = false, false
		if s.tryPark(now, request) {
			return false
		}
	}
	err := s.chain.Ledger().ExecuteWithHints(payment, request.hints)
	if err == nil {
		s.inbox.charge(now, request)
		if len(s.parking.bySender) > 0 {
			s.parking.resumeSuccessors(now, payment.GetNonceOwner(), payment.Nonce, &s.inbox)
		}
		if s.parking.unfundedCount > 0 {
			for _, transfer := range payment.Transfers() {
				s.parking.resumeUnfunded(now, transfer.To, &s.inbox)
			}
		}
		return true
	}
	cause, code := classifyRefusal(err)
	if code == request.RejectIf {
		s.rejections = append(s.rejections, request)
		return false
	}
	request.lacksFunds = code == wire.RefusalInsufficientFunds
	request.isUnknownSender = cause.ExpectedNonce == 0 && cause.Balance.IsZero()
	mayWait := code == wire.RefusalNonceTooHigh || request.lacksFunds
	if !mayWait || !s.tryPark(now, request) {
		s.refuse(request, newRefusal(payment, cause, code))
	}
	return false
}

// tryPark passes request to the parking table, or reports false if its wait has ended.
func (s *Sequencer) tryPark(now monotime.Time, request *Request) bool {
	// The sender's activity only extends the deadline, so most requests need no lookup of it.
	if now >= request.getParkingDeadline(0) &&
		now >= request.getParkingDeadline(s.parking.getActiveTime(request.Payment.GetNonceOwner())) {
		return false
	}
	if evicted := s.parking.add(request); evicted != nil {
		s.refuse(evicted, wire.Refusal{
			Code: wire.RefusalUnavailable, Message: "too many payments wait for an earlier nonce or for funds",
			IsEviction: true, IsReturned: !evicted.lacksFunds && !evicted.isUnknownSender,
		})
	}
	return true
}

// hasNotices reports whether CutNotices may have work to do.
func (s *Sequencer) hasNotices() bool {
	return s.proposedChange != nil || len(s.voids)+len(s.rejections) > 0 || s.queuedVoidCount < len(s.finalVoids)
}

// CutNotices returns the next entry of a proposed change or of pending voids and rejections, or nil. There must be no
// draft.
func (s *Sequencer) CutNotices() *chain.Entry {
	if entry := s.cutConfigChange(); entry != nil {
		return entry
	}
	header := s.newHeader(chain.KindNotice)
	s.chain.Ledger().SelectBlock(&header)
	s.queueFinalVoids()
	voidCount := min(len(s.voids), chain.MaxNoticesPerEntry)
	notices := s.voids[:voidCount:voidCount]
	s.voids = s.voids[voidCount:]
	for ; len(s.rejections) > 0 && len(notices) < chain.MaxNoticesPerEntry; s.rejections = s.rejections[1:] {
		// Later payments of the batch may have changed the verdict, or may include this very payment.
		request := s.rejections[0]
		if cause, code := classifyRefusal(s.chain.Ledger().Check(request.Payment)); cause != nil && code == request.RejectIf {
			notices = append(notices, newRejection(request, cause, &header))
		} else {
			s.inbox.resume(request)
		}
	}
	if len(notices) == 0 {
		return nil
	}
	for _, notice := range notices {
		s.chain.Ledger().ApplyNotice(notice)
	}
	entry := chain.NewNoticeEntry(header, notices, s.signer)
	s.chain.Extend(entry)
	return entry
}
