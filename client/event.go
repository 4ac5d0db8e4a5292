package client

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"google.golang.org/protobuf/proto"

	"github.com/zamora-pay/zanzibar/proto/readerpb"
)

// Event is one element of a stream. Exactly one of its pointers is set.
type Event struct {
	// Cursor resumes the stream after this event. It is empty only on a heartbeat that precedes all
	// other events of a stream that started at FromBlock.
	Cursor    string
	Batch     *Batch
	Seal      *Seal
	Payment   *Payment
	Heartbeat *Heartbeat
	// Void tells the reader to discard all that it received from this position on.
	Void *Position
}

// Batch holds the next payments of the chain. The first is at Position.
type Batch struct {
	Position
	// Transactions are signed Ethereum transactions, and Senders their senders as a producer recovered them.
	Transactions [][]byte
	Senders      []common.Address
	Confirmation Status
}

// Seal ends a block.
type Seal struct {
	BlockNumber      uint64
	BlockHash        common.Hash
	TransactionCount uint64
	Confirmation     Status
}

// Heartbeat gives the gateway's state, which is ahead of the events while the reader catches up.
type Heartbeat struct {
	Preconfirming bool
	SealedHeight  uint64
	FinalHeight   uint64
}

var confirmations = map[readerpb.Confirmation]Status{
	readerpb.Confirmation_CONFIRMATION_PRECONFIRMED: StatusPreconfirmed,
	readerpb.Confirmation_CONFIRMATION_PROVISIONAL:  StatusProvisional,
	readerpb.Confirmation_CONFIRMATION_FINAL:        StatusFinal,
}

// decodeBinaryEvent returns nil for an event of a later version.
func decodeBinaryEvent(message []byte) (*Event, error) {
	var decoded readerpb.Event
	if err := proto.Unmarshal(message, &decoded); err != nil {
		return nil, err
	}
	event := &Event{Cursor: decoded.GetCursor()}
	if batch := decoded.GetBatch(); batch != nil {
		if len(batch.GetSenders()) != len(batch.GetTransactions())*common.AddressLength {
			return nil, fmt.Errorf("a batch has %d bytes of senders for %d transactions", len(batch.GetSenders()), len(batch.GetTransactions()))
		}
		event.Batch = &Batch{
			Position:     Position{batch.GetBlockNumber(), uint64(batch.GetFirstIndex())},
			Transactions: batch.GetTransactions(), Confirmation: confirmations[batch.GetConfirmation()],
		}
		for sender := range slices.Chunk(batch.GetSenders(), common.AddressLength) {
			event.Batch.Senders = append(event.Batch.Senders, common.Address(sender))
		}
	} else if seal := decoded.GetSeal(); seal != nil {
		event.Seal = &Seal{
			BlockNumber: seal.GetBlockNumber(), BlockHash: common.BytesToHash(seal.GetBlockHash()),
			TransactionCount: uint64(seal.GetTransactionCount()), Confirmation: confirmations[seal.GetConfirmation()],
		}
	} else if void := decoded.GetVoid(); void != nil {
		event.Void = &Position{void.GetBlockNumber(), uint64(void.GetFirstIndex())}
	} else if heartbeat := decoded.GetHeartbeat(); heartbeat != nil {
		event.Cursor = heartbeat.GetCheckpoint()
		event.Heartbeat = &Heartbeat{heartbeat.GetPreconfirming(), heartbeat.GetSealedHeight(), heartbeat.GetFinalHeight()}
	} else {
		return nil, nil
	}
	return event, nil
}

// decodeJSONEvent decodes a notification of the payments stream. It returns nil for an event of a later version.
func decodeJSONEvent(message []byte) (*Event, error) {
	var notification struct {
		Params struct{ Result json.RawMessage }
	}
	if err := json.Unmarshal(message, &notification); err != nil {
		return nil, err
	}
	var fields struct {
		Type, Cursor, Checkpoint                           string
		Preconfirming                                      bool
		BlockNumber, FirstIndex, SealedHeight, FinalHeight hexutil.Uint64
	}
	if err := json.Unmarshal(notification.Params.Result, &fields); err != nil {
		return nil, err
	}
	switch fields.Type {
	case "payment":
		event := &Event{Cursor: fields.Cursor, Payment: new(Payment)}
		return event, event.Payment.UnmarshalJSON(notification.Params.Result)
	case "void":
		return &Event{Cursor: fields.Cursor, Void: &Position{uint64(fields.BlockNumber), uint64(fields.FirstIndex)}}, nil
	case "heartbeat":
		return &Event{Cursor: fields.Checkpoint, Heartbeat: &Heartbeat{fields.Preconfirming, uint64(fields.SealedHeight), uint64(fields.FinalHeight)}}, nil
	default:
		return nil, nil
	}
}
