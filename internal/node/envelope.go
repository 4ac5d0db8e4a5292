package node

import (
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// envelope is a received message.
type envelope struct {
	from    wire.Address
	message wire.Message
}

// decodeBodies parses the entries of message before they reach the event loop, and reports whether they are valid.
func decodeBodies(message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Append:
		return message.Entry.DecodeBody() == nil
	case *wire.FetchResult:
		return chain.DecodeBodies(message.Entries) == nil
	}
	return true
}
