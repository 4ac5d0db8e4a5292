package faultproxy

import (
	"maps"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// maxWindowBytes bounds the recorded entries. All of them fit into one FetchResult.
const maxWindowBytes = wire.MaxMessageBytes / 2

// window is what the log has recently shown to the producers. It is recorded across all gateways,
// because a producer uses few of them at a time and each must have something to answer when it freezes.
type window struct {
	// acks is indexed by broker, and views by producer and broker.
	acks    map[uint8]chain.BrokerAck
	views   map[[2]uint8]*wire.LogView
	entries map[common.Hash]*chain.Entry
}

func newWindow() *window {
	return &window{acks: map[uint8]chain.BrokerAck{}, views: map[[2]uint8]*wire.LogView{}, entries: map[common.Hash]*chain.Entry{}}
}

// answer returns what a gateway that is stuck at the window replies to a producer's request.
func (w *window) answer(producer uint8, request wire.Message) []wire.Message {
	var answers []wire.Message
	switch request := request.(type) {
	case *wire.Append:
		for _, ack := range w.acks {
			answers = append(answers, &wire.AppendAck{Producer: producer, Ack: ack})
		}
	case *wire.LogRead:
		for _, view := range w.views {
			if view.Producer == producer {
				answers = append(answers, view)
			}
		}
	case *wire.Fetch:
		answers = append(answers, &wire.FetchResult{ID: request.ID, Producer: producer, Entries: w.findEntries(request)})
	}
	return answers
}

func (w *window) findEntries(request *wire.Fetch) []*chain.Entry {
	var entries []*chain.Entry
	for entry := w.entries[request.Target.Hash]; entry != nil; entry = w.entries[entry.Parent] {
		entries = append(entries, entry)
		isParentKnown := slices.ContainsFunc(request.Known, func(known chain.Position) bool { return known.Hash == entry.Parent })
		if isParentKnown || request.WithinBlock && entry.Offset == 0 {
			slices.Reverse(entries)
			return entries
		}
	}
	return nil
}

// recorder keeps the window of the links that are not frozen.
type recorder struct {
	mu      sync.Mutex
	current *window
	// entryOrder lists the entries of current, oldest first, and entryBytes is their size.
	entryOrder []*chain.Entry
	entryBytes int
}

func (r *recorder) record(message wire.Message) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch message := message.(type) {
	case *wire.AppendAck:
		r.current.acks[message.Ack.Broker] = message.Ack
	case *wire.LogView:
		r.current.views[[2]uint8{message.Producer, message.Broker}] = message
	case *wire.Append:
		r.recordEntry(message.Entry)
	case *wire.FetchResult:
		for _, entry := range message.Entries {
			r.recordEntry(entry)
		}
	}
}

func (r *recorder) recordEntry(entry *chain.Entry) {
	if r.current.entries[entry.Hash] != nil {
		return
	}
	r.current.entries[entry.Hash] = entry
	r.entryOrder, r.entryBytes = append(r.entryOrder, entry), r.entryBytes+len(entry.Encoded)
	for r.entryBytes > maxWindowBytes {
		oldest := r.entryOrder[0]
		delete(r.current.entries, oldest.Hash)
		r.entryOrder[0] = nil
		r.entryOrder, r.entryBytes = r.entryOrder[1:], r.entryBytes-len(oldest.Encoded)
	}
}

func (r *recorder) copyWindow() *window {
	r.mu.Lock()
	defer r.mu.Unlock()
	return &window{acks: maps.Clone(r.current.acks), views: maps.Clone(r.current.views), entries: maps.Clone(r.current.entries)}
}
