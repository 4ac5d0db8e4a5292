package commitment

import (
	"encoding/binary"
	"runtime"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"lukechampine.com/blake3/guts"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/ledger"
)

const (
	// outputBytes is the BLAKE3 output that one SIMD call produces.
	outputBytes = guts.MaxSIMD * guts.BlockSize
	// minAccountsPerWorker keeps ComputeLattice on one goroutine for a small ledger.
	minAccountsPerWorker = 4096
)

// subtractLanes is the inverse of addLanes.
func subtractLanes(sum, element *chain.Lattice) {
	for offset := 0; offset < chain.LatticeBytes; offset += 2 {
		binary.LittleEndian.PutUint16(sum[offset:], binary.LittleEndian.Uint16(sum[offset:])-binary.LittleEndian.Uint16(element[offset:]))
	}
}

// accountSum is the lattice hash of a multiset of accounts. The zero value is that of the empty set.
type accountSum struct {
	sum chain.Lattice
	// element is scratch memory.
	element chain.Lattice
}

// addAccount adds the first chain.LatticeBytes of the BLAKE3 output for the encoded account. An account
// with the zero value adds nothing, so it makes no difference whether a ledger stores it.
func (s *accountSum) addAccount(address *common.Address, account *ledger.Account) {
	if account.Nonce == 0 && account.Balance.IsZero() {
		return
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
		guts.CompressBlocks((*[outputBytes]byte)(s.element[offset:]), root)
	}
	addLanes(&s.sum, &s.element)
}

// ComputeLattice returns the lattice hash of the newest state of accounts, which must not change meanwhile.
func ComputeLattice(accounts *ledger.Ledger) chain.Lattice {
	accountCount := accounts.AccountCount()
	sums := make([]accountSum, min(runtime.GOMAXPROCS(0), accountCount/minAccountsPerWorker+1))
	addShard := func(shard int) {
		for index := accountCount * shard / len(sums); index < accountCount*(shard+1)/len(sums); index++ {
			address, account := accounts.GetAccountByIndex(index)
			sums[shard].addAccount(&address, &account)
		}
	}
	var workers sync.WaitGroup
	for shard := 1; shard < len(sums); shard++ {
		workers.Go(func() { addShard(shard) })
	}
	addShard(0)
	workers.Wait()

	var total chain.Lattice
	for shard := range sums {
		addLanes(&total, &sums[shard].sum)
	}
	return total
}
