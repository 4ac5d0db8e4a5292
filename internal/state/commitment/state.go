package commitment

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

const (
	// stateShardCount is the number of stateBuilders of a block. With senders and receivers that never repeat,
	// one goroutine would hash only about 400,000 payments per second.
	stateShardCount = 4
	// deferredChangeCount bounds the work of one shard that is left for computeLattice, about 1 µs for each change.
	deferredChangeCount = 256
)

// stateBuilder updates a lattice hash with the changes of the accounts whose last address byte modulo stateShardCount
// is shard.
type stateBuilder struct {
	shard byte
	sum   accountSum
	// deferred is a direct-mapped cache of changes that are not hashed yet. Consecutive changes of a hot account merge
	// there. A collision costs only the merge.
	deferred [deferredChangeCount]ledger.Change
}

func (b *stateBuilder) reset(parent *chain.Lattice) {
	b.sum.laneSum = laneSum{}
	b.sum.addDifference(parent, &zeroLattice)
	clear(b.deferred[:])
}

func (b *stateBuilder) addEntry(_ *chain.Entry, changes []ledger.Change) {
	for index := range changes {
		change := &changes[index]
		suffix := binary.BigEndian.Uint16(change.Address[common.AddressLength-2:])
		if byte(suffix)%stateShardCount != b.shard {
			continue
		}
		// The top bits of the nonce keep an account apart from the records of its address.
		keyPrefix := (change.Before.Nonce | change.After.Nonce) >> 32
		deferred := &b.deferred[(uint64(suffix/stateShardCount)+keyPrefix)%deferredChangeCount]
		if deferred.Address == change.Address && deferred.After == change.Before {
			deferred.After = change.After
		} else {
			b.sum.addChange(deferred)
			*deferred = *change
		}
	}
}

func (b *stateBuilder) computeLattice() chain.Lattice {
	for index := range b.deferred {
		b.sum.addChange(&b.deferred[index])
	}
	clear(b.deferred[:])
	return b.sum.computeLattice()
}
