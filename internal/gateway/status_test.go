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
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func TestResolveStatus(t *testing.T) {
	const barrier, quorum, reports, ask, search = StepWaitForBarrier, StepWaitForQuorum, StepWaitForReports, StepAskProducers, StepSearchHistory
	const unknown, accepted, final, rejected = chainview.StatusUnknown, chainview.StatusAccepted, chainview.StatusFinal, chainview.StatusRejected
	const arrivedAt = monotime.Origin
	type evidence = [membership.IndexLimit]HolderEvidence
	type answers = map[uint16]chainview.HolderAnswer
	covered, forked, silent := HolderEvidence{CoveredAt: arrivedAt}, HolderEvidence{ForkedAt: arrivedAt}, HolderEvidence{CoveredAt: arrivedAt - 1}
	wiped := HolderEvidence{CoveredAt: arrivedAt, MayLackBatches: true}
	yes, no := chainview.HolderAnswer{Payment: new(chain.Payment)}, chainview.HolderAnswer{}
	failure := errors.New("failure")
	// A query of the producers that leaves the status open needs a second barrier.
	inconclusive := []StatusStep{barrier, reports, ask, barrier, search}
	for name, test := range map[string]struct {
		local, expected                     chainview.Status
		detail                              chainview.Detail
		evidence                            evidence
		answers                             answers
		isSolo, isInHistory, expectsContent bool
		barrierError, historyError          error
		expectedSteps                       []StatusStep
		expectedError                       error
	}{
		"final needs no step":                {local: final, expected: final},
		"a healthy cluster is not asked":     {local: unknown, expected: unknown, expectedSteps: []StatusStep{barrier, search}},
		"one producer is silent":             {local: unknown, evidence: evidence{covered, silent, covered}, expected: unknown, expectedSteps: []StatusStep{barrier, search}},
		"two producers are silent":           {local: unknown, evidence: evidence{covered, silent, silent}, expectedError: errUndecided, expectedSteps: inconclusive},
		"one of them answers":                {local: unknown, evidence: evidence{covered, silent, silent}, answers: answers{2: no}, expected: unknown, expectedSteps: inconclusive},
		"a wiped disk denies nothing":        {local: unknown, evidence: evidence{covered, silent, wiped}, expectedError: errUndecided, expectedSteps: inconclusive},
		"nor does its answer":                {local: unknown, evidence: evidence{covered, silent, forked}, answers: answers{2: {MayLackBatches: true}}, expectedError: errUndecided, expectedSteps: inconclusive},
		"one holder and a silent producer":   {local: unknown, evidence: evidence{covered, silent, forked}, answers: answers{2: yes}, expectedError: errUndecided, expectedSteps: inconclusive},
		"held on one fork":                   {local: unknown, evidence: evidence{covered, forked, covered}, answers: answers{1: yes}, expectedError: errUndecided, expectedSteps: []StatusStep{barrier, ask, barrier, search}},
		"a fork that does not answer":        {local: unknown, evidence: evidence{covered, forked, covered}, expectedError: errUndecided, expectedSteps: []StatusStep{barrier, ask, barrier, search}},
		"a producer that died with a fork":   {local: unknown, evidence: evidence{covered, {ForkedAt: arrivedAt - recentForkAge}, covered}, expected: unknown, expectedSteps: []StatusStep{barrier, search}},
		"held on two disks":                  {local: unknown, evidence: evidence{covered, forked, forked}, answers: answers{1: yes, 2: yes}, expected: accepted, expectsContent: true, expectedSteps: []StatusStep{barrier, ask, search}},
		"held, but final in the history":     {local: unknown, evidence: evidence{covered, forked, forked}, answers: answers{1: yes, 2: yes}, isInHistory: true, expected: final, expectedSteps: []StatusStep{barrier, ask, search}},
		"held outside a solo chain":          {local: unknown, isSolo: true, evidence: evidence{covered, forked, forked}, answers: answers{1: yes, 2: yes}, expected: accepted, expectsContent: true, expectedSteps: []StatusStep{barrier, quorum, ask, search}},
		"not unknown without a quorum":       {local: unknown, isSolo: true, expectedError: failure, expectedSteps: []StatusStep{barrier, quorum, search}},
		"a position needs no producer":       {local: unknown, detail: chainview.DetailPosition, evidence: evidence{silent, silent, forked}, expected: unknown, expectedSteps: []StatusStep{barrier, search}},
		"one holder has the content":         {local: unknown, detail: chainview.DetailContent, evidence: evidence{covered, silent, forked}, answers: answers{2: yes}, expected: unknown, expectsContent: true, expectedSteps: []StatusStep{barrier, reports, ask, search}},
		"the content of an accepted one":     {local: accepted, detail: chainview.DetailContent, evidence: evidence{covered, forked, forked}, answers: answers{2: yes}, expected: accepted, expectsContent: true, expectedSteps: []StatusStep{barrier, ask, search}},
		"accepted is never without content":  {local: accepted, detail: chainview.DetailContent, evidence: evidence{covered, silent, silent}, expectedError: errContentUnavailable, expectedSteps: inconclusive},
		"nor is a void one without a quorum": {local: chainview.StatusVoid, isSolo: true, detail: chainview.DetailContent, evidence: evidence{covered, silent, silent}, expectedError: errUndecided, expectedSteps: inconclusive},
		"a stale view":                       {local: accepted, barrierError: failure, expectedError: failure, expectedSteps: []StatusStep{barrier}},
		"the history fails":                  {local: accepted, historyError: failure, expectedError: failure, expectedSteps: []StatusStep{barrier, search}},
		"rejected for its own nonce":         {local: rejected, isInHistory: true, expected: final, expectedSteps: []StatusStep{search}},
		"known despite a pruned history":     {local: accepted, historyError: chainview.ErrPaymentMaybePruned, expected: accepted, expectedSteps: []StatusStep{barrier, search}},
		"not unknown with a pruned history":  {local: unknown, historyError: chainview.ErrPaymentMaybePruned, expectedError: chainview.ErrPaymentMaybePruned, expectedSteps: []StatusStep{barrier, search}},
		"no null with a pruned history":      {local: unknown, detail: chainview.DetailPosition, historyError: chainview.ErrPaymentMaybePruned, expectedError: chainview.ErrPaymentMaybePruned, expectedSteps: []StatusStep{barrier, search}},
	} {
		t.Run(name, func(t *testing.T) {
			local := LocalStatus{
				Record: chainview.PaymentRecord{Status: test.local, Reason: "nonce too low"}, IsComplete: test.local == rejected, UnindexedHeight: 5, view: new(chainview.View),
			}
			local.Proofs.Members = membership.MustNew(3)
			local.Proofs.Holders = cmp.Or(test.evidence, evidence{covered, covered, covered})
			if !test.isSolo {
				local.Proofs.FinalBarrier = math.MaxInt64
			}
			query := StatusQuery{BarrierAt: arrivedAt, Local: local, Detail: test.detail}
			var steps []StatusStep
			step, record, err := ResolveStatus(&query)
			for ; step != StepDone && len(steps) <= len(test.expectedSteps); step, record, err = ResolveStatus(&query) {
				switch steps = append(steps, step); {
				case step == barrier:
					query.RecordBarrier(local, test.barrierError)
				case step == quorum:
					query.RecordQuorum(local, failure)
				case step == reports:
					query.RecordReports(local)
				case step == ask:
					for _, holder := range query.ListHolders() {
						if answer, hasAnswer := test.answers[holder.Index]; hasAnswer {
							query.RecordHolder(holder, answer)
						}
					}
					query.RecordProducers(arrivedAt + 1)
				case test.isInHistory:
					query.RecordHistory(&chainview.PaymentRecord{Status: final, Slot: chain.Slot{Block: 3}}, nil)
				default:
					query.RecordHistory(nil, test.historyError)
				}
			}
			require.Equal(t, test.expectedSteps, steps)
			if require.ErrorIs(t, err, test.expectedError); err == nil {
				require.Equal(t, test.expected, record.Status)
				require.Equal(t, test.expectsContent, record.Unplaced != nil)
			}
		})
	}
}

func TestThreeOfFiveProducersDecideAcceptedAndUnknown(t *testing.T) {
	const undecided = chainview.Status("undecided")
	// One letter per producer: h holds the payment, d denies it, m may lack batches, - is silent.
	for answers, expected := range map[string]chainview.Status{
		"hhh--": chainview.StatusAccepted,
		"hh---": undecided,
		"hhddd": undecided,
		"ddd--": chainview.StatusUnknown,
		"dd---": undecided,
		"ddmm-": undecided,
	} {
		local := LocalStatus{IsComplete: true, Record: chainview.PaymentRecord{Status: chainview.StatusUnknown}}
		local.Proofs.Members = membership.MustNew(5)
		local.Proofs.FinalBarrier = 1
		query := &StatusQuery{Detail: chainview.DetailStatus, BarrierAt: 1}
		query.RecordReports(local)
		for producer, letter := range answers {
			answer := chainview.HolderAnswer{MayLackBatches: letter == 'm'}
			if letter == 'h' {
				answer.Payment = new(chain.Payment)
			}
			if letter != '-' {
				query.RecordHolder(wire.Producer(uint8(producer)), answer)
			}
		}
		query.RecordProducers(1)
		query.RecordBarrier(local, nil)
		step, record, err := ResolveStatus(query)
		if errors.Is(err, errUndecided) {
			record.Status = undecided
		}
		if step != StepDone || record.Status != expected || (err != nil) != (expected == undecided) {
			t.Errorf("%s: step %d, status %s, error %v, expected %s", answers, step, record.Status, err, expected)
		}
	}
}
