package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/test/audit/proof"
	"github.com/zamora-pay/zanzibar/test/audit/record"
)

// timestampError bounds the difference between a block's timestamp and the rig's clock while it is open.
const timestampError = 3 * time.Second

// temporaryReasons are those of docs/outcomes.md. Any other reason of error -32000 allows a new signature.
var temporaryReasons = []string{
	"insufficient funds", "insufficient allowance", "account is frozen", "unauthorized", "not yet valid",
	"invalid call", "invalid hold", "limit reached", "max fee per gas less", "transaction type not supported",
	"exceeds block gas limit", "nonce too high", "rejected with another hash", "invalid envelope: feePayerSignature",
}

// parseReason returns the documented start of message, or else all of it.
func parseReason(message string) string {
	for _, reason := range append(temporaryReasons, "expired", "nonce too low") {
		if strings.HasPrefix(message, reason) {
			return reason
		}
	}
	return message
}

// indexFreezes notes when the authority first sent a freeze of each account.
func (c *checker) indexFreezes() {
	c.freezeSentAt = map[common.Address]int64{}
	for _, intent := range c.Intents {
		sentAt, o := c.payments.Get(intent.ID).firstSentAt, intent.Operations[0]
		if o.Function == record.Freeze && intent.Sender == c.Plan.Genesis.Authority && sentAt > 0 {
			earliest := c.freezeSentAt[o.From]
			keepEarliest(&earliest, sentAt)
			c.freezeSentAt[o.From] = earliest
		}
	}
}

type holdKey struct {
	payer common.Address
	id    uint64
}

// indexHolds notes the least amount that each payer signed for each hold ID.
func (c *checker) indexHolds() {
	c.minHoldAmounts = map[holdKey]uint64{}
	for _, intent := range c.Intents {
		for _, o := range intent.Operations {
			key := holdKey{intent.Sender, o.Key}
			amount, isSigned := c.minHoldAmounts[key]
			if o.Function == record.Authorize && (!isSigned || o.Amount < amount) {
				c.minHoldAmounts[key] = o.Amount
			}
		}
	}
}

// isPossibleReason reports whether some state of the ledger gives reason. A node judges a pending state, perhaps of
// a chain that is abandoned later, which the record lacks.
func (c *checker) isPossibleReason(intent *record.Intent, reason string, at int64) bool {
	isFreezable := func(party common.Address) bool { return c.isBefore(c.freezeSentAt[party], at+2*c.clockError) }
	hasOrder := intent.NonceKey != record.ExpiringNonceKey
	switch reason {
	case "expired":
		return intent.ValidBefore != 0 && int64(intent.ValidBefore) <= time.Unix(0, at).Add(timestampError).Unix()
	case "nonce too low":
		read := record.Operation{Function: record.GetNonce, From: intent.Sender, Key: intent.NonceKey}
		return hasOrder && c.model.ReadValue(read).Uint64() > intent.Nonce
	case "nonce too high":
		return hasOrder && intent.Nonce > 0
	case "not yet valid":
		return intent.ValidAfter != 0
	case "account is frozen":
		return slices.ContainsFunc(intent.ListParties(), isFreezable)
	case "insufficient funds":
		// Of the native asset, only a passkey's wallet has little, and an account whose frozen funds were moved.
		return !slices.Contains(c.Plan.IntentWallets, intent.Sender) || isFreezable(intent.Sender) ||
			isFreezable(intent.FeePayer) ||
			slices.ContainsFunc(intent.Operations, func(o record.Operation) bool { return o.Asset != 0 })
	case "insufficient allowance":
		return intent.HasFunction(record.TransferFrom)
	case "invalid hold":
		return intent.HasFunction(record.Authorize, record.Capture, record.Release)
	case "unauthorized":
		return intent.Sender != c.Plan.Genesis.Authority &&
			intent.HasFunction(record.Freeze, record.Mint, record.Release)
	case "invalid call":
		return slices.ContainsFunc(intent.Operations, func(o record.Operation) bool { return c.canBeInvalid(o, at) })
	case "rejected with another hash":
		return c.intents[intent.ID.GetSibling()] != nil
	}
	return false
}

// canBeInvalid reports whether docs/payment-types.md gives a reason to refuse the arguments of o at that time.
func (c *checker) canBeInvalid(o record.Operation, at int64) bool {
	switch o.Function {
	case record.Authorize:
		return int64(o.ExpiresAt) <= time.Unix(0, at).Add(timestampError).Unix()
	case record.Capture:
		minAmount, isSigned := c.minHoldAmounts[holdKey{o.From, o.Key}]
		return isSigned && o.Amount > minAmount
	case record.MoveFrozenFunds:
		return true // The account may not be frozen in the node's pending state.
	}
	return false
}

// getIntentFinalTime returns the first time at which the intent was final under either hash, or never.
func (c *checker) getIntentFinalTime(id record.PaymentID) int64 {
	return min(c.getFinalTime(c.payments.Get(id)), c.getFinalTime(c.payments.Get(id.GetSibling())))
}

func (c *checker) isIntentInChain(id record.PaymentID) bool {
	return c.payments.Get(id).position.Block != 0 || c.payments.Get(id.GetSibling()).position.Block != 0
}

func (c *checker) isSiblingHash(id record.PaymentID, hash common.Hash) bool {
	sibling := c.intents[id.GetSibling()]
	return sibling != nil && sibling.Hash == hash
}

func (c *checker) describeAnswer(probe record.Probe) string {
	return fmt.Sprintf("%s answered %s for %s between %s and %s with %.400s%s", c.getNodeName(probe.Node), probe.Method,
		c.describePayment(probe.ID), c.formatTime(probe.SentAt), c.formatTime(probe.AnsweredAt),
		probe.Result, probe.Error)
}

// checkIntentAnswers applies the table of docs/outcomes.md. No answer may lead a client to pay twice.
func (c *checker) checkIntentAnswers() {
	for _, answer := range c.IntentAnswers {
		describe := func() string { return c.describeAnswer(answer.Probe) }
		result := gjson.ParseBytes(answer.Result)
		switch {
		case answer.ErrorCode == -32000 || answer.ErrorCode == 6:
			reason := parseReason(answer.Error)
			if answer.ErrorCode == 6 {
				reason = "nonce too high"
			}
			c.Counts["intents declined: "+reason]++
			isPermanent := !slices.Contains(temporaryReasons, reason) ||
				strings.HasSuffix(answer.Error, "(permanently rejected)")
			c.expect(IntentAnswers, !isPermanent || !c.isIntentInChain(answer.ID), describe)
			c.expect(IntentAnswers, c.isPossibleReason(c.intents[answer.ID], reason, answer.AnsweredAt), describe)
			c.expect(IntentAnswers, !c.isBefore(c.getIntentFinalTime(answer.ID), answer.SentAt), describe)
			c.checkRefusalPrivacy(answer)
		case answer.ErrorCode == 4 || result.Type == gjson.String:
			hash := common.HexToHash(result.Str + gjson.ParseBytes(answer.ErrorData).Str)
			c.expect(IntentAnswers, hash == answer.Hash || c.isSiblingHash(answer.ID, hash), describe)
		case result.IsObject():
			c.checkSendReceipt(answer, result, describe)
		}
	}
}

func (c *checker) checkSendReceipt(answer record.IntentAnswer, receipt gjson.Result, describe func() string) {
	id, position := answer.ID, record.ParsePosition(receipt, "transactionIndex")
	confirmation := receipt.Get("confirmation").Str
	if hash := record.ParseHash(receipt, "transactionHash"); hash != answer.Hash {
		isSibling := c.isSiblingHash(id, hash)
		id = id.GetSibling()
		c.expect(IntentAnswers, isSibling && record.ParseHash(receipt, "sentTransactionHash") == answer.Hash &&
			(confirmation != "final" || position == c.payments.Get(id).position), describe)
		if !isSibling {
			return
		} else if confirmation == "preconfirmed" {
			c.checkPromisedPosition(id, position, answer.Node, answer.AnsweredAt)
		}
	}
	firstIndex, hasMark := c.finalMarks[position.Block]
	// A void mark may cancel the amounts of a preconfirmation, although the payment regains its position.
	isBinding := confirmation == "final" || confirmation == "preconfirmed" && (!hasMark || position.Index < firstIndex)
	if answer.HasNoToken && c.intents[id].HasFunction(record.Capture, record.Release, record.MoveFrozenFunds) {
		c.checkReceiptPrivacy(c.intents[id], receipt, describe)
	} else if isBinding && position == c.payments.Get(id).position {
		c.checkReceiptEffects(id, receipt, describe)
	}
}

// checkReceiptEffects compares a receipt of a final intent with the model.
func (c *checker) checkReceiptEffects(id record.PaymentID, receipt gjson.Result, describe func() string) {
	intent := c.intents[id]
	isRight := record.ParseQuantity(receipt, "gasUsed") == intent.Gas && parseAddress(receipt, "from") == intent.Sender
	if !intent.IsPlain {
		isRight = isRight && parseAddress(receipt, "feePayer") == intent.FeePayer &&
			slices.EqualFunc(receipt.Get("transfers").Array(), c.transfers[id], isSameTransfer)
	}
	c.expect(Transfers, isRight, func() string { return fmt.Sprintf("%s, expected %v", describe(), c.transfers[id]) })
}

func parseAddress(object gjson.Result, path string) common.Address {
	return common.HexToAddress(object.Get(path).Str)
}

func isSameTransfer(actual gjson.Result, expected proof.Transfer) bool {
	return parseAddress(actual, "from") == expected.From && parseAddress(actual, "to") == expected.To &&
		parseAddress(actual, "asset") == expected.Asset && actual.Get("memo").Str == hexutil.Encode(expected.Memo) &&
		actual.Get("value").Str == hexutil.EncodeBig(expected.Value)
}

// isTrueRejection reports whether the status rejected is true of an intent that the chain lacks under that hash.
func (c *checker) isTrueRejection(id record.PaymentID, status gjson.Result, at int64) bool {
	if status.Get("executedHash").Str != "" {
		c.Counts["intents rejected: executed under another hash"]++
		return c.isSiblingHash(id, record.ParseHash(status, "executedHash"))
	}
	reason := parseReason(status.Get("reason").Str)
	c.Counts["intents rejected: "+reason]++
	return !c.isIntentInChain(id) && c.isPossibleReason(c.intents[id], reason, at)
}
