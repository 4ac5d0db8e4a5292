package rule

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
)

// Prefetcher loads state into the CPU's cache.
type Prefetcher interface {
	AddAccount(address *common.Address)
	AddBalance(asset uint32, owner *common.Address)
	AddRecord(key effects.Key)
}

// PrefetchState adds what the transfers and the nonce of a parsed payment are likely to read, but for the sender's
// account. A wrong guess only costs time.
func PrefetchState(payment *chain.Payment, state Prefetcher) {
	signed := payment.Envelope
	if signed == nil {
		prefetchAssetCall(payment, &payment.To, payment.GetMemo(), true, state)
		return
	}
	if signed.IsSponsored {
		state.AddAccount(&signed.FeePayer)
	}
	if signed.HasExpiringNonce() {
		minute, _ := getPeriod(signed.ValidBefore, secondsPerMinute)
		state.AddRecord(getExpiringNonceKey(&signed.IntentID))
		state.AddRecord(effects.NewAccountKey(kindExpiringNonceCount, minute, &payment.Sender))
	}
	prefetchCalls(payment, signed.Calls, state)
}

func prefetchCalls(payment *chain.Payment, calls []envelope.Call, state Prefetcher) {
	for index := range calls {
		call := &calls[index]
		if call.Value.IsZero() {
			prefetchAssetCall(payment, &call.To, call.Input, index == 0, state)
		} else {
			state.AddAccount(&call.To)
		}
	}
}

// prefetchAssetCall takes the first argument for the receiver, as it is in transfer, transferWithMemo and mint.
func prefetchAssetCall(payment *chain.Payment, to *common.Address, input []byte, isFirst bool, state Prefetcher) {
	asset := effects.GetAssetNumber(to)
	if asset == 0 || len(input) < selectorBytes+wordBytes {
		return
	}
	if isFirst {
		state.AddBalance(asset, &payment.Sender)
	}
	state.AddBalance(asset, (*common.Address)(input[selectorBytes+addressOffset:]))
}
