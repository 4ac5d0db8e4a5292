package gateway

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// A node that returns from a pause or a partition answers probes at once, but has no current entries to stream until
// it has caught up. A producer's steps meanwhile apply whole blocks, which would delay the payments on its route.
// These checks only order the gateway's choices, and prove no freshness. See journal/returning-nodes.md.

// catchUpSilence is the time without a report after which a producer has missed whole blocks. It scales with the
// interval.
const catchUpSilence = 2 * time.Second

// isProducerCatchingUp reports whether producer has been silent for catchUpSilence, and has reported no recent batch
// since. wire.ProducerReport.Final cannot tell, because it is the newest seal that the producer has heard of.
func (u *upstream) isProducerCatchingUp(now monotime.Time, producer uint8) bool {
	link := &u.producers[producer]
	return link.isCatchingUp || link.reportedAt != 0 && now-link.reportedAt > u.genesis.Scale(catchUpSilence)
}

// hasRecentBatch reports whether stored ends with a quorum batch of the newest known final block or a later one.
func (u *upstream) hasRecentBatch(stored wire.StoredBatches) bool {
	return !stored.Tip.IsZero() && !stored.IsForked && stored.Tip.Block >= u.replica.KnownFinal().Block
}

// isBrokerCurrent reports whether the broker with that index is healthy, and no healthy broker is over a block ahead of
// it. So it holds for at least one broker if any is healthy.
func (u *upstream) isBrokerCurrent(now monotime.Time, index int) bool {
	link := &u.brokers[index]
	return link.breaker.IsClosed(now) && !slices.ContainsFunc(u.brokers, func(other brokerLink) bool {
		return other.tipBlock > link.tipBlock+1 && other.breaker.IsClosed(now)
	})
}
