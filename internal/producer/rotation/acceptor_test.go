package rotation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func TestAcceptorRefusesEpochsBelowItsPromiseAndSoloEntries(t *testing.T) {
	var a acceptor
	a.promiseEpoch(4)
	require.False(t, a.canAccept(&chain.Entry{EntryHeader: chain.EntryHeader{Epoch: 3}}))
	require.False(t, a.canAccept(&chain.Entry{EntryHeader: chain.EntryHeader{Epoch: 4, Solo: true}}))
	require.True(t, a.canAccept(&chain.Entry{EntryHeader: chain.EntryHeader{Epoch: 4}}))
}

func TestAcceptedTipNeverDecreases(t *testing.T) {
	var a acceptor
	tip := &chain.Entry{EntryHeader: chain.EntryHeader{Epoch: 5, Sequence: 9}}
	a.acceptEntry(tip)
	require.True(t, a.needsWrite())
	a.durable = a.current
	a.acceptEntry(&chain.Entry{EntryHeader: chain.EntryHeader{Epoch: 5, Sequence: 8}})
	require.Equal(t, State{Promised: 5, Accepted: tip.Position()}, a.current.State)
	require.False(t, a.needsWrite())
}

func TestCommitNeedsTheOwnDiskAndAPeerAckOfTheSameEpoch(t *testing.T) {
	newPosition := func(epoch, sequence uint64) chain.Position {
		return chain.Position{Epoch: epoch, Sequence: sequence, Hash: [32]byte{byte(sequence)}}
	}
	a := acceptor{current: Checkpoint{ownTip: newPosition(3, 9)}}
	require.Zero(t, a.findCommitted(newPosition(3, 9)))
	a.durable.ownTip = newPosition(3, 7)
	require.Equal(t, newPosition(3, 7), a.findCommitted(newPosition(3, 9)))
	require.Equal(t, newPosition(3, 6), a.findCommitted(newPosition(3, 6)))
	require.Zero(t, a.findCommitted(newPosition(4, 7)))
}
