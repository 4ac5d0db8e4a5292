package gateway

import (
	"cmp"
	"errors"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

func TestResolveStatus(t *testing.T) {
	const barrier, reports, ask, search = StepWaitForBarrier, StepWaitForReports, StepAskProducers, StepSearchHistory
	const unknown, accepted, final, rejected = chainview.StatusUnknown, chainview.StatusAccepted, chainview.StatusFinal, chainview.StatusRejected
	const arrivedAt = monotime.Origin
	forked := HolderEvidence{ForkedAt: arrivedAt}
	failure := errors.New("failure")
	for name, test := range map[string]struct {
		local, expected                           chainview.Status
		evidence                                  HolderEvidence
		isSolo, isHeld, isInHistory               bool
		barrierError, producerError, historyError error
		expectedSteps                             []StatusStep
		expectedError                             error
	}{
		"final needs no step":               {local: final, expected: final},
		"a healthy cluster is not asked":    {local: unknown, expected: unknown, expectedSteps: []StatusStep{barrier, search}},
		"a producer has not reported":       {local: unknown, evidence: HolderEvidence{CoveredAt: arrivedAt - 1}, isHeld: true, expected: accepted, expectedSteps: []StatusStep{barrier, reports, ask, search}},
		"unreachable before the request":    {local: unknown, evidence: HolderEvidence{UnreachableAt: arrivedAt - 1}, isHeld: true, expected: accepted, expectedSteps: []StatusStep{barrier, reports, ask, search}},
		"unreachable after the request":     {local: unknown, evidence: HolderEvidence{UnreachableAt: arrivedAt}, expected: unknown, expectedSteps: []StatusStep{barrier, search}},
		"held on a fork":                    {local: unknown, evidence: forked, isHeld: true, expected: accepted, expectedSteps: []StatusStep{barrier, ask, search}},
		"held outside a solo chain":         {local: unknown, isSolo: true, evidence: forked, isHeld: true, expected: accepted, expectedSteps: []StatusStep{barrier, ask, search}},
		"held, but final in the history":    {local: unknown, evidence: forked, isHeld: true, isInHistory: true, expected: final, expectedSteps: []StatusStep{barrier, ask, search}},
		"not held needs a second barrier":   {local: unknown, evidence: forked, expected: unknown, expectedSteps: []StatusStep{barrier, ask, barrier, search}},
		"a producer in reach fails":         {local: unknown, evidence: forked, producerError: failure, expectedError: failure, expectedSteps: []StatusStep{barrier, ask, search}},
		"a stale view":                      {local: accepted, barrierError: failure, expectedError: failure, expectedSteps: []StatusStep{barrier}},
		"the history fails":                 {local: accepted, historyError: failure, expectedError: failure, expectedSteps: []StatusStep{barrier, search}},
		"rejected for its own nonce":        {local: rejected, isInHistory: true, expected: final, expectedSteps: []StatusStep{search}},
		"known despite a pruned history":    {local: accepted, historyError: chainview.ErrPaymentMaybePruned, expected: accepted, expectedSteps: []StatusStep{barrier, search}},
		"not unknown with a pruned history": {local: unknown, historyError: chainview.ErrPaymentMaybePruned, expectedError: chainview.ErrPaymentMaybePruned, expectedSteps: []StatusStep{barrier, search}},
	} {
		t.Run(name, func(t *testing.T) {
			local := LocalStatus{Record: chainview.PaymentRecord{Status: test.local, Reason: "nonce too low"}, IsComplete: test.local == rejected, UnindexedHeight: 5}
			covered := HolderEvidence{CoveredAt: arrivedAt}
			local.Proofs.Holders = [chain.ProducerCount]HolderEvidence{covered, cmp.Or(test.evidence, covered), covered}
			if !test.isSolo {
				local.Proofs.FinalBarrier = math.MaxInt64
			}
			query := StatusQuery{BarrierAt: arrivedAt, Local: local}
			var steps []StatusStep
			step, record, err := ResolveStatus(&query)
			for ; step != StepDone && len(steps) <= len(test.expectedSteps); step, record, err = ResolveStatus(&query) {
				switch steps = append(steps, step); {
				case step == barrier:
					query.RecordBarrier(local, test.barrierError)
				case step == reports:
					query.RecordReports(local)
				case step == ask:
					query.RecordProducers(arrivedAt+1, test.isHeld, test.producerError)
				case test.isInHistory:
					query.RecordHistory(&chainview.PaymentRecord{Status: final, Slot: chain.Slot{Block: 3}}, nil)
				default:
					query.RecordHistory(nil, test.historyError)
				}
			}
			require.Equal(t, test.expectedSteps, steps)
			if require.ErrorIs(t, err, test.expectedError); err == nil {
				require.Equal(t, test.expected, record.Status)
			}
		})
	}
}
