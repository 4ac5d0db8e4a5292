package readerapi

import (
	"iter"
	"maps"
	"time"
)

const (
	// The option heartbeatMilliseconds is the longest gap between two heartbeats, within these bounds.
	minHeartbeatGap = 500 * time.Millisecond
	maxHeartbeatGap = 30 * time.Second
	// heartbeatMargin is the time by which the period of the heartbeats is shorter than their longest gap.
	heartbeatMargin = 200 * time.Millisecond
	// heartbeatStep is the time between two shards of one period.
	heartbeatStep = 25 * time.Millisecond
)

// heartbeatSchedule holds all subscribers of a feed, by their longest gap between heartbeats. A step costs one
// lookup for each distinct gap, and nothing for a subscriber that is not due.
type heartbeatSchedule struct {
	groups map[time.Duration]*heartbeatGroup
	// step counts the steps that have been served, and nextStepAt is when the next one is due.
	step       uint64
	nextStepAt time.Time
}

// heartbeatGroup spreads the writes over its period, with one shard for each step. The subscriptions of a
// connection share a shard, and so a write.
type heartbeatGroup struct {
	gap time.Duration
	// shards has no empty element.
	shards map[uint64]map[*subscriber]struct{}
	// disconnectedAt is when the group's subscribers were last disconnected as stale.
	disconnectedAt time.Time
}

// roundHeartbeatGap returns the key of a group. Rounding up bounds the number of groups, and shortens no timeout.
func roundHeartbeatGap(gap time.Duration) time.Duration {
	return (gap + heartbeatStep - 1).Truncate(heartbeatStep)
}

func (g *heartbeatGroup) getShardCount() uint64 {
	return uint64((g.gap - heartbeatMargin) / heartbeatStep)
}

func (g *heartbeatGroup) getShardIndex(reader *subscriber) uint64 {
	return reader.subscription.Conn().ID() % g.getShardCount()
}

func (g *heartbeatGroup) iterateSubscribers() iter.Seq[*subscriber] {
	return func(yield func(*subscriber) bool) {
		for _, shard := range g.shards {
			for reader := range shard {
				if !yield(reader) {
					return
				}
			}
		}
	}
}

func (s *heartbeatSchedule) add(reader *subscriber) {
	group := s.groups[reader.heartbeatGap]
	if group == nil {
		group = &heartbeatGroup{gap: reader.heartbeatGap, shards: map[uint64]map[*subscriber]struct{}{}}
		s.groups[group.gap] = group
	}
	index := group.getShardIndex(reader)
	if group.shards[index] == nil {
		group.shards[index] = map[*subscriber]struct{}{}
	}
	group.shards[index][reader] = struct{}{}
}

func (s *heartbeatSchedule) remove(reader *subscriber) {
	group := s.groups[reader.heartbeatGap]
	index := group.getShardIndex(reader)
	delete(group.shards[index], reader)
	if len(group.shards[index]) == 0 {
		delete(group.shards, index)
	}
	if len(group.shards) == 0 {
		delete(s.groups, group.gap)
	}
}

// takeDueShards returns the shards whose step has come since the last call, each at most once.
func (s *heartbeatSchedule) takeDueShards(now time.Time) (due []iter.Seq[*subscriber]) {
	if now.Before(s.nextStepAt) {
		return nil
	}
	stepCount := uint64(now.Sub(s.nextStepAt)/heartbeatStep) + 1
	for _, group := range s.groups {
		shardCount := group.getShardCount()
		for offset := range min(stepCount, shardCount) {
			if shard := group.shards[(s.step+offset)%shardCount]; shard != nil {
				due = append(due, maps.Keys(shard))
			}
		}
	}
	s.step += stepCount
	s.nextStepAt = s.nextStepAt.Add(time.Duration(stepCount) * heartbeatStep)
	return due
}
