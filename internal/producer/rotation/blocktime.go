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
	// maxSoloLeadSeconds is how far the date of a solo chain may be ahead of the clocks before it is abandoned.
	maxSoloLeadSeconds = 30
)

// ObserveWallClocks records this producer's wall clock and that of the log, which may be 0, in Unix seconds.
func (m *Machine) ObserveWallClocks(unixTime, logUnixTime uint64) {
	m.unixTime, m.logUnixTime = unixTime, logUnixTime
}

// SelectBlockTime returns the timestamp for the next seal. Timestamps never decrease, so one that lies in the future would date all
// later blocks. The result is therefore the median of three clocks: those of the producers, with logUnixTime, unless it is 0, in place
// of a missing one. Of two it is the earlier, unless the chain shows that one to be late.
//
// One clock cannot tell a long outage from its own error. The chain's time then continues from where it stopped, which the next
// block can correct, unless hasSequenced says that this process has payments to date.
func (m *Machine) SelectBlockTime(now monotime.Time, hasSequenced bool) uint64 {
	clocks, parentTime := m.listClocks(now), m.lastSeal.Seal().Header.Time
	chainTime := max(parentTime, m.startSeal.Seal().Header.Time+uint64((now-m.startedAt)/time.Second))
	if len(clocks) == 1 && !hasSequenced && m.unixTime > chainTime+maxUnconfirmedOutageSeconds {
		return chainTime
	}
	return selectClock(clocks, parentTime)
}

func (m *Machine) listClocks(now monotime.Time) []uint64 {
	clocks := []uint64{m.unixTime}
	for index := range m.peers {
		if p := &m.peers[index]; p.status != nil {
			clocks = append(clocks, p.status.UnixTime+uint64((now-p.link.GetLastArrival())/time.Second))
		}
	}
	if len(clocks) < chain.ProducerCount && m.logUnixTime != 0 {
		clocks = append(clocks, m.logUnixTime)
	}
	slices.Sort(clocks)
	return clocks
}

func selectClock(clocks []uint64, parentTime uint64) uint64 {
	if len(clocks) > 2 || clocks[0]+maxClockLagSeconds < parentTime {
		return clocks[len(clocks)/2]
	}
	return clocks[0]
}

// selectParent is SelectParent without the solo tips that a second clock shows to be dated in the future.
func (m *Machine) selectParent(now monotime.Time, best *chain.Entry) *chain.Entry {
	if len(m.soloTips) == 0 {
		return best
	}
	clocks, tips := m.listClocks(now), m.soloTips
	if len(clocks) > 1 && m.unixTime != 0 {
		bestTime := m.tree.GetLastSeal(best).Seal().Header.Time
		latestTime := max(bestTime, selectClock(clocks, bestTime)) + maxSoloLeadSeconds
		tips = slices.DeleteFunc(slices.Clone(tips), func(tip *chain.Entry) bool { return m.tree.GetLastSeal(tip).Seal().Header.Time > latestTime })
	}
	return SelectParent(m.tree, best, tips)
}
