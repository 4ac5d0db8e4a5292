package chain

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func requirePeekedPayments(t *testing.T, expected []Payment, batch *Entry) {
	var peeker PaymentPeeker
	require.Equal(t, len(expected), batch.CountRows())
	for row, payment := range expected {
		peeked := peeker.Peek(batch, row)
		if payment.Effects != nil {
			require.Equal(t, payment, *peeked)
		}
		require.Equal(t,
			[]any{payment.Raw, payment.Hash, payment.Sender, payment.To, payment.CumulativeGasUsed, payment.Effects},
			[]any{peeked.Raw, peeked.Hash, peeked.Sender, peeked.To, peeked.CumulativeGasUsed, peeked.Effects})
	}
	require.False(t, batch.hasPayments.Load())
}

func TestPeekerReadsAReceivedBatch(t *testing.T) {
	batch := newBatchOfAllTypes(t)
	received, err := DecodeEntry(batch.Encoded)
	require.NoError(t, err)
	requirePeekedPayments(t, batch.Payments(), received)
}

func TestBuildBatchOfPlainTransfersEqualsNewBatch(t *testing.T) {
	source := newBatchOfAllTypes(t)
	var payments []*Payment
	for _, payment := range source.Payments() {
		if payment.Effects == nil {
			payments = append(payments, &payment)
		}
	}
	header := EntryHeader{Kind: KindBatch, Block: 1, ProtocolVersion: source.ProtocolVersion}
	var expectedAccumulator, builtAccumulator, followedAccumulator Accumulator
	expected := NewBatch(header, payments, &expectedAccumulator, NullSigner{})
	built := BuildBatch(header, payments, &builtAccumulator).Sign(NullSigner{})
	require.Equal(t, expected.Encoded, built.Encoded)
	followedAccumulator.AddBatch(built)
	require.Equal(t, expectedAccumulator, builtAccumulator)
	require.Equal(t, expectedAccumulator, followedAccumulator)
	requirePeekedPayments(t, expected.Payments(), built)
	require.Equal(t, expected.Payments(), built.Payments())
}
