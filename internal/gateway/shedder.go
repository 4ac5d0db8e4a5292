package gateway

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

const (
	// The admitted rate steers the queues, within about correctionTime, to sheddingQueueTime of the service plus
	// arrivalQueueTime of the arrivals. The second term, at most maxArrivalQueueTime of the service, makes all
	// gateways converge on the same share of their arrivals.
	correctionTime      = 150 * time.Millisecond
	sheddingQueueTime   = 35 * time.Millisecond
	arrivalQueueTime    = 10 * time.Millisecond
	maxArrivalQueueTime = 90 * time.Millisecond
	// All are refused while the queues hold maxSheddingQueueTime of the service, and maxPeakQueueTime of its peak.
	maxSheddingQueueTime = 160 * time.Millisecond
	maxPeakQueueTime     = 100 * time.Millisecond
	// Empty queues hide the capacity, so each such sample adds these shares of both rates to the service.
	maxIdleBacklogTime = routeProbePeriod / 4
	idleServiceGrowth  = 0.1
	idleArrivalGrowth  = 0.03
	// The sample of nonces covers nonceSampleTime, or more at a low rate.
	nonceSampleCount = 1024
	nonceSampleTime  = 50 * time.Millisecond
	// For rotationTime after each seal, the order starts at a nonce from 1 to 2^maxFirstNonceBits.
	rotationTime      = 250 * time.Millisecond
	maxFirstNonceBits = 20
)

// shedder selects the payments that a gateway admits in a lasting overload: those with the lowest nonces.
//
// A refusal strands the sender's later nonces, which may be at any gateway. With a threshold on the nonce, a sender
// loses only a suffix, and the gateway need not recover the sender, which would cost a third of a payment. Gateways
// that share senders see similar nonces, and so choose similar thresholds without a message.
//
// A fixed order would starve old accounts. So for a part of each block it starts at a nonce that follows from the
// block's number, and wraps around. A payment's rank is its distance from that first nonce.
type shedder struct {
	// nonces is a ring of every sampleStride-th arrival. It has taken nonceCount.
	nonces                   [nonceSampleCount]uint64
	nonceCount, sampleStride uint64
	// sealedAt is when the view reached sealedHeight.
	sealedHeight uint64
	sealedAt     monotime.Time

	// admittedShare of the arrivals have a rank below maxRank, or are among tieShare of those with that rank.
	admittedShare       float64
	firstNonce, maxRank uint64
	tieShare, tieCredit float64
	maxInFlightCount    uint64
}

// recordArrival takes the nonce of the payment that is number arrivalIndex of the current sample.
func (s *shedder) recordArrival(arrivalIndex, nonce uint64) {
	if arrivalIndex%max(s.sampleStride, 1) == 0 {
		s.nonces[s.nonceCount%nonceSampleCount] = nonce
		s.nonceCount++
	}
}

func (s *shedder) observeSeal(now monotime.Time, sealedHeight uint64) {
	if sealedHeight != s.sealedHeight {
		s.sealedHeight = sealedHeight
		s.sealedAt = now
	}
}

func (s *shedder) tryAdmit(nonce, inFlightCount uint64) bool {
	rank := nonce - s.firstNonce
	if rank > s.maxRank || inFlightCount >= s.maxInFlightCount {
		return false
	}
	if rank < s.maxRank {
		return true
	}
	s.tieCredit += s.tieShare
	if s.tieCredit < 1 {
		return false
	}
	s.tieCredit--
	return true
}

// updateThreshold follows each sample of load while the gateway sheds.
func (s *shedder) updateThreshold(now monotime.Time, load *loadMeter, window *admissionWindow) {
	if s.admittedShare < 1 && window.getBacklogTime(now) <= maxIdleBacklogTime {
		load.service.perSecond += idleServiceGrowth*load.service.perSecond + idleArrivalGrowth*load.arrivals.perSecond
	}
	// A payment counts as in flight until the answer to the next probe.
	unqueuedTime := window.transitTime + routeProbePeriod/2
	maxCount := max(load.countServed(maxSheddingQueueTime+unqueuedTime), window.peakRate*maxPeakQueueTime.Seconds())
	s.maxInFlightCount = 4*extraWindowCount + uint64(maxCount)
	arrivalCount := min(load.arrivals.perSecond*arrivalQueueTime.Seconds(), load.countServed(maxArrivalQueueTime))
	targetCount := extraWindowCount + load.countServed(sheddingQueueTime+unqueuedTime) + arrivalCount
	missingCount := targetCount - float64(window.countInFlight())
	// Payments are parked if this threshold is above another gateway's. Leaving them out makes the thresholds converge.
	rate := load.service.perSecond - load.parking.perSecond + missingCount/correctionTime.Seconds()
	s.admittedShare = max(rate, extraWindowCount) / max(load.arrivals.perSecond, 1)

	s.firstNonce = 0
	if s.sealedAt != 0 && now-s.sealedAt < rotationTime {
		// Multiples of the golden ratio fill an interval evenly. A nonce passes a flood of lower ones only if the order
		// starts between them, so the square gives the lowest starts most blocks: 1 gets over a fifth.
		_, position := math.Modf(float64(s.sealedHeight) * math.Phi)
		s.firstNonce = uint64(math.Exp2(position * position * maxFirstNonceBits))
	}
	s.selectRank()
}

// selectRank sets maxRank and tieShare to the admittedShare quantile of the recent arrivals.
func (s *shedder) selectRank() {
	if s.admittedShare >= 1 || s.nonceCount == 0 {
		s.maxRank = math.MaxUint64
		s.tieShare = 1
		return
	}
	storage := s.nonces
	ranks := storage[:min(s.nonceCount, nonceSampleCount)]
	for index := range ranks {
		ranks[index] -= s.firstNonce
	}
	slices.Sort(ranks)
	position := s.admittedShare * float64(len(ranks))
	s.maxRank = ranks[int(position)]
	first, _ := slices.BinarySearch(ranks, s.maxRank)
	end := sort.Search(len(ranks), func(index int) bool { return ranks[index] > s.maxRank })
	s.tieShare = (position - float64(first)) / float64(end-first)
}
