package walletapi

import (
	"fmt"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// headStream is one newHeads or logs subscription. Each header after the first follows a header of its parent. After a provisional block is
// abandoned, the stream starts again after the last block that was final. At /provisional, a producer's own seal does not wait for a view.
type headStream struct {
	api           *api
	subscription  *jsonrpc.Subscription
	isProvisional bool
	// name is that of the subscription, and notify sends what it has of one block.
	name   string
	notify func(seal *chain.Entry) error
	// sentView is the view whose headers are sent. It may be of any age until hasFreshStart is set.
	sentView      *chainview.View
	hasFreshStart bool
	// last is the seal of the newest header sent, or nil. firstBlock is the number of the first.
	last       *chain.Entry
	firstBlock uint64
	// published is the newest seal of this producer that needs no early header any more.
	published *chain.Entry
	// early holds at most maxHeadBacklog seals of this producer that were sent before a view held them, oldest first.
	early []*chain.Entry
}

func (a *api) newHeadStream(isProvisional bool) *headStream {
	stream := &headStream{api: a, isProvisional: isProvisional, name: "newHeads"}
	stream.notify = func(seal *chain.Entry) error {
		return stream.subscription.NotifyShared(a.heads.encodeHeader(seal.Seal()))
	}
	stream.hasFreshStart = stream.isViewCurrent()
	stream.sentView = a.getHeldView()
	stream.published, _ = chainview.GetPublishedSeal(a.backend)
	return stream
}

// isViewCurrent reports whether the stream may start at the held view. Solo blocks stay visible on a node that lacks final ones.
func (s *headStream) isViewCurrent() bool {
	freshness := s.api.backend.GetFreshness()
	return freshness.IsAccepting() && (s.isProvisional || !freshness.Behind)
}

func (s *headStream) run(subscription *jsonrpc.Subscription) {
	s.subscription = subscription
	heads := s.api.heads
	isStale := heads.addSubscriber()
	defer heads.removeSubscriber()
	for {
		changed := heads.changed.GetChannel()
		isFresh := s.isViewCurrent()
		view := s.api.getHeldView()
		var err error
		if s.hasFreshStart || isFresh {
			err = s.sendView(view)
		}
		if err == nil && s.isProvisional {
			err = s.sendPublished(view)
		}
		if err != nil {
			if subscription.Context().Err() == nil {
				subscription.Conn().Close(s.name + ": " + err.Error())
			}
			return
		}
		// A producer whose seals are ahead of its view is itself a fresh source.
		if published, _ := chainview.GetPublishedSeal(s.api.backend); isStale.Load() && (published == nil || len(s.early) == 0) {
			subscription.Conn().Close(staleHeadsReason)
			return
		}
		select {
		case <-changed:
		case <-subscription.Context().Done():
			return
		}
	}
}

// sendView sends the headers that view has after those of sentView.
func (s *headStream) sendView(view *chainview.View) error {
	sent, latest := getLatestSeal(s.sentView, s.isProvisional), getLatestSeal(view, s.isProvisional)
	next := sent.Block + 1
	if sent.Block > s.sentView.Final.Block && !holdsSeal(view, sent) {
		next = s.sentView.Final.Block + 1
	}
	if !s.hasFreshStart && s.last == nil {
		// The blocks that a node gets while it catches up are not new.
		next = max(next, latest.Block)
	}
	if len(s.early) > 0 && next <= latest.Block {
		// An early header may have taken the subscriber off the chain of the view.
		next = min(next, s.early[0].Block)
	}
	if len(s.early) > 0 && s.early[0].Block == s.firstBlock {
		next = max(next, s.firstBlock)
	}
	if latest.Block > next+maxHeadBacklog {
		return fmt.Errorf("missed the blocks %d to %d; read them, and subscribe again", next, latest.Block)
	}
	s.sentView, s.hasFreshStart = view, true
	for ; next <= latest.Block; next++ {
		seal, err := s.api.loadSeal(s.subscription.Context(), view, next)
		if err != nil {
			return err
		}
		if len(s.early) > 0 && s.early[0].Hash == seal.Hash {
			s.early = s.early[1:]
			continue
		}
		s.early = nil
		if err := s.sendHeader(seal); err != nil {
			return err
		}
	}
	return nil
}

// sendPublished sends this producer's newest seal if view lacks it and the subscriber has its parent. Otherwise a view brings both.
func (s *headStream) sendPublished(view *chainview.View) error {
	published, _ := chainview.GetPublishedSeal(s.api.backend)
	switch {
	case published == nil || published == s.published:
		return nil
	case published.Block <= view.Final.Block || holdsSeal(view, published):
		s.published = published
		return nil
	case s.last != nil && !s.hasSentParent(view, published):
		return nil
	}
	for len(s.early) > 0 && s.early[len(s.early)-1].Block >= published.Block {
		s.early = s.early[:len(s.early)-1]
	}
	s.published, s.early = published, append(s.early[max(0, len(s.early)+1-maxHeadBacklog):], published)
	return s.sendHeader(published)
}

func (s *headStream) hasSentParent(view *chainview.View, seal *chain.Entry) bool {
	isParent := func(other *chain.Entry) bool {
		return other != nil && other.Seal().BlockHash == seal.Seal().Header.ParentHash
	}
	return seal.Block <= s.last.Block+1 && (isParent(s.last) || isParent(getHeldSeal(view, seal.Block-1)) || slices.ContainsFunc(s.early, isParent))
}

func (s *headStream) sendHeader(seal *chain.Entry) error {
	if s.last == nil {
		s.firstBlock = seal.Block
	}
	s.last = seal
	return s.notify(seal)
}
