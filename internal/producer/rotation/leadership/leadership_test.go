package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// ownEpoch belongs to producer 0 with 3, 5 and 7 members.
const ownEpoch = 105

func newPosition(epoch, sequence uint64) chain.Position {
	return chain.Position{Epoch: epoch, Sequence: sequence, Hash: [32]byte{byte(sequence)}}
}

func TestCommitNeedsTheLeadersDiskAndTheAcksOfAQuorum(t *testing.T) {
	for _, test := range []struct {
		name string
		// sequences holds the leader's durable tip, and then the ack of each peer. 0 means "none".
		sequences []uint64
		expected  uint64
	}{
		{"no ack", []uint64{7, 0, 0}, 0},
		{"one ack of three members", []uint64{7, 0, 6}, 6},
		{"the leader's disk is behind", []uint64{7, 9, 9}, 7},
		{"the leader's disk has nothing", []uint64{0, 9, 9}, 0},
		{"one ack of five members", []uint64{7, 7, 0, 0, 0}, 0},
		{"the second greatest of five members", []uint64{7, 7, 2, 5, 0}, 5},
		{"the third greatest of seven members", []uint64{7, 7, 2, 5, 0, 4, 1}, 4},
	} {
		getPosition := func(sequence uint64) chain.Position {
			if sequence == 0 {
				return chain.Position{}
			}
			return newPosition(ownEpoch, sequence)
		}
		commits := NewCommits(membership.MustNew(len(test.sequences)), 0)
		for offset, sequence := range test.sequences[1:] {
			commits.RecordAck(uint8(offset+1), getPosition(sequence))
		}
		require.Equal(t, getPosition(test.expected), commits.FindCommitted(getPosition(test.sequences[0])), test.name)
	}
}

func TestAckOfAnotherEpochCommitsNothing(t *testing.T) {
	commits := NewCommits(membership.MustNew(3), 0)
	commits.RecordAck(1, newPosition(ownEpoch-3, 7))
	commits.RecordAck(2, newPosition(ownEpoch+1, 7))
	require.Zero(t, commits.FindCommitted(newPosition(ownEpoch, 7)))
}

func TestForgottenAckCommitsNothing(t *testing.T) {
	commits, tip := NewCommits(membership.MustNew(5), 0), newPosition(ownEpoch, 7)
	commits.RecordAck(1, tip)
	commits.Forget(1)
	commits.RecordAck(2, tip)
	require.Zero(t, commits.FindCommitted(tip))
}

func TestCommitInTheEpochOfAnotherProducerPanics(t *testing.T) {
	commits := NewCommits(membership.MustNew(3), 0)
	require.Panics(t, func() { commits.FindCommitted(newPosition(ownEpoch+1, 7)) })
}

func TestBarrierNeedsAnEchoOfALaterStatus(t *testing.T) {
	barrier := NewBarrier(membership.MustNew(3), 0)
	first := barrier.Request()
	sent := barrier.Advance(monotime.Origin, time.Second)
	second := barrier.Request()
	require.Equal(t, sent, barrier.Advance(monotime.Origin, time.Second), "a round waits for the one before it")
	barrier.RecordEcho(1, second)
	require.False(t, barrier.IsConfirmed(first), "no status has carried that round")

	barrier.RecordEcho(1, sent)
	require.True(t, barrier.IsConfirmed(first))
	require.False(t, barrier.IsConfirmed(second), "the echoed status was sent before this request")
	barrier.RecordEcho(2, barrier.Advance(monotime.Origin, time.Second))
	require.True(t, barrier.IsConfirmed(second))
}

func TestBarrierOfFiveMembersNeedsTwoValidEchoes(t *testing.T) {
	barrier := NewBarrier(membership.MustNew(5), 0)
	round := barrier.Request()
	barrier.Advance(monotime.Origin, time.Second)
	barrier.RecordEcho(1, round)
	barrier.RecordEcho(1, round)
	barrier.Forget(1)
	barrier.RecordEcho(2, round)
	require.False(t, barrier.IsConfirmed(round))
	barrier.RecordEcho(3, round)
	require.True(t, barrier.IsConfirmed(round))
}

func TestLeaseAdvancesOnlyWithAQuorum(t *testing.T) {
	lease, start := NewLease(membership.MustNew(5), 0), monotime.Origin
	lease.Start(start)
	lease.RecordAck(start+30, 1, start+25)
	require.Equal(t, start, lease.GetAckTime(), "one follower is no quorum")
	lease.RecordAck(start+40, 2, start+10)
	require.Equal(t, start+30, lease.GetAckTime())
	require.Equal(t, start+10, lease.GetHeardTime())
}
