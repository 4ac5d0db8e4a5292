package election

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/producer/rotation/acceptor"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker/trackertest"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// testElection is that of producer 0, a voter.
type testElection struct {
	*Election
	*trackertest.Peers
}

func newTestElection(memberCount int) testElection {
	peers, votes := trackertest.New(memberCount), acceptor.New(acceptor.State{})
	votes.StartVoting(acceptor.Votes{})
	return testElection{New(peers.Now, peers.Tracker, votes, peers.Timeouts, func(Role, string) {}), peers}
}

func (e testElection) write() {
	e.acceptor.HandleDurable(new(e.acceptor.TakeCheckpoint(chain.Position{}, chain.Position{})))
}

func (e testElection) receivePromise(peer uint8, acceptedSequence uint64) {
	e.Answer(peer, func(status *wire.PeerStatus) {
		status.Promise = e.proposal.Epoch
		status.Promised = e.proposal.Epoch
		status.Accepted = chain.Position{Sequence: acceptedSequence, Hash: [32]byte{1}}
	})
}

func (e testElection) receiveProposal(peer uint8, epoch uint64) {
	e.Answer(peer, func(status *wire.PeerStatus) { status.Proposal = epoch })
}

func (e testElection) receiveLeader(peer uint8) {
	e.Answer(peer, func(status *wire.PeerStatus) {
		status.Leader = peer
		status.LeadingEpoch = uint64(peer)
	})
}

func (e testElection) answerProposals() uint64 {
	return e.AnswerProposals(e.Now, false)
}

// collectPromises gives the own promise the time for one write. The tree holds the tips up to heldSequence.
func (e testElection) collectPromises(heldSequence uint64) (Promises, bool) {
	isHeld := func(best chain.Position) bool { return best.Sequence <= heldSequence }
	e.CollectPromises(e.Now, isHeld)
	e.write()
	return e.CollectPromises(e.Now, isHeld)
}

func TestCandidatePromisesItsEpochOnlyAfterAQuorumAndOpensOnlyAfterItsWrite(t *testing.T) {
	e := newTestElection(5)
	e.Answer(1, nil)
	e.Answer(4, nil)
	e.Propose(e.Now, 7)
	require.EqualValues(t, 10, e.Proposal().Epoch)
	e.receivePromise(1, 8)
	_, hasQuorum := e.collectPromises(9)
	require.False(t, hasQuorum)
	require.Zero(t, e.acceptor.Promised())

	e.receivePromise(4, 6)
	_, hasQuorum = e.CollectPromises(e.Now, func(chain.Position) bool { return true })
	require.False(t, hasQuorum, "the own promise is not on disk")
	promises, hasQuorum := e.collectPromises(9)
	require.True(t, hasQuorum)
	require.Equal(t, membership.NewSet(0, 1, 4), promises.Voters)
	require.EqualValues(t, 8, promises.Best.Sequence)
	e.Lead(promises, func() uint64 { return 1 })
	require.Equal(t, RoleLeader, e.Role())

	e.LeaveEpochsBelow(e.Now, 11)
	require.Equal(t, RoleFollower, e.Role())
}

func TestCandidateWritesItsPromiseWhileTheVotersWriteTheirs(t *testing.T) {
	e := newTestElection(3)
	e.Propose(e.Now, 0)
	epoch := e.Proposal().Epoch
	e.Answer(1, func(status *wire.PeerStatus) { status.Promised = epoch })
	_, hasQuorum := e.collectPromises(9)
	require.False(t, hasQuorum, "the voter's promise is not on disk")
	require.Equal(t, epoch, e.acceptor.Durable().Promised)
}

func TestCandidateWithAQuorumIgnoresTheReturnOfTheOldLeader(t *testing.T) {
	e := newTestElection(3)
	e.Propose(e.Now, 4)
	e.receivePromise(2, 0)
	e.CollectPromises(e.Now, func(chain.Position) bool { return true })
	e.Answer(1, func(status *wire.PeerStatus) {
		status.Leader = 1
		status.LeadingEpoch = 4
	})
	require.False(t, e.FollowLiveLeader(e.Now))
	_, hasQuorum := e.collectPromises(9)
	require.True(t, hasQuorum)
}

func TestLeaderOfThreeFindsALockedOutFollower(t *testing.T) {
	e := newTestElection(3)
	e.Answer(1, func(status *wire.PeerStatus) {
		status.Promised = 4
		status.Leader = 0
	})
	require.False(t, e.HasLockedOutFollower(e.Now))
	e.Answer(2, func(status *wire.PeerStatus) { status.Leader = 0 })
	require.True(t, e.HasLockedOutFollower(e.Now))
}

func TestPromiseWhoseTipIsNotHeldDoesNotCount(t *testing.T) {
	e := newTestElection(3)
	e.Propose(e.Now, 0)
	e.receivePromise(1, 20)
	_, hasQuorum := e.collectPromises(9)
	require.False(t, hasQuorum)
	e.receivePromise(2, 5)
	promises, _ := e.collectPromises(9)
	require.Equal(t, membership.NewSet(0, 2), promises.Voters)
}

func TestPromiseOfAReplacedDiskDoesNotCount(t *testing.T) {
	e := newTestElection(3)
	e.Propose(e.Now, 0)
	e.receivePromise(1, 0)
	e.acceptor.RaiseDiskVersion(1, 1)
	_, hasQuorum := e.collectPromises(9)
	require.False(t, hasQuorum)
}

func TestOpenWithoutAQuorumPanics(t *testing.T) {
	e := newTestElection(5)
	e.Answer(1, nil)
	e.Answer(2, nil)
	e.Propose(e.Now, 0)
	e.LeaveEpochsBelow(e.Now, e.Proposal().Epoch)
	e.write()
	require.Panics(t, func() { e.Lead(Promises{Voters: membership.NewSet(0, 1)}, func() uint64 { return 1 }) })
}

func TestLiveLeaderBlocksAPromiseUntilItsTimeout(t *testing.T) {
	e := newTestElection(3)
	e.receiveLeader(1)
	e.receiveProposal(2, 5)
	require.Zero(t, e.answerProposals())
	e.Now += e.Timeouts.TakeoverTimeout + e.Timeouts.MaxBackoff
	e.receiveProposal(2, 5)
	require.EqualValues(t, 5, e.answerProposals())
}

func TestCandidateThatHoldsThePromiseBlocksAHigherProposal(t *testing.T) {
	e := newTestElection(3)
	e.receiveProposal(1, 4)
	require.EqualValues(t, 4, e.answerProposals())
	e.receiveProposal(2, 5)
	require.Zero(t, e.answerProposals())
	e.Now += e.Timeouts.MaxCandidacy + 1
	e.receiveProposal(1, 4)
	e.receiveProposal(2, 5)
	require.EqualValues(t, 5, e.answerProposals())
}

func TestHandoverIsJoinedWithoutATimeout(t *testing.T) {
	for epoch, expectedPromise := range map[uint64]uint64{2: 2, 3: 0} {
		e := newTestElection(3)
		e.Answer(1, func(status *wire.PeerStatus) { status.Handover = epoch })
		require.Equal(t, expectedPromise, e.answerProposals())
		require.Equal(t, epoch, e.acceptor.Promised())
		require.Equal(t, epoch == 3, e.Proposal().IsHandover)
	}
}

func TestProposalIsRenewedOnceAVoterIsPastIt(t *testing.T) {
	e := newTestElection(3)
	e.Propose(e.Now, 0)
	e.Propose(e.Now, 4)
	require.EqualValues(t, 3, e.Proposal().Epoch)
	e.Answer(1, func(status *wire.PeerStatus) { status.Promised = 7 })
	e.Propose(e.Now, 4)
	require.EqualValues(t, 9, e.Proposal().Epoch)
}

func TestGreatestEpochDoesNotWrapAround(t *testing.T) {
	e := newTestElection(3)
	e.LeaveEpochsBelow(e.Now, math.MaxUint64)
	e.Propose(e.Now, 0)
	require.Zero(t, e.Proposal().Epoch)
	require.Zero(t, e.HandOver(e.Now, 1, 0, "test"))
}

func TestPreVoteNeedsAQuorumWithoutALeader(t *testing.T) {
	e := newTestElection(5)
	e.Answer(1, nil)
	e.Propose(e.Now, 0)
	require.Zero(t, e.Proposal().Epoch, "two producers are a minority")
	e.Answer(2, func(status *wire.PeerStatus) { status.Leader = 3 })
	e.Answer(4, func(status *wire.PeerStatus) { status.Voter = false })
	e.Propose(e.Now, 0)
	require.Zero(t, e.Proposal().Epoch, "producer 2 hears a leader, and producer 4 cannot vote")
	e.Answer(2, nil)
	e.Propose(e.Now, 0)
	require.EqualValues(t, 5, e.Proposal().Epoch)
}

func TestLeaderHandsOverToItselfAboveAFollowersPromise(t *testing.T) {
	e := newTestElection(5)
	e.Answer(1, func(status *wire.PeerStatus) { status.Promised = 12 })
	require.False(t, e.HasLockedOutFollower(e.Now), "producer 1 may be electing another leader")
	e.Answer(1, func(status *wire.PeerStatus) {
		status.Promised = 12
		status.Leader = 0
	})
	require.True(t, e.HasLockedOutFollower(e.Now))
	require.EqualValues(t, 15, e.HandOver(e.Now, 0, 0, "test"))
	require.Equal(t, Proposal{Epoch: 15, At: e.Now, IsHandover: true}, e.Proposal())
	require.False(t, e.HasLockedOutFollower(e.Now))
}

var (
	fitRank       = tracker.NewRank(false, wire.FitnessFit, 0)
	probationRank = tracker.NewRank(false, wire.FitnessProbation, 0)
)

func TestTakeoverOrderOfThree(t *testing.T) {
	e := newTestElection(3)
	require.Equal(t, 0, e.getTakeoverIndex(e.Now, 0, fitRank))
	require.Equal(t, 2, e.getTakeoverIndex(e.Now, 1, fitRank))
	e.receiveLeader(1)
	require.True(t, e.FollowLiveLeader(e.Now))
	require.Equal(t, 1, e.getTakeoverIndex(e.Now, 1, fitRank), "the last leader is skipped")
	e.Answer(2, func(status *wire.PeerStatus) { status.HearsReceiver = false })
	require.Equal(t, 0, e.getTakeoverIndex(e.Now, 1, fitRank), "a peer that does not receive is skipped")
	e.Answer(2, func(status *wire.PeerStatus) { status.Fitness = wire.FitnessProbation })
	require.Equal(t, 0, e.getTakeoverIndex(e.Now, 1, fitRank), "a fit producer precedes an unfit one")
	e.Answer(2, func(status *wire.PeerStatus) { status.LeaderPriority = 1 })
	require.Equal(t, 1, e.getTakeoverIndex(e.Now, 0, fitRank), "a greater priority precedes the turn's owner")
	e.LeadSolo(1, "test")
	require.Equal(t, 2, e.getTakeoverIndex(e.Now, 0, fitRank), "the last leader comes last")
}

func TestTakeoverOrderOfFive(t *testing.T) {
	e := newTestElection(5)
	e.receiveLeader(1)
	require.True(t, e.FollowLiveLeader(e.Now))
	e.Answer(3, nil)
	e.Answer(4, nil)
	require.Equal(t, 0, e.getTakeoverIndex(e.Now, 0, fitRank))
	require.Equal(t, 2, e.getTakeoverIndex(e.Now, 1, fitRank), "the last leader, and 2, which is down, are skipped")
	e.Answer(2, func(status *wire.PeerStatus) { status.HearsReceiver = false })
	require.Equal(t, 2, e.getTakeoverIndex(e.Now, 1, fitRank), "a peer that does not receive is skipped")
	e.Answer(4, func(status *wire.PeerStatus) { status.Fitness = wire.FitnessProbation })
	require.Equal(t, 1, e.getTakeoverIndex(e.Now, 1, fitRank), "a fit producer precedes only the unfit rival")
	require.Equal(t, 1, e.getTakeoverIndex(e.Now, 0, probationRank), "an unfit producer follows the fit rival")
	e.LeadSolo(1, "test")
	require.Equal(t, 3, e.getTakeoverIndex(e.Now, 0, fitRank), "the last leader comes last")
}

// followRelay makes producer 2 the relay of producer 1, which this one has not heard for four timeouts.
func (e testElection) followRelay(t *testing.T) {
	e.receiveLeader(1)
	e.Now += 4 * e.Timeouts.TakeoverTimeout
	e.Answer(2, func(status *wire.PeerStatus) { status.Leader = 1 })
	e.Answer(3, nil)
	require.True(t, e.FollowLiveLeader(e.Now))
	e.Now += time.Millisecond
}

func TestTakeoverIsDueOnceTheRelayHasTimedOut(t *testing.T) {
	for _, test := range []struct {
		name         string
		relayPromise uint64
		isDue        bool
	}{
		{"the relay has timed out", 0, true},
		{"the relay has joined a handover", 9, false},
	} {
		e := newTestElection(5)
		e.followRelay(t)
		e.Answer(2, func(status *wire.PeerStatus) { status.Promised = test.relayPromise })
		require.False(t, e.FollowLiveLeader(e.Now), test.name)
		require.Equal(t, test.isDue, e.GetTakeoverTime(e.Now, 0, fitRank) <= e.Now, test.name)
	}
}

// The relay has stopped, and its last status names a leader before the one that hands over.
func TestClaimFromBeforeAHandoverDoesNotCancelIt(t *testing.T) {
	e := newTestElection(5)
	e.followRelay(t)
	epoch := e.members.GetNextEpoch(0, 3)
	e.Answer(3, func(status *wire.PeerStatus) { status.Handover = epoch })
	e.answerProposals()
	require.False(t, e.FollowLiveLeader(e.Now))
	require.Equal(t, epoch, e.Proposal().Epoch)

	e.Now += time.Millisecond
	e.Answer(2, func(status *wire.PeerStatus) { status.Leader = 1 })
	require.True(t, e.FollowLiveLeader(e.Now), "a later claim counts")
}
