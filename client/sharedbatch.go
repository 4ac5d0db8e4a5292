package client

// A node admits the calls of a batch one by one, and a FinalView can use an answer only with the header of the same
// batch. Under a read limit, concurrent batches would each get one call admitted, and none would be of use. So
// the calls that meet the limit wait together until it has refilled, and share one request that starts with the headers.

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
)

const (
	// readLimitRefillTime is how long a client's read limit takes to reach its burst.
	readLimitRefillTime = time.Second
	// sharedHeaderCount is the number of calls of a shared batch that precede those of its members.
	sharedHeaderCount = 2
)

var errSharedBatchFull = errors.New("the call did not fit into the request with the view's header")

func isReadLimitError(err error) bool {
	return getCode(err) == CodeUnavailable && getErrorData(err).Limit == "max_client_reads_per_second"
}

// viewHeaders holds what a gateway has answered about a view's block, beside a call.
type viewHeaders struct {
	held, newest *blockHeader
	heldCall     *batchCall
	newestCall   *batchCall
}

func newViewHeaders(number hexutil.Uint64) *viewHeaders {
	headers := new(viewHeaders)
	headers.heldCall = &batchCall{method: headerMethod, params: []any{number}, result: &headers.held}
	headers.newestCall = &batchCall{method: headerMethod, params: []any{finalizedTag}, result: &headers.newest}
	return headers
}

type sharedBatch struct {
	headers *viewHeaders
	calls   []*batchCall
	// done is closed once headers and calls have their results.
	done chan struct{}
}

// sharedBatches holds a gateway's unsent batches, by the height of their views.
type sharedBatches struct {
	mutex  sync.Mutex
	unsent map[hexutil.Uint64]*sharedBatch
}

// joinSharedBatch adds call to the gateway's unsent batch for the block number. Without one, it starts one if
// mayStart is set, and returns nil otherwise.
func (g *gateway) joinSharedBatch(number hexutil.Uint64, call *batchCall, mayStart bool, attemptTimeout time.Duration) *sharedBatch {
	g.shared.mutex.Lock()
	defer g.shared.mutex.Unlock()
	batch := g.shared.unsent[number]
	if batch == nil && !mayStart {
		return nil
	} else if batch == nil {
		headers := newViewHeaders(number)
		batch = &sharedBatch{headers: headers, calls: []*batchCall{headers.heldCall, headers.newestCall}, done: make(chan struct{})}
		g.shared.unsent[number] = batch
		time.AfterFunc(min(readLimitRefillTime, attemptTimeout/2), func() { g.sendSharedBatch(number, batch, attemptTimeout) })
	}
	batch.calls = append(batch.calls, call)
	return batch
}

// sendSharedBatch uses no member's context, because the others may outlast it.
func (g *gateway) sendSharedBatch(number hexutil.Uint64, batch *sharedBatch, attemptTimeout time.Duration) {
	defer close(batch.done)
	g.shared.mutex.Lock()
	delete(g.shared.unsent, number)
	g.shared.mutex.Unlock()
	ctx, _, cancel := withStallTimeout(context.Background(), attemptTimeout)
	defer cancel()
	g.callBatch(ctx, batch.calls)
	// Another node may have answered the calls that callBatch had to put into later requests.
	for index, call := range batch.calls {
		if index >= max(int(g.maxBatchCalls.Load()), sharedHeaderCount+1) && call.err == nil {
			call.err = errSharedBatchFull
		}
	}
}
