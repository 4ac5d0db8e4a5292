package gatewayloop

import (
	"context"
	"log/slog"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/node/eventloop"
	"github.com/zamora-pay/zanzibar/internal/node/shell"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// newUnstartedBackend returns the backend of a follower without a machine, whose view and proofs the test publishes.
// freshViewTimeout is that of the default genesis.
const freshViewTimeout = 500 * time.Millisecond

func newUnstartedBackend(network *chainfixture.Network) *backend {
	p := &shell.Process{Clock: eventloop.NewClock(), Logger: slog.New(slog.DiscardHandler)}
	p.Node = &config.Node{Genesis: network.Genesis}
	f := New(p)
	return &backend{follower: f, barriers: newProbePacer(f, &f.barrierAt)}
}

// A gateway's links stall just before a seal is due. ethers reads the height beside each send, and reports a refusal of either.
func TestHeightThatAStopCancelsBesideASendHasAnUnknownOutcome(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	synctest.Test(t, func(t *testing.T) {
		b := newUnstartedBackend(network)
		until := b.follower.Clock.Now() + 250*time.Millisecond
		b.follower.proofs.Publish(gateway.Proofs{FinalUntil: until, ForwardingUntil: until, RecentUntil: until + chainview.BriefOutageDuration})
		b.Submit()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := b.WaitForView(ctx, chainview.Consistency{AllowsNoQuorum: true})
		require.ErrorIs(t, err, chainview.ErrOutcomeUnknown)
	})
}

func TestHeightIsRefusedOnlyIfTheSendBesideItIs(t *testing.T) {
	for name, test := range map[string]struct {
		// stallAge is the time since the last answer of the leader, and healDelay the time until the next one.
		stallAge, healDelay time.Duration
		hasSend             bool
		expectedError       error
		maxDuration         time.Duration
	}{
		"no send":                            {healDelay: time.Hour, expectedError: chainview.ErrUnavailable, maxDuration: freshViewTimeout},
		"forwarded before a brief stall":     {hasSend: true, healDelay: 1200 * time.Millisecond, maxDuration: 1200 * time.Millisecond},
		"forwarded before a lasting cut":     {hasSend: true, healDelay: time.Hour, expectedError: chainview.ErrOutcomeUnknown, maxDuration: 4 * time.Second},
		"refused during a lasting cut":       {hasSend: true, stallAge: time.Minute, healDelay: time.Hour, expectedError: chainview.ErrUnavailable, maxDuration: 750 * time.Millisecond},
		"forwarded as the cut heals at last": {hasSend: true, stallAge: time.Minute, healDelay: 600 * time.Millisecond, maxDuration: 600 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			network := chainfixture.NewNetwork(1)
			synctest.Test(t, func(t *testing.T) {
				b := newUnstartedBackend(network)
				f := b.follower
				publishAnswer := func(age time.Duration) {
					answeredAt := f.Clock.Now() - age
					until := answeredAt + 250*time.Millisecond
					f.proofs.Publish(gateway.Proofs{
						FinalUntil: until, ProvisionalUntil: until, ForwardingUntil: until, RecentUntil: until + chainview.BriefOutageDuration, FinalBarrier: answeredAt - 1,
					})
				}
				publishAnswer(test.stallAge)
				defer time.AfterFunc(test.healDelay, func() { publishAnswer(0) }).Stop()
				if test.hasSend {
					b.Submit()
				}
				startedAt := time.Now()
				_, err := b.WaitForView(t.Context(), chainview.Consistency{AllowsNoQuorum: true})
				require.ErrorIs(t, err, test.expectedError)
				require.LessOrEqual(t, time.Since(startedAt), test.maxDuration)
			})
		})
	}
}

// A leader's answer renews ForwardingUntil at once, and the other proofs only when the view has caught up.
func TestHeightWaitsForTheCatchUpAfterACut(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	branch := network.NewBranch()
	branch.OpenEpoch(3)
	current := branch.BuildView(branch.Seal())
	synctest.Test(t, func(t *testing.T) {
		b := newUnstartedBackend(network)
		f := b.follower
		defer time.AfterFunc(100*time.Millisecond, func() { f.proofs.Publish(gateway.Proofs{ForwardingUntil: math.MaxInt64}) }).Stop()
		defer time.AfterFunc(time.Second, func() {
			f.View.Publish(current)
			f.proofs.Publish(gateway.Proofs{FinalUntil: math.MaxInt64, ProvisionalUntil: math.MaxInt64, FinalBarrier: f.Clock.Now()})
		}).Stop()
		b.Submit()
		view, err := b.WaitForView(t.Context(), chainview.Consistency{AllowsNoQuorum: true})
		require.NoError(t, err)
		require.True(t, view == current, "the read got the view from before the cut")
	})
}

// A seal was due between the start of the cut and the read, so another gateway may have reported a greater height.
func TestHeightAtTheStartOfALastingCutIsNotStale(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	synctest.Test(t, func(t *testing.T) {
		b := newUnstartedBackend(network)
		cutAt := b.follower.Clock.Now() - 200*time.Millisecond
		until := cutAt + 250*time.Millisecond
		b.follower.proofs.Publish(gateway.Proofs{
			FinalUntil: until, ProvisionalUntil: until, ForwardingUntil: until, RecentUntil: until + chainview.BriefOutageDuration, NextSealAt: cutAt + 50*time.Millisecond,
		})
		time.Sleep(100 * time.Millisecond)
		b.Submit()
		_, err := b.WaitForView(t.Context(), chainview.Consistency{AllowsNoQuorum: true})
		require.ErrorIs(t, err, chainview.ErrOutcomeUnknown)
		require.NotErrorIs(t, err, chainview.ErrUnavailable)
	})
}

// Neither gateway has a fresh view. One is far from the leader, and the other is cut off before a seal is due.
func TestHeightBesideASendIsServedIfItCoversTheArrival(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	for _, proofs := range []gateway.Proofs{{FinalBarrier: math.MaxInt64}, {NextSealAt: math.MaxInt64}} {
		synctest.Test(t, func(t *testing.T) {
			b := newUnstartedBackend(network)
			proofs.ForwardingUntil = b.follower.Clock.Now()
			b.follower.proofs.Publish(proofs)
			b.Submit()
			_, err := b.WaitForView(t.Context(), chainview.Consistency{AllowsNoQuorum: true})
			require.NoError(t, err)
		})
	}
}

// Another gateway may already have heard that the seal is final.
func TestFinalHeadNeedsABarrierWhileASealIsProvisional(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	b, branch := newUnstartedBackend(network), network.NewBranch()
	b.follower.proofs.Publish(gateway.Proofs{FinalUntil: math.MaxInt64, ProvisionalUntil: math.MaxInt64, NextSealAt: math.MaxInt64})
	readAtOnce := func(consistency chainview.Consistency) error {
		_, err := b.WaitForView(&chainview.Request{Context: t.Context(), ArrivalTime: time.Now(), WaitLimit: chainview.WaitNever}, consistency)
		return err
	}
	require.NoError(t, readAtOnce(chainview.Consistency{}))
	branch.OpenSoloEpoch()
	b.follower.View.Publish(branch.BuildView(branch.Seal()))
	require.ErrorIs(t, readAtOnce(chainview.Consistency{}), chainview.ErrWouldWait)
	require.NoError(t, readAtOnce(chainview.Consistency{Provisional: true}))
}

func TestSoloNodeThatLacksFinalBlocksServesNoOlderHead(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	for name, test := range map[string]struct {
		storedFinalHeight uint64
		isViewBehind      bool
		expectedError     error
	}{
		"current":                       {},
		"restarted from an older state": {storedFinalHeight: 32, expectedError: chainview.ErrUnavailable},
		"catching up":                   {isViewBehind: true, expectedError: chainview.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newUnstartedBackend(network)
				b.follower.StoredFinalHeight = test.storedFinalHeight
				b.follower.View.Publish(&chainview.View{Final: network.Genesis.BuildSeal()})
				b.follower.proofs.Publish(gateway.Proofs{ProvisionalUntil: math.MaxInt64, ProvisionalBarrier: math.MaxInt64, NextSealAt: math.MaxInt64, IsViewBehind: test.isViewBehind})
				for _, consistency := range []chainview.Consistency{{AllowsNoQuorum: true}, {Provisional: true, Barrier: true, RefusesOldView: true}, {Provisional: true, RefusesOldView: true}} {
					_, err := b.WaitForView(t.Context(), consistency)
					require.ErrorIs(t, err, test.expectedError, "%+v", consistency)
				}
				_, err := b.WaitForView(t.Context(), chainview.Consistency{Provisional: true, AllowsNoQuorum: true})
				require.NoError(t, err, "solo blocks stay visible")
				_, err = b.WaitForView(t.Context(), chainview.Consistency{Provisional: true, Barrier: true})
				require.NoError(t, err, "void marks stay visible")
				for status, isRefused := range map[chainview.Status]bool{chainview.StatusAccepted: test.storedFinalHeight > 0, chainview.StatusFinal: false} {
					require.Equal(t, isRefused, b.checkRecordIsCurrent(&chainview.PaymentRecord{Status: status}) != nil, status)
				}
			})
		})
	}
}

// The view ends at the genesis, so the payment may be in one of the final blocks that the entry store names.
func TestSoloNodeThatRestartedFromAnOlderStateDeniesNoPayment(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	for storedFinalHeight, expectedError := range map[uint64]error{0: nil, 32: chainview.ErrUnavailable} {
		b := newUnstartedBackend(network)
		f := b.follower
		f.Machine = gateway.New(gateway.Options{
			Genesis: f.Genesis, ID: wire.Producer(0), Logger: f.Logger, Ledger: network.CloneAccounts(), Final: f.Genesis.BuildSeal(), Limits: replica.DefaultLimits,
		})
		f.StoredFinalHeight = storedFinalHeight
		f.isRunning.Store(true)
		f.proofs.Publish(gateway.Proofs{ProvisionalUntil: math.MaxInt64, ProvisionalBarrier: math.MaxInt64})
		_, err := b.GetPayment(&chainview.Request{Context: t.Context(), ArrivalTime: time.Now(), Detail: chainview.DetailPosition}, common.Hash{1})
		require.ErrorIs(t, err, expectedError, "stored final height %d", storedFinalHeight)
	}
}

// Each answer of the leader arrives after its proof has expired.
func TestHandoverDuringTheWaitForABarrierRefusesNoRead(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	for name, test := range map[string]struct {
		isHandover       bool
		expectedError    error
		expectedDuration time.Duration
	}{
		"handover": {true, nil, 700 * time.Millisecond},
		"cut":      {false, chainview.ErrUnavailable, freshViewTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newUnstartedBackend(network)
				f, startedAt := b.follower, time.Now()
				proofs := gateway.Proofs{FinalUntil: f.Clock.Now() + 250*time.Millisecond, ForwardingUntil: f.Clock.Now() + 250*time.Millisecond}
				if test.isHandover {
					proofs.ForwardingUntil = f.Clock.Now() + freshViewTimeout - 20*time.Millisecond
					defer time.AfterFunc(test.expectedDuration, func() {
						f.proofs.Publish(gateway.Proofs{FinalUntil: f.Clock.Now() + 250*time.Millisecond, FinalBarrier: f.Clock.Now()})
					}).Stop()
				}
				f.proofs.Publish(proofs)
				_, err := b.WaitForView(t.Context(), chainview.Consistency{})
				require.ErrorIs(t, err, test.expectedError)
				require.Equal(t, test.expectedDuration, time.Since(startedAt))
			})
		})
	}
}

func TestLateBarrierServesOnlyAReadThatAllowsIt(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	for name, test := range map[string]struct {
		roundTrip                     time.Duration
		allowsLateBarrier, isAnswered bool
		expectedError                 error
	}{
		"300 ms":                       {300 * time.Millisecond, true, true, nil},
		"900 ms":                       {900 * time.Millisecond, true, true, nil},
		"another read":                 {300 * time.Millisecond, false, true, chainview.ErrUnavailable},
		"only earlier probes answered": {300 * time.Millisecond, true, false, chainview.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newUnstartedBackend(network)
				f := b.follower
				publishAnswer := func() {
					sentAt := f.Clock.Now() - test.roundTrip
					f.proofs.Publish(gateway.Proofs{ProvisionalBarrier: sentAt, FollowingUntil: f.Clock.Now() + 250*time.Millisecond})
				}
				if publishAnswer(); test.isAnswered {
					defer time.AfterFunc(test.roundTrip, publishAnswer).Stop()
				}
				_, err := b.WaitForView(t.Context(), chainview.Consistency{Provisional: true, Barrier: true, AllowsLateBarrier: test.allowsLateBarrier})
				require.ErrorIs(t, err, test.expectedError)
			})
		})
	}
}
