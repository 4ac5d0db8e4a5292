package client

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
)

const (
	// senderCount is the number of concurrent requests of one wallet.
	senderCount        = 16
	maxRequestPayments = 512
	maxRequestBytes    = 1 << 20
	// foreignGapTimeout exceeds the 30 s within which a voided payment is sequenced again or rejected.
	foreignGapTimeout = 35 * time.Second
)

func (w *Wallet) enqueue(payments ...*PendingPayment) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, payment := range payments {
		index, _ := slices.BinarySearchFunc(w.mu.ready, payment, func(a, b *PendingPayment) int {
			return cmp.Compare(a.Transaction.Nonce(), b.Transaction.Nonce())
		})
		w.mu.ready = slices.Insert(w.mu.ready, index, payment)
	}
	w.wakeSenderLocked()
}

func (w *Wallet) wakeSenderLocked() {
	if len(w.mu.ready) > 0 {
		select {
		case w.wakeSender <- struct{}{}:
		default:
		}
	}
}

// dequeue takes the lowest nonces, because all others wait for them.
func (w *Wallet) dequeue() (payments []*PendingPayment, transactions []*types.Transaction) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for byteCount := uint64(0); len(payments) < min(len(w.mu.ready), maxRequestPayments) && byteCount < maxRequestBytes; {
		payment := w.mu.ready[len(payments)]
		payments, transactions = append(payments, payment), append(transactions, cmp.Or(payment.cancellation, payment.Transaction))
		byteCount += payment.Transaction.Size()
	}
	w.mu.ready = slices.Delete(w.mu.ready, 0, len(payments))
	w.wakeSenderLocked()
	return payments, transactions
}

func (w *Wallet) runSender() {
	for {
		select {
		case <-w.wakeSender:
		case <-w.ctx.Done():
			return
		}
		w.mu.Lock()
		pause := time.Until(w.mu.resumeTime)
		w.mu.Unlock()
		if pause > 0 && ctxtime.Sleep(w.ctx, pause) != nil {
			return
		}
		payments, transactions := w.dequeue()
		if len(payments) == 0 {
			continue
		}
		var retries []*PendingPayment
		for index, result := range w.client.attemptSend(w.ctx, transactions) {
			if w.handleResult(payments[index], result) {
				retries = append(retries, payments[index])
			}
		}
		w.updateBackoff(len(retries) < len(payments), len(retries) > 0)
		w.enqueue(retries...)
	}
}

// updateBackoff pauses all senders after a failure, so that the retries leave together and in nonce
// order. Failures within one pause count once.
func (w *Wallet) updateBackoff(hasProgress, hasFailure bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if hasProgress {
		w.mu.failureCount = 0
	}
	if now := time.Now(); hasFailure && now.After(w.mu.resumeTime) {
		w.mu.resumeTime = now.Add(computeRetryDelay(w.mu.failureCount))
		w.mu.failureCount++
	}
}

// handleResult reports whether payment needs another attempt.
func (w *Wallet) handleResult(payment *PendingPayment, result sendResult) (needsRetry bool) {
	switch code := getCode(result.err); {
	case result.err == nil && payment.cancellation != nil:
		w.finish(payment, nil, payment.err)
	case result.err == nil:
		w.finish(payment, result.receipt, nil)
	case errors.Is(result.err, ErrOutcomeUnknown):
		w.finishWithStaleNonce(payment, result.err)
	case code == CodeNonceGap:
		w.checkGap(payment, result.err)
		return true
	case isDefinite(result.err):
		return w.handleRefusal(payment, result.err)
	default:
		payment.mayBeForwarded = payment.mayBeForwarded || code != CodeUnavailable
		return true
	}
	return false
}

func (w *Wallet) handleRefusal(payment *PendingPayment, refusal error) (needsRetry bool) {
	nonce, isNonceUsed := payment.Transaction.Nonce(), isNonceTooLow(refusal)
	w.client.expireGasPrice(refusal)
	switch {
	case payment.cancellation != nil && isNonceUsed:
		// An earlier attempt may have won the nonce. Sending the payment again returns its outcome.
		payment.cancellation, payment.isNonceSpent = nil, true
		return true
	case payment.cancellation != nil:
		w.stop(fmt.Errorf("the wallet has stopped: nonce %d was refused (%s), and so was its cancellation (%s)",
			nonce, payment.err.Error(), refusal.Error()))
	case isNonceUsed || payment.isNonceSpent:
		w.finishWithStaleNonce(payment, refusal)
	case !payment.mayBeForwarded && w.releaseNonce(nonce):
		w.complete(payment, nil, refusal)
	default:
		cancellation, err := w.sign(nonce, Transfer{To: w.address, Value: new(big.Int)})
		payment.cancellation, payment.err = cancellation, refusal
		return err == nil
	}
	return false
}

// releaseNonce lets the next payment use nonce, unless a later one is assigned.
func (w *Wallet) releaseNonce(nonce uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.mu.nextNonce != nonce+1 {
		return false
	}
	w.mu.nextNonce = nonce
	delete(w.mu.inFlight, nonce)
	return true
}

// checkGap stops the wallet if the chain keeps expecting a nonce that is not in flight. That
// happens when a confirmed payment is voided and then rejected.
func (w *Wallet) checkGap(payment *PendingPayment, gap error) {
	nodeError, _ := errors.AsType[*Error](gap)
	expectedNonce, err := hexutil.DecodeUint64(fmt.Sprint(nodeError.Data))
	w.mu.Lock()
	_, isInFlight := w.mu.inFlight[expectedNonce]
	w.mu.Unlock()
	switch {
	case err == nil && isInFlight:
		payment.foreignGapTime = time.Time{}
	case payment.foreignGapTime.IsZero():
		payment.foreignGapTime = time.Now()
	case time.Since(payment.foreignGapTime) > foreignGapTimeout:
		w.stop(fmt.Errorf("the wallet has stopped: the chain expects nonce %d, whose payment is no longer in flight", expectedNonce))
	}
}

// finishWithStaleNonce ends a payment whose nonce the chain has already passed.
func (w *Wallet) finishWithStaleNonce(payment *PendingPayment, err error) {
	w.mu.Lock()
	w.mu.isNonceStale = true
	w.mu.Unlock()
	w.finish(payment, nil, err)
}

func (w *Wallet) finish(payment *PendingPayment, receipt *Receipt, err error) {
	w.mu.Lock()
	delete(w.mu.inFlight, payment.Transaction.Nonce())
	w.mu.Unlock()
	w.complete(payment, receipt, err)
}

func (w *Wallet) complete(payment *PendingPayment, receipt *Receipt, err error) {
	payment.receipt, payment.err = receipt, err
	close(payment.done)
	<-w.slots
}
