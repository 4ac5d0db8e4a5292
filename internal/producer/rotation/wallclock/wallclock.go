// Package wallclock derives block timestamps from the wall clocks of the producers, so that one wrong clock dates no
// block. Timestamps never decrease, so one that lies in the future would date all later blocks.
//
// The agreed time is the lower median of the known clocks: those of the producers, and that of the log in place of a
// missing one. Of an even number it is the upper median if the chain shows the lower one to be late.
// All times are Unix seconds.
package wallclock

import (
	"math"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

const (
	// maxLagSeconds is how far a right clock may be behind the timestamp of the last block.
	maxLagSeconds = 60
	// maxUnconfirmedOutageSeconds is the longest outage that a producer infers from its own clock alone.
	maxUnconfirmedOutageSeconds = 600
	// MaxSoloLeadSeconds is how far a solo chain may be dated after the agreed time.
	MaxSoloLeadSeconds = 30
)

// reading is a Unix time, which continues on the local monotonic clock from takenAt.
type reading struct {
	unixTime uint64
	takenAt  monotime.Time
}

func (r reading) getTime(now monotime.Time) uint64 {
	return r.unixTime + uint64((now-r.takenAt)/time.Second)
}

// Clocks holds the clocks that one producer knows.
type Clocks struct {
	memberCount int
	// ownTime and logTime are the last arguments of Observe.
	ownTime, logTime uint64
	knownPeers       membership.Set
	peers            [membership.IndexLimit]reading
	// chainAtStart is the timestamp of the last block at the start of the process.
	chainAtStart reading
}

// New returns the clocks of a process that started at startedAt, on a chain whose last block has that timestamp.
func New(members membership.Configuration, startedAt monotime.Time, timestamp uint64) Clocks {
	return Clocks{memberCount: members.Size(), chainAtStart: reading{timestamp, startedAt}}
}

// Observe records this producer's clock and that of the log, which is 0 if it is unknown.
func (c *Clocks) Observe(ownTime, logTime uint64) {
	c.ownTime = ownTime
	c.logTime = logTime
}

// ObservePeer records a reading of the clock of a peer that arrived at now.
func (c *Clocks) ObservePeer(now monotime.Time, peer uint8, unixTime uint64) {
	c.knownPeers = c.knownPeers.With(peer)
	c.peers[peer] = reading{unixTime, now}
}

// GetOwnTime returns this producer's clock.
func (c *Clocks) GetOwnTime() uint64 { return c.ownTime }

// SelectBlockTime returns the timestamp for the block after one of parentTime.
//
// One clock cannot tell a long outage from its own error. The chain's time then continues from where it stopped, which
// the next block can correct, unless hasSequenced says that this process has payments to date.
func (c *Clocks) SelectBlockTime(now monotime.Time, parentTime uint64, hasSequenced bool) uint64 {
	agreedTime, clockCount := c.getAgreedTime(now, parentTime)
	chainTime := max(parentTime, c.chainAtStart.getTime(now))
	if clockCount == 1 && !hasSequenced && agreedTime > chainTime+maxUnconfirmedOutageSeconds {
		return chainTime
	}
	return agreedTime
}

// GetMaxSoloTime returns the latest timestamp of a solo chain that may replace or extend a quorum chain of
// quorumTime. A producer that knows only its own clock judges no chain.
func (c *Clocks) GetMaxSoloTime(now monotime.Time, quorumTime uint64) uint64 {
	agreedTime, clockCount := c.getAgreedTime(now, quorumTime)
	if clockCount == 1 {
		return math.MaxUint64
	}
	return max(agreedTime, quorumTime) + MaxSoloLeadSeconds
}

func (c *Clocks) getAgreedTime(now monotime.Time, chainTime uint64) (agreedTime uint64, clockCount int) {
	times := append(make([]uint64, 0, membership.MaxSize), c.ownTime)
	for peer := range c.knownPeers.All() {
		times = append(times, c.peers[peer].getTime(now))
	}
	if len(times) < c.memberCount && c.logTime != 0 {
		times = append(times, c.logTime)
	}
	slices.Sort(times)
	lowerMedian, upperMedian := times[(len(times)-1)/2], times[len(times)/2]
	if lowerMedian+maxLagSeconds < chainTime {
		return upperMedian, len(times)
	}
	return lowerMedian, len(times)
}
