package chain

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// requireTableMatchesPayments compares the table of a received copy of batch with its decoded payments.
func requireTableMatchesPayments(t *testing.T, batch *Entry) {
	received, err := DecodeEntry(batch.Encoded)
	require.NoError(t, err)
	require.NoError(t, received.ScanBody())
	table := received.Records()
	require.Len(t, batch.Payments(), table.Len())
	middle := table.Len() / 2
	leaves := table.AppendLeaves(table.AppendLeaves(nil, 0, middle), middle, table.Len())
	for row, expected := range batch.Payments() {
		index := batch.FirstIndex + uint32(row)
		require.Equal(t, &expected, FindPayment([]*Entry{received}, Slot{Block: batch.Block, Index: index}))
		require.Equal(t, index, table.GetIndex(row))
		require.Equal(t, expected.Hash[:HashPrefixBytes], table.HashPrefixes()[row][:])
		parsed, completed := Payment{Hash: expected.Hash}, Payment{}
		if expected.Effects == nil {
			require.NoError(t, parsed.Decode(expected.Raw))
		}
		table.DecodeLike(row, &parsed, &completed)
		require.Equal(t, expected, completed)
		require.Equal(t, expected.ComputeLeaf(), leaves[row])
		require.Equal(t, expected.GetEffects(new(effects.Effects)), table.GetEffects(row, new(effects.Effects)))
	}
	require.Equal(t, table.Hashes(), batch.Records().Hashes())
	require.False(t, received.hasPayments.Load(), "the table has decoded the whole batch")
	require.Equal(t, batch.Payments(), received.Payments())
}

func newBatchOfAllTypes(t *testing.T) *Entry {
	payments := []*Payment{newSplitPayment()}
	for number, raw := range generateTransactions(t, 200) {
		payment := new(Payment)
		if payment.Decode(raw) == nil {
			payment.Sender = common.Address{byte(number)}
			payment.Origin = Origin{Role: 1, Index: uint16(number / 7 % 3), Incarnation: 5}
			payments = append(payments, payment)
		}
	}
	payments = append(payments, newTestBlock(t).payments...)
	header := EntryHeader{
		Kind: KindBatch, Block: 3, ProtocolVersion: ProtocolVersion2, Members: 0b111, GasUsed: 1 << 20,
	}
	return NewBatch(header, payments, new(Accumulator), NullSigner{})
}

func TestRecordTableMatchesTheDecodedPayments(t *testing.T) {
	batch := newBatchOfAllTypes(t)
	requireTableMatchesPayments(t, batch)
	rows := batch.Records().rows
	require.True(t, slices.ContainsFunc(rows, func(row recordRow) bool { return row.receiverOffset != 0 }))
}

func TestFewLookupsDoNotHashTheBatch(t *testing.T) {
	batch := newBatchOfAllTypes(t)
	received, err := DecodeEntry(batch.Encoded)
	require.NoError(t, err)
	table, hash := received.Records(), batch.Payments()[3].Hash
	require.True(t, table.HasHash(3, &hash))
	hash[common.HashLength-1]++
	require.False(t, table.HasHash(3, &hash), "only the prefixes are equal")
	require.False(t, table.hashes.isComplete.Load())
	for row := range table.Len() {
		require.Equal(t, batch.Payments()[row].Hash, table.GetHash(row))
	}
	require.True(t, table.hashes.isComplete.Load())
}

func TestDecodeBodyRefusesAWrongHashPrefix(t *testing.T) {
	encoded := slices.Clone(newBatchOfAllTypes(t).Encoded)
	encoded[len(encoded)-len(Signature{})-1]++
	received, err := DecodeEntry(encoded)
	require.NoError(t, err)
	require.ErrorContains(t, received.DecodeBody(), "expected prefix")
}

func TestSelectByPartyMatchesHasParty(t *testing.T) {
	entries := []*Entry{newBatchOfAllTypes(t)}
	for _, address := range []common.Address{testSender, testReceiver, {2}, {9}, {0xff, 0xff}} {
		expected := maps.Collect(IteratePayments(entries))
		maps.DeleteFunc(expected, func(_ uint32, payment *Payment) bool { return !payment.HasParty(address) })
		selected := SelectByParty(entries, func(party common.Address) bool { return party == address })
		require.Equal(t, expected, maps.Collect(selected))
	}
}

func FuzzBareTransferMatchesTheDecoder(f *testing.F) {
	for _, raw := range generateTransactions(f, 12) {
		f.Add(raw)
	}
	for _, payment := range newTestBlock(f).payments {
		f.Add(payment.Raw)
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		var row recordRow
		row.locateBareTransfer(append(binary.BigEndian.AppendUint32(testSender[:], uint32(len(raw))), raw...))
		payment := new(Payment)
		if payment.Decode(raw) == nil {
			header := EntryHeader{Kind: KindBatch}
			requireTableMatchesPayments(t, NewBatch(header, []*Payment{payment}, new(Accumulator), NullSigner{}))
		}
	})
}
