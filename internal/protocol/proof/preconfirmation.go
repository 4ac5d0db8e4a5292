// Package proof builds and verifies the self-contained proofs of a payment. A preconfirmation shows that a producer
// promised the payment its block and index, and that a majority of the brokers stored that promise. A finality
// proof shows that the payment is in a block that a majority of the producers hold as final.
package proof

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Preconfirmation proves the promised position of one payment to anyone who has the genesis.
type Preconfirmation struct {
	Version          hexutil.Uint64 `json:"version"`
	TransactionHash  common.Hash    `json:"transactionHash"`
	BlockNumber      hexutil.Uint64 `json:"blockNumber"`
	TransactionIndex hexutil.Uint64 `json:"transactionIndex"`
	// Members has bit i set if producer i is a member in the block. It is 0 below MembersFormatVersion.
	Members hexutil.Uint64 `json:"members,omitempty"`
	// Producer signed Promise, as the member that owns Promise.Epoch. It is set only together with Members.
	Producer OptionalIndex `json:"producer,omitzero"`
	// Transfers is nil for a plain transfer.
	Transfers *Transfers `json:"transfers,omitempty"`
	Promise   Statement  `json:"promise"`
	// BrokerAcks come from a majority of the brokers, in ascending order of Broker.
	BrokerAcks []BrokerAck `json:"brokerAcks"`
	// Paths holds one path for each distinct TransactionCount of the statements, in ascending order.
	Paths []Path `json:"paths"`
	// ConfigChanges lead from the keys of the genesis to those of the block. See AttachConfigChanges.
	ConfigChanges []chain.ConfigChange `json:"configChanges,omitempty"`
}

// OptionalIndex is a quantity that may be absent. It is no pointer, because encoding/gob drops a pointer to 0.
type OptionalIndex struct {
	Index hexutil.Uint64
	IsSet bool
}

// MarshalText implements encoding.TextMarshaler.
func (o OptionalIndex) MarshalText() ([]byte, error) { return o.Index.MarshalText() }

// UnmarshalJSON implements json.Unmarshaler.
func (o *OptionalIndex) UnmarshalJSON(encoded []byte) error {
	o.IsSet = true
	return o.Index.UnmarshalJSON(encoded)
}

// Statement is a signature of the first TransactionCount payments of the block, as of one entry.
// The signed Merkle root is not stored: the verifier computes it from the Path of that count.
type Statement struct {
	EntryHash        common.Hash    `json:"entryHash"`
	Epoch            hexutil.Uint64 `json:"epoch"`
	Sequence         hexutil.Uint64 `json:"sequence"`
	TransactionCount hexutil.Uint64 `json:"transactionCount"`
	Signature        hexutil.Bytes  `json:"signature"`
}

// BrokerAck is the statement of the broker with that index in the genesis.
type BrokerAck struct {
	Broker hexutil.Uint64 `json:"broker"`
	Statement
}

// Path leads from the payment to the Merkle root of the first TransactionCount payments of the block.
type Path struct {
	TransactionCount hexutil.Uint64 `json:"transactionCount"`
	// Siblings are ordered from the leaf to the root.
	Siblings []common.Hash `json:"siblings"`
}

// Parse decodes the JSON form of a Preconfirmation. It refuses unknown fields and verifies nothing.
func Parse(contents []byte) (*Preconfirmation, error) {
	return decodeStrictly[Preconfirmation](contents, ErrInvalid)
}
