package recovery

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/acceptor"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

const (
	timeout = time.Second
	overdue = monotime.Origin + timeout
)

// testTree holds the entries up to a sequence number.
type testTree struct{ heldSequence uint64 }

func (t *testTree) Lacks(position chain.Position) bool { return position.Sequence > t.heldSequence }
func (*testTree) Final() *chain.Entry                  { return new(chain.Entry) }

func newPosition(sequence uint64) chain.Position {
	return chain.Position{Epoch: 4, Sequence: sequence, Hash: [32]byte{1}}
}

var (
	intactState = acceptor.State{Promised: 4, Accepted: newPosition(5)}
	currentNote = &VoteNote{Durable: intactState.GetVotes(), Writing: intactState.GetVotes()}
)

func newRecovery(memberCount int, state acceptor.State, note *VoteNote) *Recovery {
	return New(monotime.Origin, Options{
		Members: membership.MustNew(memberCount), Acceptor: acceptor.New(state), Tree: &testTree{heldSequence: 9},
		VoteNote: note, Timeout: timeout, Logger: slog.New(slog.DiscardHandler),
	})
}

// listAnswers takes one letter per peer: p for a proven disk, u for an unflagged one, f for a flagged one, - for silence.
// Each answering peer has stored the version that r has now.
func listAnswers(r *Recovery, now monotime.Time, letters string) (answers []Answer) {
	for offset, letter := range letters {
		if letter != '-' {
			answers = append(answers, Answer{
				Peer: uint8(offset + 1), ArrivedAt: now, Promised: 4, NeedsRecovery: letter == 'f',
				IsProven: letter == 'p', StoredDiskVersion: r.getOwnVersion(),
			})
		}
	}
	return answers
}

// runRecovery gives the peers one round in which to store a new disk version.
func runRecovery(r *Recovery, now monotime.Time, letters string) bool {
	r.Step(now, listAnswers(r, now, letters), false)
	_, isDone := r.Step(now, listAnswers(r, now, letters), false)
	return isDone
}

func TestAnswersThatEndARecovery(t *testing.T) {
	wipedState := acceptor.State{NeedsRecovery: true}
	oldNote := &VoteNote{Durable: acceptor.Votes{Promised: 4, Accepted: newPosition(6)}}
	for _, test := range []struct {
		name     string
		state    acceptor.State
		note     *VoteNote
		answers  string
		expected bool
	}{
		{"a wiped disk with all answers", wipedState, nil, "uu", true},
		{"a wiped disk with one answer", wipedState, nil, "u-", false},
		{"two wiped disks of three", wipedState, nil, "uf", false},
		{"two wiped disks of five", wipedState, nil, "uufu", true},
		{"three wiped disks of five", wipedState, nil, "ufuf", false},
		{"a wiped disk with three unproven answers of four", wipedState, nil, "uuu-", false},
		{"a wiped disk with three proven answers of four", wipedState, nil, "pp-p", true},
		{"a wiped disk with two proven answers of four", wipedState, nil, "pp--", false},
		{"a wiped disk with two proven answers and an unproven one", wipedState, nil, "ppu-", false},
		{"a wiped disk with one proven answer of two", wipedState, nil, "p-", false},
		{"a rebooted disk with three proven answers of four", intactState, nil, "-ppp", true},
		{"a rebooted disk with two proven answers of four", intactState, nil, "--pp", false},
		{"a rebooted disk beside two wiped disks of five", intactState, nil, "ffuu", true},
		{"a rebooted disk beside three wiped disks of five", intactState, nil, "fffp", false},
		{"a rebooted disk with all answers", intactState, nil, "uu", true},
		{"a rebooted disk with one answer", intactState, nil, "u-", false},
		{"a survivor beside two wiped disks", intactState, nil, "ff", true},
		{"a current disk with one answer", intactState, currentNote, "-u", true},
		{"a current disk with no answer", intactState, currentNote, "--", false},
		{"a current disk with one answer of four", intactState, currentNote, "u---", false},
		{"a current disk with two answers of four", intactState, currentNote, "u--u", true},
		{"a disk that is older than its note", intactState, oldNote, "uf", false},
	} {
		r := newRecovery(len(test.answers)+1, test.state, test.note)
		require.Equal(t, test.expected, runRecovery(r, overdue, test.answers), test.name)
	}
}

func TestCurrentDiskWaitsForTheLastAnswerUntilTheTimeout(t *testing.T) {
	r := newRecovery(3, intactState, currentNote)
	require.False(t, runRecovery(r, overdue-1, "u-"))
	require.True(t, runRecovery(r, overdue, "u-"))
}

func TestVoteThatTheDiskLacksSetsTheFlag(t *testing.T) {
	r := newRecovery(3, intactState, currentNote)
	r.ObserveSentVotes(intactState.GetVotes())
	require.False(t, r.options.Acceptor.Current().NeedsRecovery)
	r.ObserveSentVotes(acceptor.Votes{Promised: 5})
	require.True(t, r.options.Acceptor.Current().NeedsRecovery)
	require.False(t, runRecovery(r, overdue, "u-"))
	require.ErrorIs(t, r.ConfirmDisk(), ErrFlaggedDisk)
}

func TestConfirmationReplacesTheLastAnswer(t *testing.T) {
	r := newRecovery(3, intactState, nil)
	require.False(t, runRecovery(r, overdue, "u-"))
	require.True(t, r.NeedsDiskConfirmation())
	require.NoError(t, r.ConfirmDisk())
	require.True(t, runRecovery(r, overdue, "u-"))
}

func TestNewVersionIsTakenOnlyWithEnoughAnswersAndMustBeStoredByAll(t *testing.T) {
	r := newRecovery(3, acceptor.State{NeedsRecovery: true}, nil)
	r.ObserveOwnVersion(20)
	runRecovery(r, overdue, "uf")
	require.Zero(t, r.getOwnVersion())

	answers := listAnswers(r, overdue, "uu")
	r.Step(overdue, answers, false)
	require.EqualValues(t, 21, r.getOwnVersion())
	answers[0].StoredDiskVersion = 21
	_, isDone := r.Step(overdue, answers, false)
	require.False(t, isDone)
	require.True(t, runRecovery(r, overdue, "uu"))
}

func TestOnlyProvenPeersThatStoredTheNewVersionCount(t *testing.T) {
	r := newRecovery(5, acceptor.State{NeedsRecovery: true}, nil)
	r.ObserveOwnVersion(20)
	answers := listAnswers(r, overdue, "pppu")
	r.Step(overdue, answers[:3], false)
	require.EqualValues(t, 21, r.getOwnVersion())
	for _, index := range []int{0, 1, 3} {
		answers[index].StoredDiskVersion = 21
	}
	_, isDone := r.Step(overdue, answers, false)
	require.False(t, isDone, "one of the three peers with the version is not proven")
	answers[2].StoredDiskVersion = 21
	_, isDone = r.Step(overdue, answers[:3], false)
	require.True(t, isDone)
}

// All peers may be freshly restored, and report no epoch.
func TestFirstDiskOfAGenerationTakesAVersionAboveThoseOfTheReplacedChain(t *testing.T) {
	epoch := chain.GetNextGenerationEpoch(0, 1_800_000_000)
	r := newRecovery(3, acceptor.State{Promised: epoch}, nil)
	_, isDone := r.Step(overdue, []Answer{{Peer: 1, ArrivedAt: overdue}, {Peer: 2, ArrivedAt: overdue}}, false)
	require.False(t, isDone, "the peers have not stored the version")
	require.Greater(t, r.getOwnVersion(), epoch)
}

func TestVoterThatIsShownANewerDiskStopsVoting(t *testing.T) {
	r := newRecovery(3, intactState, currentNote)
	r.options.Acceptor.StartVoting(acceptor.Votes{})
	require.False(t, r.ObserveOwnVersion(0))
	require.True(t, r.ObserveOwnVersion(1))
	require.False(t, r.options.Acceptor.IsVoter())
	require.False(t, r.IsDiskCurrent())
}

func TestRecoveryCopiesATipThatDoesNotMove(t *testing.T) {
	r := newRecovery(3, intactState, currentNote)
	step := func(sequence uint64) (acceptor.Votes, bool) {
		answers := listAnswers(r, overdue, "uu")
		answers[1].Accepted = newPosition(sequence)
		answers[0].Promised = 6
		return r.Step(overdue, answers, false)
	}
	_, isDone := step(20)
	require.False(t, isDone)
	r.options.Tree.(*testTree).heldSequence = 20
	adopted, isDone := step(30)
	require.True(t, isDone)
	require.Equal(t, acceptor.Votes{Promised: 6, Accepted: newPosition(20)}, adopted)
}
