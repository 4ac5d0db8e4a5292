package chain

import (
	"fmt"
	"math"
	"time"
)

// The durations scale with the interval.
const (
	// minFreshnessBound applies unless SettingMaxRoundTrip needs more.
	minFreshnessBound = 250 * time.Millisecond
	// greatestMaxRoundTrip lets a seal become final before the deadline at which it is shown as provisional.
	greatestMaxRoundTrip = 300 * time.Millisecond
)

// MaxLeaderPriority is the greatest priority of a producer.
const MaxLeaderPriority = math.MaxUint8

// GetMaxRoundTrip returns the round trip between two nodes that is stated for block, or 0.
func (s Schedule) GetMaxRoundTrip(block uint64) time.Duration {
	milliseconds := s.getInteger(SettingMaxRoundTrip, block, s.Genesis.MaxRoundTripMilliseconds)
	return time.Duration(milliseconds) * time.Millisecond
}

// GetFreshnessBound returns for how long after a probe was sent its answer proves progress, while block is the first
// that is not final. It outlasts a handover, in which 2.5 round trips and two probe periods pass between two proofs.
// It follows no measurement, because a slowly rising delay would then extend its own bound.
func (s Schedule) GetFreshnessBound(block uint64) time.Duration {
	return max(3*s.GetMaxRoundTrip(block), s.Genesis.Scale(minFreshnessBound))
}

// GetLeaderPriority returns the priority of a member in block.
func (s Schedule) GetLeaderPriority(producer uint8, block uint64) uint8 {
	if value := s.findValue(SettingLeaderPriority, 0, block); value != nil {
		return value[producer]
	}
	if s.Genesis.LeaderPriorities == nil {
		return 0
	}
	return uint8(s.Genesis.LeaderPriorities[producer])
}

// ConvertMaxRoundTrip returns roundTrip in the unit of SettingMaxRoundTrip.
func ConvertMaxRoundTrip(roundTrip time.Duration) (milliseconds uint64, _ error) {
	if roundTrip < 0 || roundTrip%time.Millisecond != 0 {
		return 0, fmt.Errorf("is %s, expected 0 or more whole milliseconds", roundTrip)
	}
	return uint64(roundTrip.Milliseconds()), nil
}

// EncodeLeaderPriorities returns the Value of a change of SettingLeaderPriority.
func (g *Genesis) EncodeLeaderPriorities(priorities []uint64) ([]byte, error) {
	if len(priorities) != len(g.ProducerKeys) {
		return nil, fmt.Errorf("has %d values, expected one for each of the %d producers",
			len(priorities), len(g.ProducerKeys))
	}
	value := make([]byte, len(priorities))
	for producer, priority := range priorities {
		if priority > MaxLeaderPriority {
			return nil, fmt.Errorf("is %d for producer-%d, expected 0 to %d", priority, producer, MaxLeaderPriority)
		}
		value[producer] = uint8(priority)
	}
	return value, nil
}

// CheckMaxRoundTrip returns an error unless the block interval permits that value of SettingMaxRoundTrip.
func (g *Genesis) CheckMaxRoundTrip(milliseconds uint64) error {
	if limit := uint64(g.Scale(greatestMaxRoundTrip).Milliseconds()); milliseconds > limit {
		return fmt.Errorf("is %d ms, expected at most %d ms with a block interval of %d ms",
			milliseconds, limit, g.BlockIntervalMilliseconds)
	}
	return nil
}

func (g *Genesis) validateDistanceFields() error {
	if err := g.CheckMaxRoundTrip(g.MaxRoundTripMilliseconds); err != nil {
		return fmt.Errorf("genesis field maxRoundTripMilliseconds %w", err)
	}
	if g.LeaderPriorities == nil {
		return nil
	}
	if _, err := g.EncodeLeaderPriorities(g.LeaderPriorities); err != nil {
		return fmt.Errorf("genesis field leaderPriorities %w", err)
	}
	return nil
}
