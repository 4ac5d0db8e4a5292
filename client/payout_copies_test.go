package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/big"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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

// fork returns a payroll with copies of the journal and of the list.
func (p *payroll) fork() *payroll {
	contents, err := os.ReadFile(p.journalPath)
	require.NoError(p.t, err)
	forked := *p
	forked.journalPath, forked.payouts = filepath.Join(p.t.TempDir(), "journal"), slices.Clone(p.payouts)
	require.NoError(p.t, os.WriteFile(forked.journalPath, contents, 0o600))
	return &forked
}

// interceptSends calls intercept before each request with payments, numbered from 0, reaches the cluster. If it returns false, the request is lost.
func (p *payroll) interceptSends(intercept func(requestIndex int64) bool) {
	handler := p.cluster.newHandler(p.t)
	var requestCount atomic.Int64
	p.url = startServer(p.t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if bytes.Contains(body, []byte("sendRawTransaction")) && !intercept(requestCount.Add(1)-1) {
			panic(http.ErrAbortHandler)
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		handler.ServeHTTP(writer, request)
	})
}

// runUntilRequest interrupts a run before its request with payments of that index.
func (p *payroll) runUntilRequest(index int64) {
	ctx, cancel := context.WithCancel(newContext(p.t))
	defer cancel()
	interrupted := *p
	interrupted.interceptSends(func(requestIndex int64) bool {
		if requestIndex >= index {
			cancel()
		}
		return requestIndex < index
	})
	_, err := interrupted.run(ctx)
	require.ErrorIs(p.t, err, client.ErrOutcomeUnknown)
}

// runUnlessOutdated accepts that a run finds a payment of another copy that it cannot attribute.
func (p *payroll) runUnlessOutdated() {
	if _, err := p.run(newContext(p.t)); err != nil {
		assert.ErrorIs(p.t, err, client.ErrJournalOutdated)
	}
}

func TestOlderCopyOfTheJournalPaysNobodyTwice(t *testing.T) {
	runBehindBalancers(t, func(t *testing.T, current *fakeCluster, url string) {
		p := newPayroll(t, 4)
		p.cluster, p.url = current, current.startGateway(t, nil)
		p.runUntilNonce(1)
		restore := p.copyJournal()
		// The newer copy gets another payout.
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

const firstEmployee, secondEmployee = "0x1000000000000000000000000000000000000001", "0x1000000000000000000000000000000000000002"

// setRows takes rows in which A and B stand for the two employees.
func (p *payroll) setRows(rows ...string) {
	var err error
	text := strings.NewReplacer("A", firstEmployee, "B", secondEmployee).Replace(fmt.Sprintln("address,amount") + strings.Join(rows, "\n"))
	p.payouts, err = payoutcsv.Read(strings.NewReader(text))
	require.NoError(p.t, err)
}

func (p *payroll) runRows(rows ...string) error {
	p.setRows(rows...)
	_, err := p.run(newContext(p.t))
	return err
}

func (p *payroll) requireBalances(first, second uint64) {
	p.t.Helper()
	for address, expected := range map[string]uint64{firstEmployee: first, secondEmployee: second} {
		require.Equal(p.t, expected, p.getReceivedAmount(client.Payout{Transfer: client.Transfer{To: common.HexToAddress(address)}}), address)
	}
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

func TestOnlyPrunedAdditionsThatTheJournalLacksStopARun(t *testing.T) {
	newer := newPayroll(t, 3)
	newer.finishAndRequirePaidOnce()
	newer.addPayout()
	older := newer.fork()
	newer.finishAndRequirePaidOnce()
	newer.payFromAnotherProgram(1)
	newer.cluster.prunedCount = 5
	newer.addPayout()
	newer.runUntilRequest(0)

	older.addPayout()
	results, err := older.run(newContext(t))
	require.ErrorIs(t, err, client.ErrJournalOutdated)
	require.NotContains(t, err.Error(), "new journal", "the newer copy's payment can still be executed")
	require.ErrorContains(t, err, "move the whole balance")
	for index, result := range results {
		require.Equal(t, index < 3, result.IsPaid, result.ID)
		require.Equal(t, index >= 3, errors.Is(result.Err, client.ErrOutcomeUnknown), result.ID)
	}
	newer.finishAndRequirePaidOnce()
	older.emptyPayerAccount()
	_, err = older.run(newContext(t))
	require.ErrorContains(t, err, "new journal")
}

// The second copy runs while a request of the first is on its way. Its list lacks a payout.
func TestCopiesThatRunAtTheSameTimePayNobodyTwice(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		for delayedIndex := range int64(2) {
			t.Run(fmt.Sprintf("released %t, request %d", isReleased, delayedIndex), func(t *testing.T) {
				t.Parallel()
				first := newPayroll(t, 3)
				if isReleased {
					first = newPayrollWithoutTag(t)
					first.setRows("A,3000", "B,2000", "A,500")
				}
				_, err := first.run(newContext(t))
				require.NoError(t, err)
				for range 4 {
					first.addPayout()
				}
				second := first.fork()
				second.payouts = slices.Delete(second.payouts, 4, 5)
				first.interceptSends(func(requestIndex int64) bool {
					if requestIndex == delayedIndex {
						second.runUnlessOutdated()
					}
					return true
				})
				_, err = first.run(newContext(t))
				require.NoError(t, err)
				for _, payout := range first.payouts[3:] {
					assert.Equal(t, first.getReceivedAmount(payout), payout.Value.Uint64(), payout.ID)
				}
			})
		}
	}
}

// A copy that is taken during a run holds that run's payment, and adds to it.
func TestCopyOfAnInterruptedJournalCancelsNoPayment(t *testing.T) {
	p := newPayroll(t, 1)
	p.finishAndRequirePaidOnce()
	for range 3 {
		p.addPayout()
	}
	p.runUntilRequest(0)
	p.addPayout()
	p.addPayout()
	other := p.fork()
	slices.Reverse(other.payouts)
	other.finishAndRequirePaidOnce()
	p.finishAndRequirePaidOnce()
	assert.Len(t, p.cluster.executed, 3)
}

func TestCopiesWithShuffledListsAndFaultsPayNobodyTwice(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			p, random := newPayroll(t, 4), rand.New(rand.NewPCG(seed, 1))
			p.runUntilNonce(seed % 4)
			for range 8 {
				p.addPayout()
			}
			copies := []*payroll{p.fork(), p.fork(), p.fork()}
			for _, forked := range copies {
				random.Shuffle(len(forked.payouts), reflect.Swapper(forked.payouts))
			}
			// Random payments are refused, so the requests of the copies interleave.
			p.setInterceptors(func(*chain.Payment) error {
				if random.IntN(4) == 0 {
					return errUnavailable
				}
				return nil
			}, nil)
			var runs sync.WaitGroup
			for _, forked := range copies {
				runs.Go(func() {
					_, err := forked.run(newContext(t))
					assert.NoError(t, err)
				})
			}
			runs.Wait()
			p.finishAndRequirePaidOnce()
		})
	}
}

func TestLatePaymentOfAnotherCopyPaysNobodyTwice(t *testing.T) {
	first := newPayroll(t, 1)
	first.finishAndRequirePaidOnce()
	for range 300 {
		first.addPayout()
	}
	second := first.fork()
	slices.Reverse(second.payouts)
	first.runUntilRequest(1)
	second.runUntilRequest(0)
	second.interceptSends(func(requestIndex int64) bool {
		if requestIndex == 0 {
			first.runUnlessOutdated()
		}
		return true
	})
	second.finishAndRequirePaidOnce()
	first.finishAndRequirePaidOnce()
}
