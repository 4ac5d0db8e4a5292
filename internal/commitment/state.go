package commitment

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/ledger"
)

// stateBuilder updates a lattice hash with account changes.
type stateBuilder struct {
	added, removed accountSum
	// deferred is a direct-mapped cache, indexed by the last address byte, of changes that are not hashed yet.
	// Consecutive changes of a hot account merge there. A collision costs only the merge, and the size
	// bounds the work that is left for finish.
	deferred [256]ledger.Change
}

func (b *stateBuilder) reset(parent *chain.Lattice) {
	b.added.sum, b.removed.sum = *parent, chain.Lattice{}
	clear(b.deferred[:])
}

func (b *stateBuilder) addEntry(_ *chain.Entry, changes []ledger.Change) {
	for index := range changes {
		change := &changes[index]
		deferred := &b.deferred[change.Address[common.AddressLength-1]]
		if deferred.Address == change.Address && deferred.After == change.Before {
			deferred.After = change.After
		} else {
			b.hashChange(deferred)
			*deferred = *change
		}
	}
}

func (b *stateBuilder) hashChange(change *ledger.Change) {
	b.removed.addAccount(&change.Address, &change.Before)
	b.added.addAccount(&change.Address, &change.After)
}

func (b *stateBuilder) finish() chain.Lattice {
	for index := range b.deferred {
		b.hashChange(&b.deferred[index])
	}
	clear(b.deferred[:])
	lattice := b.added.sum
	subtractLanes(&lattice, &b.removed.sum)
	return lattice
}
