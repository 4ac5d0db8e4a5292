package walletapi

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

const (
	methodSend     = "eth_sendRawTransaction"
	methodSendSync = "eth_sendRawTransactionSync"

	// acceptTimeout covers a nonce wait, a takeover and a brief loss of the quorum, and is below viem's 10 s request timeout.
	acceptTimeout      = 8 * time.Second
	defaultSyncTimeout = 5 * time.Second
	maxSyncTimeout     = 30 * time.Second
	// repeatWindow is how long after a payment the same bytes may be another purchase. ethers signs with a nonce and
	// fees that it has cached for up to 250 ms, and the rest is slack. It is a client's time, so it does not scale.
	repeatWindow = time.Second
	// maxUnreservedReceiptBytes is the size up to which a receipt takes its room in the response budget once it is encoded.
	maxUnreservedReceiptBytes = 16 << 10
)

// A repeat gets a receipt that ends with duplicateMark, or an error that starts with alreadyKnownText.
const (
	duplicateMark    = `,"duplicate":true}`
	alreadyKnownText = "already known"
)

// errAlreadyKnown may answer a client's only call, which a load balancer has sent twice. So its advice depends on
// what only the client knows.
var errAlreadyKnown = errors.New(alreadyKnownText + ": the payment is accepted, and executes once; " +
	"do not pay again, unless you have signed this same hash for another purchase")

// sendCall joins a call and its submission in one allocation.
type sendCall struct {
	api        *api
	call       *jsonrpc.Call
	submission chainview.Submission
}

func (a *api) submitPayments(calls []*jsonrpc.Call) {
	a.submitScreened(calls, a.screenCalls(calls), (*jsonrpc.Call).RefuseMalformed)
}

// submitScreened submits the calls that are not excess. screenings is nil, or has an element for each call.
func (a *api) submitScreened(calls []*jsonrpc.Call, screenings []screening, refuseMalformed func(*jsonrpc.Call, error)) {
	submissions := make([]*chainview.Submission, 0, len(calls))
	responseIndex, sharesRefusal := -1, false
	for index, call := range calls {
		if index == 0 || !call.SharesResponse(calls[index-1]) {
			responseIndex++
			sharesRefusal = screenings != nil && hasExcessInResponse(calls[index:], screenings[index:])
		}
		if screenings != nil && screenings[index] == screeningExcess {
			continue
		}
		send := &sendCall{api: a, call: call}
		send.submission.ResponseIndex, send.submission.SharesRefusal = responseIndex, sharesRefusal
		send.submission.IsSelected = screenings != nil && screenings[index] == screeningSelected
		if err := send.parse(); err != nil {
			refuseMalformed(call, err)
			continue
		}
		send.submission.Done = send.finish
		send.submission.ConnectionID = call.ConnectionID()
		if conn := call.GetWebSocket(); conn != nil {
			send.submission.Writer = conn
		}
		submissions = append(submissions, &send.submission)
	}
	if len(submissions) > 0 {
		setHashes(submissions)
		a.backend.Submit(submissions...)
	}
}

// setHashes hashes the payments in vector lanes.
func setHashes(submissions []*chainview.Submission) {
	var messages [hashChunkLength][]byte
	var hashes [hashChunkLength]common.Hash
	for chunk := range slices.Chunk(submissions, hashChunkLength) {
		for index, submission := range chunk {
			messages[index] = submission.Payment.Raw
		}
		chain.ComputeKeccaks(messages[:len(chunk)], hashes[:])
		for index, submission := range chunk {
			submission.Payment.Hash = hashes[index]
		}
	}
}

func (s *sendCall) parse() (err error) {
	var transaction, timeout gjson.Result
	s.submission.AllowsSolo = s.call.IsProvisional()
	if s.call.Method() == methodSend {
		err = s.call.ParseParams(1, &transaction)
		s.submission.Goal, s.submission.Timeout = chainview.GoalAccepted, acceptTimeout
	} else {
		err = s.call.ParseParams(1, &transaction, &timeout)
		s.submission.Goal = chainview.GoalConfirmed
		s.submission.Timeout = deductProxyDelay(parseSyncTimeout(timeout), s.call.ProxyDelay())
		if s.call.IsProvisional() {
			s.submission.Goal = chainview.GoalSealed
		}
	}
	if err != nil {
		return err
	}
	raw, err := parseData("transaction", transaction)
	if err != nil {
		return err
	}
	if s.submission.Payment, err = s.api.parsePayment(raw); err != nil {
		return &jsonrpc.Error{Code: jsonrpc.CodeInvalidInput, Message: err.Error()}
	}
	// A tag costs a run in the batch, so only a call that a mark would fail has one.
	if s.submission.Goal == chainview.GoalAccepted {
		if tag := uint32(s.call.GetRequestTag()); tag != 0 && !hasFilledTip(s.submission.Payment) {
			s.submission.RequestTag = tag
		}
	}
	return s.api.checkFeeCap(s.submission.Payment)
}

// parseSyncTimeout replaces an invalid timeout by the default, as EIP-7966 requires.
func parseSyncTimeout(value gjson.Result) time.Duration {
	if value.Type == gjson.Null {
		return defaultSyncTimeout
	}
	milliseconds, err := parseQuantity("timeout", value)
	if err != nil || milliseconds == 0 {
		return defaultSyncTimeout
	}
	return time.Duration(min(milliseconds, uint64(maxSyncTimeout.Milliseconds()))) * time.Millisecond
}

// deductProxyDelay lets a long wait end although a balancer moves the call to another node every few seconds.
// It leaves defaultSyncTimeout, because the delay rests on the balancer's clock.
func deductProxyDelay(timeout, proxyDelay time.Duration) time.Duration {
	return max(timeout-proxyDelay, min(timeout, defaultSyncTimeout))
}

func (s *sendCall) finish(record chainview.PaymentRecord, err error) {
	hash, isSync := s.submission.Payment.Hash, s.submission.Goal != chainview.GoalAccepted
	invalid, isInvalid := errors.AsType[*chainview.InvalidPaymentError](err)
	if !isInvalid && err == nil && record.Status == chainview.StatusRejected {
		rejection := &rule.RefusalError{Reason: rule.ErrRejected, Rejection: record.Reason}
		invalid, isInvalid = chainview.NewInvalidPaymentError(rejection.Error()), true
	}
	s.markWaste(&record, err)
	_, needsReplica := errors.AsType[*chainview.NeedsReplicaError](err)
	switch {
	case needsReplica:
		s.finishOnReplica(err)
	case isInvalid && invalid.ExecutedHash != common.Hash{}:
		s.finishAsExecuted(invalid.ExecutedHash)
	case isInvalid:
		s.finishWithRefusal(convertRefusal(invalid, isSync))
	case err != nil:
		s.call.Finish(nil, convertSubmitError(err, hash))
	case isSync:
		if record.Status != chainview.StatusProvisional {
			s.api.preconfirmationLatency.Observe(time.Since(s.call.ArrivalTime()).Seconds())
		}
		baseFee, err := s.api.getBaseFee(&record)
		if err != nil {
			s.call.Finish(nil, convertSubmitError(fmt.Errorf("%w: %w", chainview.ErrOutcomeUnknown, err), hash))
			return
		}
		shown := newSubmitterVisibility(s.call.Grant(), record.Payment)
		expectedBytes := estimateReceiptBytes(record.Payment)
		// A refused receipt of many calls is not worth encoding.
		if expectedBytes > maxUnreservedReceiptBytes {
			if err := s.call.ReserveResult(expectedBytes); err != nil {
				s.call.Finish(nil, err)
				return
			}
		}
		buffer := s.call.GetResultBuffer(expectedBytes)
		receipt := appendVisibleReceipt(buffer, &record, baseFee, shown)
		if record.IsRepeat {
			receipt = append(receipt[:len(receipt)-len("}")], duplicateMark...)
		}
		if record.Status == chainview.StatusProvisional && !record.HasQuorum {
			s.call.MarkStale()
		}
		s.call.Finish(receipt, nil)
	case s.mayBeSeparatePurchase(&record):
		s.call.Finish(nil, convertSubmitError(errAlreadyKnown, hash))
	default:
		s.call.Finish(appendData(make([]byte, 0, quotedHashBytes), "", hash[:]), nil)
	}
}

// mayBeSeparatePurchase reports whether a client may have signed an earlier payment's bytes anew, not resent them.
func (s *sendCall) mayBeSeparatePurchase(record *chainview.PaymentRecord) bool {
	if !record.IsRepeat || hasFilledTip(s.submission.Payment) {
		return false
	}
	// A balancer may have kept the call on a node that could not serve it.
	return record.RepeatDelay-s.call.ProxyDelay() < repeatWindow
}
