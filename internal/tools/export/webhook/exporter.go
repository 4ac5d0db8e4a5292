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
	"sync"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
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

// Run delivers until ctx ends. An endpoint that cannot continue without a gap stops alone. Run returns the errors of
// those, as soon as no endpoint is left.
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
	failures := make([]error, len(followers))
	var group sync.WaitGroup
	for index, next := range followers {
		group.Go(func() {
			defer next.client.CloseIdleConnections()
			if err := next.followChain(ctx); ctx.Err() == nil {
				next.logger.Error("the endpoint has stopped", "reason", err)
				failures[index] = fmt.Errorf("endpoint %s: %w", next.endpoint.name, err)
			}
		})
	}
	group.Wait()
	return errors.Join(failures...)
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

func (f *follower) deliverNextBlocks(ctx context.Context) error {
	blocks, err := f.source.ReadBlocks(ctx, f.state.getPosition())
	if err != nil {
		return err
	}
	for _, block := range blocks {
		position := finalchain.GetPosition(block.SealEntry())
		started := f.state.InProgress
		if started != nil && started.Number == position.Number && started.Hash != position.Hash {
			return &finalchain.ReplacedError{Lost: *started, MaxCommonBlock: position.Number}
		}
		if err := f.deliverBlock(ctx, block); err != nil {
			return err
		}
		f.state.addPosition(position)
	}
	return f.saveState(ctx)
}

// deliverBlock stores the state before its first message, so that a crash cannot hide the block's replacement.
func (f *follower) deliverBlock(ctx context.Context, block *chain.Block) error {
	var requests errgroup.Group
	requests.SetLimit(f.endpoint.concurrency)
	var buffer effects.Effects
	for index, payment := range block.Payments() {
		executed := payment.GetEffects(&buffer)
		if !f.endpoint.selectsPayment(executed) {
			continue
		}
		if ctx.Err() != nil {
			return errors.Join(context.Cause(ctx), requests.Wait())
		}
		if f.state.InProgress == nil {
			f.state.InProgress = new(finalchain.GetPosition(block.SealEntry()))
			if err := f.saveState(ctx); err != nil {
				return err
			}
		}
		next := f.endpoint.buildPaymentMessage(block.SealEntry(), index, payment, executed)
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
