package client_test

import (
	"context"
	"fmt"
	"math/big"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/client/payoutcsv"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

// copyJournal returns a function that puts the journal back as it is now.
func (p *payroll) copyJournal() (restore func()) {
	contents, err := os.ReadFile(p.journalPath)
	require.NoError(p.t, err)
	return func() { require.NoError(p.t, os.WriteFile(p.journalPath, contents, 0o600)) }
}

func TestOlderCopyOfTheJournalPaysNobodyTwice(t *testing.T) {
	runBehindBalancers(t, func(t *testing.T, current *fakeCluster, url string) {
		p := newPayroll(t, 4)
		p.cluster, p.url = current, current.startGateway(t, nil)
		p.runUntilNonce(1)
		restore := p.copyJournal()
		// The newer copy replaces two payments, and gets another payout.
		p.payFromAnotherProgram(2)
		p.addPayout()
		paid := p.finishAndRequirePaidOnce()

		restore()
		p.url = url
		p.addPayout()
		for index, result := range p.finishAndRequirePaidOnce()[:len(paid)] {
			assert.Equal(t, paid[index].Hash, result.Hash)
		}
	})
}

func TestOlderCopyIsRefusedIfTheListLacksWhatTheNewerPaid(t *testing.T) {
	p := newPayroll(t, 1)
	p.finishAndRequirePaidOnce()
	restore := p.copyJournal()
	p.addPayout()
	p.finishAndRequirePaidOnce()
	restore()
	p.addPayout()
	complete := p.payouts
	p.payouts = slices.Delete(slices.Clone(complete), 1, 2)
	_, err := p.run(newContext(t))
	require.ErrorIs(t, err, client.ErrJournalOutdated)
	p.payouts = complete
	p.finishAndRequirePaidOnce()
}

func TestEqualTransferOfAnotherJournalPaysNoPayout(t *testing.T) {
	march := newPayroll(t, 1)
	march.finishAndRequirePaidOnce()
	march.addPayout()
	april := *march
	april.journalPath += ".april"
	_, err := april.run(newContext(t))
	require.NoError(t, err)
	_, err = march.run(newContext(t))
	require.NoError(t, err)
	assert.EqualValues(t, 2*2, march.getReceivedAmount(march.payouts[1]))
}

func TestOnlyPrunedPaymentsThatTheJournalLacksStopARun(t *testing.T) {
	p := newPayroll(t, 3)
	p.finishAndRequirePaidOnce()
	p.payFromAnotherProgram(3)
	p.addPayout()
	p.cluster.prunedCount = 4
	_, err := p.run(newContext(t))
	require.ErrorIs(t, err, client.ErrJournalOutdated)
	p.cluster.prunedCount = 3
	p.finishAndRequirePaidOnce()
}

const firstEmployee, secondEmployee = "0x1000000000000000000000000000000000000001", "0x1000000000000000000000000000000000000002"

// setRows takes rows in which A and B stand for the two employees.
func (p *payroll) setRows(rows ...string) {
	var err error
	text := strings.NewReplacer("A", firstEmployee, "B", secondEmployee).Replace(fmt.Sprintln("address,amount") + strings.Join(rows, "\n"))
	p.payouts, err = payoutcsv.Read(strings.NewReader(text))
	require.NoError(p.t, err)
}

// newPayrollWithoutTag has an unsent journal of the rows A,3000 B,2000 A,500 from the SDK that gave payments no tag.
func newPayrollWithoutTag(t *testing.T) *payroll {
	p := newPayroll(t, 0)
	contents, err := os.ReadFile("testdata/untagged_journal.json")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(p.journalPath, contents, 0o600))
	return p
}

func (p *payroll) requireBalances(first, second uint64) {
	p.t.Helper()
	for address, expected := range map[string]uint64{firstEmployee: first, secondEmployee: second} {
		require.Equal(p.t, expected, p.getReceivedAmount(client.Payout{Transfer: client.Transfer{To: common.HexToAddress(address)}}), address)
	}
}

func TestSortedRowsOfOneAddressResume(t *testing.T) {
	p := newPayrollWithoutTag(t)
	p.setRows("A,500", "A,3001", "B,2000")
	_, err := p.run(newContext(t))
	require.ErrorIs(t, err, client.ErrJournalMismatch)
	for _, rows := range [][]string{{"A,500", "A,500", "A,3000", "B,2000"}, {"B,2000", "A,3000", "A,500", "A,500"}} {
		p.setRows(rows...)
		_, err = p.run(newContext(t))
		require.NoError(t, err)
		p.requireBalances(4000, 2000)
	}
}

func TestOlderCopyWithoutATagIsRefused(t *testing.T) {
	p := newPayrollWithoutTag(t)
	restore := p.copyJournal()
	p.payFromAnotherProgram(1)
	p.setRows("A,3000", "B,2000", "A,500")
	_, err := p.run(newContext(t))
	require.NoError(t, err)
	restore()
	_, err = p.run(newContext(t))
	require.ErrorIs(t, err, client.ErrJournalOutdated)
	require.ErrorContains(t, err, "move the whole balance")
	p.requireBalances(3500, 2000)
}

func TestOlderCopyTakesNoEqualTransferOfAnotherID(t *testing.T) {
	p := newPayroll(t, 1)
	rent := p.payouts[0]
	runInvoices := func(ids ...string) ([]client.PayoutResult, error) {
		p.payouts = nil
		for _, id := range ids {
			p.payouts = append(p.payouts, client.Payout{ID: id, Transfer: rent.Transfer})
		}
		return p.run(newContext(t))
	}
	_, err := runInvoices("january")
	require.NoError(t, err)
	restore := p.copyJournal()
	paid, err := runInvoices("january", "february")
	require.NoError(t, err)
	restore()
	_, err = runInvoices("january", "march")
	require.ErrorIs(t, err, client.ErrJournalOutdated)

	results, err := runInvoices("january", "march", "february")
	require.NoError(t, err)
	assert.False(t, results[1].WasPaidEarlier)
	assert.Equal(t, paid[1].Hash, results[2].Hash)
	assert.EqualValues(t, 3, p.getReceivedAmount(rent))
}

func TestOlderCopyFindsRowsWhoseCounterHasChanged(t *testing.T) {
	p := newPayroll(t, 0)
	runRows := func(rows ...string) { require.NoError(t, p.runRows(rows...)) }
	runRows("A,1")
	restore := p.copyJournal()
	runRows("A,1", "A,20", "A,300")
	restore()
	runRows("A,300", "A,1", "A,20", "A,20")
	p.requireBalances(341, 0)
}

func (p *payroll) runRows(rows ...string) error {
	p.setRows(rows...)
	_, err := p.run(newContext(p.t))
	return err
}

func TestOlderCopyWithoutATagIsRefusedAfterItHasPaidAnotherRow(t *testing.T) {
	p := newPayrollWithoutTag(t)
	require.NoError(t, p.runRows("A,3000", "B,2000", "A,500"))
	restore := p.copyJournal()
	require.NoError(t, p.runRows("A,3000", "B,2000", "A,500", "B,70"))
	restore()
	require.NoError(t, p.runRows("A,3000", "B,2000", "A,500", "A,1"))
	require.ErrorIs(t, p.runRows("A,3000", "B,2000", "A,500", "A,1", "B,70"), client.ErrJournalOutdated)
	p.requireBalances(3501, 2070)
}

func TestOlderCopyWithoutATagIsRefusedAfterItHasReplacedAllPayments(t *testing.T) {
	p := newPayrollWithoutTag(t)
	restore := p.copyJournal()
	p.payFromAnotherProgram(3)
	// The newer copy pays only its added row, whose nonce is below all that the older copy then signs.
	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	p.setInterceptors(func(payment *chain.Payment) error {
		if payment.Nonce == 6 {
			cancel()
		}
		if payment.Nonce > 3 {
			return errUnavailable
		}
		return nil
	}, nil)
	p.setRows("B,70", "A,3000", "B,2000", "A,500")
	_, err := p.run(ctx)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	p.setInterceptors(nil, nil)
	restore()
	require.NoError(t, p.runRows("A,3000", "B,2000", "A,500"))
	require.ErrorIs(t, p.runRows("B,70", "A,3000", "B,2000", "A,500"), client.ErrJournalOutdated)
	p.requireBalances(3500, 2070)
}

// emptyPayerAccount moves all of the payer's balance to the merchant.
func (p *payroll) emptyPayerAccount() {
	account, genesis := p.cluster.getAccount(allocation.DeriveDevnetAddress(0)), network.Genesis
	baseFee := new(big.Int).SetUint64(genesis.BaseFee)
	value := new(big.Int).Sub(account.Balance.ToBig(), new(big.Int).Mul(baseFee, big.NewInt(int64(params.TxGas))))
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(genesis.ChainID))
	raw, err := types.MustSignNewTx(allocation.DeriveDevnetKey(0), signer, &types.LegacyTx{
		Nonce: account.Nonce, GasPrice: baseFee, Gas: params.TxGas, To: &merchant, Value: value,
	}).MarshalBinary()
	require.NoError(p.t, err)
	_, err = p.cluster.SendRawTransactionSync(raw, 0)
	require.NoError(p.t, err)
}

func TestOlderCopyAdvisesNoNewJournalWhileAPrunedReservationCanBeExecuted(t *testing.T) {
	newer := newPayroll(t, 1)
	newer.finishAndRequirePaidOnce()
	for range 3 {
		newer.addPayout()
	}
	older := newer.fork()
	// Only the first payment of the batch is executed. It reserves the nonces of the two others.
	newer.runUntilRequest(1)
	newer.cluster.prunedCount = 2
	_, err := older.run(newContext(t))
	require.ErrorIs(t, err, client.ErrJournalOutdated)
	require.NotContains(t, err.Error(), "new journal")
	require.ErrorContains(t, err, "move the whole balance")

	older.emptyPayerAccount()
	_, err = older.run(newContext(t))
	require.ErrorContains(t, err, "new journal")
	_, err = newer.run(newContext(t))
	require.Error(t, err)
	for _, payout := range newer.payouts[2:] {
		require.Zero(t, newer.getReceivedAmount(payout), payout.ID)
	}
}
