package statuspage

import (
	"cmp"
	"fmt"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// PaymentDetails says what a payment does. Its addresses have their checksums, and its amounts are decimal.
type PaymentDetails struct {
	Hash common.Hash `json:"hash"`
	// Timestamp is that of Block, in Unix seconds, or 0 until the block is sealed.
	Timestamp uint64     `json:"timestamp"`
	Block     uint64     `json:"block,omitempty"`
	Sender    string     `json:"sender"`
	Transfers []Transfer `json:"transfers"`
	Events    []Event    `json:"events,omitempty"`
}

// Transfer is an effects.Transfer. Asset is empty for the native asset.
type Transfer struct {
	From  string `json:"from"`
	To    string `json:"to"`
	Value string `json:"value"`
	Asset string `json:"asset,omitempty"`
}

// Event is an effects.Event, with the names of its ABI. Asset is empty unless the event names one that is not native.
type Event struct {
	Name      string            `json:"name"`
	Asset     string            `json:"asset,omitempty"`
	Arguments map[string]string `json:"arguments"`
}

// describePayment returns nil unless record has the payment.
func describePayment(record *chainview.PaymentRecord) *PaymentDetails {
	payment := cmp.Or(record.Payment, record.Unplaced)
	if payment == nil {
		return nil
	}
	// Without its effects, a call that was never executed here would read as a plain transfer.
	if record.Payment == nil && payment.Effects == nil && (payment.IsEnvelope() || contract.IsReserved(&payment.To)) {
		return nil
	}
	details := &PaymentDetails{
		Hash: payment.Hash, Timestamp: record.BlockTime, Block: record.Slot.Block, Sender: payment.Sender.Hex(),
		Transfers: []Transfer{},
	}
	executed := payment.GetEffects(new(effects.Effects))
	for _, transfer := range executed.Transfers {
		details.Transfers = append(details.Transfers, Transfer{
			From: transfer.From.Hex(), To: transfer.To.Hex(), Value: transfer.Value.Dec(), Asset: formatAsset(transfer.Asset),
		})
	}
	for _, event := range executed.Events {
		details.Events = append(details.Events, describeEvent(event))
	}
	return details
}

// formatAsset returns "" for an address that is no asset's.
func formatAsset(address common.Address) string {
	if effects.GetAssetNumber(&address) == 0 {
		return ""
	}
	return address.Hex()
}

func describeEvent(event effects.Event) Event {
	described := Event{Name: "unknown", Asset: formatAsset(event.Address), Arguments: map[string]string{}}
	definition := findEventDefinition(event)
	if definition == nil {
		return described
	}
	var indexed abi.Arguments
	for _, input := range definition.Inputs {
		if input.Indexed {
			indexed = append(indexed, input)
		}
	}
	values := map[string]any{}
	topicError := abi.ParseTopicsIntoMap(values, indexed, event.Topics[1:])
	if cmp.Or(topicError, definition.Inputs.UnpackIntoMap(values, event.Data)) != nil {
		return described
	}
	described.Name = definition.Name
	for name, value := range values {
		if word, isWord := value.([common.HashLength]byte); isWord {
			value = common.Hash(word)
		}
		described.Arguments[name] = fmt.Sprint(value)
	}
	if asset, hasAsset := values["asset"].(common.Address); hasAsset {
		described.Asset = formatAsset(asset)
	}
	return described
}

func findEventDefinition(event effects.Event) *abi.Event {
	if len(event.Topics) == 0 {
		return nil
	}
	for _, definitions := range []*abi.ABI{contract.Asset, contract.Holds, contract.Authority} {
		if definition, err := definitions.EventByID(event.Topics[0]); err == nil {
			return definition
		}
	}
	return nil
}
