package walletapi

import (
	"errors"
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// maxResendDelay is the age up to which the first repeat of a payment is taken for its client's resend.
	maxResendDelay   = 10 * time.Second
	repeatFilterBits = 18
)

var repeatFilterSeed = maphash.MakeSeed()

// repeatFilter remembers the payments that were recently repeated. A collision makes it forget the older one.
type repeatFilter struct {
	tags [1 << repeatFilterBits]atomic.Uint32
}

// tryAdd reports whether hash was absent.
func (f *repeatFilter) tryAdd(hash common.Hash) bool {
	key := maphash.Comparable(repeatFilterSeed, hash)
	tag := uint32(key) | 1
	return f.tags[key>>(64-repeatFilterBits)].Swap(tag) != tag
}

// isResend reports whether a repeat may be the first success that its client sees. After a failover or an unknown
// outcome a client must send all its open payments again, and a pause would put it behind any flood.
func (f *repeatFilter) isResend(hash common.Hash, record *chainview.PaymentRecord) bool {
	return record.RepeatDelay < maxResendDelay && f.tryAdd(hash)
}

// markWaste takes the outcome of the submission.
func (s *sendCall) markWaste(record *chainview.PaymentRecord, err error) {
	switch {
	case record.IsRepeat && s.api.repeats.isResend(s.submission.Payment.Hash, record):
		s.call.MarkResend()
	case record.IsRepeat, errors.Is(err, chainview.ErrUnfundedFlood), errors.Is(err, chainview.ErrUnfundedInOverload):
		s.call.MarkWasted()
	}
}
