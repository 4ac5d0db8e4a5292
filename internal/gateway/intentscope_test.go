package gateway

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// ResolveStatus is a function of the LocalStatus, so equal ones take the same steps, and are answered in the same order.
func TestHiddenIntentIDHasTheLocalStatusOfAnAbsentHash(t *testing.T) {
	g := newOrderTest()
	sender, intentID, raw := allocation.DeriveDevnetAddress(2), common.Hash{7}, []byte{0x7f, 1}
	hash, fork := chain.ComputeKeccak(raw), g.branch.Fork(g.committed)
	check := func() {
		t.Helper()
		for _, senders := range [][]common.Address{nil, {{9}}} {
			scope := chainview.IntentScope{IsRestricted: true, Senders: senders}
			absent := g.GetLocalStatusInScope(g.now, common.Hash{8}, scope)
			require.Equal(t, absent, g.GetLocalStatusInScope(g.now, intentID, scope))
			require.Equal(t, chainview.StatusAccepted, g.GetLocalStatusInScope(g.now, hash, scope).Record.Status)
		}
		ofSender := chainview.IntentScope{IsRestricted: true, Senders: []common.Address{sender}}
		require.Equal(t, chainview.StatusAccepted, g.GetLocalStatusInScope(g.now, intentID, ofSender).Record.Status)
	}
	g.sequence(&chain.Payment{
		Raw: raw, Hash: hash, Sender: sender, Effects: &effects.Effects{Sender: sender, FeePayer: sender, IntentID: intentID},
	})
	check()

	// A displaced payment has a status, but no payment in its record.
	fork.OpenSoloEpoch()
	fork.OpenQuorumEpoch()
	g.finalizeFork(fork)
	require.True(t, g.replica.WasAccepted(hash))
	requireHidden := func() {
		require.Equal(t, g.GetLocalStatus(g.now, common.Hash{8}),
			g.GetLocalStatusInScope(g.now, intentID, chainview.IntentScope{IsRestricted: true}))
	}
	requireHidden()
	require.Equal(t, g.GetLocalStatus(g.now, hash), g.GetLocalStatus(g.now, intentID))

	fork.AddNotices(chain.Notice{Hash: hash, Rejection: "account is frozen", Sender: sender, IntentID: intentID})
	g.finalizeFork(fork)
	requireHidden()
	require.Equal(t, chainview.StatusRejected, g.GetLocalStatus(g.now, intentID).Record.Status)
	require.Equal(t, g.GetLocalStatus(g.now, hash), g.GetLocalStatus(g.now, intentID))

	// This node has never held the payment.
	g = newOrderTest()
	g.finalizeFork(fork)
	requireHidden()
	require.Equal(t, chainview.StatusRejected, g.GetLocalStatus(g.now, intentID).Record.Status)
}

// finalizeFork seals fork, which continues an entry before g.committed, and reports it as committed.
func (g *orderTest) finalizeFork(fork *chainfixture.Branch) {
	fork.Seal()
	for _, entry := range fork.Entries[g.committed.Sequence:] {
		g.deliver(&wire.Append{Entry: entry})
	}
	g.HandleMessage(g.now, getClientAddress(wire.Producer(fork.Head().Producer)), &wire.ProducerReport{
		Nonce: uint64(g.now), Confirmed: true, Heartbeat: &wire.Heartbeat{
			Counter: uint64(g.now), Epoch: fork.Head().Epoch, Live: true, Committed: fork.Head().Position(),
		},
	})
	g.Step(g.now)
}
