// Package webhook delivers final payments to HTTP endpoints, as Standard Webhooks.
//
// The chain is the queue. Each endpoint has its own goroutine and position, which passes a block once all of its
// messages are acknowledged. So a dead endpoint takes no storage and delays no other, and a crash only repeats
// messages.
package webhook

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/tools/export/finalchain"
)

// SourceCacheBytes is a finalchain.Options.CacheBytes with which the endpoints that keep up share each read.
const SourceCacheBytes = 256 << 20

// Options configure Run.
type Options struct {
	Endpoints []*Endpoint
	// StateDirectory has one file for each endpoint.
	StateDirectory string
	Source         *finalchain.Source
	Logger         *slog.Logger
}

// Run delivers until ctx ends. An endpoint that cannot continue without a gap stops alone, and Run returns the errors
// of those as soon as no endpoint is left. Any other failure, such as a refused token, ends Run at once: a dead endpoint
// would otherwise keep a process running that delivers nothing.
func Run(ctx context.Context, options Options) error {
	if err := diskio.CreateDirectory(options.StateDirectory); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(options.StateDirectory, "lock"))
	hasLock, err := lock.TryLock()
	if err != nil {
		return err
	}
	if !hasLock {
		return fmt.Errorf("another exporter uses the state directory %s", options.StateDirectory)
	}
	defer lock.Close()
	var followers []*follower
	for _, endpoint := range options.Endpoints {
		next, err := newFollower(endpoint, options)
		if err != nil {
			return err
		}
		followers = append(followers, next)
	}
	return runFollowers(ctx, followers)
}

func runFollowers(ctx context.Context, followers []*follower) error {
	gaps := make([]error, len(followers))
	group, ctx := errgroup.WithContext(ctx)
	for index, next := range followers {
		group.Go(func() error {
			defer next.client.CloseIdleConnections()
			err := fmt.Errorf("endpoint %s: %w", next.endpoint.name, next.followChain(ctx))
			switch {
			case ctx.Err() != nil:
				return nil
			case !errors.Is(err, finalchain.ErrPruned) && !errors.As(err, new(*finalchain.ReplacedError)):
				return err
			}
			next.logger.Error("the endpoint has stopped", "reason", err)
			gaps[index] = err
			return nil
		})
	}
	return errors.Join(group.Wait(), errors.Join(gaps...))
}

type follower struct {
	*sender
	source    *finalchain.Source
	statePath string
	state     *endpointState
}

func newFollower(endpoint *Endpoint, options Options) (*follower, error) {
	statePath := filepath.Join(options.StateDirectory, endpoint.name+".json")
	state, err := readState(statePath, options.Source.GetGenesis().ComputeHash())
	if err != nil {
		return nil, err
	}
	if err := options.Source.LearnConfigChanges(state.ConfigChanges); err != nil {
		return nil, fmt.Errorf("%s: %w", statePath, err)
	}
	return &follower{
		sender: newSender(endpoint, options.Logger.With("endpoint", endpoint.name)),
		source: options.Source, statePath: statePath, state: state,
	}, nil
}

func (f *follower) saveState(ctx context.Context) error {
	f.state.ConfigChanges = f.source.GetConfigChanges()
	return diskio.RetryWhileFull(ctx, f.logger, func() error { return f.state.writeFile(f.statePath) })
}

// followChain returns only with an error.
func (f *follower) followChain(ctx context.Context) error {
	if len(f.state.Delivered) == 0 {
		if err := f.storeFirstPosition(ctx); err != nil {
			return err
		}
	}
	f.logger.Info("delivering", "after_block", f.state.getPosition().Number)
	for {
		err := f.deliverNextBlocks(ctx)
		if replaced, isReplaced := errors.AsType[*finalchain.ReplacedError](err); isReplaced {
			err = f.rewindToCommonBlock(ctx, replaced)
		}
		if err != nil {
			return err
		}
	}
}

func (f *follower) storeFirstPosition(ctx context.Context) (err error) {
	firstBlock := f.endpoint.firstBlock
	if firstBlock == 0 {
		firstBlock, err = f.source.FindHeight(ctx)
		if err != nil {
			return err
		}
	}
	position, err := f.source.FindPositionBefore(ctx, max(1, firstBlock))
	if err != nil {
		return err
	}
	f.state.addPosition(position)
	return f.saveState(ctx)
}

// blockMessages is what an endpoint gets of one block. It refers to no memory of the block, so an endpoint that is stuck
// holds only its own messages.
type blockMessages struct {
	position finalchain.Position
	messages []message
}

func (f *follower) readNextMessages(ctx context.Context) ([]blockMessages, error) {
	blocks, err := f.source.ReadBlocks(ctx, f.state.getPosition())
	if err != nil {
		return nil, err
	}
	selected := make([]blockMessages, len(blocks))
	var buffer effects.Effects
	for blockIndex, block := range blocks {
		next, seal := &selected[blockIndex], block.SealEntry()
		next.position = finalchain.GetPosition(seal)
		for index, payment := range block.Payments() {
			if executed := payment.GetEffects(&buffer); f.endpoint.selectsPayment(executed) {
				next.messages = append(next.messages, f.endpoint.buildPaymentMessage(seal, index, payment, executed))
			}
		}
	}
	return selected, nil
}

func (f *follower) deliverNextBlocks(ctx context.Context) error {
	blocks, err := f.readNextMessages(ctx)
	if err != nil {
		return err
	}
	for _, block := range blocks {
		started := f.state.InProgress
		if started != nil && started.Number == block.position.Number && started.Hash != block.position.Hash {
			return &finalchain.ReplacedError{Lost: *started, MaxCommonBlock: started.Number}
		}
		if err := f.deliverBlock(ctx, block); err != nil {
			return err
		}
		f.state.addPosition(block.position)
	}
	return f.saveState(ctx)
}

// deliverBlock stores the state before its first message, so that a crash cannot hide the block's replacement.
func (f *follower) deliverBlock(ctx context.Context, block blockMessages) error {
	if len(block.messages) > 0 && f.state.InProgress == nil {
		f.state.InProgress = new(block.position)
		if err := f.saveState(ctx); err != nil {
			return err
		}
	}
	var requests errgroup.Group
	requests.SetLimit(f.endpoint.concurrency)
	for _, next := range block.messages {
		if ctx.Err() != nil {
			return errors.Join(context.Cause(ctx), requests.Wait())
		}
		requests.Go(func() error { return f.deliverMessage(ctx, next) })
	}
	return requests.Wait()
}

// rewindToCommonBlock tells the endpoint of a replaced chain, and returns to the newest stored position on the new one.
func (f *follower) rewindToCommonBlock(ctx context.Context, replaced *finalchain.ReplacedError) error {
	lastBlock := replaced.Lost.Number
	if f.state.InProgress != nil {
		lastBlock = f.state.InProgress.Number
	}
	for index, position := range slices.Backward(f.state.Delivered) {
		if position.Number > replaced.MaxCommonBlock {
			continue
		}
		isShared, err := f.source.HasBlock(ctx, position.Number, position.Hash)
		if err != nil {
			return fmt.Errorf("%w; find a common block: %w", replaced, err)
		}
		if !isShared {
			continue
		}
		f.logger.Warn("the chain was replaced", "common_block", position.Number, "last_delivered_block", lastBlock)
		notice := f.endpoint.buildReplacementMessage(position, lastBlock, replaced.Lost.Hash)
		if err := f.deliverMessage(ctx, notice); err != nil {
			return err
		}
		f.state.Delivered = f.state.Delivered[:index+1]
		f.state.InProgress = nil
		return f.saveState(ctx)
	}
	return fmt.Errorf("%w, and all others that the endpoint got. Reconcile them, delete %s, and set from_block",
		replaced, f.statePath)
}
