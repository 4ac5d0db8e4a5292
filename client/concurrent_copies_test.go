package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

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

func (p *payroll) getPayerNonce() int {
	return int(p.cluster.getAccount(allocation.DeriveDevnetAddress(0)).Nonce)
}

// The second copy runs while a request of the first is on its way. Its list lacks a payout, so it would give the others other nonces.
func TestCopiesThatRunAtTheSameTimePayNobodyTwice(t *testing.T) {
	for _, hasTag := range []bool{true, false} {
		for delayedIndex := range int64(2) {
			t.Run(fmt.Sprintf("tag %t, request %d", hasTag, delayedIndex), func(t *testing.T) {
				t.Parallel()
				first := newPayroll(t, 3)
				if !hasTag {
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
				if hasTag {
					first.finishAndRequirePaidOnce()
				}
				first.runUnlessOutdated()
				for _, payout := range first.payouts[3:] {
					assert.LessOrEqual(t, first.getReceivedAmount(payout), payout.Value.Uint64(), payout.ID)
				}
			})
		}
	}
}

// A copy that is taken during a run holds that run's batch, and adds to it.
func TestCopyOfAnInterruptedJournalCancelsNoPayment(t *testing.T) {
	for requestIndex := range int64(2) {
		p := newPayroll(t, 1)
		p.finishAndRequirePaidOnce()
		for range 3 {
			p.addPayout()
		}
		p.runUntilRequest(requestIndex)
		p.addPayout()
		p.addPayout()
		other := p.fork()
		slices.Reverse(other.payouts)
		other.finishAndRequirePaidOnce()
		p.finishAndRequirePaidOnce()
		assert.Equal(t, len(p.payouts), p.getPayerNonce())
	}
}

func TestRestartedCopyRemembersTheReservationOfAnother(t *testing.T) {
	first := newPayroll(t, 1)
	first.finishAndRequirePaidOnce()
	for range 3 {
		first.addPayout()
	}
	second := first.fork()
	slices.Reverse(second.payouts)
	first.runUntilRequest(1)
	second.runUntilRequest(0)
	// The first copy's payments arrive late, and take each nonce that is still free.
	second.interceptSends(func(requestIndex int64) bool {
		if requestIndex == 1 {
			first.runUnlessOutdated()
		}
		return true
	})
	second.finishAndRequirePaidOnce()
	first.finishAndRequirePaidOnce()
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

// The SDK that wrote version 1 refuses any other. It would add payments without a tag, which an older copy then pays again.
func TestJournalWithATagDoesNotHaveVersion1(t *testing.T) {
	p := newPayroll(t, 1)
	p.finishAndRequirePaidOnce()
	contents, err := os.ReadFile(p.journalPath)
	require.NoError(t, err)
	assert.EqualValues(t, 3, gjson.GetBytes(contents, "version").Int())
}

// Ethereum libraries such as alloy hold each fee in 128 bits.
func TestFeesOfAReservingPaymentFitIn128Bits(t *testing.T) {
	p := newPayroll(t, 1)
	p.finishAndRequirePaidOnce()
	p.addPayout()
	p.addPayout()
	p.finishAndRequirePaidOnce()
	var reserving types.Transaction
	require.NoError(t, reserving.UnmarshalBinary(p.cluster.executed[1].payment.Raw))
	assert.Greater(t, reserving.GasTipCap().BitLen(), 64)
	assert.LessOrEqual(t, reserving.GasFeeCap().BitLen(), 128)
}

func TestRunAfterARestoreLeavesTheNoncesOfLostPaymentsFree(t *testing.T) {
	p := newPayroll(t, 2)
	p.payFromAnotherProgram(3)
	p.runUntilRequest(0)
	lost := p.cluster
	p.cluster = newFakeCluster()
	p.url = p.cluster.startGateway(t, nil)
	_, err := p.run(newContext(t))
	require.ErrorIs(t, err, client.ErrChainReplaced)
	for _, executed := range lost.executed {
		require.NoError(t, p.cluster.execute(executed.payment))
	}
	p.finishAndRequirePaidOnce()
}

func TestJournalWithoutATagLeavesTheNoncesOfLostPaymentsFree(t *testing.T) {
	p := newPayrollWithoutTag(t)
	require.NoError(t, p.runRows("A,3000", "B,2000", "A,500"))
	backedUpCount := len(p.cluster.executed)
	p.payFromAnotherProgram(3)
	p.setRows("A,3000", "B,2000", "A,500", "A,1", "B,70")
	p.runUntilRequest(0)
	lost := p.cluster
	p.cluster = newFakeCluster()
	p.url = p.cluster.startGateway(t, nil)
	for _, executed := range lost.executed[:backedUpCount] {
		require.NoError(t, p.cluster.execute(executed.payment))
	}
	_, err := p.run(newContext(t))
	require.ErrorIs(t, err, client.ErrChainReplaced)
	for _, executed := range lost.executed[backedUpCount:] {
		require.NoError(t, p.cluster.execute(executed.payment))
	}
	_, err = p.run(newContext(t))
	require.NoError(t, err)
	p.requireBalances(3501, 2070)
}
