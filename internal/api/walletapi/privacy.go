package walletapi

import (
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

// authorizePayment returns an error unless the caller is a party to payment. A nil payment discloses nothing.
// What the answer may show of several transfers is up to visibility.
func authorizePayment(call *jsonrpc.Call, payment *chain.Payment) error {
	if payment == nil {
		return nil
	}
	if payment.Effects != nil {
		return call.Authorize(slices.Collect(payment.Parties())...)
	}
	return call.Authorize(payment.Sender, payment.To)
}

// authorize returns an error unless the caller may read the account that the arguments name, if they name one.
func (c *callArguments) authorize(call *jsonrpc.Call) error {
	if c.From == nil {
		return call.AuthorizeAll()
	}
	return call.Authorize(*c.From)
}

// finishWithRefusal answers a send with the refusal of its payment. The sender's balance and nonce are only for a
// caller whose token covers the sender, because a payment's receiver holds its signed bytes too.
func (s *sendCall) finishWithRefusal(refusal *jsonrpc.Error) {
	grant := s.call.Grant()
	redacted := &jsonrpc.Error{Code: refusal.Code, Message: redactRefusal(refusal.Message)}
	switch {
	case grant.IsOperator():
		s.call.Finish(nil, refusal)
	case grant == nil:
		s.call.Finish(nil, redacted)
	default:
		// The caller may be the event loop, which has no time for the recovery of a sender.
		payment := *s.submission.Payment
		go func() {
			answer := redacted
			if s.call.AcquireComputeSlot() == nil && s.coversSender(&payment) {
				answer = refusal
			}
			s.call.ReleaseComputeSlot()
			s.call.Finish(nil, answer)
		}()
	}
}

var sponsorRefusalText = envelope.ErrInvalid.Error() + ": feePayerSignature"

// redactRefusal keeps the text that stock clients match, which precedes the first colon. A refusal for the fee
// cap stays whole: it names no account, and the SDKs read the base fee and the finality from it. So does one
// for the sponsor's signature, whose second part is what marks it as temporary.
func redactRefusal(message string) string {
	reason, _, _ := strings.Cut(message, ":")
	if reason == chain.ErrFeeCapTooLow.Error() || strings.HasPrefix(message, sponsorRefusalText) {
		return message
	}
	if suffix := " (" + rule.ErrRejected.Error() + ")"; reason != message && strings.HasSuffix(message, suffix) {
		return reason + suffix
	}
	return reason
}

func (s *sendCall) coversSender(payment *chain.Payment) bool {
	err := payment.RecoverSender(s.api.genesis.ChainID)
	return err == nil && s.call.Grant().Covers(payment.Sender)
}

// redactReason removes the reason of a rejection, which is about the sender's account, unless grant covers the
// sender. A notice of protocol version 1 names no sender. Anybody may learn that the intent has executed.
func redactReason(grant *access.Grant, record *chainview.PaymentRecord) {
	isSender := record.RejectedSender != common.Address{} && grant.Covers(record.RejectedSender)
	if !isSender && !grant.IsOperator() && rule.ParseExecutedHash(record.Reason) == (common.Hash{}) {
		record.Reason = ""
	}
}
