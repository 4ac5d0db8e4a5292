package gatewayloop

import (
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// filterSamplePeriod is the number of payments per sampled signature while no unfunded sender has appeared.
	filterSamplePeriod = 128
	// samplesPerSecond and sampleBurst bound those samples. Each costs as much as ten payments do.
	samplesPerSecond = 40
	sampleBurst      = 40
	// filterRunLength is the number of payments that are all checked after each unfunded sender.
	filterRunLength = 256
	// minVectorCount payments fill enough of a vector.
	minVectorCount = 4
	// unfundedPerSecond and unfundedBurst are the payments of unfunded senders that a node still forwards,
	// because the payment that funds them may be on its way.
	unfundedPerSecond = 200
	unfundedBurst     = 2000
)

// senderFilter keeps a flood of badly signed payments away from the producers. A bad signature recovers
// to a random address, and only the recovery, which is the cost to be spared, reveals that. So the filter
// samples, and checks every payment on the client's own goroutine only while it keeps finding such senders.
type senderFilter struct {
	chainID       uint64
	isUnfunded    func(common.Address) bool
	limiter       *rate.Limiter
	sampleLimiter *rate.Limiter
	// count numbers the payments. Those up to checkUntil are all checked.
	count, checkUntil atomic.Uint64
}

func newSenderFilter(chainID uint64, isUnfunded func(common.Address) bool) *senderFilter {
	return &senderFilter{
		chainID: chainID, isUnfunded: isUnfunded, limiter: rate.NewLimiter(unfundedPerSecond, unfundedBurst),
		sampleLimiter: rate.NewLimiter(samplesPerSecond, sampleBurst),
	}
}

// recoverAhead sets the senders that check is about to need in vector lanes, which takes a fifth of the time.
func (s *senderFilter) recoverAhead(genesis *chain.Genesis, submissions []*chainview.Submission) {
	if len(submissions) < minVectorCount || s.count.Load() >= s.checkUntil.Load() {
		return
	}
	payments, checks := make([]chain.Payment, len(submissions)), make([]chain.PaymentCheck, len(submissions))
	for index, submission := range submissions {
		payments[index].Raw = submission.Payment.Raw
		checks[index].Payment = &payments[index]
	}
	chain.CheckPayments(genesis, checks)
	for index, submission := range submissions {
		if checks[index].Error == nil && !submission.Payment.IsEnvelope() {
			submission.Payment.Sender = payments[index].Sender
		}
	}
}

// check returns the error of a payment that must not be forwarded, or nil.
func (s *senderFilter) check(payment *chain.Payment) error {
	number := s.count.Add(1)
	isChecked := number <= s.checkUntil.Load() || number%filterSamplePeriod == 0 && s.sampleLimiter.Allow()
	if !isChecked {
		return nil
	}
	var err error
	if payment.Sender == (common.Address{}) || payment.IsEnvelope() {
		err = payment.RecoverSender(s.chainID)
	}
	if err == nil && !s.isUnfunded(payment.GetFeePayer()) {
		return nil
	}
	s.checkUntil.Store(number + filterRunLength)
	if err != nil {
		return &chainview.InvalidPaymentError{Message: err.Error()}
	}
	if !s.limiter.Allow() {
		return chainview.ErrUnfundedFlood
	}
	return nil
}
