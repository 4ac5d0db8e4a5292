package broker

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// StateFormatVersion is the first byte of a broker's state record. State.Tip follows, and then the RLP of the other
	// fields. Version 1 ends after the tip. Version 2 has a heartbeat there, which is ignored.
	StateFormatVersion = 3
	stateTipEnd        = 1 + common.HashLength
)

// State is what a broker keeps on disk besides its entries.
type State struct {
	// Tip is the hash of the stored quorum entry of highest rank, or zero.
	Tip common.Hash `rlp:"-"`
	// FenceGeneration is the generation below which the broker acknowledges no entry. It never decreases.
	FenceGeneration uint64
	// IsFenceUnknown is set from the loss of the disk until the other brokers have supplied FenceGeneration.
	IsFenceUnknown bool
	// MayLackAckedEntries is set from the loss of the disk until the broker holds a newer tip of a quorum leader, which
	// descends from every preconfirmed entry. Its peers cannot clear it, because all holders of an entry may be lost.
	MayLackAckedEntries bool
	// Finality is the complete certificate of the newest final block that the broker knows, or nil. It is not verified.
	Finality *chain.FinalityCertificate `rlp:"nil"`
}

func (s *State) encode() []byte {
	return slices.Concat([]byte{StateFormatVersion}, s.Tip[:], chain.MustEncodeRLP(s))
}

// DecodeState reads a state record of any version. A nil record gives the zero State.
func DecodeState(record []byte) (State, error) {
	var state State
	switch {
	case record == nil:
		return state, nil
	case len(record) < stateTipEnd:
		return state, fmt.Errorf("broker state has %d bytes, expected at least %d", len(record), stateTipEnd)
	case record[0] == 0 || record[0] > StateFormatVersion:
		return state, fmt.Errorf("broker state has format version %d, expected 1 to %d", record[0], StateFormatVersion)
	case record[0] == StateFormatVersion:
		if err := rlp.DecodeBytes(record[stateTipEnd:], &state); err != nil {
			return State{}, fmt.Errorf("decode broker state: %w", err)
		}
	}
	state.Tip = common.Hash(record[1:stateTipEnd])
	return state, nil
}

// FenceRequest is an operator's fence.
type FenceRequest struct {
	Generation uint64
	// IsPlanned is set if a plan continues the chain in Generation, so that no broker has a greater fence.
	IsPlanned bool
}

// RaiseFence returns record, the state of a stopped broker or nil, with at least the fence of request.
// isDiskLost is set if the entry store is empty or damaged, which it no longer shows after the write of the result.
func RaiseFence(record []byte, isDiskLost bool, request FenceRequest) ([]byte, error) {
	state, err := DecodeState(record)
	if err != nil {
		return nil, err
	}
	state.FenceGeneration = max(state.FenceGeneration, request.Generation)
	state.IsFenceUnknown = (state.IsFenceUnknown || isDiskLost) && !request.IsPlanned
	state.MayLackAckedEntries = state.MayLackAckedEntries || isDiskLost
	return state.encode(), nil
}
