// Package webhook delivers final payments to HTTP endpoints, as Standard Webhooks.
//
// The chain is the queue. Each endpoint has its own goroutine and position, which passes a block once all of its
// messages are acknowledged or deferred. So an unreachable endpoint takes no storage and delays no other, and a crash
// only repeats messages.
package webhook

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"time"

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
	// StateDirectory has the position, the hashLog and the deferredQueue of each endpoint.
	StateDirectory string
	Source         *finalchain.Source
	Logger         *slog.Logger
	// retryUnit replaces minRetryDelay in tests.
	retryUnit time.Duration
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
			err := fmt.Errorf("endpoint %s: %w", next.endpoint.name, next.deliverUntilDone(ctx))
			switch {
			case ctx.Err() != nil:
				return nil
			case !errors.Is(err, finalchain.ErrPruned) && !errors.Is(err, errGone) &&
				!errors.As(err, new(*finalchain.ReplacedError)):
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
	hashes    hashLog
	deferred  *deferredQueue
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
	pathPrefix := filepath.Join(options.StateDirectory, endpoint.name)
	sender := newSender(endpoint, options.Logger.With("endpoint", endpoint.name), cmp.Or(options.retryUnit, minRetryDelay))
	deferred, err := openDeferredQueue(pathPrefix+".deferred", sender)
	return &follower{
		sender: sender, source: options.Source, statePath: statePath, state: state,
		hashes: hashLog(pathPrefix + ".hashes"), deferred: deferred,
	}, err
}

// deliverUntilDone returns only with an error. The readers of a Source share one context, so a failed retry stops the
// follower through another one, which takes effect at its next message or block.
func (f *follower) deliverUntilDone(ctx context.Context) error {
	group, deliveryContext := errgroup.WithContext(ctx)
	group.Go(func() error { return f.deferred.retryUntilDone(deliveryContext) })
	group.Go(func() error { return f.followChain(ctx, deliveryContext) })
	return group.Wait()
}

func (f *follower) saveState(ctx context.Context) error {
	f.state.ConfigChanges = f.source.GetConfigChanges()
	f.state.FormatVersion = baseStateFormatVersion
	if f.deferred.findNameAfter("") != "" {
		f.state.FormatVersion = stateFormatVersion
	}
	return diskio.RetryWhileFull(ctx, f.logger, func() error { return f.state.writeFile(f.statePath) })
}

// followChain returns only with an error.
func (f *follower) followChain(ctx, deliveryContext context.Context) error {
	if len(f.state.Delivered) == 0 {
		if err := f.storeFirstPosition(ctx); err != nil {
			return err
		}
	}
	f.logger.Info("delivering", "after_block", f.state.getPosition().Number)
	for {
		blocks, err := f.readNextMessages(ctx)
		if err == nil {
			err = f.deliverBlocks(deliveryContext, blocks)
		}
		if replaced, isReplaced := errors.AsType[*finalchain.ReplacedError](err); isReplaced {
			err = f.rewindToCommonBlock(ctx, replaced)
		}
		if err := cmp.Or(err, context.Cause(deliveryContext)); err != nil {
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
	// The messages of an earlier state file may be of a replaced chain, and the blocks from position on come again.
	if err := f.deferred.removeBlocksAfter(position.Number); err != nil {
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

func (f *follower) deliverBlocks(ctx context.Context, blocks []blockMessages) error {
	positions := make([]finalchain.Position, len(blocks))
	for index, block := range blocks {
		positions[index] = block.position
	}
	err := diskio.RetryWhileFull(ctx, f.logger, func() error { return f.hashes.writePositions(positions) })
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
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(f.endpoint.concurrency)
	for _, next := range block.messages {
		if ctx.Err() != nil {
			return cmp.Or(requests.Wait(), context.Cause(ctx))
		}
		requests.Go(func() error { return f.deliverOrDefer(ctx, next) })
	}
	return requests.Wait()
}

func (f *follower) deliverOrDefer(ctx context.Context, next message) error {
	if err := f.deferred.flushWaiting(ctx); err != nil {
		return err
	}
	maxFailures := maxMessageFailures
	if f.deferred.hasRecentAddition() {
		maxFailures = 1
	}
	refusal, err := f.deliverMessage(ctx, next, maxFailures)
	switch {
	case err != nil:
		return err
	case refusal != nil:
		return f.deferred.addMessage(ctx, next, refusal)
	}
	return f.deferred.flushAfterSuccess(ctx)
}

// rewindToCommonBlock tells the endpoint of a replaced chain, and returns to the newest known block on the new one.
func (f *follower) rewindToCommonBlock(ctx context.Context, replaced *finalchain.ReplacedError) error {
	lastBlock := replaced.Lost.Number
	if f.state.InProgress != nil {
		lastBlock = f.state.InProgress.Number
	}
	shared, err := f.findCommonBlock(ctx, min(replaced.MaxCommonBlock, f.state.getPosition().Number))
	if errors.Is(err, finalchain.ErrNoCommonBlock) {
		return fmt.Errorf("%w, and all others that the endpoint got. Reconcile them, delete %s, and set from_block",
			replaced, f.statePath)
	}
	if err != nil {
		return fmt.Errorf("%w; find a common block: %w", replaced, err)
	}
	f.logger.Warn("the chain was replaced", "common_block", shared.Number, "last_delivered_block", lastBlock)
	if err := f.deferred.removeBlocksAfter(shared.Number); err != nil {
		return err
	}
	// No payment of the new chain may pass the notice, so it is never deferred.
	notice := f.endpoint.buildReplacementMessage(shared, lastBlock, replaced.Lost.Hash)
	if _, err := f.deliverMessage(ctx, notice, math.MaxInt); err != nil {
		return err
	}
	f.state.Delivered = append(slices.DeleteFunc(f.state.Delivered, func(position finalchain.Position) bool {
		return position.Number >= shared.Number
	}), shared)
	f.state.InProgress = nil
	return f.saveState(ctx)
}

// findCommonBlock uses the positions in the state if the hashLog does not reach back to the common block.
func (f *follower) findCommonBlock(ctx context.Context, maxBlock uint64) (finalchain.Position, error) {
	isStored := func(position finalchain.Position) (bool, error) {
		if slices.ContainsFunc(f.state.Delivered, func(other finalchain.Position) bool { return other.Hash == position.Hash }) {
			return true, nil
		}
		return f.hashes.hasPosition(position)
	}
	shared, err := f.source.FindCommonBlock(ctx, f.state.Delivered[0].Number, maxBlock, isStored)
	if !errors.Is(err, finalchain.ErrNoCommonBlock) && !errors.Is(err, finalchain.ErrPruned) {
		return shared, err
	}
	for _, position := range slices.Backward(f.state.Delivered) {
		if position.Number > maxBlock {
			continue
		}
		isShared, err := f.source.HasBlock(ctx, position.Number, position.Hash)
		if isShared || err != nil {
			return position, err
		}
	}
	return finalchain.Position{}, finalchain.ErrNoCommonBlock
}
