package producernode

import (
	"context"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/node/gatewayloop"
)

// stopOnReplacedChain fails once a peer shows that a later generation has replaced this producer's final blocks.
// The check at the start misses a peer that was down then, and lost blocks that arrive afterwards.
func (s *sealer) stopOnReplacedChain() error {
	for ctxtime.Sleep(s.Context, gatewayloop.FinalComparisonInterval) == nil {
		select {
		case <-s.Context.Done():
			return nil
		case <-s.follower.NewerGeneration:
		case <-time.After(gatewayloop.ChainCheckPeriod):
		}
		ctx, cancel := context.WithTimeout(s.Context, gatewayloop.FinalConfirmationTimeout)
		err := s.archive.CheckChain(ctx)
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}
