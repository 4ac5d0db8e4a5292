package gateway

import (
	"log/slog"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// The rejection became final since the last scan, so the gateway still tracks the payment as accepted.
func TestRejectedPaymentIsNotAcceptedAgain(t *testing.T) {
	genesis, content := chain.NewDefaultGenesis(), &chain.Payment{Raw: []byte{0}, Hash: common.Hash{1}}
	genesis.ProducerKeys = make([]chain.PublicKey, membership.DefaultSize)
	state := ledger.New(genesis)
	state.ApplyNotice(chain.Notice{Hash: content.Hash, Rejection: "nonce too low"})
	machine := New(Options{
		Genesis: genesis, ID: wire.Gateway(0), Environment: new(leaderInbox), Logger: slog.New(slog.DiscardHandler), Ledger: state, Final: genesis.BuildSeal(),
	})
	machine.Submit(monotime.Origin, &chainview.Submission{Payment: content, Goal: chainview.GoalAccepted, Timeout: time.Second})
	tracked := machine.tracker.byHash[content.Hash]
	tracked.isAccepted, tracked.wasStored = true, true
	machine.Step(monotime.Origin)
	completions := machine.TakeCompletions()
	require.Len(t, completions, 1)
	require.EqualError(t, completions[0].Error, "nonce too low")
}
