package gatewaynode

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/node/gatewayloop"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

const (
	// maxLightReplayBlockCount is the lag from which a light gateway skips blocks. It can download only whole ones, but
	// a skip makes it submit its unresolved payments again.
	maxLightReplayBlockCount = 6
	lightRetryInterval       = 100 * time.Millisecond
)

// lightState is the stateSource of a light gateway. It reads only the header of a snapshot, and stores nothing.
type lightState struct{ follower *gatewayloop.Loop }

func (s lightState) Restore(ctx context.Context) (*ledger.Ledger, *chain.Entry, error) {
	for isReported := false; ; isReported = true {
		state, final, err := s.DownloadSnapshot(ctx)
		if err == nil || errors.Is(err, chain.ErrUnsupportedProtocolVersion) {
			return state, final, err
		}
		if !isReported {
			s.follower.Logger.Info("waiting for a producer's snapshot", "error", err)
		}
		err = ctxtime.Sleep(ctx, lightRetryInterval)
		if err != nil {
			return nil, nil, err
		}
	}
}

func (s lightState) DownloadSnapshot(ctx context.Context) (state *ledger.Ledger, final *chain.Entry, err error) {
	err = s.follower.Producers.ReadSnapshot(ctx, 0, func(body io.Reader) (err error) {
		state, final, err = ledger.ReadSnapshotHeader(body, s.follower.Genesis)
		return err
	})
	return state, final, err
}

func (lightState) Append(*chain.Block) {}

func (lightState) Run(context.Context, archiveapi.SnapshotSource) {}
