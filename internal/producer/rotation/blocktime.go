package rotation

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// maxClockLagSeconds is how far a right wall clock may be behind the timestamp of the last block.
	maxClockLagSeconds = 60
	// maxUnconfirmedOutageSeconds is the longest outage that a producer infers from its own wall clock alone.
	maxUnconfirmedOutageSeconds = 600
)

// ObserveWallClock records this producer's wall clock, in Unix seconds. It affects only block timestamps.
func (m *Machine) ObserveWallClock(unixTime uint64) { m.unixTime = unixTime }

// SelectBlockTime returns the timestamp for the next seal. Timestamps never decrease, so one that lies in the future would date all
// later blocks. The result is therefore the median of three clocks: those of the producers, with logUnixTime, unless it is 0, in place
// of a missing one. Of two it is the earlier, unless the chain shows that one to be late.
//
// One clock cannot tell a long outage from its own error. The chain's time then continues from where it stopped, which the next
// block can correct, unless hasSequenced says that this process has payments to date.
func (m *Machine) SelectBlockTime(now monotime.Time, logUnixTime uint64, hasSequenced bool) uint64 {
	clocks, parentTime := []uint64{m.unixTime}, m.lastSeal.Seal().Header.Time
	for index := range m.peers {
		if p := &m.peers[index]; p.status != nil {
			clocks = append(clocks, p.status.UnixTime+uint64((now-p.link.GetLastArrival())/time.Second))
		}
	}
	if len(clocks) < chain.ProducerCount && logUnixTime != 0 {
		clocks = append(clocks, logUnixTime)
	}
	chainTime := max(parentTime, m.startSeal.Seal().Header.Time+uint64((now-m.startedAt)/time.Second))
	if len(clocks) == 1 && !hasSequenced && m.unixTime > chainTime+maxUnconfirmedOutageSeconds {
		return chainTime
	}
	slices.Sort(clocks)
	if len(clocks) > 2 || clocks[0]+maxClockLagSeconds < parentTime {
		return clocks[len(clocks)/2]
	}
	return clocks[0]
}
