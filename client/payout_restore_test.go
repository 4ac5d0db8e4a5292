package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
)

// backUpChain returns a function that puts the chain back as it is now.
func (p *payroll) backUpChain() (restore func()) {
	backup := p.cluster.clone(p.t)
	return func() { p.cluster, p.url = backup, backup.startGateway(p.t, nil) }
}

func (p *payroll) requireRefusedAsOutdated() {
	p.t.Helper()
	_, err := p.run(newContext(p.t))
	for _, payout := range p.payouts {
		require.LessOrEqual(p.t, p.getReceivedAmount(payout), payout.Value.Uint64(), payout.ID)
	}
	require.ErrorIs(p.t, err, client.ErrJournalOutdated)
}

func TestRowThatAnOlderCopyPaidAfterARestoreIsNotPaidAgain(t *testing.T) {
	for _, isFinished := range []bool{false, true} {
		p := newPayroll(t, 1)
		p.finishAndRequirePaidOnce()
		useOlderCopy, restoreChain := p.copyJournal(), p.backUpChain()
		// The newer copy has the third payout at nonce 2, and the older one pays it at nonce 1.
		p.addPayout()
		p.finishAndRequirePaidOnce()
		p.addPayout()
		if isFinished {
			p.finishAndRequirePaidOnce()
		} else {
			p.runUntilRequest(0)
		}
		useNewerCopy := p.copyJournal()
		restoreChain()
		useOlderCopy()
		p.finishAndRequirePaidOnce()
		useNewerCopy()
		p.requireRefusedAsOutdated()
	}
}

func TestRunContinuesOnceThePaymentsThatARestoreLostAreSentAgain(t *testing.T) {
	p := newPayroll(t, 2)
	restoreChain := p.backUpChain()
	p.finishAndRequirePaidOnce()
	p.addPayout()
	p.finishAndRequirePaidOnce()
	lost := p.cluster.executed
	restoreChain()
	p.addPayout()
	for _, executed := range lost {
		_, err := p.run(newContext(t))
		require.ErrorIs(t, err, client.ErrChainReplaced)
		require.NoError(t, p.cluster.execute(executed.payment))
	}
	p.finishAndRequirePaidOnce()
}

// The run that sent the payments was killed before it could mark them as paid.
func TestRunAfterPruningReportsWhatAKilledRunHasPaid(t *testing.T) {
	p := newPayroll(t, 3)
	p.runUntilRequest(0)
	useKilledJournal := p.copyJournal()
	p.finishAndRequirePaidOnce()
	p.payFromAnotherProgram(1)
	p.cluster.prunedCount, p.cluster.hasPrunedHeaders = 4, true
	useKilledJournal()
	p.addPayout()
	p.finishAndRequirePaidOnce()
}

func TestPayoutThatARestoreLostIsNotReportedAsPaidAfterPruning(t *testing.T) {
	p := newPayroll(t, 1)
	p.finishAndRequirePaidOnce()
	restoreChain := p.backUpChain()
	p.addPayout()
	p.finishAndRequirePaidOnce()
	restoreChain()
	p.cluster.prunedCount, p.cluster.hasPrunedHeaders = 1, true
	results, err := p.run(newContext(t))
	require.ErrorIs(t, err, client.ErrChainReplaced)
	require.Nil(t, results)
}
