package loggate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/gate"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/timing"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const now = monotime.Origin

var timeouts = timing.New(chain.NewDefaultGenesis())

// newYieldingState returns the state in which producer 1 leads the epoch that producer 0 has accepted.
func newYieldingState() (*Evidence, Producer) {
	evidence := &Evidence{IsFresh: true}
	evidence.Heartbeats[1] = &wire.Heartbeat{Live: true, Preconfirming: true, Epoch: 4}
	evidence.SentAt[1] = now
	return evidence, Producer{AcceptedEpoch: 4, IsSoloChainPreferred: func(monotime.Time, uint8) bool { return false }}
}

func TestVerdicts(t *testing.T) {
	for _, test := range []struct {
		name     string
		change   func(*Evidence, *Producer)
		expected gate.Verdict
	}{
		{"a live leader", func(*Evidence, *Producer) {}, gate.Yield},
		{"a quorum ack", func(_ *Evidence, own *Producer) { own.HasRecentQuorumAck = true }, gate.ProceedPeerAck},
		{"a stale view", func(e *Evidence, _ *Producer) { e.IsFresh = false }, gate.ProceedStaleView},
		{"a follower", func(e *Evidence, _ *Producer) { e.Heartbeats[1].Live = false }, gate.ProceedNoClaim},
		{"the own heartbeat", func(e *Evidence, _ *Producer) {
			e.Heartbeats[0], e.Heartbeats[1] = e.Heartbeats[1], nil
		}, gate.ProceedNoClaim},
		{"an old heartbeat", func(e *Evidence, _ *Producer) {
			e.SentAt[1] -= timeouts.TakeoverTimeout
		}, gate.ProceedClaimStalled},
		{"a late seal", func(e *Evidence, _ *Producer) {
			e.Heartbeats[1].SealAge = monotime.ToMicroseconds(timeouts.Interval + timeouts.MaxSealLateness)
		}, gate.ProceedClaimStalled},
		{"no preconfirmations", func(e *Evidence, _ *Producer) {
			e.Heartbeats[1].Preconfirming = false
		}, gate.ProceedClaimStalled},
		{"an older epoch", func(_ *Evidence, own *Producer) { own.AcceptedEpoch++ }, gate.ProceedClaimNotPreferred},
		{"a preferred solo chain", func(e *Evidence, own *Producer) {
			e.Heartbeats[1] = &wire.Heartbeat{Solo: true, Preconfirming: true}
			own.IsSoloChainPreferred = func(_ monotime.Time, peer uint8) bool { return peer == 1 }
		}, gate.Yield},
	} {
		g := New(membership.MustNew(3), 0, timeouts)
		evidence, own := newYieldingState()
		test.change(evidence, &own)
		require.Equal(t, test.expected, g.Evaluate(now, evidence, own), test.name)
		require.Equal(t, test.expected == gate.Yield, g.HasRecentlyYielded(now), test.name)
	}
}

func TestYieldOutlastsALaterVerdict(t *testing.T) {
	g := New(membership.MustNew(3), 0, timeouts)
	evidence, own := newYieldingState()
	g.Evaluate(now, evidence, own)
	g.Evaluate(now+1, &Evidence{}, own)
	g.CountDeadlineSeal()
	require.True(t, g.HasRecentlyYielded(now+timeouts.YieldDuration-1))
	require.False(t, g.HasRecentlyYielded(now+timeouts.YieldDuration))
	expected := [gate.VerdictCount]uint64{gate.Yield: 1, gate.ProceedStaleView: 1, gate.ProceedDeadline: 1}
	require.Equal(t, expected, g.VerdictCounts())
}
