package chain

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

const testUnixTime = 2000

// newSplitPayment returns a payment of a type that this release cannot parse, with three transfers in two assets.
func newSplitPayment() *Payment {
	raw := []byte("\x76 signed bytes with a memo")
	return &Payment{Raw: raw, Hash: ComputeKeccak(raw), Sender: testSender, Effects: &effects.Effects{
		Sender: testSender, NextNonce: 8, FeePayer: common.Address{9}, GasUsed: 63_000,
		Transfers: []effects.Transfer{
			{From: testSender, To: common.Address{1}, Value: *uint256.NewInt(5),
				Memo: effects.Span{Offset: 22, Length: 4}},
			{From: testSender, To: common.Address{2}, Asset: common.Address{0x20, 0xc0}, Value: *uint256.NewInt(6)},
			{From: testSender, To: common.Address{2}, Asset: common.Address{0x20, 0xc0}, Value: *uint256.NewInt(6)},
		},
	}}
}

// newSectionedBlock returns block 1 of a chain of ProtocolVersion2: an open, a batch, two notices and the seal.
func newSectionedBlock(t testing.TB) *testBlock {
	block := newTestBlock(t)
	block.genesis.SetProtocolVersion(ProtocolVersion2)
	block.payments = []*Payment{block.payments[0], newSplitPayment(), block.payments[1]}
	schedule, root := Schedule{Genesis: block.genesis}, block.genesis.BuildSeal()
	parent, unixTime := root, uint64(testUnixTime-1)
	newHeader := func(kind Kind) EntryHeader {
		unixTime++
		return schedule.NewChildHeader(parent, kind, func() uint64 { return unixTime })
	}
	block.Entries = nil
	add := func(entry *Entry) {
		block.Entries = append(block.Entries, entry)
		parent = entry
	}
	add(NewOpen(newHeader(KindOpen), NullSigner{}))
	add(NewBatch(newHeader(KindBatch), block.payments, new(Accumulator), NullSigner{}))
	add(NewNoticeEntry(newHeader(KindNotice), []Notice{{Hash: common.Hash{1}, Rejection: "nonce too low"}},
		NullSigner{}))
	add(NewConfigChangeEntry(newHeader(KindNotice), schedule.NewChange(20, SettingBaseFee, 0, EncodeInteger(3)),
		NullSigner{}))
	add(NewSeal(newHeader(KindSeal), &SealParameters{Genesis: block.genesis, Parent: root.Seal(), UnixTime: 9000},
		NullSigner{}))
	return block
}

func TestSectionedEntriesRoundTrip(t *testing.T) {
	block := newSectionedBlock(t)
	for _, expected := range block.Entries {
		actual, err := DecodeEntry(slices.Clone(expected.Encoded))
		require.NoError(t, err)
		require.NoError(t, actual.DecodeBody())
		require.EqualValues(t, sectionedEntryFormat, actual.Encoded[0])
		require.EqualValues(t, testUnixTime, actual.Timestamp, "the first entry fixes the timestamp")
		require.Equal(t, expected.EntryHeader, actual.EntryHeader)
		require.Equal(t, expected.Payments(), actual.Payments())
		require.Equal(t, expected.Notices(), actual.Notices())
		require.Equal(t, expected.ConfigChange(), actual.ConfigChange())
	}
	require.NotNil(t, block.Entries[3].ConfigChange())
	require.EqualValues(t, testUnixTime, block.SealEntry().Seal().Header.Time)

	schedule := Schedule{Genesis: block.genesis}
	next := schedule.NewChildHeader(block.SealEntry(), KindOpen, func() uint64 { return 1 })
	require.EqualValues(t, testUnixTime, next.Timestamp, "timestamps never decrease")
}

func TestEveryReaderOfABatchSeesItsEffects(t *testing.T) {
	block := newSectionedBlock(t)
	batch, split := block.Entries[1], block.payments[1]
	recordBytes := 0
	for _, payment := range block.payments {
		recordBytes += GetBatchRecordBytes(payment)
	}
	require.Len(t, batch.Encoded, EntryOverheadBytes+recordBytes)
	require.Equal(t, batchRecordOverheadBytes+len(block.payments[0].Raw), GetBatchRecordBytes(block.payments[0]))
	require.Equal(t, block.payments[0].GasUsed+63_000+block.payments[2].GasUsed, batch.GasUsed)
	leaves := []common.Hash{block.payments[0].Hash, split.ComputeLeaf(), block.payments[2].Hash}
	require.Equal(t, computeReferenceRoot(leaves), batch.PaymentsRoot)

	selected, err := SelectPayments(batch.Encoded, []uint32{1, 2})
	require.NoError(t, err)
	require.Equal(t, batch.Payments()[1:], selected)
	require.Equal(t, split.Effects, selected[0].Effects)

	decoded := make([]effects.Effects, len(block.payments))
	require.NoError(t, batch.DecodeEffects(decoded))
	for index, payment := range block.payments {
		require.Equal(t, payment.GetEffects(new(effects.Effects)), &decoded[index])
	}
	require.Panics(t, func() { NewBatch(EntryHeader{Kind: KindBatch}, block.payments, new(Accumulator), NullSigner{}) })
}

// The expected values follow docs/formats/wire.md.
func TestLeafOfAPaymentWithEffects(t *testing.T) {
	payment := newSplitPayment()
	hashAll := func(parts ...[]byte) common.Hash { return sha256.Sum256(slices.Concat(parts...)) }
	seed := hashAll([]byte("zanzibar salt"), payment.Raw)
	var leaves []common.Hash
	for index, transfer := range payment.Effects.Transfers {
		memo := map[int]string{0: "memo"}[index]
		leaves = append(leaves, hashAll([]byte("zanzibar transfer"),
			hashAll(seed[:], []byte{0, 0, 0, byte(index)}).Bytes(),
			transfer.From[:], transfer.To[:], transfer.Asset[:], transfer.Value.PaddedBytes(32),
			hashAll([]byte(memo)).Bytes()))
	}
	require.NotEqual(t, leaves[1], leaves[2], "equal transfers have different salts")
	expected := hashAll([]byte("zanzibar payment"), payment.Hash[:], []byte{0, 0, 0, 3},
		computeReferenceRoot(leaves).Bytes())
	require.Equal(t, expected, payment.ComputeLeaf())
}

func TestGoldenSectionedHeader(t *testing.T) {
	entry := NewNoticeEntry(EntryHeader{
		Kind: KindNotice, Producer: 6, Solo: true, Epoch: 1, Sequence: 2, Block: 3, Offset: 4, FirstIndex: 5, Count: 5,
		GasUsed: 7, Parent: common.Hash{8}, PaymentsRoot: common.Hash{9},
		Timestamp: 10, ProtocolVersion: ProtocolVersion2, Members: membership.MustNew(7).ID(),
	}, nil, NullSigner{})
	expected := "03030601" + "0000000000000001" + "0000000000000002" + "0000000000000003" + "00000004" + "00000005" +
		"00000005" + "0000000000000007" + "08" + strings.Repeat("00", 31) + "09" + strings.Repeat("00", 31) +
		"000000000000000a" + "0002" + "007f" + "02" + "00000001" + "c0" + strings.Repeat("00", 64)
	require.Equal(t, expected, hex.EncodeToString(entry.Encoded))
	_, err := DecodeEntry(entry.Encoded)
	require.NoError(t, err, "producer 6 is one of seven")
}

func TestMalformedSectionedEntryIsRefused(t *testing.T) {
	block := newSectionedBlock(t)
	open, batch, notice := block.Entries[0], block.Entries[1], block.Entries[2]
	setByte := func(entry *Entry, offset int, value byte) []byte {
		return slices.Replace(slices.Clone(entry.Encoded), offset, offset+1, value)
	}
	addSection := func(entry *Entry, section sectionType) []byte {
		bodyEnd := len(entry.Encoded) - len(Signature{})
		return slices.Insert(slices.Clone(entry.Encoded), bodyEnd, byte(section), 0, 0, 0, 0)
	}
	effectsOffset := sectionedHeaderBytes + sectionHeaderBytes + GetBatchRecordBytes(block.payments[0]) +
		batchRecordOverheadBytes + len(block.payments[1].Raw)
	for name, encoded := range map[string][]byte{
		"truncated":               open.Encoded[:len(open.Encoded)-1],
		"later format":            setByte(open, 0, originEntryFormat+1),
		"producer is no member":   setByte(open, 2, 3),
		"protocol version 1":      setByte(open, 121, 1),
		"no members":              setByte(open, 123, 0),
		"even member count":       setByte(open, 123, 0xf),
		"section in an open":      addSection(open, sectionNone),
		"second section":          addSection(batch, sectionSeal+1),
		"section of another kind": setByte(notice, sectionedHeaderBytes, byte(sectionSeal)),
		"length of effects":       setByte(batch, effectsOffset, 1),
		"effects":                 setByte(batch, effectsOffset+recordLengthBytes, 0),
	} {
		entry, err := DecodeEntry(encoded)
		if err == nil {
			err = entry.DecodeBody()
		}
		require.ErrorIs(t, err, ErrMalformedEntry, name)
	}

	later, err := DecodeEntry(setByte(batch, 121, byte(MaxProtocolVersion+1)))
	require.NoError(t, err, "the header of a later version is readable")
	require.ErrorIs(t, later.DecodeBody(), ErrUnsupportedProtocolVersion)
}

func TestStatementsBindTheSignerAndTheMembers(t *testing.T) {
	block := newSectionedBlock(t)
	verifier, err := NewVerifier(block.genesis)
	require.NoError(t, err)
	prefix, summary := block.Entries[1].Prefix(), SummarizeBlock(block.SealEntry())
	legacy := prefix
	legacy.Members = 0
	require.Equal(t, append([]byte{2, 0, 7, 4}, legacy.Statement(4)...), prefix.Statement(4))

	producer, broker := NewSigner(block.genesis, getProducerSeed(0)), NewSigner(block.genesis, getBrokerSeed(4))
	for members, isValid := range map[membership.ID]bool{0b111: true, 0b11111: false, 0b1011: false} {
		prefix.Members, summary.Members = members, members
		ack := &BrokerAck{Broker: 4, Prefix: prefix, Signature: broker.Sign(DomainBrokerAck, 1, prefix.Statement(4))}
		require.Equal(t, isValid, verifier.VerifyBrokerAck(ack))
		require.Equal(t, isValid, verifier.VerifyPromise(prefix,
			producer.Sign(DomainCertificate, 1, prefix.Statement(0))))
		require.Equal(t, isValid, verifier.VerifyFinality(summary, SignFinality(summary, 0, producer)))
		require.False(t, verifier.VerifyPromise(prefix, producer.Sign(DomainCertificate, 1, prefix.Statement(1))))
	}
	ofFive := FinalityCertificate{Block: BlockSummary{Members: 0b11111}, Signatures: make([]FinalitySignature, 2)}
	require.False(t, ofFive.IsComplete())
	ofFive.Signatures = make([]FinalitySignature, 3)
	require.True(t, ofFive.IsComplete())
}
