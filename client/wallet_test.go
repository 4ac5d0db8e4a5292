package client_test

import (
	"context"
	"errors"
	"math/big"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

var (
	network  = chainfixture.NewVersion1Network(1)
	merchant = common.Address{0xaa}
	// unaffordable exceeds the balance of a devnet wallet.
	unaffordable = new(big.Int).Lsh(big.NewInt(1), 100)
)

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func newClient(t *testing.T, urls ...string) *client.Client {
	connection, err := client.New(urls, client.Options{})
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	return connection
}

func newWallet(t *testing.T, walletIndex uint64, urls ...string) (*client.Client, *client.Wallet) {
	connection := newClient(t, urls...)
	wallet, err := connection.NewWallet(newContext(t), allocation.DeriveDevnetKey(walletIndex), client.WalletOptions{MaxInFlight: 300})
	require.NoError(t, err)
	t.Cleanup(wallet.Close)
	return connection, wallet
}

func submit(t *testing.T, wallet *client.Wallet, value *big.Int) *client.PendingPayment {
	payment, err := wallet.Submit(newContext(t), client.Transfer{To: merchant, Value: value})
	require.NoError(t, err)
	return payment
}

func TestLostResponsesNeverPayTwice(t *testing.T) {
	const paymentCount = 1500
	cluster := newFakeCluster()
	var requestCount atomic.Int64
	dropEveryThird := func() bool { return requestCount.Add(1)%3 == 0 }
	stopped := httptest.NewServer(nil)
	stopped.Close()
	_, wallet := newWallet(t, 0, stopped.URL, cluster.startGateway(t, dropEveryThird), cluster.startGateway(t, dropEveryThird))
	var payments []*client.PendingPayment
	for range paymentCount {
		payments = append(payments, submit(t, wallet, big.NewInt(2)))
	}
	for index, payment := range payments {
		receipt, err := payment.Wait(newContext(t))
		require.NoError(t, err)
		require.Equal(t, &client.Receipt{
			Hash: payment.Transaction.Hash(), Confirmation: client.StatusPreconfirmed, Position: client.Position{BlockNumber: 1, TransactionIndex: uint64(index)},
		}, receipt)
	}
	assert.EqualValues(t, 2*paymentCount, cluster.getMerchantBalance())
}

func TestRefusalOfTheLastPaymentCostsNothing(t *testing.T) {
	cluster := newFakeCluster()
	cluster.servesEstimates = true
	_, wallet := newWallet(t, 0, cluster.startGateway(t, nil))
	_, err := wallet.Pay(newContext(t), client.Transfer{To: merchant, Value: unaffordable})
	assert.ErrorContains(t, err, "insufficient funds")
	next := submit(t, wallet, big.NewInt(1))
	assert.Zero(t, next.Transaction.Nonce())
	_, err = next.Wait(newContext(t))
	assert.NoError(t, err)
}

func TestRefusalAfterTheSendCostsOneCancellation(t *testing.T) {
	cluster := newFakeCluster()
	_, wallet := newWallet(t, 0, cluster.startGateway(t, nil))
	_, err := wallet.Pay(newContext(t), client.Transfer{To: merchant, Value: unaffordable})
	assert.ErrorContains(t, err, "insufficient funds")
	assert.EqualValues(t, 1, cluster.getAccount(wallet.Address()).Nonce)
	assert.Zero(t, cluster.getMerchantBalance())
	next := submit(t, wallet, big.NewInt(1))
	assert.EqualValues(t, 1, next.Transaction.Nonce())
	_, err = next.Wait(newContext(t))
	assert.NoError(t, err)
	assert.EqualValues(t, 1, cluster.getMerchantBalance())
}

// holdUntilReleased makes the cluster refuse payments as "not taken" until release is called.
func (c *fakeCluster) holdUntilReleased() (release func()) {
	var isReleased atomic.Bool
	c.intercept = func(*chain.Payment) error {
		if !isReleased.Load() {
			return nodeError{client.CodeUnavailable, "overloaded", nil}
		}
		return nil
	}
	return func() { isReleased.Store(true) }
}

func TestRefusedPaymentDoesNotBlockLaterOnes(t *testing.T) {
	cluster := newFakeCluster()
	release := cluster.holdUntilReleased()
	_, wallet := newWallet(t, 0, cluster.startGateway(t, nil))
	refused, later := submit(t, wallet, unaffordable), submit(t, wallet, big.NewInt(5))
	release()
	_, err := refused.Wait(newContext(t))
	refusal, isRefusal := errors.AsType[*client.Error](err)
	require.True(t, isRefusal, "%v", err)
	assert.Equal(t, client.CodeInvalidPayment, refusal.Code)
	_, err = later.Wait(newContext(t))
	require.NoError(t, err)
	assert.EqualValues(t, 5, cluster.getMerchantBalance())
	assert.EqualValues(t, 2, cluster.getAccount(wallet.Address()).Nonce)
}

func TestDelayedAttemptThatBeatsTheCancellationIsReportedAsPaid(t *testing.T) {
	cluster := newFakeCluster()
	var delayed *chain.Payment
	attemptCount := 0
	cluster.intercept = func(payment *chain.Payment) error {
		switch attemptCount++; attemptCount {
		case 1:
			delayed = payment
			return nodeError{client.CodeOutcomeUnknown, "outcome unknown", nil}
		case 2:
			return nodeError{client.CodeInvalidPayment, "insufficient funds for gas * price + value", nil}
		default:
			return cluster.execute(delayed)
		}
	}
	_, wallet := newWallet(t, 0, cluster.startGateway(t, nil))
	_, err := wallet.Pay(newContext(t), client.Transfer{To: merchant, Value: big.NewInt(7)})
	require.NoError(t, err)
	assert.EqualValues(t, 7, cluster.getMerchantBalance())
}

func TestWalletThatCannotCancelStops(t *testing.T) {
	const unfundedWallet = 1000
	cluster := newFakeCluster()
	release := cluster.holdUntilReleased()
	_, wallet := newWallet(t, unfundedWallet, cluster.startGateway(t, nil))
	payments := []*client.PendingPayment{submit(t, wallet, big.NewInt(1)), submit(t, wallet, big.NewInt(1))}
	release()
	for _, payment := range payments {
		_, err := payment.Wait(newContext(t))
		assert.ErrorIs(t, err, client.ErrOutcomeUnknown)
		assert.ErrorContains(t, err, "insufficient funds")
	}
	_, err := wallet.Submit(newContext(t), client.Transfer{To: merchant, Value: big.NewInt(1)})
	assert.ErrorContains(t, err, "the wallet has stopped")
}

func TestWalletRecoversFromAnotherUserOfItsKey(t *testing.T) {
	cluster := newFakeCluster()
	_, wallet := newWallet(t, 0, cluster.startGateway(t, nil))
	for nonce := range uint64(3) {
		require.NoError(t, cluster.execute(network.SignPayment(0, nonce, merchant, 1, nil)))
	}
	transfer := client.Transfer{To: merchant, Value: big.NewInt(10)}
	_, err := wallet.Pay(newContext(t), transfer)
	assert.ErrorContains(t, err, "nonce too low")
	_, err = wallet.Pay(newContext(t), transfer)
	require.NoError(t, err)
	assert.EqualValues(t, 13, cluster.getMerchantBalance())
}

func TestStoredTransactionIsResolvedAfterClose(t *testing.T) {
	cluster := newFakeCluster()
	release := cluster.holdUntilReleased()
	connection, wallet := newWallet(t, 0, cluster.startGateway(t, nil))
	payment := submit(t, wallet, big.NewInt(3))
	wallet.Close()
	_, err := payment.Wait(newContext(t))
	assert.ErrorIs(t, err, client.ErrOutcomeUnknown)
	assert.ErrorIs(t, err, client.ErrWalletClosed)

	expired, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = connection.SendAndWait(expired, payment.Transaction)
	assert.ErrorIs(t, err, client.ErrOutcomeUnknown)

	release()
	for range 2 {
		_, err = connection.SendAndWait(newContext(t), payment.Transaction)
		require.NoError(t, err)
	}
	assert.EqualValues(t, 3, cluster.getMerchantBalance())
}

func TestResendWaitsAsLongAsTheRefusalAsks(t *testing.T) {
	const retryAfter = 300 * time.Millisecond
	cluster := newFakeCluster()
	var attemptTimes []time.Time
	cluster.intercept = func(*chain.Payment) error {
		attemptTimes = append(attemptTimes, time.Now())
		if len(attemptTimes)%2 == 0 {
			return nil
		}
		data := map[string]int64{"retryAfterMilliseconds": retryAfter.Milliseconds()}
		return nodeError{client.CodeUnavailable, "overloaded", data}
	}
	connection, wallet := newWallet(t, 0, cluster.startGateway(t, nil))
	_, err := submit(t, wallet, big.NewInt(1)).Wait(newContext(t))
	require.NoError(t, err)
	transaction := new(types.Transaction)
	require.NoError(t, transaction.UnmarshalBinary(network.SignPayment(1, 0, merchant, 1, nil).Raw))
	_, err = connection.SendAndWait(newContext(t), transaction)
	require.NoError(t, err)
	require.Len(t, attemptTimes, 4)
	assert.GreaterOrEqual(t, attemptTimes[1].Sub(attemptTimes[0]), retryAfter)
	assert.GreaterOrEqual(t, attemptTimes[3].Sub(attemptTimes[2]), retryAfter)
}

func TestCallWaitsAsLongAsTheRefusalAsks(t *testing.T) {
	const retryAfter = 300 * time.Millisecond
	cluster := newFakeCluster()
	var attemptTimes []time.Time
	cluster.intercept = func(*chain.Payment) error {
		attemptTimes = append(attemptTimes, time.Now())
		if len(attemptTimes) > 1 {
			return nil
		}
		data := map[string]int64{"retryAfterMilliseconds": retryAfter.Milliseconds()}
		return nodeError{client.CodeUnavailable, "overloaded", data}
	}
	connection, _ := newWallet(t, 0, cluster.startGateway(t, nil))
	raw := hexutil.Bytes(network.SignPayment(1, 0, merchant, 1, nil).Raw)
	require.NoError(t, connection.Call(newContext(t), nil, "eth_sendRawTransactionSync", raw, 1000))
	assert.GreaterOrEqual(t, attemptTimes[1].Sub(attemptTimes[0]), retryAfter)
}

func TestFailoverSkipsAGatewayThatTimedOut(t *testing.T) {
	cluster := newFakeCluster()
	refusalCount := 0
	cluster.intercept = func(*chain.Payment) error {
		if refusalCount++; refusalCount <= 5 {
			return nodeError{client.CodeUnavailable, "overloaded", nil}
		}
		return nil
	}
	// This socket accepts connections and never answers.
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer paused.Close()
	pausedURL, timeoutCount := "http://"+paused.Addr().String(), 0
	connection, err := client.New([]string{pausedURL, cluster.startGateway(t, nil), cluster.startGateway(t, nil)}, client.Options{
		AttemptTimeout: time.Second,
		OnFailover: func(url string, _ error) {
			if url == pausedURL {
				timeoutCount++
			}
		},
	})
	require.NoError(t, err)
	transaction := new(types.Transaction)
	require.NoError(t, transaction.UnmarshalBinary(network.SignPayment(0, 0, merchant, 1, nil).Raw))
	_, err = connection.SendAndWait(newContext(t), transaction)
	require.NoError(t, err)
	assert.Equal(t, 1, timeoutCount)
}

func TestInvalidArguments(t *testing.T) {
	for _, urls := range [][]string{nil, {"localhost:8545"}, {"/tmp/geth.ipc"}} {
		_, err := client.New(urls, client.Options{})
		assert.Error(t, err, "%q", urls)
	}
	_, wallet := newWallet(t, 0, newFakeCluster().startGateway(t, nil))
	for _, transfer := range []client.Transfer{{}, {Value: big.NewInt(-1)}, {Value: new(big.Int), Memo: make([]byte, 128<<10)}} {
		_, err := wallet.Submit(newContext(t), transfer)
		assert.ErrorContains(t, err, "transfer.")
	}
}

func TestRejectedTransferCanBePaidAgain(t *testing.T) {
	cluster := newFakeCluster()
	var rejected common.Hash
	cluster.intercept = func(payment *chain.Payment) error {
		if rejected == (common.Hash{}) {
			rejected = payment.Hash
			cluster.accounts.ApplyNotice(chain.Notice{Hash: rejected, Rejection: ledger.ErrInsufficientFunds.Error()})
		}
		return nil
	}
	url, transfer := cluster.startGateway(t, nil), client.Transfer{To: merchant, Value: big.NewInt(7)}
	_, wallet := newWallet(t, 0, url)
	_, err := wallet.Pay(newContext(t), transfer)
	require.ErrorContains(t, err, ledger.ErrRejected.Error())
	_, wallet = newWallet(t, 0, url)
	_, err = wallet.Pay(newContext(t), transfer)
	require.NoError(t, err)
	assert.EqualValues(t, 7, cluster.getMerchantBalance())
}

func TestWalletSignsOnlyForTheExpectedChain(t *testing.T) {
	connection, _ := newWallet(t, 0, newFakeCluster().startGateway(t, nil))
	key := allocation.DeriveDevnetKey(0)
	_, err := connection.NewWallet(newContext(t), key, client.WalletOptions{ChainID: network.Genesis.ChainID + 1})
	require.ErrorContains(t, err, "chain ID")
	wallet, err := connection.NewWallet(newContext(t), key, client.WalletOptions{ChainID: network.Genesis.ChainID})
	require.NoError(t, err)
	wallet.Close()
}
