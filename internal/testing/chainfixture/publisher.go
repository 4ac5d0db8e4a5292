package chainfixture

import (
	"sync/atomic"

	"github.com/zamora-pay/zanzibar/internal/base/broadcast"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// blockPublisher implements chainview.BlockPublisher.
type blockPublisher struct {
	publishedBlock atomic.Pointer[chain.Block]
	blockChanged   broadcast.Signal
}

// PublishBlock shows block as the backend's own, whatever its view holds.
func (p *blockPublisher) PublishBlock(block *chain.Block) {
	p.publishedBlock.Store(block)
	p.blockChanged.Notify()
}

// GetPublishedBlock implements chainview.BlockPublisher.
func (p *blockPublisher) GetPublishedBlock() (*chain.Block, <-chan struct{}) {
	changed := p.blockChanged.GetChannel()
	return p.publishedBlock.Load(), changed
}
