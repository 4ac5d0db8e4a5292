package ledger

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

// prefetchQueue overlaps the cache misses of payments that are not plain transfers, which may read many accounts and
// records. It loads them in groups of prefetchCount. It implements rule.Prefetcher.
type prefetchQueue struct {
	ledger            *Ledger
	accounts, records hashGroup
}

type hashGroup struct {
	hashes [prefetchCount]uint64
	count  int
}

func (q *prefetchQueue) AddAccount(address *common.Address) {
	q.accounts.addHash(q.ledger, &q.ledger.accounts, hashAddress(address))
}

func (q *prefetchQueue) AddRecord(key effects.Key) {
	q.records.addHash(q.ledger, &q.ledger.records.table.accountTable, hashKey(&key))
}

func (q *prefetchQueue) AddBalance(asset uint32, owner *common.Address) {
	if asset == 0 {
		q.AddAccount(owner)
	} else {
		q.records.addHash(q.ledger, &q.ledger.records.table.accountTable, hashKeyParts(getBalancePrefix(asset), owner))
	}
}

// addEffects adds what applyEffects reads, but for the sender's account.
func (q *prefetchQueue) addEffects(applied *effects.Effects) {
	if !isSameAddress(&applied.FeePayer, &applied.Sender) {
		q.AddAccount(&applied.FeePayer)
	}
	for index := range applied.Transfers {
		transfer := &applied.Transfers[index]
		asset := effects.GetAssetNumber(&transfer.Asset)
		if index == 0 && asset != 0 {
			q.AddBalance(asset, &transfer.From)
		}
		q.AddBalance(asset, &transfer.To)
	}
	for index := range applied.Writes {
		q.AddRecord(applied.Writes[index].Key)
	}
}

func (q *prefetchQueue) flush() {
	q.accounts.load(q.ledger, &q.ledger.accounts)
	q.records.load(q.ledger, &q.ledger.records.table.accountTable)
}

func (g *hashGroup) addHash(l *Ledger, table *accountTable, hash uint64) {
	g.hashes[g.count] = hash
	g.count++
	if g.count == len(g.hashes) {
		g.load(l, table)
	}
}

// load empties the group. Like the functions of prefetch.go, it returns the sum of its loads.
//
//go:noinline
func (g *hashGroup) load(l *Ledger, table *accountTable) (sum uint32) {
	hashes := g.hashes[:g.count]
	g.count = 0
	if table.count < recordsPerPage || len(hashes) == 0 {
		return 0
	}
	table.index.loadSlots(hashes)
	var records [prefetchCount]*accountRecord
	for offset, hash := range hashes {
		// A tombstone may match the bits of the hash.
		records[offset] = table.getRecord(min(table.index.findCandidate(hash), table.count-1))
	}
	for _, record := range records[:len(hashes)] {
		sum += record.newestUndo
	}
	for _, record := range records[:len(hashes)] {
		if position, isRetained := l.journal.locateNewestUndo(record, l.journal.getNearStart()); isRetained {
			sum += l.journal.getElement(position).subject
		}
	}
	return sum
}

// prefetchCalls is the part of Prefetch for the payments that are not plain transfers.
func (l *Ledger) prefetchCalls(payments []*chain.Payment) {
	l.prefetchQueue.ledger = l
	for _, payment := range payments {
		if !l.block.IsPlainTransfer(payment) {
			rule.PrefetchState(payment, &l.prefetchQueue)
		}
	}
	l.prefetchQueue.flush()
}

// decodeRows returns the effects of count rows of records from first on, and prefetches what they change. They are
// valid until the next call.
func (l *Ledger) decodeRows(records *chain.RecordTable, first, count int) []effects.Effects {
	if l.groupEffects == nil {
		l.groupEffects = make([]effects.Effects, PrefetchPaymentCount)
	}
	l.prefetchQueue.ledger = l
	for offset := range count {
		buffer := &l.groupEffects[offset]
		records.DecodeEffects(first+offset, buffer)
		l.prefetchQueue.addEffects(buffer)
	}
	l.prefetchQueue.flush()
	return l.groupEffects[:count]
}
