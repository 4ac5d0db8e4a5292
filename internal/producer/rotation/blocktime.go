package rotation

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

// maxClockLagSeconds is how far a right wall clock may be behind the timestamp of the last block.
const maxClockLagSeconds = 60

// ObserveWallClock records this producer's wall clock, in Unix seconds. It affects only block timestamps.
func (m *Machine) ObserveWallClock(unixTime uint64) { m.unixTime = unixTime }

// SelectBlockTime returns the timestamp for the next seal. Timestamps never decrease, so one that lies in the future would date all
// later blocks. The result is therefore the median of the three producers' clocks. Of two it is the earlier, unless the chain shows that one to be late.
func (m *Machine) SelectBlockTime(now monotime.Time) uint64 {
	clocks := []uint64{m.unixTime}
	for index := range m.peers {
		if p := &m.peers[index]; p.status != nil {
			clocks = append(clocks, p.status.UnixTime+uint64((now-p.link.GetLastArrival())/time.Second))
		}
	}
	slices.Sort(clocks)
	if len(clocks) > 2 || clocks[0]+maxClockLagSeconds < m.lastSeal.Seal().Header.Time {
		return clocks[len(clocks)/2]
	}
	return clocks[0]
}
