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

// A client's call waits for a leader when a producer delegates the same payment. The origin decides which of the two
// nodes answers without the mark of a repeat, so it must be one that still has a call.
func TestFirstCopyHasTheOriginOfTheOldestRemainingCall(t *testing.T) {
	producerOrigin := wire.Producer(1).NewOrigin(7)
	for name, test := range map[string]struct {
		outageAfterDelegation time.Duration
		expectedOrigin        *chain.Origin
	}{
		"the client's call still waits": {0, nil},
		"the client's call has ended":   {leaderWait / 2, &producerOrigin},
	} {
		network, inbox, now := chainfixture.NewNetwork(1), new(leaderInbox), monotime.Origin
		final := network.Genesis.BuildSeal()
		machine := New(Options{
			Genesis: network.Genesis, ID: wire.Gateway(0), Environment: inbox, Logger: slog.New(slog.DiscardHandler),
			Ledger: network.CloneAccounts(), Final: final, Limits: replica.DefaultLimits,
		})
		advance := func(duration time.Duration, hasLeader bool) {
			for endAt := now + duration; now < endAt; now += scanPeriod {
				if hasLeader {
					answerProbe(machine, now, &wire.Probe{Nonce: uint64(now)}, final)
				}
				machine.Step(now)
			}
		}
		content := network.SignPayment(1, 0, common.Address{1}, 1, nil)
		machine.Submit(now, &chainview.Submission{Payment: content, Goal: chainview.GoalAccepted, Timeout: time.Minute})
		advance(leaderWait*3/4, false)
		delegated := wire.Submission{Raw: content.Raw, FirstOrigin: &producerOrigin}
		machine.HandleMessage(now, getClientAddress(wire.Producer(1)), &wire.Submit{Payments: []wire.Submission{delegated}})
		advance(test.outageAfterDelegation, false)
		advance(2*scanPeriod, true)

		var origins []*chain.Origin
		for _, message := range inbox.messages {
			if submit, isSubmit := message.(*wire.Submit); isSubmit {
				origins = append(origins, submit.Payments[0].FirstOrigin)
			}
		}
		require.Equal(t, []*chain.Origin{test.expectedOrigin}, origins, name)
	}
}
