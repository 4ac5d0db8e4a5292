package gateway

import (
	"log/slog"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// The gateway has installed a snapshot header, which skipped the block with the rejection notice.
func TestLightGatewayEndsAPaymentWhoseRejectionNoticeItLacks(t *testing.T) {
	network, leader, now := chainfixture.NewNetwork(1), getClientAddress(wire.Producer(0)), monotime.Origin
	machine := New(Options{
		Genesis: network.Genesis, ID: wire.Gateway(0), Environment: new(leaderInbox),
		Logger: slog.New(slog.DiscardHandler), Ledger: network.CloneAccounts().CloneWithoutAccounts(),
		Final: network.Genesis.BuildSeal(), Limits: replica.DefaultLimits,
	})
	branch := network.NewBranch()
	open := branch.OpenEpoch(3)
	heartbeat := wire.Heartbeat{Epoch: 3, Live: true, Committed: open.Position()}
	advance := func(duration time.Duration) {
		for endAt := now + duration; now < endAt; now += scanPeriod {
			heartbeat.Counter++
			report := &wire.ProducerReport{Nonce: uint64(now), Confirmed: true, Heartbeat: new(heartbeat)}
			machine.HandleMessage(now, leader, report)
			machine.Step(now)
		}
	}
	appendEntries := func(entries []*chain.Entry) {
		for _, entry := range entries {
			machine.HandleMessage(now, leader, &wire.Append{Entry: entry})
		}
	}
	appendEntries(branch.Entries[1:])
	content := network.SignPayment(1, 1, common.Address{1}, 1, nil)
	machine.Submit(now, &chainview.Submission{Payment: content, Goal: chainview.GoalConfirmed, Timeout: time.Minute})
	advance(5 * scanPeriod)
	p := machine.tracker.byHash[content.Hash]
	require.Equal(t, stageSent, p.stage)
	p.isAccepted = true

	machine.HandleMessage(now, leader, &wire.Refusals{Refusals: []wire.Refusal{{
		Hash: content.Hash, Code: wire.RefusalRejected, Message: "permanently rejected", At: open.Position(),
	}}})
	advance(2 * retryDelay)
	require.Equal(t, stageRetry, p.stage, "a void could still drop the notice")

	entryCount := len(branch.Entries)
	seal := branch.Seal().Position()
	appendEntries(branch.Entries[entryCount:])
	heartbeat.Committed, heartbeat.Final, heartbeat.Sealed = seal, seal, seal
	advance(5 * scanPeriod)
	require.Zero(t, machine.GetStatus(now).TrackedCount)
}
