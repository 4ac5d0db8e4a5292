package commitment

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/ledger"
)

// firstLongKeyIndex is the lowest index whose RLP encoding sorts after that of index 0.
const firstLongKeyIndex = 0x80

// trieBuilder computes the root of the Patricia trie that maps the RLP of each payment's index to a value.
type trieBuilder struct {
	appendValue func([]byte, *chain.Payment) []byte
	stackTrie   *trie.StackTrie
	count       uint64
	// first is payment 0 until it is inserted. A StackTrie needs ascending keys, so it waits for the indexes 1 to 127.
	first      *chain.Payment
	key, value []byte
}

func appendTransaction(buffer []byte, payment *chain.Payment) []byte {
	return append(buffer, payment.Raw...)
}

// emptyBloomAndLogs is the RLP of the last two fields of a receipt without logs.
var emptyBloomAndLogs = append(chain.MustEncodeRLP(types.Bloom{}), rlp.EmptyList...)

func appendReceipt(buffer []byte, payment *chain.Payment) []byte {
	if payment.Type() != types.LegacyTxType {
		buffer = append(buffer, payment.Type())
	}
	buffer = chain.AppendListHeader(buffer, 1+rlp.IntSize(payment.CumulativeGasUsed)+len(emptyBloomAndLogs))
	buffer = rlp.AppendUint64(buffer, types.ReceiptStatusSuccessful)
	buffer = rlp.AppendUint64(buffer, payment.CumulativeGasUsed)
	return append(buffer, emptyBloomAndLogs...)
}

func (b *trieBuilder) reset() { b.count, b.first = 0, nil }

func (b *trieBuilder) addEntry(batch *chain.Entry, _ []ledger.Change) {
	payments := batch.Payments()
	for index := range payments {
		switch b.count {
		case 0:
			b.first, b.stackTrie = &payments[index], trie.NewStackTrie(nil)
		case firstLongKeyIndex:
			b.insertFirst()
			fallthrough
		default:
			b.insertPayment(b.count, &payments[index])
		}
		b.count++
	}
}

func (b *trieBuilder) insertFirst() {
	if b.first != nil {
		b.insertPayment(0, b.first)
		b.first = nil
	}
}

// insertPayment panics if the key is not ascending, which means that an entry was added after finish.
func (b *trieBuilder) insertPayment(index uint64, payment *chain.Payment) {
	b.key, b.value = rlp.AppendUint64(b.key[:0], index), b.appendValue(b.value[:0], payment)
	if err := b.stackTrie.Update(b.key, b.value); err != nil {
		panic(err)
	}
}

func (b *trieBuilder) finish() common.Hash {
	if b.count == 0 {
		return types.EmptyRootHash
	}
	b.insertFirst()
	return b.stackTrie.Hash()
}
