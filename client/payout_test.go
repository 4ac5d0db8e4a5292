package client_test

import (
	"bytes"
	"context"
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

var (
	errPrunedMatch   = nodeError{client.CodeExpired, "pruned: cannot tell whether the payment is final: its hash prefix matches a payment in block 3 at index 4, which is no longer retained; do not pay again", nil}
	errPrunedUnknown = nodeError{client.CodeExpired, "pruned: cannot tell whether the payment is final", nil}
	errUnavailable   = nodeError{client.CodeUnavailable, "unavailable", nil}
)

// payroll is a list of payouts with its journal and its chain. Payout i pays i+1 units to its own address.
type payroll struct {
	t           *testing.T
	cluster     *fakeCluster
	url         string
	journalPath string
	payouts     []client.Payout
}

func newPayroll(t *testing.T, payoutCount int) *payroll {
	p := &payroll{t: t, cluster: newFakeCluster(), journalPath: filepath.Join(t.TempDir(), "journal")}
	p.url = p.cluster.startGateway(t, nil)
	for range payoutCount {
		p.addPayout()
	}
	return p
}

func (p *payroll) addPayout() {
	value := big.NewInt(int64(len(p.payouts) + 1))
	p.payouts = append(p.payouts, client.Payout{ID: fmt.Sprint("<invoice> ", value), Transfer: client.Transfer{To: common.BigToAddress(value), Value: value}})
}

// run uses a new client, as a new process would.
func (p *payroll) run(ctx context.Context) ([]client.PayoutResult, error) {
	connection, err := client.New([]string{p.url}, client.Options{})
	require.NoError(p.t, err)
	defer connection.Close()
	return connection.RunPayouts(ctx, allocation.DeriveDevnetKey(0), p.journalPath, p.payouts, client.PayoutOptions{})
}

func (p *payroll) setInterceptors(send func(*chain.Payment) error, status func(common.Hash, bool) (client.Status, error)) {
	p.cluster.mutex.Lock()
	defer p.cluster.mutex.Unlock()
	p.cluster.intercept, p.cluster.interceptStatus = send, status
}

// runUntilNonce interrupts a run once the payments before nonce are executed.
func (p *payroll) runUntilNonce(nonce uint64) {
	ctx, cancel := context.WithCancel(newContext(p.t))
	defer cancel()
	// The last payment marks the end of the request, so no part of it runs after the interruption.
	p.setInterceptors(func(payment *chain.Payment) error {
		if payment.Nonce == uint64(len(p.payouts)-1) {
			cancel()
		}
		if payment.Nonce >= nonce {
			return errUnavailable
		}
		return nil
	}, nil)
	_, err := p.run(ctx)
	require.ErrorIs(p.t, err, client.ErrOutcomeUnknown)
	p.setInterceptors(nil, nil)
}

func (p *payroll) getReceivedAmount(payout client.Payout) uint64 {
	account := p.cluster.getAccount(payout.To)
	return account.Balance.Uint64()
}

func (p *payroll) finishAndRequirePaidOnce() []client.PayoutResult {
	p.t.Helper()
	results, err := p.run(newContext(p.t))
	require.NoError(p.t, err)
	for index, payout := range p.payouts {
		require.True(p.t, results[index].IsPaid && results[index].ID == payout.ID, "%+v", results[index])
		require.Equal(p.t, payout.Value.Uint64(), p.getReceivedAmount(payout), payout.ID)
	}
	return results
}

func (p *payroll) assertInJournal(payment *chain.Payment) {
	journal, err := os.ReadFile(p.journalPath)
	assert.NoError(p.t, err)
	assert.Contains(p.t, string(journal), hexutil.Encode(payment.Raw))
}

// payFromAnotherProgram uses the payer's next count nonces.
func (p *payroll) payFromAnotherProgram(count int) {
	_, wallet := newWallet(p.t, 0, p.url)
	for range count {
		_, err := wallet.Pay(newContext(p.t), client.Transfer{To: merchant, Value: big.NewInt(1)})
		require.NoError(p.t, err)
	}
}

func TestPayoutsSurviveLostAnswers(t *testing.T) {
	p, random := newPayroll(t, 1100), rand.New(rand.NewPCG(1, 1))
	p.url = p.cluster.startGateway(t, func() bool {
		p.cluster.mutex.Lock()
		defer p.cluster.mutex.Unlock()
		return random.IntN(8) == 0
	})
	assert.False(t, p.finishAndRequirePaidOnce()[0].WasPaidEarlier)
	assert.True(t, p.finishAndRequirePaidOnce()[0].WasPaidEarlier)
}

func TestPayoutIsInTheJournalBeforeItIsSent(t *testing.T) {
	p := newPayroll(t, 5)
	p.runUntilNonce(2)
	p.addPayout()
	p.setInterceptors(func(payment *chain.Payment) error {
		p.assertInJournal(payment)
		return nil
	}, nil)
	p.finishAndRequirePaidOnce()
}

func TestAnotherProgramUsesTheKeyDuringARun(t *testing.T) {
	p := newPayroll(t, 5)
	p.runUntilNonce(2)
	other := *p
	p.interceptSends(func(int64) bool {
		other.payFromAnotherProgram(2)
		return true
	})
	p.finishAndRequirePaidOnce()
	// No payout was signed again, and no nonce was cancelled.
	assert.Len(t, p.cluster.executed, len(p.payouts)+int(p.cluster.getMerchantBalance()))
}

func TestManyAddedPayoutsShareEnvelopes(t *testing.T) {
	p := newPayroll(t, 1)
	p.finishAndRequirePaidOnce()
	for range 300 {
		p.addPayout()
	}
	p.payouts[298].Memo = bytes.Repeat([]byte{1}, 128<<10-256)
	p.finishAndRequirePaidOnce()
	assert.Len(t, p.cluster.executed, 1+4)
}

func TestNewJournalNeedsThePaymentTypes(t *testing.T) {
	p := newPayroll(t, 1)
	p.url = newInactiveCluster().startGateway(t, nil)
	_, err := p.run(newContext(t))
	require.ErrorIs(t, err, client.ErrPaymentTypesInactive)
	require.NoFileExists(t, p.journalPath)
}

func TestPrunedPayoutsAreNeverPaidAgain(t *testing.T) {
	for _, pruned := range []error{errPrunedMatch, errPrunedUnknown} {
		p := newPayroll(t, 3)
		p.runUntilNonce(1)
		p.pruneFirstPayment(pruned)
		p.finishAndRequirePaidOnce()
	}
}

func (p *payroll) pruneFirstPayment(pruned error) {
	p.cluster.prunedCount = 1
	p.setInterceptors(nil, func(hash common.Hash, isExecuted bool) (client.Status, error) {
		if isExecuted && p.cluster.indexes[hash] == 0 {
			return "", pruned
		}
		return "", nil
	})
}

func TestRejectedPayoutIsSignedAgain(t *testing.T) {
	p := newPayroll(t, 4)
	var rejected common.Hash
	p.setInterceptors(func(payment *chain.Payment) error {
		p.assertInJournal(payment)
		if payment.Nonce == 1 && rejected == (common.Hash{}) {
			rejected = payment.Hash
		}
		if payment.Hash == rejected {
			return nodeError{client.CodeInvalidPayment, "insufficient funds for gas * price + value", nil}
		}
		return nil
	}, func(hash common.Hash, _ bool) (status client.Status, _ error) {
		if hash == rejected {
			status = client.StatusRejected
		}
		return status, nil
	})
	assert.NotEqual(t, rejected, p.finishAndRequirePaidOnce()[1].Hash)
}

func TestRefusedPayoutKeepsItsPaymentForTheNextRun(t *testing.T) {
	p := newPayroll(t, 3)
	p.setInterceptors(func(payment *chain.Payment) error {
		if payment.Nonce == 1 {
			return nodeError{client.CodeInvalidPayment, "insufficient funds for gas * price + value", nil}
		}
		return nil
	}, func(common.Hash, bool) (client.Status, error) { return "", errPrunedUnknown })
	refused, err := p.run(newContext(t))
	require.ErrorContains(t, err, "insufficient funds")
	p.setInterceptors(nil, nil)
	assert.Equal(t, refused[1].Hash, p.finishAndRequirePaidOnce()[1].Hash)
}

func TestPayoutsAboveTheBalanceAreNotSigned(t *testing.T) {
	p := newPayroll(t, 2)
	p.payouts[1].Value = unaffordable
	_, err := p.run(newContext(t))
	require.ErrorContains(t, err, "insufficient funds")
	require.NoFileExists(t, p.journalPath)
}

func TestPrunedPayoutsCountAsPaidWhileAProducerIsDown(t *testing.T) {
	p := newPayroll(t, 3)
	p.finishAndRequirePaidOnce()
	p.addPayout()
	p.runUntilRequest(0)
	p.setInterceptors(nil, func(_ common.Hash, isExecuted bool) (client.Status, error) {
		if isExecuted {
			return "", nodeError{client.CodeUnavailable, "refused", map[string]any{"prunedMatch": map[string]any{"blockNumber": "0x3", "transactionIndex": "0x4"}}}
		}
		return "", nil
	})
	p.addPayout()
	p.finishAndRequirePaidOnce()
}

func TestResendOfAPrunedPaymentIsNoRefusal(t *testing.T) {
	p := newPayroll(t, 0)
	connection, wallet := newWallet(t, 0, p.url)
	p.setInterceptors(func(*chain.Payment) error { return errPrunedUnknown }, nil)
	payment, err := wallet.Submit(newContext(t), client.Transfer{To: merchant, Value: big.NewInt(1)})
	require.NoError(t, err)
	_, err = payment.Wait(newContext(t))
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.NotErrorAs(t, err, new(*client.Error))

	p.setInterceptors(func(*chain.Payment) error { return errPrunedMatch }, nil)
	receipt, err := connection.SendAndWait(newContext(t), payment.Transaction)
	require.NoError(t, err)
	assert.Equal(t, &client.Receipt{Hash: payment.Transaction.Hash(), Confirmation: client.StatusFinal, Position: client.Position{BlockNumber: 3, TransactionIndex: 4}}, receipt)
}

func TestEditedPayouts(t *testing.T) {
	p := newPayroll(t, 4)
	p.runUntilNonce(2)
	original := p.payouts
	for name, edit := range map[string]func(){
		"removed":     func() { p.payouts = p.payouts[:3] },
		"new value":   func() { p.payouts[3].Value = big.NewInt(9) },
		"new address": func() { p.payouts[0].To = merchant },
		"new memo":    func() { p.payouts[2].Memo = []byte("x") },
		"new ID":      func() { p.payouts[1].ID = "other" },
	} {
		p.payouts = slices.Clone(original)
		edit()
		_, err := p.run(newContext(t))
		require.ErrorIs(t, err, client.ErrJournalMismatch, name)
	}
	p.payouts = append(slices.Clone(original), original[0])
	_, err := p.run(newContext(t))
	require.ErrorContains(t, err, "repeated")

	p.payouts = original
	p.addPayout()
	slices.Reverse(p.payouts)
	p.finishAndRequirePaidOnce()
}

func TestJournalOfAnotherKeyOrARestoredChainIsRefused(t *testing.T) {
	p := newPayroll(t, 2)
	p.finishAndRequirePaidOnce()
	connection, _ := newWallet(t, 1, p.url)
	_, err := connection.RunPayouts(newContext(t), allocation.DeriveDevnetKey(1), p.journalPath, p.payouts, client.PayoutOptions{})
	require.ErrorIs(t, err, client.ErrJournalMismatch)
	p.url = newFakeCluster().startGateway(t, nil)
	_, err = p.run(newContext(t))
	require.ErrorIs(t, err, client.ErrChainReplaced)
}

func TestDamagedJournalPaysNobody(t *testing.T) {
	p := newPayroll(t, 2)
	p.runUntilNonce(1)
	intact, err := os.ReadFile(p.journalPath)
	require.NoError(t, err)
	damaged := [][]byte{make([]byte, len(intact)), bytes.Replace(intact, []byte(`"paid":false`), []byte(`"paid":true`), 1)}
	for length := 0; length < len(intact); length += 37 {
		damaged = append(damaged, intact[:length])
	}
	for _, contents := range damaged {
		require.NoError(t, os.WriteFile(p.journalPath, contents, 0o600))
		_, err := p.run(newContext(t))
		require.ErrorIs(t, err, client.ErrJournalDamaged)
	}
	// A crash during a write tears only the temporary file.
	require.NoError(t, os.WriteFile(p.journalPath, intact, 0o600))
	require.NoError(t, os.WriteFile(p.journalPath+".tmp", intact[:len(intact)/2], 0o600))
	p.finishAndRequirePaidOnce()
}

func TestConcurrentRunIsRefused(t *testing.T) {
	p := newPayroll(t, 1)
	other := *p
	other.journalPath += ".link"
	require.NoError(t, os.Symlink(p.journalPath, other.journalPath))
	p.setInterceptors(func(*chain.Payment) error {
		_, err := other.run(t.Context())
		assert.ErrorIs(t, err, client.ErrJournalLocked)
		return nil
	}, nil)
	p.finishAndRequirePaidOnce()
}
