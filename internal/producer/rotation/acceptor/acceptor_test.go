package acceptor

import (
	"testing"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/invariant"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func newEntry(epoch, sequence uint64) *chain.Entry {
	return &chain.Entry{EntryHeader: chain.EntryHeader{Epoch: epoch, Sequence: sequence}, Hash: [32]byte{1}}
}

func newVoter() *Acceptor {
	a := New(State{})
	a.StartVoting(Votes{})
	return a
}

func write(a *Acceptor) { a.HandleDurable(new(a.TakeCheckpoint(chain.Position{}, chain.Position{}))) }

func TestOnlyAVoterAcceptsAndOnlyQuorumEntriesFromItsPromiseOn(t *testing.T) {
	require.False(t, New(State{}).CanAccept(newEntry(4, 1)))
	a := newVoter()
	a.Promise(4)
	solo := newEntry(4, 1)
	solo.Solo = true
	require.False(t, a.CanAccept(solo))
	require.False(t, a.CanAccept(newEntry(3, 1)))
	require.True(t, a.CanAccept(newEntry(4, 1)))
}

func TestAcceptedTipNeverDecreases(t *testing.T) {
	a, tip := newVoter(), newEntry(5, 9)
	a.Accept(tip)
	require.True(t, a.NeedsWrite())
	write(a)
	a.Accept(newEntry(5, 8))
	require.Equal(t, State{Promised: 5, Accepted: tip.Position()}, a.Current().State)
	require.False(t, a.NeedsWrite())
}

func TestVoteIsSentOnlyOnceItIsOnDisk(t *testing.T) {
	a := newVoter()
	a.Promise(4)
	checkpoint := a.TakeCheckpoint(chain.Position{}, chain.Position{})
	a.Accept(newEntry(4, 1))
	promise, ack := a.GetDurableVotes()
	require.Zero(t, promise)
	require.Zero(t, ack)

	a.HandleDurable(&checkpoint)
	promise, ack = a.GetDurableVotes()
	require.EqualValues(t, 4, promise)
	require.Zero(t, ack, "the write began before the acceptance")
}

func TestAdoptedAndWithdrawnVotesAreNotSent(t *testing.T) {
	a := New(State{NeedsRecovery: true})
	a.StartVoting(Votes{Promised: 7, Accepted: newEntry(7, 3).Position()})
	write(a)
	promise, ack := a.GetDurableVotes()
	require.Zero(t, promise)
	require.Zero(t, ack)

	a.Promise(8)
	write(a)
	a.StopVoting()
	promise, _ = a.GetDurableVotes()
	require.Zero(t, promise)
}

func TestCallsThatBreakAnInvariantPanic(t *testing.T) {
	for expected, breakInvariant := range map[string]func(*Acceptor){
		"promise of epoch 3 with promised 4, voter true":  func(a *Acceptor) { a.Promise(3) },
		"promise of epoch 5 with promised 4, voter false": func(*Acceptor) { New(State{Promised: 4}).Promise(5) },
		"acceptance of block 0 count 0 (epoch 3,":         func(a *Acceptor) { a.Accept(newEntry(3, 1)) },
		"with promised 0 on disk": func(a *Acceptor) {
			a.RecordOwnTip(newEntry(4, 1).Position())
		},
		"are not between the durable votes": func(a *Acceptor) {
			write(a)
			a.HandleDurable(&Checkpoint{})
		},
	} {
		t.Run(expected, func(t *testing.T) {
			a := newVoter()
			a.Promise(4)
			defer func() { require.ErrorContains(t, recover().(invariant.Violation), expected) }()
			breakInvariant(a)
		})
	}
}

func TestAckOfAnEarlierGenerationIsNoLostVote(t *testing.T) {
	epoch := chain.GetNextGenerationEpoch(0, 0)
	require.True(t, (&State{Promised: 9}).LacksVotes(Votes{Accepted: newEntry(9, 1).Position()}))
	state := State{Promised: epoch}
	require.False(t, state.LacksVotes(Votes{Promised: 9, Accepted: newEntry(9, 1).Position()}))
	require.True(t, state.LacksVotes(Votes{Accepted: newEntry(epoch, 1).Position()}))
	require.True(t, state.LacksVotes(Votes{Promised: epoch + 1}))
}

func TestStoredStatesOfAllFormatsDecode(t *testing.T) {
	tip := newEntry(7, 3).Position()
	for _, test := range []struct {
		fields   []any
		expected State
	}{
		{[]any{uint64(7), tip, true}, State{Promised: 7, Accepted: tip, NeedsRecovery: true}},
		{[]any{uint64(7), tip, false, true}, State{Promised: 7, Accepted: tip, NeedsRecovery: true}},
		{
			[]any{uint64(7), tip, false, false, [3]uint64{1, 0, 3}},
			State{Promised: 7, Accepted: tip, DiskVersions: DiskVersions{1, 0, 3}},
		},
		{
			[]any{uint64(7), tip, false, false, []uint64{4: 5}},
			State{Promised: 7, Accepted: tip, DiskVersions: DiskVersions{4: 5}},
		},
	} {
		var decoded, rewritten State
		require.NoError(t, rlp.DecodeBytes(chain.MustEncodeRLP(test.fields), &decoded))
		require.Equal(t, test.expected, decoded)
		require.NoError(t, rlp.DecodeBytes(chain.MustEncodeRLP(decoded), &rewritten))
		require.Equal(t, decoded, rewritten)
	}
	tooLong := chain.MustEncodeRLP([]any{uint64(7), tip, false, false, make([]uint64, 17)})
	require.EqualError(t, rlp.DecodeBytes(tooLong, new(State)), "it has 17 disk versions, expected at most 16")
}
