package bench

import (
	"bytes"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/pipeline"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// The error codes of the wallet and reader APIs.
const (
	codeNotConfirmed  = 4
	codeNonceGap      = 6
	codeInvalid       = -32000
	codeCursorExpired = -32001
	codeNotTaken      = -32005
	codeInvalidParams = -32602
)

// parseSlot reads the position in a receipt, a status or a payment event.
func parseSlot(value *fastjson.Value) (chain.Slot, bool) {
	block, hasBlock := pipeline.GetQuantity(value.Get("blockNumber"))
	index, hasIndex := pipeline.GetQuantity(value.Get("transactionIndex"))
	return chain.Slot{Block: block, Index: uint32(index)}, hasBlock && hasIndex
}

// scanReceiptStart is classifySyncAnswer for a result that starts as a node writes a preconfirmed or final receipt.
func scanReceiptStart(result []byte) (outcome checker.Outcome, slot chain.Slot, isReceipt bool) {
	const hashMember, hashDigitCount = `{"transactionHash":"0x`, 2 * common.HashLength
	rest, hasHash := bytes.CutPrefix(result, []byte(hashMember))
	if !hasHash || len(rest) < hashDigitCount {
		return outcome, slot, false
	}
	outcome = checker.OutcomePreconfirmed
	rest, isKnown := bytes.CutPrefix(rest[hashDigitCount:], []byte(`","confirmation":"preconfirmed`))
	if !isKnown {
		outcome = checker.OutcomeFinal
		rest, isKnown = bytes.CutPrefix(rest, []byte(`","confirmation":"final`))
	}
	block, rest, hasBlock := cutQuantity(rest, `","blockNumber":"0x`)
	index, _, hasIndex := cutQuantity(rest, `","transactionIndex":"0x`)
	return outcome, chain.Slot{Block: block, Index: uint32(index)}, isKnown && hasBlock && hasIndex
}

// cutQuantity reads the hexadecimal digits between prefix and the next quote, with which rest begins.
func cutQuantity(text []byte, prefix string) (quantity uint64, rest []byte, isValid bool) {
	rest, hasPrefix := bytes.CutPrefix(text, []byte(prefix))
	length := bytes.IndexByte(rest, '"')
	if !hasPrefix || length < 0 {
		return 0, nil, false
	}
	quantity, err := strconv.ParseUint(string(rest[:length]), 16, 64)
	return quantity, rest[length:], err == nil
}

// classifySyncAnswer interprets a response to eth_sendRawTransactionSync.
func classifySyncAnswer(response *fastjson.Value) (checker.Outcome, chain.Slot) {
	if receipt := response.Get("result"); receipt != nil {
		slot, hasSlot := parseSlot(receipt)
		if hasSlot {
			switch pipeline.GetText(receipt, "confirmation") {
			case "preconfirmed":
				return checker.OutcomePreconfirmed, slot
			case "final":
				return checker.OutcomeFinal, slot
			case "provisional":
				return checker.OutcomeProvisional, slot
			}
		}
		// A malformed receipt is a wrong answer, as a validation error for a valid payment is.
		return checker.OutcomeInvalid, chain.Slot{}
	}
	switch response.GetInt("error", "code") {
	case codeNotConfirmed:
		return checker.OutcomeAccepted, chain.Slot{}
	case codeNonceGap:
		return checker.OutcomeNonceGap, chain.Slot{}
	case codeNotTaken:
		return checker.OutcomeRefused, chain.Slot{}
	case codeInvalid, codeInvalidParams:
		return checker.OutcomeInvalid, chain.Slot{}
	default:
		return checker.OutcomeUnanswered, chain.Slot{}
	}
}

// classifyPlainAnswer interprets the response of a plain Ethereum node to eth_sendRawTransaction.
func classifyPlainAnswer(response *fastjson.Value, isResend bool) checker.Outcome {
	message := pipeline.GetText(response, "error", "message")
	mentions := func(text string) bool { return strings.Contains(message, text) }
	switch {
	case response.GetStringBytes("result") != nil, mentions("already known"), isResend && mentions("nonce too low"):
		return checker.OutcomeAccepted
	case mentions("nonce too low"), mentions("insufficient funds"), mentions("oversized data"), mentions("replacement transaction"):
		return checker.OutcomeInvalid
	default:
		return checker.OutcomeRefused
	}
}
