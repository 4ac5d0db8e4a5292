package shell

import (
	"context"
	"errors"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// BlockDownloadTimeout bounds the download of one block.
const BlockDownloadTimeout = 30 * time.Second

// TryDownloadBlock returns nil on failure, after which the state machine asks again.
func (p *Process) TryDownloadBlock(
	download func(context.Context, uint64) (*chain.Block, error), number uint64,
) *chain.Block {
	ctx, cancel := context.WithTimeout(p.Context, BlockDownloadTimeout)
	defer cancel()
	block, err := download(ctx, number)
	if errors.Is(err, chain.ErrMalformedEntry) {
		p.malformedBlockLog.Do(func() {
			p.Logger.Error("this release cannot decode a final block", "block", number, "error", err)
		})
	}
	if err != nil {
		p.StopIfUnsupported(err)
		p.Logger.Debug("block download failed", "block", number, "error", err)
		return nil
	}
	return block
}
