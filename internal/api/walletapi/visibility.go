package walletapi

import (
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
)

// visibility says what a party to one payment may read of it.
type visibility struct {
	grant *access.Grant
	// showsAll is set if the caller may read the signed bytes. Those of a payment with several transfers would show a
	// receiver the others, and their salts.
	showsAll bool
}

var fullVisibility = visibility{showsAll: true}

// stateTopics start the events whose amounts follow from the state, and not from the signed bytes.
var stateTopics = []common.Hash{
	contract.Authority.Events["FrozenFundsMoved"].ID, contract.Holds.Events["HoldCaptured"].ID,
	contract.Holds.Events["HoldReleased"].ID, contract.Holds.Events["HoldExpired"].ID,
}

// newVisibility takes the grant of a caller that has passed authorizePayment.
func newVisibility(grant *access.Grant, payment *chain.Payment) visibility {
	explicit := payment.Effects
	hasOneTransfer := explicit == nil || len(explicit.Transfers) == 1 && len(explicit.Events) == 0
	isOneTransfer := hasOneTransfer && !envelope.IsEnvelope(payment.Raw)
	return visibility{grant: grant, showsAll: isOneTransfer || grant.Covers(payment.Sender)}
}

// newSubmitterVisibility is for a caller that has sent the signed bytes, and so knows all that they say.
func newSubmitterVisibility(grant *access.Grant, payment *chain.Payment) visibility {
	dependsOnState := payment.Effects != nil &&
		slices.ContainsFunc(payment.Effects.Events, func(event effects.Event) bool {
			return len(event.Topics) > 0 && slices.Contains(stateTopics, event.Topics[0])
		})
	return visibility{grant: grant, showsAll: !dependsOnState || grant.Covers(payment.Sender)}
}

func (v visibility) showsAddress(address common.Address) bool {
	return v.showsAll || v.grant.Covers(address)
}

func (v visibility) showsTransfer(from, to common.Address) bool {
	return v.showsAddress(from) || v.showsAddress(to)
}

// showsLog is true of the logs that name an address of the caller. The memo of a transfer names nobody.
func (v visibility) showsLog(payment *chain.Payment, log effects.Log) bool {
	if v.showsAll {
		return true
	}
	if log.TransferIndex != effects.NoTransfer {
		transfer := &payment.Effects.Transfers[log.TransferIndex]
		return v.showsTransfer(transfer.From, transfer.To)
	}
	event := effects.Event{Address: log.Address, Topics: log.Topics}
	return slices.ContainsFunc(slices.Collect(event.Accounts()), v.grant.Covers)
}

// convertTopic returns the address whose ABI encoding is topic.
func convertTopic(topic common.Hash) (address common.Address, isAddress bool) {
	address = common.BytesToAddress(topic[:])
	return address, common.BytesToHash(address[:]) == topic
}

// iterateVisibleLogs yields the logs of payment with their indexes in its block. A log is valid only until the next.
func iterateVisibleLogs(payment *chain.Payment, shown visibility) iter.Seq2[uint32, effects.Log] {
	return func(yield func(uint32, effects.Log) bool) {
		if payment.Effects == nil {
			return
		}
		logIndex := payment.Effects.FirstLogIndex
		for log := range payment.Effects.Logs(payment.Raw) {
			if shown.showsLog(payment, log) && !yield(logIndex, log) {
				return
			}
			logIndex++
		}
	}
}

// findPaymentToCaller returns the first native transfer from the signer to the caller, or nil if there is none, or if
// the payment also debits the caller. A stock client reads it as a plain transfer of the signer.
func findPaymentToCaller(payment *chain.Payment, shown visibility) (found *effects.Transfer) {
	for _, transfer := range payment.Transfers() {
		if shown.showsAddress(transfer.From) {
			return nil
		}
		isFromSigner := transfer.From == payment.Sender && transfer.From != contract.HoldsAddress
		if found == nil && isFromSigner && transfer.IsNative() && shown.showsAddress(transfer.To) {
			found = &transfer
		}
	}
	return found
}
