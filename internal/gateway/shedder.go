package gateway

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// The admitted rate steers the queues, within about correctionTime, to sheddingQueueTime of the service plus
	// arrivalQueueTime of the arrivals. The second term, at most maxArrivalQueueTime of the service, makes all
	// gateways converge on the same share of their arrivals.
	correctionTime      = 300 * time.Millisecond
	sheddingQueueTime   = 35 * time.Millisecond
	arrivalQueueTime    = 10 * time.Millisecond
	maxArrivalQueueTime = 90 * time.Millisecond
	// All are held while the queues hold maxSheddingQueueTime of the service, and maxPeakQueueTime of its peak.
	maxSheddingQueueTime = 160 * time.Millisecond
	maxPeakQueueTime     = 100 * time.Millisecond
	// Empty queues hide the capacity, so each such sample adds these shares of both rates to the service,
	// and raises it to minPeakRateShare of its peak, from which a stall has taken it.
	maxIdleBacklogTime = routeProbePeriod / 4
	idleServiceGrowth  = 0.1
	idleArrivalGrowth  = 0.03
	// The sample of nonces covers nonceSampleTime, or more at a low rate.
	nonceSampleCount = 1024
	nonceSampleTime  = 50 * time.Millisecond
	// rotatingShare of the admitted payments are selected in an order that starts at a nonce from 1 to
	// 2^maxFirstNonceBits. At worst they are all parked, if the start lies within the senders' bursts.
	rotatingShare     = 1.0 / 32
	maxFirstNonceBits = 20
)

// shedder selects the payments that a gateway admits in a lasting overload: those with the lowest nonces.
//
// A refusal strands the sender's later nonces, which may be at any gateway. With a threshold on the nonce, a sender
// loses only a suffix, and the gateway need not recover the sender, which would cost a third of a payment. Gateways
// that share senders see similar nonces, and so choose similar thresholds without a message.
//
// That alone would starve old accounts. So a share is reserved for the nonces above the threshold. Their order starts
// at a nonce that follows from the block's number, and wraps around.
type shedder struct {
	// nonces is a ring of every sampleStride-th arrival. It has taken nonceCount.
	nonces                   [nonceSampleCount]uint64
	nonceCount, sampleStride uint64
	// sealedHeight is the greatest that the view has reached.
	sealedHeight uint64

	// filter selects admittedShare of the arrivals.
	admittedShare    float64
	filter           chainview.NonceFilter
	maxInFlightCount uint64
}

// resizeRange makes r hold count of sortedRanks, or every nonce if there are no more.
func resizeRange(r *chainview.NonceRange, sortedRanks []uint64, count float64) {
	if count >= float64(len(sortedRanks)) {
		r.MaxRank = math.MaxUint64
		r.TieShare = 1
		return
	}
	r.MaxRank = sortedRanks[int(count)]
	first, _ := slices.BinarySearch(sortedRanks, r.MaxRank)
	r.TieShare = (count - float64(first)) / float64(findRangeEnd(r, sortedRanks)-first)
}

// findRangeEnd returns the index of the first of sortedRanks above r.MaxRank.
func findRangeEnd(r *chainview.NonceRange, sortedRanks []uint64) int {
	return sort.Search(len(sortedRanks), func(index int) bool { return sortedRanks[index] > r.MaxRank })
}

// recordArrival takes the nonce of the payment that is number arrivalIndex of the current sample.
func (s *shedder) recordArrival(arrivalIndex, nonce uint64) {
	if arrivalIndex%max(s.sampleStride, 1) == 0 {
		s.nonces[s.nonceCount%nonceSampleCount] = nonce
		s.nonceCount++
	}
}

// rotate selects the order above the threshold for the block after sealedHeight.
func (s *shedder) rotate(sealedHeight uint64) {
	// Multiples of the golden ratio fill an interval evenly. The square favors the low nonces, which most accounts have.
	_, position := math.Modf(float64(sealedHeight) * math.Phi)
	s.filter.Rotating.FirstNonce = uint64(math.Exp2(position * position * maxFirstNonceBits))
}

// updateThreshold follows each sample of load while the gateway sheds, and holds heldCount payments.
func (s *shedder) updateThreshold(now monotime.Time, load *loadMeter, window *admissionWindow, heldCount int) {
	if s.admittedShare < 1 && window.getBacklogTime(now) <= maxIdleBacklogTime {
		grownRate := (1+idleServiceGrowth)*load.service.perSecond + idleArrivalGrowth*load.arrivals.perSecond
		load.service.perSecond = max(grownRate, minPeakRateShare*window.peakRate)
	}
	// A payment counts as in flight until the answer to the next probe. Half of the jitter is its mean, and the other
	// half keeps the queues from running empty.
	jitterTime := window.jitter.getJitterTime()
	unqueuedTime := window.transitTime + jitterTime + routeProbePeriod/2
	peakCount := window.peakRate * (maxPeakQueueTime + jitterTime).Seconds()
	s.maxInFlightCount = 4*extraWindowCount + uint64(max(load.countServed(maxSheddingQueueTime+unqueuedTime), peakCount))
	arrivalCount := min(load.arrivals.perSecond*arrivalQueueTime.Seconds(), load.countServed(maxArrivalQueueTime))
	targetCount := extraWindowCount + load.countServed(sheddingQueueTime+unqueuedTime) + arrivalCount
	missingCount := targetCount - float64(window.countInFlight()) - float64(heldCount)
	// Payments are parked if this threshold is above another gateway's. Leaving them out makes the thresholds converge.
	rate := load.service.perSecond - load.parking.perSecond + missingCount/correctionTime.Seconds()
	s.admittedShare = max(rate, extraWindowCount) / max(load.arrivals.perSecond, 1)
	s.rotate(s.sealedHeight)
	s.resizeRanges()
}

// resizeRanges makes both ranges together hold admittedShare of the recent arrivals.
func (s *shedder) resizeRanges() {
	storage := s.nonces
	nonces := storage[:min(s.nonceCount, nonceSampleCount)]
	admittedCount := s.admittedShare * float64(len(nonces))
	slices.Sort(nonces)
	rotatingCount := rotatingShare * admittedCount
	if s.admittedShare >= 1 {
		rotatingCount = 0
	}
	resizeRange(&s.filter.Lowest, nonces, admittedCount-rotatingCount)
	// The lowest nonces get what the others do not need.
	rotatingCount = min(rotatingCount, float64(len(nonces)-findRangeEnd(&s.filter.Lowest, nonces)))
	resizeRange(&s.filter.Lowest, nonces, admittedCount-rotatingCount)
	ranks := nonces[findRangeEnd(&s.filter.Lowest, nonces):]
	for index := range ranks {
		ranks[index] -= s.filter.Rotating.FirstNonce
	}
	slices.Sort(ranks)
	resizeRange(&s.filter.Rotating, ranks, rotatingCount)
}
