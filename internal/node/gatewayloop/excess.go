package gatewayloop

import (
	"math/rand/v2"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// maxRefusalGroupCount bounds the groups of excess payments that one goroutine refuses.
const maxRefusalGroupCount = 16

// excessGroup holds the arguments of one RefuseExcess.
type excessGroup struct {
	payments []chainview.ExcessPayment
	done     func()
}

// GetNonceFilter implements chainview.Backend.
func (b *backend) GetNonceFilter() (chainview.NonceFilter, bool) {
	published := b.follower.nonceFilter.Load()
	if published == nil {
		return chainview.NonceFilter{}, false
	}
	// A copy may decide a single payment, which then needs its chance in a tie.
	filter := *published
	filter.Lowest.TieCredit, filter.Rotating.TieCredit = rand.Float64(), rand.Float64()
	return filter, true
}

// RefuseExcess implements chainview.Backend. The limit on waiting calls bounds the mailbox.
func (b *backend) RefuseExcess(payments []chainview.ExcessPayment, done func()) {
	f := b.follower
	now := f.Clock.Now()
	b.submittedAt.Store(int64(now))
	f.excess.TryPut(excessGroup{payments, done}, 0)
	if now >= monotime.Time(f.nextSubmitAt.Load()) {
		f.Loop.Notify()
	}
}

func (f *Loop) publishNonceFilter(now monotime.Time) {
	filter, isShedding := f.Machine.GetNonceFilter(now)
	switch published := f.nonceFilter.Load(); {
	case isShedding && (published == nil || *published != filter):
		f.nonceFilter.Store(new(filter))
	case !isShedding && published != nil:
		f.nonceFilter.Store(nil)
	}
}

// startRefusals keeps no reference to groups.
func startRefusals(groups []excessGroup) {
	for chunk := range slices.Chunk(groups, maxRefusalGroupCount) {
		chunk = slices.Clone(chunk)
		go func() {
			for _, group := range chunk {
				group.done()
			}
		}()
	}
}
