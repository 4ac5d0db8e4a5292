package replica

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// AccountReader is a chain that something else executes, from which a replica without accounts reads them.
// Its methods are safe for concurrent use, and never delay that executor. *execution.Reader implements it.
//
// Such a replica never passes its reader. It applies a batch only once the reader contains it, and shows a block as
// final only once the reader does. So a read fails only if the executor has left the view's fork, or the view lags
// beyond Retain's limit.
type AccountReader interface {
	// GetAccount returns the state of address after the entry at position, or false if the reader does not contain that.
	GetAccount(address common.Address, after chain.Position) (ledger.Account, bool)
	GetRecord(key effects.Key, after chain.Position) (effects.Record, bool)
	Contains(position chain.Position) bool
	GetFinal() *chain.Entry
	// Retain asks for the states from the entry with that sequence number on. It replaces the previous request.
	Retain(sequence uint64)
}

// GetAccount returns the state of address after the entry at position.
func (r *Replica) GetAccount(address common.Address, after chain.Position) (chainview.Account, error) {
	account, err := readState(r, address, after, (*ledger.Ledger).GetAccount, AccountReader.GetAccount)
	return chainview.Account(account), err
}

// GetRecord is GetAccount for the state beside the accounts.
func (r *Replica) GetRecord(key effects.Key, after chain.Position) (effects.Record, error) {
	return readState(r, key, after, (*ledger.Ledger).GetRecord, AccountReader.GetRecord)
}

// readState reads key with readOwn from the replica's ledger, or with readShared from its AccountReader.
func readState[Key, Value any](
	r *Replica, key Key, after chain.Position,
	readOwn func(*ledger.Ledger, Key, ledger.Version) (Value, bool),
	readShared func(AccountReader, Key, chain.Position) (Value, bool),
) (value Value, _ error) {
	version, isReadable := r.chain.GetVersion(after)
	isReadable = isReadable && !r.IsLight()
	if isReadable && r.accounts == nil {
		value, isReadable = readOwn(r.chain.Ledger(), key, version)
	} else if isReadable {
		value, isReadable = readShared(r.accounts, key, r.findSharedPosition(after))
	}
	switch {
	case isReadable:
		return value, nil
	case after.Block > r.chain.Final().Block:
		return *new(Value), fmt.Errorf("%w: block %d was reorganized during the read", chainview.ErrUnavailable, after.Block)
	}
	return *new(Value), fmt.Errorf("%w: the state of block %d is no longer held", chainview.ErrPruned, after.Block)
}

// findSharedPosition returns a position with the same state as after, which the AccountReader contains if any does.
// Only a batch changes the state. The reader may lack the other entries, such as those of an empty solo block.
func (r *Replica) findSharedPosition(after chain.Position) chain.Position {
	final, tail := r.chain.Final(), r.chain.Tail()
	for after.Sequence > final.Sequence {
		index := after.Sequence - final.Sequence - 1
		if tail[index].Kind == chain.KindBatch || r.accounts.Contains(after) {
			break
		}
		after = final.Position()
		if index > 0 {
			after = tail[index-1].Position()
		}
	}
	return after
}

// GetReachableFinalHeight returns the final height up to which downloaded blocks can advance the view.
func (r *Replica) GetReachableFinalHeight() uint64 {
	switch {
	case r.accounts != nil:
		return r.accounts.GetFinal().Block
	case r.tree.Get(r.known.Final.Hash) != nil:
		// The tree holds every block up to it, as when a solo chain becomes final at once.
		return r.tree.Final().Block
	default:
		return r.known.Final.Block
	}
}

// GetFinalTarget returns the seal that the AccountReader must finalize next: the one that the view waits for, or else
// the newest that a producer has named. The first may be older, because the tree may lack the second for long.
func (r *Replica) GetFinalTarget() chain.Position {
	if r.awaitedFinal != nil {
		return r.awaitedFinal.Position()
	}
	return r.known.Final
}

// observeExecutedFinal returns the final seal of the AccountReader if the tree has it, and the greatest height that the
// view may show as final.
func (r *Replica) observeExecutedFinal() (seal *chain.Entry, maxHeight uint64) {
	if r.accounts == nil {
		return nil, chain.NewestBlock
	}
	final := r.accounts.GetFinal()
	r.known.Observe(chain.Position{}, final.Position())
	return r.tree.Get(final.Hash), final.Block
}

// limitToExecuted returns target if the AccountReader has its accounts. Otherwise it returns the head, or the newest
// entry between the head and target that the reader has, and at which a view may end.
func (r *Replica) limitToExecuted(target *chain.Entry) *chain.Entry {
	head := r.chain.Head()
	if r.accounts == nil || target == head {
		return target
	}
	ancestor := r.tree.FindCommonAncestor(head, target)
	path := r.tree.GetPath(ancestor.Sequence, target)
	executedCount := slices.IndexFunc(path, func(entry *chain.Entry) bool {
		return entry.Kind == chain.KindBatch && !r.accounts.Contains(entry.Position())
	})
	if executedCount < 0 {
		return target
	}
	// A view that left its fork for only a part of another could lose payments without showing the void mark.
	if ancestor != head {
		return head
	}
	for _, entry := range slices.Backward(path[:executedCount]) {
		if entry.Kind == chain.KindSeal || r.IsCommitted(entry.Position()) {
			return entry
		}
	}
	return head
}
