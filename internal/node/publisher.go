package node

import (
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

var _ chainview.BlockPublisher = (*backend)(nil)

// PublishBlock implements producer.Environment.
func (s *sealer) PublishBlock(block *chain.Block) { s.publishedBlock.publish(block) }

// GetShownFinalHeight implements producer.Environment.
func (s *sealer) GetShownFinalHeight() uint64 {
	view, _ := s.follower.view.get()
	return view.Final.Block
}

// GetPublishedBlock implements chainview.BlockPublisher.
func (b *backend) GetPublishedBlock() (*chain.Block, <-chan struct{}) {
	if b.follower.local == nil {
		return nil, nil
	}
	return b.follower.local.publishedBlock.get()
}
