package gatewayloop

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

const (
	// filterCursorTimeout bounds the wait for one producer's cursor.
	filterCursorTimeout = time.Second
	// maxCursorRequestCount bounds the requests that wait for one producer, which a paused one would accumulate.
	maxCursorRequestCount = 64
)

// MergeFilterCursor implements chainview.FilterCursors.
func (b *backend) MergeFilterCursor(
	ctx context.Context, key chainview.FilterKey, cursor chainview.FilterCursor,
) (chainview.FilterCursor, error) {
	f, offer := b.follower, archiveapi.FilterCursorOffer{Key: key, Cursor: cursor}
	proofs, _ := f.proofs.Get()
	return mergeAtQuorum(ctx, proofs.Members, func(ctx context.Context, producer wire.NodeID) (chainview.FilterCursor, error) {
		if producer == f.ID {
			return f.FilterCursors.Merge(offer)
		}
		requestCount := &b.cursorRequestCounts[producer.Index]
		defer requestCount.Add(-1)
		if requestCount.Add(1) > maxCursorRequestCount {
			return chainview.FilterCursor{}, fmt.Errorf("%d requests wait for %s", maxCursorRequestCount, producer)
		}
		return f.Producers.MergeFilterCursor(ctx, producer, offer)
	})
}

// mergeAtQuorum calls merge for all members, and returns the newest cursor once a quorum has one. A producer that
// has lost its disk has none, and may have been the only one that two quorums share. So with fewer it waits for all.
func mergeAtQuorum(
	ctx context.Context, members membership.Configuration,
	merge func(context.Context, wire.NodeID) (chainview.FilterCursor, error),
) (newest chainview.FilterCursor, _ error) {
	type answer struct {
		producer uint8
		cursor   chainview.FilterCursor
		err      error
	}
	answers, pendingCount := make(chan answer, membership.IndexLimit), 0
	for producer := range members.All() {
		pendingCount++
		go func() {
			// The requests to the slower producers outlast the call.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), filterCursorTimeout)
			defer cancel()
			cursor, err := merge(ctx, wire.Producer(producer))
			answers <- answer{producer, cursor, err}
		}()
	}
	var answered, holders, outdated membership.Set
	failureText := "this node is loading"
	for ; pendingCount > 0 && !members.HasQuorum(holders); pendingCount-- {
		received := <-answers
		if errors.Is(received.err, chainview.ErrNoFilterCursors) {
			outdated = outdated.With(received.producer)
		}
		if received.err != nil {
			failureText = received.err.Error()
			continue
		}
		answered = answered.With(received.producer)
		if received.cursor.NextBlock > 0 {
			holders = holders.With(received.producer)
		}
		newest = newest.Merge(received.cursor)
	}
	switch {
	case members.HasQuorum(answered):
		return newest, nil
	case outdated != 0 && members.IntersectsEveryQuorum(outdated):
		return newest, chainview.ErrNoFilterCursors
	}
	return newest, fmt.Errorf("%w: no quorum of the producers has answered with the filter's position: %s",
		chainview.ErrUnavailable, failureText)
}
