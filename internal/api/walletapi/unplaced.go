package walletapi

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
)

// addSignedEffects returns a payment without a position with effects that name the parties of its signed calls: a
// transfer for each plain call, and an event with the address arguments of each call of a function. They only serve
// authorizePayment and visibility, and are no outcome. A payment that has effects or needs none is returned as it is.
func (a *api) addSignedEffects(unplaced *chain.Payment) *chain.Payment {
	if unplaced.Effects != nil || unplaced.Envelope == nil && !contract.IsReserved(&unplaced.To) {
		return unplaced
	}
	payment := *unplaced
	signed := &effects.Effects{Sender: payment.Sender, FeePayer: payment.Sender}
	calls := []envelope.Call{payment.GetFirstCall()}
	if payment.Envelope != nil {
		calls = payment.Envelope.Calls
		if payment.Envelope.IsSponsored && payment.RecoverSender(a.genesis.ChainID) == nil {
			signed.FeePayer = payment.GetFeePayer()
		}
	}
	for _, call := range calls {
		if !contract.IsReserved(&call.To) {
			signed.Transfers = append(signed.Transfers, effects.Transfer{From: payment.Sender, To: call.To, Value: call.Value})
			continue
		}
		event := effects.Event{Address: call.To, Topics: []common.Hash{{}}}
		for _, party := range listAddressArguments(findFunction(call.Input), call.Input) {
			event.Topics = append(event.Topics, common.BytesToHash(party[:]))
		}
		signed.Events = append(signed.Events, event)
	}
	payment.Effects = signed
	return &payment
}
