package tracker

import (
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Rank orders the producers for handovers and takeovers. The least comes first, and equal ones take turns.
type Rank int

// NewRank orders by isResigned, then by fitness, then by descending priority.
func NewRank(isResigned bool, fitness wire.Fitness, priority uint8) Rank {
	class := Rank(min(fitness, wire.FitnessSlow))
	if isResigned {
		class = Rank(wire.FitnessSlow) + 1
	}
	return class*(chain.MaxLeaderPriority+1) - Rank(priority)
}

// GetRank returns the rank of the sender of status.
func GetRank(status *wire.PeerStatus) Rank {
	return NewRank(status.Resigned, status.Fitness, status.LeaderPriority)
}
