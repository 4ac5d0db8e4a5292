package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// Each copy costs a signature check, so copies of parked payments sustain the overload that causes them.
func TestOverloadResendsNoPaymentThatIsReportedAsParked(t *testing.T) {
	const reportedAt = monotime.Origin + 100*time.Millisecond
	for name, applyTrigger := range map[string]func(*Machine, *payment){
		"the route of its signature check is slow": func(m *Machine, p *payment) { m.router.resendPayments(p.checker) },
		"a second copy is shed": func(m *Machine, p *payment) {
			p.unansweredCount++
			m.tracker.handleRefusal(reportedAt, &wire.Refusal{Hash: p.Hash, AttemptID: p.getAttemptID(), Code: wire.RefusalUnavailable})
		},
	} {
		machine, content := newGateway(chainfixture.NewNetwork(1)), &chain.Payment{Raw: []byte{1}}
		payments := machine.tracker
		payments.addCall(monotime.Origin, nil, &chainview.Submission{Payment: content, Timeout: time.Minute})
		p := payments.byHash[content.Hash]
		p.unansweredCount, p.forwardedAt, p.checker = 1, monotime.Origin, wire.Producer(1)
		payments.setStage(monotime.Origin, p, stageSent)
		payments.handleDequeued(reportedAt, p.Hash)
		payments.runTimers(reportedAt, p)
		require.Equal(t, stageSent, p.stage, name)

		applyTrigger(machine, p)
		payments.runTimers(reportedAt+2*retryDelay, p)
		knownbug.ExpectFailure(t, "security-14", func() error {
			if p.stage == stageQueued {
				return fmt.Errorf("a parked payment is queued again when %s", name)
			}
			return nil
		})
	}
}
