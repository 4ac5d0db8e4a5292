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
		if result.Type == gjson.Null {
			return true // The block is empty, which its public header shows too.
		}
		// A transaction that the rig did not sign as an intent must be the expiry of a hold.
		intent := c.intentsByHash[record.ParseHash(result, "hash")]
		if intent == nil || intent.HasFunction(record.MoveFrozenFunds) {
			isExpiry := parseAddress(result, "from") == record.HoldsAddress
			return probe.Credential == record.AddressToken && (intent != nil || isExpiry)
		}
		probe.ID, probe.Method = intent.ID, "eth_getTransactionByHash"
		return c.isAllowedPaymentAnswer(probe, isCovered, isRefused)
	}
	return isRefused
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
		isOwnMemo := func(o record.Operation) bool {
			return isCovered(o.To) && o.Memo.String() == result.Get("input").Str
		}
		return result.Get("redacted").Bool() && !result.Get("calls").Exists() &&
			(result.Get("input").Str == "0x" || slices.ContainsFunc(intent.Operations, isOwnMemo))
	}
	return probe.Error == "" && isRedacted(result, isCovered)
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
