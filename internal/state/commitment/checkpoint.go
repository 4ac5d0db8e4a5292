package commitment

import (
	"fmt"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// checkpoint is the state of a Builder within a block. Its RLP has about 14 KB, with four values of the tries.
type checkpoint struct {
	Transactions, Receipts trieState
	// State holds lattices whose sum is that of the accounts.
	State [stateShardCount]chain.Lattice
	// missingCount is the number of parts that have not saved their state yet.
	missingCount atomic.Int32
}

// newCheckpoint returns the start of a block on the state parent.
func newCheckpoint(parent *chain.Lattice) *checkpoint {
	return &checkpoint{State: [stateShardCount]chain.Lattice{*parent}}
}

func decodeCheckpoint(encoded []byte) (*checkpoint, error) {
	decoded := new(checkpoint)
	if err := rlp.DecodeBytes(encoded, decoded); err != nil {
		return nil, fmt.Errorf("decode root checkpoint: %w", err)
	}
	for _, state := range []*trieState{&decoded.Transactions, &decoded.Receipts} {
		for level, hashes := range state.Levels {
			if expectedCount := state.countLevelHashes(level); len(hashes) != expectedCount {
				return nil, fmt.Errorf("root checkpoint of %d payments has %d hashes at level %d, expected %d", state.Count, len(hashes), level, expectedCount)
			}
		}
	}
	return decoded, nil
}
