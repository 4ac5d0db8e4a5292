package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// addAck returns the brokers whose acks the filter of five brokers passes on.
func addAck(filter *ackFilter, broker uint8, sequence uint64) []uint8 {
	ack := &wire.AppendAck{}
	ack.Ack.Broker, ack.Ack.Prefix.Position = broker, chain.Position{Block: 1, Sequence: sequence}
	var brokers []uint8
	for _, released := range filter.add(ack, 3) {
		brokers = append(brokers, released.Ack.Broker)
	}
	return brokers
}

func TestAckFilterPassesExactlyOneMajority(t *testing.T) {
	filter := &ackFilter{newest: make([]chain.Position, 5)}
	require.Empty(t, addAck(filter, 4, 1))
	require.Empty(t, addAck(filter, 0, 1))
	require.Equal(t, []uint8{4, 0, 2}, addAck(filter, 2, 1))
	require.Empty(t, addAck(filter, 1, 1))
	require.Equal(t, []uint8{1}, addAck(filter, 1, 1), "a repeated ack answers a resend")
}

func TestAckFilterCountsALaterAckForEarlierEntries(t *testing.T) {
	filter := &ackFilter{newest: make([]chain.Position, 5)}
	require.Empty(t, addAck(filter, 0, 1))
	require.Empty(t, addAck(filter, 0, 2))
	require.Empty(t, addAck(filter, 1, 2))
	require.Equal(t, []uint8{0, 0, 1, 2}, addAck(filter, 2, 1), "entry 2 may not be committed yet")
	require.Equal(t, []uint8{3}, addAck(filter, 3, 2), "the leader holds the other two acks of entry 2")
}

func TestFullAckFilterKeepsTheOldestAcksAndTheNewest(t *testing.T) {
	const lastSequence = 3 * maxHeldAckCount
	filter := &ackFilter{newest: make([]chain.Position, 5)}
	for sequence := range uint64(lastSequence) {
		require.Empty(t, addAck(filter, 0, sequence+1))
		require.Empty(t, addAck(filter, 1, sequence+1))
	}
	require.Len(t, filter.held, maxHeldAckCount)
	require.EqualValues(t, 1, filter.held[0].Ack.Prefix.Position.Sequence)
	for _, newest := range filter.held[maxHeldAckCount-2:] {
		require.EqualValues(t, lastSequence, newest.Ack.Prefix.Position.Sequence)
	}
}
