package eventloop

import (
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Envelope is a received message.
type Envelope struct {
	From    wire.Address
	Message wire.Message
}

// DecodeBodies parses the entries of message before they reach the event loop, and reports whether they are valid.
func DecodeBodies(message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Append:
		return message.Entry.DecodeBody() == nil && message.Entry.ScanBody() == nil
	case *wire.FetchResult:
		return chain.DecodeBodies(message.Entries) == nil
	}
	return true
}

// ScanBodies is DecodeBodies for a receiver that needs only the chain.RecordTable of a batch.
func ScanBodies(message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Append:
		return message.Entry.ScanBody() == nil
	case *wire.FetchResult:
		return chain.ScanBodies(message.Entries) == nil
	}
	return true
}
