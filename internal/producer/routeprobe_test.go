package producer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// starvedEnvironment has signature checks that make no progress, and records the route probes that are passed on.
type starvedEnvironment struct {
	Environment
	stallDuration time.Duration
	peerToken     uint64
	forwardCount  int
}

func (e *starvedEnvironment) GetVerifierStallDuration() time.Duration { return e.stallDuration }
func (*starvedEnvironment) GetArchivedHeight() uint64                 { return 4 }

func (e *starvedEnvironment) Send(to wire.Address, message wire.Message) {
	if to != getPeerAddress(1) {
		return
	}
	switch message := message.(type) {
	case *wire.PeerStatus:
		e.peerToken = message.Token
	case *wire.Submit:
		e.forwardCount++
	}
}

func TestFollowerWithStalledChecksDelaysItsRoute(t *testing.T) {
	store := newForkedStore()
	machine, _ := store.restore(t, store.final.Blocks[4].SealEntry())
	environment, now := new(starvedEnvironment), monotime.Origin
	machine.environment = environment
	// Producer 1 is a healthy leader.
	advance := func(duration time.Duration) {
		for end := now + duration; now < end; {
			now += time.Millisecond
			machine.rotation.HandleStatus(now, 1, &wire.PeerStatus{
				Incarnation: 1, Clock: uint64(now), EchoToken: environment.peerToken, EchoClock: uint64(now), Voter: true, HearsReceiver: true, Leader: 1, LeadingEpoch: 1,
			})
			machine.rotation.ObserveDelay(now, machine.measureDelay(now), false)
			machine.rotation.SendStatuses(now, environment)
			machine.answerRouteProbes(now)
		}
	}
	sendProbe := func() { machine.handleRouteProbe(now, wire.Gateway(0), &wire.Submit{RouteProbe: new(wire.RouteProbe)}) }

	advance(time.Second)
	sendProbe()
	require.Equal(t, 1, environment.forwardCount)

	environment.stallDuration = 50 * time.Millisecond
	advance(time.Second)
	sendProbe()
	advance(unfitRouteDelay - time.Millisecond)
	require.Equal(t, 1, environment.forwardCount)
	advance(time.Millisecond)
	require.Equal(t, 2, environment.forwardCount)
}
