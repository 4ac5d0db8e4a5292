package producer

import (
	"errors"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Reasons why ClearMark refuses a disk.
var (
	ErrNotMarked = errors.New("the disk has no needs-recovery mark")
	ErrNoChain   = errors.New("the disk holds no final block; start the producer and let it copy the chain first")
	ErrDamaged   = errors.New("the entry store is damaged; start the producer once to repair it")
)

// ClearMark returns the state record without its needs-recovery mark, and the final position in it.
//
// With two marked disks, neither can get answers from two unmarked peers. Clearing exactly one is safe
// for the third producer's chain: the disk that stays marked recovers only with that producer's answer,
// so every quorum includes that producer or has caught up to it. Clearing both would allow a quorum without it.
// A disk without a chain is refused, because without the mark it could seal solo from the genesis.
func (s *Stored) ClearMark() ([]byte, chain.Position, error) {
	state, err := s.decodeState()
	switch {
	case err != nil:
		return nil, chain.Position{}, err
	case s.IsDamaged:
		return nil, state.Final, ErrDamaged
	case !state.Rotation.Marked:
		return nil, state.Final, ErrNotMarked
	case state.Final.Block == 0:
		return nil, state.Final, ErrNoChain
	}
	state.Rotation.Marked, state.Rotation.Cleared = false, true
	return state.encode(), state.Final, nil
}
