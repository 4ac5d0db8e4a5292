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
	isOutdated     atomic.Bool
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

// OutdatePublishedBlock makes IsPublishedBlockCurrent return false.
func (p *blockPublisher) OutdatePublishedBlock() { p.isOutdated.Store(true) }

// IsPublishedBlockCurrent implements chainview.BlockPublisher.
func (p *blockPublisher) IsPublishedBlockCurrent() bool { return !p.isOutdated.Load() }
