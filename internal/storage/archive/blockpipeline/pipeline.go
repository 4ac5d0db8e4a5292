package blockpipeline

import (
	"context"
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// WindowBytes bounds the encoded blocks that a pipeline holds ahead of its consumer. Two blocks always fit.
	WindowBytes       = 64 << 20
	maxPipelineBlocks = 256
)

// EmitFunc queues the next block of a pipeline. It waits until byteCount more bytes fit in the window, and then
// calls load on a new goroutine.
type EmitFunc func(byteCount int, load func() (*chain.Block, error)) error

type pendingBlock struct {
	weight int64
	loaded chan struct{}
	block  *chain.Block
	err    error
}

// Pipeline loads consecutive blocks on several cores, ahead of one consumer that takes them in order.
type Pipeline struct {
	pending chan *pendingBlock
	window  *semaphore.Weighted
	Cancel  context.CancelFunc
	// err is the result of the source, and is set before pending is closed.
	err error
}

// Start runs source on a new goroutine. The caller must call close.
func Start(ctx context.Context, source func(context.Context, EmitFunc) error) *Pipeline {
	ctx, cancel := context.WithCancel(ctx)
	p := &Pipeline{pending: make(chan *pendingBlock, maxPipelineBlocks), window: semaphore.NewWeighted(WindowBytes), Cancel: cancel}
	go func() {
		defer close(p.pending)
		p.err = source(ctx, func(byteCount int, load func() (*chain.Block, error)) error {
			next := &pendingBlock{weight: int64(min(max(byteCount, WindowBytes/maxPipelineBlocks), WindowBytes/2)), loaded: make(chan struct{})}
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

// TakeBlock returns the next block, the first error, or io.EOF after the last block.
func (p *Pipeline) TakeBlock() (*chain.Block, error) {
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

// Close returns once the source and all loads have ended.
func (p *Pipeline) Close() {
	p.Cancel()
	for next := range p.pending {
		<-next.loaded
	}
}
