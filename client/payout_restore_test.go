package client_test

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

// backUpChain returns a function that puts the chain back as it is now.
func (p *payroll) backUpChain() (restore func()) {
	backup := p.cluster.clone(p.t)
	return func() { p.cluster, p.url = backup, backup.startGateway(p.t, nil) }
}

// downgradeJournal rewrites the journal in an earlier version, without the fields that are named.
func (p *payroll) downgradeJournal(version int, fieldNames ...string) {
	var envelope struct{ Contents map[string]json.RawMessage }
	encoded, err := os.ReadFile(p.journalPath)
	require.NoError(p.t, err)
	require.NoError(p.t, json.Unmarshal(encoded, &envelope))
	for _, name := range fieldNames {
		delete(envelope.Contents, name)
	}
	contents, err := json.Marshal(envelope.Contents)
	require.NoError(p.t, err)
	encoded, err = json.Marshal(map[string]any{"version": version, "checksum": common.Hash(sha256.Sum256(contents)), "contents": json.RawMessage(contents)})
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(p.journalPath, encoded, 0o600))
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
	for name, runNewerCopy := range map[string]func(*payroll){
		"interrupted": func(p *payroll) { p.runUntilRequest(0) },
		"finished":    func(p *payroll) { p.finishAndRequirePaidOnce() },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPayroll(t, 1)
			p.finishAndRequirePaidOnce()
			useOlderCopy, restoreChain := p.copyJournal(), p.backUpChain()
			p.payFromAnotherProgram(1)
			p.addPayout()
			runNewerCopy(p)
			useNewerCopy := p.copyJournal()
			restoreChain()
			useOlderCopy()
			p.finishAndRequirePaidOnce()
			useNewerCopy()
			p.requireRefusedAsOutdated()
		})
	}
}

func TestReplacedPaymentsThatARestoreRevivesAreNotPaidAgain(t *testing.T) {
	for _, version := range []int{2, 3} {
		p := newPayroll(t, 3)
		p.runUntilRequest(0)
		useOlderCopy, restoreChain := p.copyJournal(), p.backUpChain()
		p.payFromAnotherProgram(3)
		p.runUntilRequest(0)
		if version == 2 {
			p.downgradeJournal(version, "firstNonce", "accountedBlock")
		}
		useNewerCopy := p.copyJournal()
		restoreChain()
		useOlderCopy()
		p.finishAndRequirePaidOnce()
		useNewerCopy()
		p.requireRefusedAsOutdated()
	}
}

func TestJournalOfAnEarlierVersionFindsANewPaymentBelowItsReplacement(t *testing.T) {
	p := newPayroll(t, 1)
	p.runUntilRequest(0)
	p.payFromAnotherProgram(1)
	useOlderCopy, restoreChain := p.copyJournal(), p.backUpChain()
	p.payFromAnotherProgram(1)
	p.runUntilRequest(0)
	p.downgradeJournal(2, "firstNonce", "accountedBlock")
	useNewerCopy := p.copyJournal()
	restoreChain()
	useOlderCopy()
	p.finishAndRequirePaidOnce()
	useNewerCopy()
	p.requireRefusedAsOutdated()
}

func TestPaymentInAnotherCopysReservationIsNotSentAfterARestore(t *testing.T) {
	p := newPayroll(t, 1)
	p.finishAndRequirePaidOnce()
	useOlderCopy, restoreChain := p.copyJournal(), p.backUpChain()
	p.payFromAnotherProgram(1)
	p.addPayout()
	p.runUntilRequest(0)
	useNewerCopy := p.copyJournal()
	restoreChain()

	// The older copy pays a third payout at nonce 1, and holds a payment of the second for nonce 3.
	useOlderCopy()
	p.addPayout()
	p.addPayout()
	p.payouts = append([]client.Payout{p.payouts[0]}, p.payouts[2], p.payouts[3], p.payouts[1])
	p.runUntilRequest(1)
	useOlderCopy = p.copyJournal()
	useNewerCopy()
	p.requireRefusedAsOutdated()
	assert.Len(t, p.cluster.executed, 2)
	useOlderCopy()
	p.finishAndRequirePaidOnce()
}

func TestPaymentsWhoseReservationARestoreLostAreNotSent(t *testing.T) {
	p := newPayroll(t, 1)
	p.finishAndRequirePaidOnce()
	useOlderCopy, restoreChain := p.copyJournal(), p.backUpChain()
	for range 3 {
		p.addPayout()
	}
	p.runUntilRequest(1)
	useNewerCopy, complete := p.copyJournal(), p.payouts
	restoreChain()

	// The older copy pays the first added payout without a reservation, so it may sign the others at any time.
	useOlderCopy()
	p.payouts = complete[:2]
	p.finishAndRequirePaidOnce()
	useOlderCopy, p.payouts = p.copyJournal(), complete
	useNewerCopy()
	p.requireRefusedAsOutdated()
	useOlderCopy()
	p.finishAndRequirePaidOnce()
	useNewerCopy()
	p.finishAndRequirePaidOnce()
}

// While a producer is down, a node cannot tell that a block is pruned.
func TestUnavailableAccountedBlockStopsNoRun(t *testing.T) {
	p := newPayroll(t, 1)
	p.finishAndRequirePaidOnce()
	p.cluster.unavailableHeaderCount = len(p.cluster.blockTimes)
	p.addPayout()
	connection, err := client.New([]string{p.url}, client.Options{AttemptTimeout: time.Second})
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.RunPayouts(newContext(t), allocation.DeriveDevnetKey(0), p.journalPath, p.payouts, client.PayoutOptions{})
	require.NoError(t, err)
	p.finishAndRequirePaidOnce()
}

func TestPrunedPaymentsBeforeTheAccountedBlockStopNoRun(t *testing.T) {
	p := newPayroll(t, 1)
	p.finishAndRequirePaidOnce()
	p.payFromAnotherProgram(1)
	p.addPayout()
	p.finishAndRequirePaidOnce()
	p.cluster.prunedCount = 2
	p.addPayout()
	p.finishAndRequirePaidOnce()
}

func TestAddedRowOfAJournalWithoutATagTakesNoLostNonce(t *testing.T) {
	p := newPayrollWithoutTag(t)
	require.NoError(t, p.runRows("A,3000", "B,2000", "A,500"))
	backedUpCount, restoreChain := len(p.cluster.executed), p.backUpChain()
	p.payFromAnotherProgram(3)
	p.setRows("A,3000", "B,2000", "A,500", "A,1")
	p.runUntilRequest(0)
	lost := p.cluster.executed[backedUpCount:]
	restoreChain()
	require.ErrorIs(t, p.runRows("A,3000", "B,2000", "A,500", "A,1", "B,70"), client.ErrChainReplaced)
	for _, executed := range lost {
		require.NoError(t, p.cluster.execute(executed.payment))
	}
	_, err := p.run(newContext(t))
	require.NoError(t, err)
	p.requireBalances(3501, 2070)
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
	p.finishAndRequirePaidOnce()

	p.addPayout()
	for range 2 {
		results, err := p.run(newContext(t))
		require.ErrorIs(t, err, client.ErrJournalOutdated)
		require.ErrorContains(t, err, "move the whole balance")
		require.Len(t, results, 4)
		for index, result := range results {
			require.Equal(t, index < 3, result.IsPaid, result.ID)
			require.Equal(t, index == 3, errors.Is(result.Err, client.ErrOutcomeUnknown), result.ID)
		}
		useKilledJournal()
	}
	require.Len(t, p.cluster.executed, 4)
}

func TestPayoutThatARestoreLostIsNotReportedAsPaidAfterPruning(t *testing.T) {
	p := newPayroll(t, 1)
	p.finishAndRequirePaidOnce()
	p.payFromAnotherProgram(1)
	restoreChain := p.backUpChain()
	p.addPayout()
	p.finishAndRequirePaidOnce()
	restoreChain()
	p.cluster.prunedCount, p.cluster.hasPrunedHeaders = 2, true
	results, err := p.run(newContext(t))
	require.ErrorIs(t, err, client.ErrJournalOutdated)
	require.ErrorContains(t, err, "restore")
	require.ErrorContains(t, err, "move the whole balance")
	require.NotContains(t, err.Error(), "new journal", "the lost payment can still be executed")
	require.True(t, results[0].IsPaid)
	require.Equal(t, client.PayoutResult{ID: p.payouts[1].ID, Hash: results[1].Hash, Err: results[1].Err}, results[1])
	require.ErrorIs(t, results[1].Err, client.ErrOutcomeUnknown)

	p.emptyPayerAccount()
	_, err = p.run(newContext(t))
	require.ErrorContains(t, err, "new journal")
	require.ErrorContains(t, err, "never run this journal or a copy of it again")
}
