package producer

import (
	"errors"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Reasons why ClearRecoveryFlag refuses a disk.
var (
	ErrNoRecoveryFlag = errors.New("the disk has no recovery flag")
	ErrNoChain        = errors.New("the disk holds no final block; start the producer and let it copy the chain first")
	ErrDamaged        = errors.New("the entry store is damaged; start the producer once to repair it")
)

// ClearRecoveryFlag returns the state record without its recovery flag, and the final position in it.
//
// With two flagged disks, neither can get answers from two unflagged peers. Clearing is safe for the third producer's
// chain: a cleared disk also recovers only with both answers, so every quorum includes that producer or has caught up to it.
// A disk without a chain is refused, because without the flag it could seal solo from the genesis.
//
// The record also promises a new generation of epochs, in which no node waits for or serves what only the lost disks held.
func (s *Stored) ClearRecoveryFlag(unixTime uint64) ([]byte, chain.Position, error) {
	state, err := s.decodeState()
	switch {
	case err != nil:
		return nil, chain.Position{}, err
	case s.IsDamaged:
		return nil, state.Final, ErrDamaged
	case !state.Rotation.NeedsRecovery:
		return nil, state.Final, ErrNoRecoveryFlag
	case state.Final.Block == 0:
		return nil, state.Final, ErrNoChain
	}
	state.Rotation.NeedsRecovery, state.Rotation.Cleared = false, true
	state.Rotation.Promised = chain.GetNextGenerationEpoch(max(state.Rotation.Promised, state.Final.Epoch), unixTime)
	return state.encode(), state.Final, nil
}
