package tracker_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker/trackertest"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func TestRestartOfAPeerFencesItsEarlierAnswer(t *testing.T) {
	peers := trackertest.New(3)
	peers.Answer(1, nil)
	p := peers.Get(1)
	require.True(t, p.IsVoter())

	restarted := peers.NewStatus(1)
	restarted.Incarnation++
	require.Equal(t, tracker.Restarted, peers.HandleStatus(peers.Now, p, restarted))
	require.False(t, p.HasAnswered(), "the status echoes the token of the earlier incarnation")
}

func TestOldStatusIsIgnoredButItsVotesAreRemembered(t *testing.T) {
	peers := trackertest.New(3)
	old := peers.NewStatus(1)
	old.Promise = 7
	peers.Answer(1, nil)
	require.Equal(t, tracker.Ignored, peers.HandleStatus(peers.Now, peers.Get(1), old))
	peers.SendStatus(peers.Now+peers.Timeouts.StatusPeriod, peers.Get(1), new(wire.PeerStatus), peers)
	require.EqualValues(t, 7, peers.Sent[1].SeenPromise)
}

func TestVotesOfAReplacedDiskAreInvalid(t *testing.T) {
	peers := trackertest.New(3)
	peers.Answer(1, func(status *wire.PeerStatus) { status.DiskVersions[1] = 4 })
	require.True(t, peers.Get(1).HasValidVotes(4))
	require.False(t, peers.Get(1).HasValidVotes(5))
}

func TestEpochThatARecoveryAdoptedCannotBeGranted(t *testing.T) {
	peers := trackertest.New(3)
	peers.Answer(1, func(status *wire.PeerStatus) { status.Promised = 6 })
	require.False(t, peers.Get(1).CanGrant(6))
	require.True(t, peers.Get(1).CanGrant(9))
}

func TestResponsiveQuorumNeedsEnoughRecentVotersThatHearThisProducer(t *testing.T) {
	peers := trackertest.New(5)
	peers.Answer(1, nil)
	peers.Answer(2, func(status *wire.PeerStatus) { status.Voter = false })
	peers.Answer(3, func(status *wire.PeerStatus) { status.HearsReceiver = false })
	require.False(t, peers.HasResponsiveQuorum(peers.Now))
	peers.Answer(4, nil)
	require.True(t, peers.HasResponsiveQuorum(peers.Now))
	require.False(t, peers.HasResponsiveQuorum(peers.Now+peers.Timeouts.TakeoverTimeout))
}

func TestOnlyAChangeThatThePeerWaitsForIsSentBeforeThePeriodEnds(t *testing.T) {
	peers := trackertest.New(3)
	isSent := func(peer uint8, status wire.PeerStatus) bool {
		previous := peers.Sent[peer]
		peers.SendStatus(peers.Now, peers.Get(peer), &status, peers)
		return peers.Sent[peer] != previous
	}
	require.True(t, isSent(1, wire.PeerStatus{}) && isSent(2, wire.PeerStatus{}))
	ack := wire.PeerStatus{Ack: chain.Position{Epoch: 1, Sequence: 1}}
	require.True(t, isSent(1, ack))
	require.False(t, isSent(2, ack), "producer 2 does not own epoch 1")
	peers.Now += peers.Timeouts.StatusPeriod
	require.True(t, isSent(2, ack))
}
