package commitment

import (
	"runtime"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"lukechampine.com/blake3/guts"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

const (
	// outputBytes is the BLAKE3 output that one SIMD call produces.
	outputBytes = guts.MaxSIMD * guts.BlockSize
	// minAccountsPerWorker keeps ComputeLattice on one goroutine for a small ledger.
	minAccountsPerWorker = 4096
)

// zeroLattice is never written.
var zeroLattice chain.Lattice

// accountSum is the lattice hash of a multiset of accounts. The zero value is that of the empty set.
type accountSum struct {
	laneSum
	// before and after are scratch memory.
	before, after chain.Lattice
}

// addChange replaces the account change.Before with change.After.
func (s *accountSum) addChange(change *ledger.Change) {
	if change.Before != change.After {
		s.addDifference(computeElement(&s.after, &change.Address, &change.After), computeElement(&s.before, &change.Address, &change.Before))
	}
}

// computeElement returns the first chain.LatticeBytes of the BLAKE3 output for the encoded account, in buffer. An account
// with the zero value has the zero element, so it makes no difference whether a ledger stores it.
func computeElement(buffer *chain.Lattice, address *common.Address, account *ledger.Account) *chain.Lattice {
	if account.Nonce == 0 && account.Balance.IsZero() {
		return &zeroLattice
	}
	// The input fits in one block, which is then the root of the hash tree. blake3.OutputReader gives
	// the same bytes, but starts goroutines for a read of this size.
	var block [guts.BlockSize]byte
	ledger.AppendAccount(block[:0], address, account)
	root := guts.Node{
		CV: guts.IV, Block: guts.PadBlock(block[:]), BlockLen: ledger.EncodedAccountBytes,
		Flags: guts.FlagChunkStart | guts.FlagChunkEnd | guts.FlagRoot,
	}
	for offset := 0; offset < chain.LatticeBytes; offset += outputBytes {
		root.Counter = uint64(offset / guts.BlockSize)
		guts.CompressBlocks((*[outputBytes]byte)(buffer[offset:]), root)
	}
	return buffer
}

// ComputeLattice returns the lattice hash of the newest state of accounts, which must not change meanwhile.
func ComputeLattice(accounts *ledger.Ledger) chain.Lattice {
	accountCount := accounts.ElementCount()
	sums := make([]accountSum, min(runtime.GOMAXPROCS(0), accountCount/minAccountsPerWorker+1))
	addShard := func(shard int) {
		for index := accountCount * shard / len(sums); index < accountCount*(shard+1)/len(sums); index++ {
			address, account := accounts.GetElement(index)
			sums[shard].addChange(&ledger.Change{Address: address, After: account})
		}
	}
	var workers sync.WaitGroup
	for shard := 1; shard < len(sums); shard++ {
		workers.Go(func() { addShard(shard) })
	}
	addShard(0)
	workers.Wait()

	for shard := 1; shard < len(sums); shard++ {
		sums[0].addDifference(new(sums[shard].computeLattice()), &zeroLattice)
	}
	return sums[0].computeLattice()
}
