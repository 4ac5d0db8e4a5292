package gatewayloop

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestOnlyAFreshPreconfirmationInAnOpenBlockNeedsNoBarrier(t *testing.T) {
	const nextSealAt = monotime.Time(1000)
	network := chainfixture.NewNetwork(1)
	branch := network.NewBranch()
	branch.OpenQuorumEpoch()
	open := branch.BuildView(branch.Seal())
	branch.OpenSoloEpoch()
	sealed := branch.BuildView(branch.Seal())
	for name, test := range map[string]struct {
		status                  chainview.Status
		view                    *chainview.View
		arrivedAt               monotime.Time
		hasQuorum, needsBarrier bool
	}{
		"fresh":                {chainview.StatusPreconfirmed, open, nextSealAt - 1, true, false},
		"the seal is due":      {chainview.StatusPreconfirmed, open, nextSealAt, true, true},
		"a seal is not final":  {chainview.StatusPreconfirmed, sealed, nextSealAt - 1, true, true},
		"no quorum":            {chainview.StatusPreconfirmed, open, nextSealAt - 1, false, true},
		"the log is not fresh": {chainview.StatusAccepted, open, nextSealAt - 1, true, true},
		"void":                 {chainview.StatusVoid, open, nextSealAt - 1, true, true},
		"unknown":              {chainview.StatusUnknown, open, nextSealAt - 1, true, true},
	} {
		b := newUnstartedBackend(network)
		b.follower.View.Publish(test.view)
		query := gateway.StatusQuery{BarrierAt: test.arrivedAt, Local: gateway.LocalStatus{
			Record: chainview.PaymentRecord{Status: test.status, HasQuorum: test.hasQuorum},
			Proofs: gateway.Proofs{NextSealAt: nextSealAt},
		}}
		require.Equal(t, test.needsBarrier, !b.isPreconfirmedInOpenBlock(&query), name)
	}
}
