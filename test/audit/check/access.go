package check

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	unauthorizedCode      = 4100
	policyViolationStatus = 1008
	// maxExpiryLag allows for events that were in flight when a token expired.
	maxExpiryLag = int64(time.Second)
)

var (
	hexPattern    = regexp.MustCompile("0x[0-9a-fA-F]{40,}")
	numberPattern = regexp.MustCompile("[0-9]+")
)

// checkAccess applies the rules of docs/access.md to each read without an operator token.
func (c *checker) checkAccess() {
	for _, probe := range c.AccessProbes {
		var isRight bool
		switch {
		case probe.Credential == record.ExpiringToken:
			isNearFault := c.allFaults.measureOverlap(probe.SentAt-faultRecoveryTime, probe.SentAt+maxExpiryLag) > 0
			isRight = (probe.ErrorCode == policyViolationStatus || isNearFault) &&
				probe.AnsweredAt-probe.SentAt-c.stalls.measureOverlap(probe.SentAt, probe.AnsweredAt) <= maxExpiryLag
		case probe.Credential != record.NoToken && probe.Credential != record.AddressToken:
			isRight = probe.HTTPStatus == http.StatusUnauthorized
		case probe.HTTPStatus == http.StatusServiceUnavailable || probe.ErrorCode == -32005:
			continue
		default:
			isRight = probe.HTTPStatus == http.StatusSwitchingProtocols && c.isAllowedAnswer(probe)
		}
		c.Counts["access probes: "+string(probe.Credential)]++
		c.expect(PrivateAccess, isRight, func() string {
			return fmt.Sprintf("with %s, about %v, with HTTP status %d, %s",
				probe.Credential, probe.Address, probe.HTTPStatus, c.describeAnswer(probe.Probe))
		})
	}
}

func (c *checker) isAllowedAnswer(probe record.AccessProbe) bool {
	isCovered := func(address common.Address) bool {
		return probe.Credential == record.AddressToken && slices.Contains(c.Plan.Access.Addresses, address)
	}
	result := gjson.ParseBytes(probe.Result)
	isRefused := probe.ErrorCode == unauthorizedCode || probe.ErrorCode == -32002 && probe.Credential == record.NoToken
	switch {
	case probe.ID != 0:
		return c.isAllowedPaymentAnswer(probe, isCovered, isRefused)
	case probe.Address != common.Address{}:
		for _, payment := range result.Get("payments").Array() {
			if !isRedacted(payment, isCovered) {
				return false
			}
		}
		return isRefused != isCovered(probe.Address)
	case probe.Method == "eth_getBlockByNumber":
		return probe.Error == "" && len(result.Get("transactions").Array()) == 0
	case probe.Method == "eth_getLogs" && probe.Credential == record.AddressToken:
		return probe.Error == "" && !slices.ContainsFunc(result.Array(), func(log gjson.Result) bool {
			intent := c.intentsByHash[record.ParseHash(log, "transactionHash")]
			return (intent == nil || !isCovered(intent.Sender)) && !isOwnLog(log, isCovered)
		})
	case probe.Method == "eth_getTransactionByBlockNumberAndIndex" && probe.Error == "":
		return c.isAllowedFirstTransaction(probe, isCovered)
	}
	return isRefused
}

// isAllowedFirstTransaction judges a successful read of the transaction at index 0 of the final block probe.Block.
func (c *checker) isAllowedFirstTransaction(probe record.AccessProbe, isCovered func(common.Address) bool) bool {
	blockIndex := slices.IndexFunc(c.Blocks, func(block record.Block) bool { return block.Number == probe.Block })
	if probe.Block == 0 || blockIndex < 0 {
		return false
	}
	block, result := c.Blocks[blockIndex], gjson.ParseBytes(probe.Result)
	if result.Type == gjson.Null {
		return block.PaymentCount == 0 // The public header shows that too.
	}
	hash := record.ParseHash(result, "hash")
	if len(block.Hashes) == 0 || hash != block.Hashes[0] || !c.isListedFor(hash, isCovered) {
		return false
	}
	// The address token covers no sender of an expiry or of moveFrozenFunds. Only the model knows their other parties.
	intent := c.intentsByHash[hash]
	if intent == nil || intent.HasFunction(record.MoveFrozenFunds) {
		isExpiry := parseAddress(result, "from") == record.HoldsAddress
		return (intent != nil || isExpiry) && isRedactedTransaction(result, nil, isCovered)
	}
	probe.ID, probe.Method = intent.ID, "eth_getTransactionByHash"
	return c.isAllowedPaymentAnswer(probe, isCovered, false)
}

func (c *checker) isAllowedPaymentAnswer(
	probe record.AccessProbe, isCovered func(common.Address) bool, isRefused bool,
) bool {
	intent, result := c.intents[probe.ID], gjson.ParseBytes(probe.Result)
	isNull := probe.Error == "" && result.Type == gjson.Null
	switch {
	case probe.Method == record.MethodStatus:
		return probe.Error == "" && (isCovered(intent.Sender) || result.Get("reason").Str == "")
	case !slices.ContainsFunc(intent.ListParties(), isCovered):
		return isRefused || isNull
	case isRefused && intent.HasFunction(record.Freeze, record.Unfreeze) && !c.isListedFor(intent.Hash, isCovered):
		// A call that changes nothing has no event, so it is no payment of the account that it names.
		return true
	case isCovered(intent.Sender) || intent.IsPlain:
		return probe.Error == ""
	case probe.Method == "eth_getRawTransactionByHash":
		return isRefused || isNull
	case probe.Method == "eth_getTransactionByHash" && result.IsObject():
		return isRedactedTransaction(result, intent.Operations, isCovered)
	}
	return probe.Error == "" && isRedacted(result, isCovered)
}

// isRedactedTransaction reports whether transaction has no calls, and no input but the memo of a covered receiver.
func isRedactedTransaction(
	transaction gjson.Result, operations []record.Operation, isCovered func(common.Address) bool,
) bool {
	input := transaction.Get("input").Str
	isOwnMemo := func(o record.Operation) bool { return isCovered(o.To) && o.Memo.String() == input }
	return transaction.Get("redacted").Bool() && !transaction.Get("calls").Exists() &&
		(input == "0x" || slices.ContainsFunc(operations, isOwnMemo))
}

func (c *checker) isListedFor(hash common.Hash, isCovered func(common.Address) bool) bool {
	return slices.ContainsFunc(c.Plan.Access.Addresses, func(address common.Address) bool {
		return isCovered(address) && slices.Contains(c.listings[address], hash)
	})
}

// isRedacted reports whether a receipt, proof or listed payment shows a party other than the sender only its own part.
func isRedacted(payment gjson.Result, isCovered func(common.Address) bool) bool {
	transfers := payment.Get("transfers")
	if transfers.IsObject() {
		transfers = transfers.Get("disclosed")
	}
	isForeign := func(transfer gjson.Result) bool {
		return !isCovered(parseAddress(transfer, "from")) && !isCovered(parseAddress(transfer, "to"))
	}
	isForeignLog := func(log gjson.Result) bool { return !isOwnLog(log, isCovered) }
	return isCovered(parseAddress(payment, "from")) || !slices.ContainsFunc(transfers.Array(), isForeign) &&
		!slices.ContainsFunc(payment.Get("logs").Array(), isForeignLog)
}

func isOwnLog(log gjson.Result, isCovered func(common.Address) bool) bool {
	return slices.ContainsFunc(log.Get("topics").Array(), func(topic gjson.Result) bool {
		return isCovered(common.HexToAddress(topic.Str))
	})
}

// checkRefusalPrivacy requires that a refusal of a send without a token shows no balance, allowance or nonce.
func (c *checker) checkRefusalPrivacy(answer record.IntentAnswer) {
	reason := parseReason(answer.Error)
	if !answer.HasNoToken || reason == "expired" || reason == "not yet valid" {
		return
	}
	hasNumber := numberPattern.MatchString(hexPattern.ReplaceAllString(answer.Error+string(answer.ErrorData), ""))
	c.expect(PrivateAccess, !hasNumber, func() string {
		return fmt.Sprintf("without a token, %s and the data %s", c.describeAnswer(answer.Probe), answer.ErrorData)
	})
}

// checkReceiptPrivacy requires that the receipt of a send without a token has only amounts that the intent names.
func (c *checker) checkReceiptPrivacy(intent *record.Intent, receipt gjson.Result, describe func() string) {
	hasOtherAmount := slices.ContainsFunc(receipt.Get("transfers").Array(), func(transfer gjson.Result) bool {
		return record.ParseQuantity(transfer, "value") != intent.Operations[0].Amount
	})
	c.expect(PrivateAccess, !hasOtherAmount, describe)
}
