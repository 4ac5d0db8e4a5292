package readerapi

import (
	"runtime"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
)

const (
	// maxInlineFlushCount is the number of connections that a feed writes to on its own goroutine.
	maxInlineFlushCount = 16
	connectionsPerTask  = 256
	coresPerFlushSlot   = 2
)

// flusher writes to many connections on at most half of the threads.
//
// Go polls the network only when a thread runs out of goroutines. A woken writer per reader would
// occupy all threads for milliseconds, and every message of a payment would wait that long.
type flusher struct{ slots chan struct{} }

func newFlusher() *flusher {
	return &flusher{slots: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/coresPerFlushSlot))}
}

// flushConnections does not keep the slice. Tasks cannot pile up: the first writes the frames of those behind it.
func (f *flusher) flushConnections(connections []*jsonrpc.Conn) {
	if len(connections) <= maxInlineFlushCount {
		flushEach(connections)
		return
	}
	for chunk := range slices.Chunk(slices.Clone(connections), connectionsPerTask) {
		go f.flushInSlot(chunk...)
	}
}

func (f *flusher) flushInSlot(connections ...*jsonrpc.Conn) {
	f.slots <- struct{}{}
	defer func() { <-f.slots }()
	flushEach(connections)
}

func flushEach(connections []*jsonrpc.Conn) {
	for _, connection := range connections {
		connection.Flush()
	}
}
