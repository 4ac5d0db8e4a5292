package commitment

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/ledger"
)

// stateBuilder updates a lattice hash with account changes.
type stateBuilder struct {
	sum accountSum
	// deferred is a direct-mapped cache, indexed by the last address byte, of changes that are not hashed yet.
	// Consecutive changes of a hot account merge there. A collision costs only the merge, and the size
	// bounds the work that is left for computeLattice.
	deferred [256]ledger.Change
}

func (b *stateBuilder) reset(parent *chain.Lattice) {
	b.sum.laneSum = laneSum{}
	b.sum.addDifference(parent, &zeroLattice)
	clear(b.deferred[:])
}

func (b *stateBuilder) addEntry(_ *chain.Entry, changes []ledger.Change) {
	for index := range changes {
		change := &changes[index]
		deferred := &b.deferred[change.Address[common.AddressLength-1]]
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
