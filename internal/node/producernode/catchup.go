package producernode

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/broadcast"
)

// maxSealerWait bounds the wait of an embedded gateway for its sealer, per block. A sealer with a full disk makes no progress.
const maxSealerWait = 500 * time.Millisecond

// catchUpPacer keeps the downloads of an embedded gateway in step with those of its sealer. A gateway shows no seal
// below its final block, so one that ran ahead would hide the sealer's blocks if both peers stopped.
type catchUpPacer struct {
	// sealerBlock is the block that the sealer is downloading or applying, or 0.
	sealerBlock atomic.Uint64
	changed     broadcast.Signal
}

func (p *catchUpPacer) setSealerBlock(number uint64) {
	if p.sealerBlock.Swap(number) != number {
		p.changed.Notify()
	}
}

// waitForSealer returns once the embedded gateway may download that block.
func (p *catchUpPacer) waitForSealer(ctx context.Context, number uint64) {
	ctx, cancel := context.WithTimeout(ctx, maxSealerWait)
	defer cancel()
	_ = p.changed.WaitUntil(ctx, func() bool {
		sealerBlock := p.sealerBlock.Load()
		return sealerBlock == 0 || number <= sealerBlock
	})
}
