package node

import (
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

var _ chainview.SealPublisher = (*backend)(nil)

// PublishSeal implements producer.Environment.
func (s *sealer) PublishSeal(seal *chain.Entry) { s.publishedSeal.publish(seal) }

// GetShownFinalHeight implements producer.Environment.
func (s *sealer) GetShownFinalHeight() uint64 {
	view, _ := s.follower.view.get()
	return view.Final.Block
}

// GetPublishedSeal implements chainview.SealPublisher.
func (b *backend) GetPublishedSeal() (*chain.Entry, <-chan struct{}) {
	if b.follower.local == nil {
		return nil, nil
	}
	return b.follower.local.publishedSeal.get()
}
