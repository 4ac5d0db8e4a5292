package tracker

import (
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Rank orders the producers for handovers and takeovers. The least comes first, and equal ones take turns.
type Rank int

// The classes that follow those of wire.Fitness.
const (
	lastResortClass = Rank(wire.FitnessSlow) + 1 + iota
	resignedClass
)

// RankLastResort precedes only the ranks of resigned producers.
const RankLastResort = lastResortClass * (chain.MaxLeaderPriority + 1)

// NewRank orders by isResigned, then by fitness, then by descending priority.
func NewRank(isResigned bool, fitness wire.Fitness, priority uint8) Rank {
	class := Rank(min(fitness, wire.FitnessSlow))
	if isResigned {
		class = resignedClass
	}
	return class*(chain.MaxLeaderPriority+1) - Rank(priority)
}

// GetRank returns the rank of the sender of status.
func GetRank(status *wire.PeerStatus) Rank {
	return NewRank(status.Resigned, status.Fitness, status.LeaderPriority)
}
