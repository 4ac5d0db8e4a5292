package producernode

import (
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// PublishBlock implements producer.Environment.
func (s *sealer) PublishBlock(block *chain.Block) { s.publishedBlock.Publish(block) }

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
