package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

var (
	errForwarded         = nodeError{client.CodeOutcomeUnknown, "outcome unknown", nil}
	errInsufficientFunds = nodeError{client.CodeInvalidPayment, "insufficient funds for gas * price + value", nil}
	errFrozen            = nodeError{client.CodeInvalidPayment, "account is frozen", nil}
	errNonceTooLow       = nodeError{client.CodeInvalidPayment, "nonce too low", nil}
)

func decodeTransaction(t *testing.T, payment *chain.Payment) *types.Transaction {
	transaction := new(types.Transaction)
	require.NoError(t, transaction.UnmarshalBinary(payment.Raw))
	return transaction
}

// refuseAfterForwarding forwards the first attempt, refuses the next refusalCount, and then lets the first execute.
func (c *fakeCluster) refuseAfterForwarding(refusal error, refusalCount int) {
	attemptCount := 0
	c.intercept = func(*chain.Payment) error {
		if attemptCount++; attemptCount == 1 {
			return errForwarded
		} else if attemptCount <= 1+refusalCount {
			return refusal
		}
		return nil
	}
}

func TestRefusalDoesNotOverrideAnOpenAttempt(t *testing.T) {
	for _, refusal := range []nodeError{errInsufficientFunds, errNonceTooLow, {client.CodeNonceGap, "nonce too high", "0x0"}} {
		t.Run(refusal.message, func(t *testing.T) {
			runBehindBalancers(t, func(t *testing.T, current *fakeCluster, url string) {
				current.refuseAfterForwarding(refusal, 2)
				_, err := newClient(t, url).SendAndWait(newContext(t), decodeTransaction(t, network.SignPayment(0, 0, merchant, 1, nil)))
				require.NoError(t, err)
			})
		})
	}
}

func TestRefusalAfterAnOpenAttemptIsReportedOnceTheNonceIsFinallyLost(t *testing.T) {
	runBehindBalancers(t, func(t *testing.T, current *fakeCluster, url string) {
		require.NoError(t, current.execute(network.SignPayment(0, 0, merchant, 2, nil)))
		current.refuseAfterForwarding(nil, 0)
		_, err := newClient(t, url).SendAndWait(newContext(t), decodeTransaction(t, network.SignPayment(0, 0, merchant, 1, nil)))
		require.ErrorAs(t, err, new(*client.Error))
		require.ErrorContains(t, err, "nonce too low")
	})
}

func TestRefusalAfterAFailedDialIsReportedAtOnce(t *testing.T) {
	cluster := newFakeCluster()
	cluster.intercept = func(*chain.Payment) error { return errInsufficientFunds }
	_, err := newClient(t, "http://127.0.0.1:0", cluster.startGateway(t, nil)).SendAndWait(newContext(t), decodeTransaction(t, network.SignPayment(0, 0, merchant, 1, nil)))
	require.ErrorAs(t, err, new(*client.Error))
}

func TestWalletReportsNoRefusalWhileThePaymentThatTookItsNonceCanBeVoided(t *testing.T) {
	cluster := newFakeCluster()
	cluster.refuseAfterForwarding(errNonceTooLow, 1)
	_, wallet := newWallet(t, 0, cluster.startGateway(t, nil))
	_, err := wallet.Pay(newContext(t), client.Transfer{To: merchant, Value: big.NewInt(7)})
	require.NoError(t, err)
	assert.EqualValues(t, 7, cluster.getMerchantBalance())
}

func TestWalletReportsARefusalAfterAnOpenAttemptOnlyOnceItsCancellationIsFinal(t *testing.T) {
	cluster := newFakeCluster()
	cluster.refuseAfterForwarding(errInsufficientFunds, 1)
	cluster.isFinalityStopped.Store(true)
	_, wallet := newWallet(t, 0, cluster.startGateway(t, nil))
	payment := submit(t, wallet, big.NewInt(7))
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err := payment.Wait(ctx)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	cluster.isFinalityStopped.Store(false)
	_, err = payment.Wait(newContext(t))
	require.ErrorAs(t, err, new(*client.Error))
	assert.Zero(t, cluster.getMerchantBalance())
}

func TestBatchesShrinkToTheLimitOfTheGateway(t *testing.T) {
	for _, maxBatchCalls := range []int{1, 10} {
		p := newPayroll(t, 50)
		handler := p.cluster.newHandler(t)
		p.url = startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			if calls := []any(nil); json.Unmarshal(body, &calls) == nil && len(calls) > maxBatchCalls {
				fmt.Fprintf(writer, `{"jsonrpc":"2.0","id":null,"error":{"code":-32600,"message":"batch too large: max_batch_calls is %d"}}`, maxBatchCalls)
				return
			}
			request.Body = io.NopCloser(bytes.NewReader(body))
			handler.ServeHTTP(writer, request)
		})
		p.finishAndRequirePaidOnce()
	}
}

// A node holds a batch until the calls behind a refused payment time out. This one only counts such batches.
func TestRefusalsAfterTheFirstDoNotWaitForTheirBatch(t *testing.T) {
	const refusalCount = 20
	cluster := newFakeCluster()
	release, handler := cluster.holdUntilReleased(), cluster.newHandler(t)
	var heldBatchCount atomic.Int64
	url := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, request)
		if _, rest, isRefused := strings.Cut(recorder.Body.String(), "insufficient funds"); isRefused && strings.Contains(rest, "nonce too high") {
			heldBatchCount.Add(1)
		}
		_, _ = writer.Write(recorder.Body.Bytes())
	})
	_, wallet := newWallet(t, 0, url)
	for range refusalCount {
		submit(t, wallet, unaffordable)
	}
	last := submit(t, wallet, big.NewInt(1))
	release()
	_, err := last.Wait(newContext(t))
	require.NoError(t, err)
	assert.Less(t, heldBatchCount.Load(), int64(refusalCount/4))
}

// A balancer has given the first attempt to a paused gateway, so the wallet sees one request and its refusal.
func TestDelayedCopyOfARefusedPaymentCannotExecute(t *testing.T) {
	cluster := newFakeCluster()
	var delayed *chain.Payment
	cluster.intercept = func(payment *chain.Payment) error {
		if payment.To != merchant {
			return nil
		}
		delayed = payment
		return errInsufficientFunds
	}
	_, wallet := newWallet(t, 0, cluster.startGateway(t, nil))
	_, err := wallet.Pay(newContext(t), client.Transfer{To: merchant, Value: big.NewInt(7)})
	require.ErrorAs(t, err, new(*client.Error))
	require.ErrorContains(t, cluster.execute(delayed), "nonce too low")
}
