package node

import (
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

// envelope is a received message.
type envelope struct {
	from    wire.Address
	message wire.Message
}

// decodeBodies parses the entries of message on the caller's goroutine, to spare the event loop, and reports whether they are valid.
func decodeBodies(message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Append:
		return message.Entry.DecodeBody() == nil
	case *wire.FetchResult:
		for _, entry := range message.Entries {
			if entry.DecodeBody() != nil {
				return false
			}
		}
	}
	return true
}

// decodeTail parses the stored entries after block finalHeight on all cores, to spare the event loop.
func decodeTail(entries []*chain.Entry, finalHeight uint64) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, entry := range entries {
		if entry.Block > finalHeight {
			group.Go(entry.DecodeBody)
		}
	}
	return group.Wait()
}
