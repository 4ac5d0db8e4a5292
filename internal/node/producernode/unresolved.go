package producernode

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/node/gatewayloop"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// publishUnresolvedBatches stores the list first,
// so that a reader who sees it declared complete also sees the complete list.
func (s *sealer) publishUnresolvedBatches() {
	s.unresolvedBatches.Store(s.machine.GetUnresolvedBatches())
	s.mayLackBatches.Store(s.machine.MayLackBatches())
}

// FindUnresolvedPayment takes no lock that the event loop takes.
func (s *sealer) FindUnresolvedPayment(hash common.Hash) chainview.HolderAnswer {
	mayLackBatches := s.mayLackBatches.Load()
	return chainview.HolderAnswer{
		Payment:        s.unresolvedIndex.FindPayment(s.unresolvedBatches.Load(), hash),
		MayLackBatches: mayLackBatches,
	}
}

// releaseUnresolvedIndex runs until the process stops. Without it the last search would retain its batches.
func (s *sealer) releaseUnresolvedIndex() {
	for {
		select {
		case <-time.After(gatewayloop.UnresolvedIndexLifetime):
			s.unresolvedIndex.ReleaseIfOutdated(s.unresolvedBatches.Load())
		case <-s.Context.Done():
			return
		}
	}
}
