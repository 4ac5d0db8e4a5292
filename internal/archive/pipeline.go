package archive

import (
	"context"
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/zamora-pay/zanzibar/internal/chain"
)

const (
	// pipelineWindowBytes bounds the encoded blocks that a pipeline holds ahead of its consumer. Two blocks always fit.
	pipelineWindowBytes = 64 << 20
	maxPipelineBlocks   = 256
)

// emitFunc queues the next block of a pipeline. It waits until byteCount more bytes fit in the window, and then
// calls load on a new goroutine.
type emitFunc func(byteCount int, load func() (*chain.Block, error)) error

type pendingBlock struct {
	weight int64
	loaded chan struct{}
	block  *chain.Block
	err    error
}

// blockPipeline loads consecutive blocks on several cores, ahead of one consumer that takes them in order.
type blockPipeline struct {
	pending chan *pendingBlock
	window  *semaphore.Weighted
	cancel  context.CancelFunc
	// err is the result of the source, and is set before pending is closed.
	err error
}

// startPipeline runs source on a new goroutine. The caller must call close.
func startPipeline(ctx context.Context, source func(context.Context, emitFunc) error) *blockPipeline {
	ctx, cancel := context.WithCancel(ctx)
	p := &blockPipeline{pending: make(chan *pendingBlock, maxPipelineBlocks), window: semaphore.NewWeighted(pipelineWindowBytes), cancel: cancel}
	go func() {
		defer close(p.pending)
		p.err = source(ctx, func(byteCount int, load func() (*chain.Block, error)) error {
			next := &pendingBlock{weight: int64(min(max(byteCount, pipelineWindowBytes/maxPipelineBlocks), pipelineWindowBytes/2)), loaded: make(chan struct{})}
			if err := p.window.Acquire(ctx, next.weight); err != nil {
				return err
			}
			p.pending <- next
			go func() {
				defer close(next.loaded)
				next.block, next.err = load()
			}()
			return nil
		})
	}()
	return p
}

// takeBlock returns the next block, the first error, or io.EOF after the last block.
func (p *blockPipeline) takeBlock() (*chain.Block, error) {
	next, isOpen := <-p.pending
	if !isOpen && p.err == nil {
		return nil, io.EOF
	} else if !isOpen {
		return nil, p.err
	}
	<-next.loaded
	p.window.Release(next.weight)
	return next.block, next.err
}

// close returns once the source and all loads have ended.
func (p *blockPipeline) close() {
	p.cancel()
	for next := range p.pending {
		<-next.loaded
	}
}
