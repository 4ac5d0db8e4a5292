package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// testBlock is block 1: an open, a batch of two payments, a notice, a batch of three, and the seal.
type testBlock struct {
	Block
	genesis  *Genesis
	payments []*Payment
}

func newTestBlock(t testing.TB) *testBlock {
	block := &testBlock{genesis: newTestGenesis()}
	for _, raw := range generateTransactions(t, 5) {
		payment, err := ParsePayment(block.genesis, raw)
		require.NoError(t, err)
		payment.Sender = testSender
		block.payments = append(block.payments, payment)
	}
	root, signer, accumulator := block.genesis.BuildSeal(), NewSigner(block.genesis, getProducerSeed(1)), new(Accumulator)
	header := NewChildHeader(root, KindOpen)
	header.Epoch, header.Producer = 1, 1
	open := NewOpen(header, signer)
	first := NewBatch(NewChildHeader(open, KindBatch), block.payments[:2], accumulator, signer)
	notices := []Notice{{Hash: common.Hash{1}, Rejection: "nonce too low"}, {Hash: common.Hash{2}, Voided: Slot{Block: 1, Index: 7}}}
	notice := NewNoticeEntry(NewChildHeader(first, KindNotice), notices, signer)
	second := NewBatch(NewChildHeader(notice, KindBatch), block.payments[2:], accumulator, signer)
	seal := NewSeal(NewChildHeader(second, KindSeal), &SealParameters{
		Genesis: block.genesis, Parent: root.Seal(), UnixTime: 2000,
		Roots: Roots{Transactions: common.Hash{3}, Receipts: common.Hash{4}, State: Lattice{5}},
	}, signer)
	block.Entries = []*Entry{open, first, notice, second, seal}
	return block
}

func TestEntryRoundTrip(t *testing.T) {
	for _, expected := range newTestBlock(t).Entries {
		actual, err := DecodeEntry(slices.Clone(expected.Encoded))
		require.NoError(t, err)
		require.NoError(t, actual.DecodeBody())
		require.Equal(t, expected.EntryHeader, actual.EntryHeader)
		require.Equal(t, expected.Position(), actual.Position())
		require.Equal(t, expected.Payments(), actual.Payments())
		require.Equal(t, expected.Notices(), actual.Notices())
		require.Equal(t, expected.Seal(), actual.Seal())
	}
}

func TestBatchesAccumulateOverBlockAndRestartAfterSeal(t *testing.T) {
	block := newTestBlock(t)
	var gasUsed uint64
	var hashes []common.Hash
	for index, payment := range block.Payments() {
		expected := *block.payments[index]
		require.Zero(t, expected.CumulativeGasUsed, "NewBatch must not modify its argument")
		gasUsed += expected.GasUsed
		expected.CumulativeGasUsed, hashes = gasUsed, append(hashes, expected.Hash)
		require.Equal(t, expected, *payment)
	}
	seal := block.SealEntry()
	require.Equal(t, EntryHeader{
		Kind: KindSeal, Producer: 1, Epoch: 1, Sequence: 5, Block: 1, Offset: 4, FirstIndex: 5, Count: 5,
		GasUsed: gasUsed, Parent: block.Entries[3].Hash, PaymentsRoot: computeReferenceRoot(hashes),
	}, seal.EntryHeader)
	require.Equal(t, EntryHeader{Kind: KindOpen, Producer: 1, Epoch: 1, Sequence: 6, Block: 2, Parent: seal.Hash}, NewChildHeader(seal, KindOpen))
}

func TestBatchSizeIsSumOfRecords(t *testing.T) {
	block := newTestBlock(t)
	require.Len(t, block.Entries[1].Encoded, len(block.Entries[0].Encoded)+GetBatchRecordBytes(block.payments[0])+GetBatchRecordBytes(block.payments[1]))
}

func TestSealHeader(t *testing.T) {
	block := newTestBlock(t)
	entry, seal := block.SealEntry(), block.SealEntry().Seal()
	require.Equal(t, block.genesis.ComputeHash(), seal.Header.ParentHash)
	require.Equal(t, seal.Header.Hash(), seal.BlockHash)
	require.Equal(t, []common.Hash{{3}, {4}, sha256.Sum256(seal.State[:]), entry.PaymentsRoot},
		[]common.Hash{seal.Header.TxHash, seal.Header.ReceiptHash, seal.Header.Root, seal.Header.MixDigest})
	require.Equal(t, []uint64{1, entry.GasUsed, 2000}, []uint64{seal.Header.Number.Uint64(), seal.Header.GasUsed, seal.Header.Time})
	for _, unmarked := range []*Seal{seal, block.genesis.BuildSeal().Seal()} {
		_, hasMark := GetVoidMark(unmarked.Header)
		require.False(t, hasMark)
	}

	parameters := &SealParameters{Genesis: block.genesis, Parent: seal, UnixTime: 1999, VoidIndex: new(uint32(9))}
	next := NewSeal(NewChildHeader(entry, KindSeal), parameters, NullSigner{}).Seal()
	mark, hasMark := GetVoidMark(next.Header)
	require.True(t, hasMark)
	require.Equal(t, VoidMark{Block: 2, Index: 9}, mark)
	require.EqualValues(t, 2000, next.Header.Time, "timestamps never decrease")
}

func TestFullNoticeEntryFitsSmallestRecord(t *testing.T) {
	notice := Notice{Rejection: strings.Repeat("x", 200), Voided: Slot{Block: math.MaxUint64, Index: math.MaxUint32}}
	entry := NewNoticeEntry(EntryHeader{Kind: KindNotice}, slices.Repeat([]Notice{notice}, MaxNoticesPerEntry), NullSigner{})
	require.LessOrEqual(t, len(entry.Encoded), MinRecordByteLimit)
}

func TestMalformedEntryIsRefused(t *testing.T) {
	entries := newTestBlock(t).Entries
	setByte := func(entry *Entry, offset int, value byte) []byte {
		return slices.Replace(slices.Clone(entry.Encoded), offset, offset+1, value)
	}
	setCount := func(entry *Entry, count uint32) []byte {
		return slices.Replace(slices.Clone(entry.Encoded), 36, 40, binary.BigEndian.AppendUint32(nil, count)...)
	}
	open, batch, notice, seal := entries[0], entries[1], entries[2], entries[4]
	for name, encoded := range map[string][]byte{
		"truncated":        open.Encoded[:len(open.Encoded)-1],
		"format version":   setByte(open, 0, 2),
		"kind 0":           setByte(open, 1, 0),
		"kind 5":           setByte(open, 1, 5),
		"producer":         setByte(open, 2, membership.DefaultSize),
		"solo":             setByte(open, 3, 2),
		"open with count":  setCount(open, 1),
		"empty batch":      setCount(batch, 0),
		"extra record":     setCount(batch, 1),
		"missing record":   setCount(batch, 3),
		"huge count":       setCount(batch, math.MaxUint32),
		"record length":    setByte(batch, plainHeaderBytes+common.AddressLength, 0xff),
		"transaction type": setByte(batch, plainHeaderBytes+batchRecordOverheadBytes, 9),
		"notice body":      setByte(notice, plainHeaderBytes, 0),
		"seal body":        setByte(seal, plainHeaderBytes, 0),
	} {
		entry, err := DecodeEntry(encoded)
		if err == nil {
			err = entry.DecodeBody()
		}
		require.ErrorIs(t, err, ErrMalformedEntry, name)
	}
}

func FuzzDecodeEntry(f *testing.F) {
	for _, entry := range slices.Concat(newTestBlock(f).Entries, newSectionedBlock(f).Entries) {
		f.Add(entry.Encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		entry, err := DecodeEntry(encoded)
		if err == nil {
			err = entry.DecodeBody()
		}
		if err != nil {
			require.ErrorIs(t, err, ErrMalformedEntry)
			return
		}
		require.Equal(t, encoded[:entry.getEncodedBytes()], entry.appendEncoding(nil, encoded[0]))
		require.Len(t, entry.Payments(), int(entry.Count-entry.FirstIndex))
		require.Equal(t, entry.Kind == KindSeal, entry.Seal() != nil)
	})
}

func TestBlockRoundTrip(t *testing.T) {
	expected := newTestBlock(t)
	actual, err := DecodeBlock(MustEncodeRLP(&expected.Block))
	require.NoError(t, err)
	require.EqualValues(t, 1, actual.Number())
	require.Equal(t, MustEncodeRLP(&expected.Block), MustEncodeRLP(actual))
	require.Greater(t, actual.EstimateMemory(), len(MustEncodeRLP(actual)))
}

func TestDecodeBlockRefusesIncompleteBlock(t *testing.T) {
	entries := newTestBlock(t).Entries
	for index := range entries {
		_, err := DecodeBlock(MustEncodeRLP(&Block{Entries: slices.Delete(slices.Clone(entries), index, index+1)}))
		require.ErrorIs(t, err, ErrMalformedEntry, "without entry %d", index)
	}
	_, err := DecodeBlock(MustEncodeRLP(&Block{}))
	require.ErrorIs(t, err, ErrMalformedEntry)
	_, err = DecodeBlock(rlp.EmptyString)
	require.Error(t, err)
}

func FuzzDecodeBlock(f *testing.F) {
	block := newTestBlock(f)
	f.Add(MustEncodeRLP(&block.Block))
	f.Add(MustEncodeRLP(&Block{Entries: []*Entry{block.genesis.BuildSeal()}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if block, err := DecodeBlock(encoded); err == nil {
			require.Equal(t, encoded, MustEncodeRLP(block))
			require.NotNil(t, block.SealEntry().Seal())
		}
	})
}

func TestFindPayment(t *testing.T) {
	block := newTestBlock(t)
	next := NewBatch(NewChildHeader(block.SealEntry(), KindBatch), block.payments[4:], new(Accumulator), NullSigner{})
	entries := append(slices.Clone(block.Entries), next)
	for index, payment := range block.payments {
		require.Equal(t, payment.Hash, FindPayment(entries, Slot{Block: 1, Index: uint32(index)}).Hash)
	}
	require.Equal(t, block.payments[4].Hash, FindPayment(entries, Slot{Block: 2}).Hash)
	for _, absent := range []Slot{{Block: 0}, {Block: 1, Index: 5}, {Block: 2, Index: 1}, {Block: 3}} {
		require.Nil(t, FindPayment(entries, absent))
	}
	require.Nil(t, FindPayment(entries[2:], Slot{Block: 1, Index: 1}))
}

func TestPositionsRankByEpochThenSequence(t *testing.T) {
	ascending := []Position{{}, {Sequence: 9}, {Epoch: 1, Sequence: 2}, {Epoch: 1, Sequence: 3}}
	for firstIndex, first := range ascending {
		for secondIndex, second := range ascending {
			require.Equal(t, firstIndex > secondIndex, first.Outranks(second))
			require.Equal(t, ascending[max(firstIndex, secondIndex)], MaxPosition(first, second))
		}
	}
}

func TestScanPaymentsEqualsPayments(t *testing.T) {
	built, received := newSectionedBlock(t), new(Block)
	for _, entry := range built.Entries {
		decoded, err := DecodeEntry(entry.Encoded)
		require.NoError(t, err)
		received.Entries = append(received.Entries, decoded)
	}
	for _, block := range []*Block{&built.Block, received} {
		var scanned []Payment
		for index, payment := range block.ScanPayments() {
			require.EqualValues(t, len(scanned), index)
			scanned = append(scanned, *payment)
		}
		require.Equal(t, built.Entries[1].Payments(), scanned)
	}
	require.False(t, received.Entries[1].hasPayments.Load())
}
