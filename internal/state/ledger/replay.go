package ledger

import (
	"fmt"
	"math/bits"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// minParallelPaymentCount is the number of payments that is worth a task of its own.
const minParallelPaymentCount = 1024

// Replayer applies final blocks to a ledger that nothing else uses, several times faster than ApplyEntry.
//
// A block takes two steps. First all cores parse its batches and look up their addresses, which only reads the
// table. Then one core changes the accounts in order. A final block is never reverted, so nothing is journaled, and
// no payment is hashed. Nonces and funds are checked as in Apply; the fee cap and the rejection
// notices, which do not affect the result, are not. The zero value is ready, and keeps its buffers between blocks.
type Replayer struct {
	transfers []chain.Transfer
	// indexes holds the hints for the sender and the receiver of each transfer.
	indexes []uint32
}

// ReplayBlock applies the block that follows the ledger's newest state, and releases all earlier versions. The
// bodies of its batches need not be decoded. After an error the ledger must be closed.
func (r *Replayer) ReplayBlock(l *Ledger, block *chain.Block) error {
	defer runtime.KeepAlive(l)
	if err := r.resolveBatches(&l.accounts, block); err != nil {
		return err
	}
	for _, entry := range block.Entries {
		// Changes outside the journal are valid only while it is empty.
		l.Release(l.Checkpoint())
		var err error
		if entry.Kind == chain.KindBatch {
			err = r.replayBatch(l, entry)
		} else {
			_, err = l.ApplyEntry(entry)
		}
		if err != nil {
			return fmt.Errorf("replay %s: %w", entry.Position(), err)
		}
	}
	return nil
}

func (r *Replayer) resolveBatches(table *accountTable, block *chain.Block) error {
	paymentCount := 0
	for _, entry := range block.Entries {
		if int(entry.FirstIndex) != paymentCount {
			return fmt.Errorf("%w: %s has first index %d, expected %d", chain.ErrMalformedEntry, entry.Position(), entry.FirstIndex, paymentCount)
		}
		paymentCount = int(entry.Count)
	}
	r.transfers = slices.Grow(r.transfers[:0], paymentCount)[:paymentCount]
	r.indexes = slices.Grow(r.indexes[:0], 2*paymentCount)[:2*paymentCount]
	var failure atomic.Pointer[error]
	entriesPerTask := max(1, len(block.Entries)*minParallelPaymentCount/max(1, paymentCount))
	runInParallel(len(block.Entries), entriesPerTask, func(first, end int) {
		for _, entry := range block.Entries[first:end] {
			if entry.Kind != chain.KindBatch {
				continue
			}
			if err := entry.DecodeTransfers(r.transfers[entry.FirstIndex:entry.Count]); err != nil {
				failure.Store(&err)
			}
		}
		for start, stop := int(block.Entries[first].FirstIndex), int(block.Entries[end-1].Count); start < stop; start += prefetchCount / 2 {
			table.resolveAddresses(r.transfers[start:min(start+prefetchCount/2, stop)], r.indexes[2*start:])
		}
	})
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}

// resolveAddresses sets two elements of indexes for each of at most prefetchCount/2 transfers. It reads no record,
// so an index is only the first one in the probe sequence whose hash bits match.
func (t *accountTable) resolveAddresses(transfers []chain.Transfer, indexes []uint32) {
	if t.count == 0 {
		clear(indexes[:2*len(transfers)])
		return
	}
	hashes := make([]uint64, 0, prefetchCount)
	for index := range transfers {
		hashes = append(hashes, hashAddress(&transfers[index].Sender), hashAddress(&transfers[index].To))
	}
	t.index.loadSlots(hashes)
	for offset, hash := range hashes {
		indexes[offset] = t.index.findCandidate(hash)
	}
}

// findCandidate returns the first account in the probe sequence of hash that has its hash bits, or 0.
func (x *accountIndex) findCandidate(hash uint64) uint32 {
	mask := x.getMask()
	for slot, tag := splitHash(hash, mask); x.elements[slot] != 0; slot = (slot + 1) & mask {
		if value := x.elements[slot]; value&^mask == tag {
			return value&mask - 1
		}
	}
	return 0
}

func (r *Replayer) replayBatch(l *Ledger, batch *chain.Entry) error {
	l.SelectBlock(batch.Block)
	table, baseFee, feeAccount := &l.accounts, l.fees.baseFee, &l.fees.account
	var feeIndex uint32
	for index := int(batch.FirstIndex); index < int(batch.Count); index++ {
		if (index-int(batch.FirstIndex))%(prefetchCount/2) == 0 && table.count > 0 {
			table.loadRecords(r.indexes[2*index : min(2*index+prefetchCount, 2*int(batch.Count))])
		}
		transfer := &r.transfers[index]
		var fee, cost uint256.Int
		fee[1], fee[0] = bits.Mul64(baseFee, transfer.GasUsed)
		senderIndex, exists := table.findHintedAccount(&transfer.Sender, r.indexes[2*index])
		if !exists {
			return fmt.Errorf("payment %d: %w: sender %s has no account", index, ErrInsufficientFunds, transfer.Sender)
		}
		sender := table.getRecord(senderIndex)
		if sender.Nonce != transfer.Nonce {
			return fmt.Errorf("payment %d has nonce %d, expected %d", index, transfer.Nonce, sender.Nonce)
		}
		if _, isOverflow := cost.AddOverflow(&fee, &transfer.Value); isOverflow || sender.Balance.Lt(&cost) {
			return fmt.Errorf("payment %d: %w: balance %s, value %s, fee %s", index, ErrInsufficientFunds, sender.Balance.Dec(), transfer.Value.Dec(), fee.Dec())
		}
		sender.Nonce++
		sender.Balance.Sub(&sender.Balance, &cost)
		table.addToBalance(&transfer.To, r.indexes[2*index+1], &transfer.Value)
		feeIndex = table.addToBalance(feeAccount, feeIndex, &fee)
	}
	return nil
}

// addToBalance is Ledger.creditAccount without the journal.
func (t *accountTable) addToBalance(address *common.Address, hint uint32, amount *uint256.Int) uint32 {
	if amount.IsZero() {
		return hint
	}
	index, exists := t.findHintedAccount(address, hint)
	if !exists {
		index = t.createAccount(address, forThroughput)
	}
	balance := &t.getRecord(index).Balance
	balance.Add(balance, amount)
	return index
}
