package chainfixture

import (
	"sync/atomic"

	"github.com/zamora-pay/zanzibar/internal/base/broadcast"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// sealPublisher implements chainview.SealPublisher.
type sealPublisher struct {
	publishedSeal atomic.Pointer[chain.Entry]
	sealChanged   broadcast.Signal
}

// PublishSeal shows seal as the backend's own, whatever its view holds.
func (p *sealPublisher) PublishSeal(seal *chain.Entry) {
	p.publishedSeal.Store(seal)
	p.sealChanged.Notify()
}

// GetPublishedSeal implements chainview.SealPublisher.
func (p *sealPublisher) GetPublishedSeal() (*chain.Entry, <-chan struct{}) {
	changed := p.sealChanged.GetChannel()
	return p.publishedSeal.Load(), changed
}
