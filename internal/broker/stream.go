package broker

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// maxStreamDelay bounds the time for which an entry is held for the next heartbeat.
	maxStreamDelay = 5 * time.Millisecond
	// subscriptionDuration is how long a gateway stays a subscriber without a probe. It scales with the interval.
	subscriptionDuration = 300 * time.Millisecond
)

type subscriber struct {
	lease
	// sentCount is the number of held entries that the subscriber has been sent.
	sentCount int
}

// stream pushes new entries to the gateways. A gateway can use an entry only once a heartbeat covers it,
// so entries travel with the next heartbeat, except to the gateways whose clients are waiting for them.
type stream struct {
	subscribers []subscriber
	held        []*wire.Append
	flushAt     monotime.Time
}

func (m *Machine) updateSubscription(now monotime.Time, address wire.Address, isSubscribed bool) {
	s := &m.stream
	index := slices.IndexFunc(s.subscribers, func(other subscriber) bool { return other.address == address })
	switch expiresAt := now + m.Genesis.Scale(subscriptionDuration); {
	case isSubscribed && index < 0:
		s.subscribers = append(s.subscribers, subscriber{lease: lease{address, expiresAt}})
	case isSubscribed:
		s.subscribers[index].expiresAt = expiresAt
	case index >= 0:
		s.subscribers = slices.Delete(s.subscribers, index, index+1)
	}
}

func (m *Machine) holdEntry(now monotime.Time, entry *chain.Entry) {
	if len(m.stream.held) == 0 {
		m.stream.flushAt = now + maxStreamDelay
	}
	m.stream.held = append(m.stream.held, &wire.Append{Entry: entry})
}

// sendHeld sends the held entries to the subscribers among the gateways with those indexes.
func (m *Machine) sendHeld(gateways []uint16) {
	for index := range m.stream.subscribers {
		if target := &m.stream.subscribers[index]; slices.Contains(gateways, target.address.Node.Index) {
			m.sendHeldTo(target)
		}
	}
}

func (m *Machine) sendHeldTo(target *subscriber) {
	for ; target.sentCount < len(m.stream.held); target.sentCount++ {
		m.Environment.Send(target.address, m.lightGateways.Adapt(target.address, m.stream.held[target.sentCount]))
	}
}

// flushStream sends every subscriber the held entries, and then heartbeat unless it is nil.
func (m *Machine) flushStream(now monotime.Time, heartbeat *wire.Heartbeat) {
	s := &m.stream
	s.subscribers = slices.DeleteFunc(s.subscribers, func(target subscriber) bool { return now >= target.expiresAt })
	for index := range s.subscribers {
		target := &s.subscribers[index]
		m.sendHeldTo(target)
		if target.sentCount = 0; heartbeat != nil {
			m.Environment.Send(target.address, heartbeat)
		}
	}
	clear(s.held)
	s.held = s.held[:0]
}
