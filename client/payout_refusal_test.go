package client_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func (p *payroll) setFrozenPayouts(indexes ...int) {
	p.cluster.mutex.Lock()
	defer p.cluster.mutex.Unlock()
	p.cluster.frozen = map[common.Address]bool{}
	for _, index := range indexes {
		p.cluster.frozen[p.payouts[index].To] = true
	}
}

// requireOnlyRefused runs the payroll, and requires that it pays each payout once except those at indexes.
func (p *payroll) requireOnlyRefused(indexes ...int) {
	p.t.Helper()
	results, err := p.run(newContext(p.t))
	require.ErrorIs(p.t, err, client.ErrPayoutRefused)
	for index, payout := range p.payouts {
		isRefused := slices.Contains(indexes, index)
		require.Equal(p.t, !isRefused, results[index].IsPaid, "payout %d", index)
		if isRefused {
			require.ErrorIs(p.t, results[index].Err, client.ErrPayoutRefused)
			require.Zero(p.t, p.getReceivedAmount(payout))
		} else {
			require.Equal(p.t, payout.Value.Uint64(), p.getReceivedAmount(payout))
		}
	}
}

// cloneWithJournal returns the payroll with a copy of its journal as it is now.
func (p *payroll) cloneWithJournal() *payroll {
	contents, err := os.ReadFile(p.journalPath)
	require.NoError(p.t, err)
	other := *p
	other.payouts = slices.Clone(p.payouts)
	other.journalPath = filepath.Join(p.t.TempDir(), "copy")
	require.NoError(p.t, os.WriteFile(other.journalPath, contents, 0o600))
	return &other
}

func TestFrozenReceiverBlocksNoOtherPayout(t *testing.T) {
	for name, servesEstimates := range map[string]bool{"before the signature": true, "after the signature": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPayroll(t, 5)
			p.cluster.servesEstimates = servesEstimates
			p.setFrozenPayouts(0, 2)
			p.requireOnlyRefused(0, 2)
			if servesEstimates {
				require.Len(t, p.cluster.executed, 3, "nothing is cancelled")
			}
			// Added payouts share an envelope with the refused ones.
			for range 4 {
				p.addPayout()
			}
			p.requireOnlyRefused(0, 2)
			p.payouts[0].To = merchant
			p.setFrozenPayouts()
			p.finishAndRequirePaidOnce()
			p.finishAndRequirePaidOnce()
		})
	}
}

func TestJournalWhoseOnlyPayoutIsCancelledCanBeCorrected(t *testing.T) {
	t.Parallel()
	p := newPayroll(t, 1)
	p.setFrozenPayouts(0)
	p.requireOnlyRefused(0)
	p.payouts[0].To = merchant
	p.finishAndRequirePaidOnce()
}

func TestOlderCopyDoesNotTakeACancellationForAPayment(t *testing.T) {
	t.Parallel()
	p := newPayroll(t, 3)
	p.runUntilNonce(1)
	retained, pruned := p.cloneWithJournal(), p.cloneWithJournal()
	p.setFrozenPayouts(1)
	p.requireOnlyRefused(1)
	retained.requireOnlyRefused(1)

	p.cluster.prunedCount = len(p.cluster.executed)
	_, err := pruned.run(newContext(t))
	require.ErrorIs(t, err, client.ErrJournalOutdated)

	p.cluster.prunedCount = 0
	p.setFrozenPayouts()
	p.finishAndRequirePaidOnce()
	retained.finishAndRequirePaidOnce()
}

func TestDelayedPayoutThatBeatsItsCancellationIsPaidOnce(t *testing.T) {
	t.Parallel()
	p := newPayroll(t, 1)
	var delayed *chain.Payment
	p.setInterceptors(func(payment *chain.Payment) error {
		if delayed == nil {
			delayed = payment
			return errFrozen
		}
		if payment.Envelope.NonceKey == delayed.Envelope.NonceKey {
			return p.cluster.execute(delayed)
		}
		return nil
	}, nil)
	p.finishAndRequirePaidOnce()
}

func TestResultsShowThePayoutsBeforeARefusedOne(t *testing.T) {
	t.Parallel()
	p := newPayroll(t, 2)
	p.setInterceptors(func(payment *chain.Payment) error {
		if payment.Nonce == 1 {
			return errInsufficientFunds
		}
		return nil
	}, nil)
	results, err := p.run(newContext(t))
	require.ErrorContains(t, err, "insufficient funds")
	require.True(t, results[0].IsPaid)
}

func TestRejectedPayoutsAreSignedAgainInOneRound(t *testing.T) {
	t.Parallel()
	p := newPayroll(t, 10)
	firstHashes := map[uint64]common.Hash{}
	refusalCount := 0
	p.setInterceptors(func(payment *chain.Payment) error {
		if len(firstHashes) < len(p.payouts) {
			firstHashes[payment.Nonce] = payment.Hash
		}
		if firstHashes[payment.Nonce] != payment.Hash {
			return nil
		}
		refusalCount++
		return errInsufficientFunds
	}, func(hash common.Hash, _ bool) (status client.Status, _ error) {
		for _, rejected := range firstHashes {
			if hash == rejected {
				status = client.StatusRejected
			}
		}
		return status, nil
	})
	p.finishAndRequirePaidOnce()
	require.Equal(t, len(p.payouts), refusalCount)
}

func TestForgottenReceiverIsNeverPaid(t *testing.T) {
	t.Parallel()
	p := newPayroll(t, 2)
	p.payouts[1].To = common.Address{}
	p.requireOnlyRefused(1)
	connection, wallet := newWallet(t, 0, p.url)
	_, err := wallet.Submit(newContext(t), client.Transfer{Value: common.Big1})
	require.ErrorContains(t, err, "zero address")
	_, err = connection.SignEnvelope(newContext(t), newRemoteSigner(0), client.Envelope{Calls: []client.Call{{Value: common.Big1}}})
	require.ErrorContains(t, err, "zero address")
}

func TestFrozenReceiverBlocksNoPayoutOfAReleasedJournal(t *testing.T) {
	t.Parallel()
	p, records := newReleasedPayroll(t, 4)
	p.cluster.servesEstimates = true
	p.setFrozenPayouts(1)
	p.requireOnlyRefused(1)
	p.payouts[1].To = merchant
	p.setFrozenPayouts()
	p.finishAndRequirePaidOnce()
	require.ErrorContains(t, p.executeReleased(records[1]), "nonce too low")
}
