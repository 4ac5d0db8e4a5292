package client

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
)

const (
	// senderCount is the number of concurrent requests of one wallet.
	senderCount        = 16
	maxRequestPayments = 512
	maxRequestBytes    = 1 << 20
	// outcomeTimeout exceeds the 30 s within which an accepted or voided payment is sealed or rejected.
	outcomeTimeout = 35 * time.Second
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
func (w *Wallet) dequeue() (payments []*PendingPayment, transactions []signedPayment) {
	w.mu.Lock()
	defer w.mu.Unlock()
	availableCount := len(w.mu.ready)
	if time.Now().Before(w.mu.batchResumeTime) {
		availableCount = min(availableCount, 1)
	}
	count := w.client.countRequestPayments(availableCount, func(index int) signedPayment { return w.mu.ready[index].Transaction })
	for _, payment := range w.mu.ready[:count] {
		payments, transactions = append(payments, payment), append(transactions, cmp.Or(payment.cancellation, payment.Transaction))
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
		var retries, unconfirmed []*PendingPayment
		var retryError error
		for index, result := range w.client.attemptSend(w.ctx, transactions) {
			switch payment := payments[index]; w.handleResult(payment, result) {
			case actionRetry:
				retries = append(retries, payment)
				retryError = result.err
			case actionConfirm:
				unconfirmed = append(unconfirmed, payment)
			}
		}
		w.updateBackoff(len(retries) < len(payments), retryError)
		w.enqueue(retries...)
		if len(unconfirmed) > 0 {
			w.senders.Go(func() { w.confirmRefusals(unconfirmed) })
		}
	}
}

// updateBackoff pauses all senders after a failure, so that the retries leave together and in nonce
// order. Failures within one pause count once.
func (w *Wallet) updateBackoff(hasProgress bool, failure error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if hasProgress {
		w.mu.failureCount = 0
	}
	if now := time.Now(); failure != nil && now.After(w.mu.resumeTime) {
		w.mu.resumeTime = now.Add(computeResendDelay(w.mu.failureCount, failure))
		w.mu.failureCount++
	}
}

// senderAction is what a payment needs after an attempt.
type senderAction int

const (
	actionNone senderAction = iota
	actionRetry
	// actionConfirm passes the payment to confirmRefusals.
	actionConfirm
)

func (w *Wallet) handleResult(payment *PendingPayment, result sendResult) senderAction {
	switch {
	case result.err == nil && payment.cancellation != nil:
		return actionConfirm
	case result.err == nil:
		w.finish(payment, result.receipt, nil)
	case errors.Is(result.err, ErrOutcomeUnknown):
		w.markNonceStale()
		w.finish(payment, nil, result.err)
	case getCode(result.err) == CodeNonceGap:
		w.checkGap(payment, result.err)
		return actionRetry
	case isDefinite(result.err):
		return w.handleRefusal(payment, result.err)
	default:
		return actionRetry
	}
	return actionNone
}

func (w *Wallet) handleRefusal(payment *PendingPayment, refusal error) senderAction {
	nonce, isNonceUsed := payment.Transaction.Nonce(), isNonceTooLow(refusal)
	w.client.learnBaseFee(refusal)
	switch {
	case payment.cancellation != nil && isNonceUsed:
		// An earlier attempt may have won the nonce. Sending the payment again returns its outcome.
		payment.cancellation, payment.isNonceSpent = nil, true
		return actionRetry
	case payment.cancellation != nil:
		w.stop(fmt.Errorf("the wallet has stopped: nonce %d was refused (%s), and so was its cancellation (%s)",
			nonce, payment.err.Error(), refusal.Error()))
	case isNonceUsed || payment.isNonceSpent:
		w.markNonceStale()
		payment.err = refusal
		return actionConfirm
	default:
		w.suspendBatches()
		cancellation, err := w.sign(w.client.getGasPrice(w.ctx, w.genesis), nonce, Transfer{To: w.address, Value: new(big.Int)})
		if payment.cancellation, payment.err = cancellation, refusal; err == nil {
			return actionRetry
		}
	}
	return actionNone
}

// suspendBatches follows a refusal that blocks later nonces. A batch is answered only when its last call ends, and the calls
// behind a refused payment wait for its nonce, so every further refusal within a batch would cost that whole wait.
// Single payments are slower, so the suspension lasts only about as long as that wait.
func (w *Wallet) suspendBatches() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.mu.batchResumeTime = time.Now().Add(w.client.options.AttemptTimeout)
}

// confirmRefusals takes refused payments whose nonce another payment holds. That one can be voided until it is final,
// and a copy of the refused one can then win.
// A payment whose outcome is still open after one block is sent again.
func (w *Wallet) confirmRefusals(payments []*PendingPayment) {
	view, err := w.client.waitForAccountView(w.ctx, w.address)
	for _, payment := range payments {
		var result *sendResult
		if err == nil {
			result = view.confirmRefusal(w.ctx, payment.Transaction, payment.err)
		}
		if result != nil {
			w.finish(payment, result.receipt, result.err)
		} else {
			payment.isNonceSpent = false
			w.enqueue(payment)
		}
	}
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
	case time.Since(payment.foreignGapTime) > outcomeTimeout:
		w.stop(fmt.Errorf("the wallet has stopped: the chain expects nonce %d, whose payment is no longer in flight", expectedNonce))
	}
}

// markNonceStale records that the chain has passed a nonce of the wallet.
func (w *Wallet) markNonceStale() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.mu.isNonceStale = true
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
