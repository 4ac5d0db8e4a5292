package producernode

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// PublishBlock implements producer.Environment.
func (s *sealer) PublishBlock(block *chain.Block) {
	s.publishedBlock.Publish(block)
	s.publishedAt.Store(int64(s.Clock.Now()))
}

// IsPublishedBlockCurrent implements gatewayloop.LocalProducer.
func (s *sealer) IsPublishedBlockCurrent() bool {
	block, _ := s.publishedBlock.Get()
	age := s.Clock.Now() - monotime.Time(s.publishedAt.Load())
	return block != nil && block.Number() > s.knownFinalHeight.Load() && age <= s.Genesis.Interval()*3/2
}

// GetPublishedBlock implements gatewayloop.LocalProducer.
func (s *sealer) GetPublishedBlock() (*chain.Block, <-chan struct{}) { return s.publishedBlock.Get() }

// GetOldestHeight implements gatewayloop.LocalProducer.
func (s *sealer) GetOldestHeight() uint64 { return s.archive.GetCompleteFloor() }

// ReceiveFromGateway implements gatewayloop.LocalProducer.
func (s *sealer) ReceiveFromGateway(from wire.Address, message wire.Message) {
	s.receive(from, message)
	s.loop.Notify()
}

// GetShownFinalHeight implements producer.Environment.
func (s *sealer) GetShownFinalHeight() uint64 {
	view, _ := s.follower.View.Get()
	return view.Final.Block
}
