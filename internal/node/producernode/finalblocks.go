package producernode

import (
	"context"
	"io"
	"sync"
	"sync/atomic"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/archive"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/statefiles"
)

// finalBlockQueue passes the sealer's final blocks to the archive, whose own queue has a lock that readers take.
//
// It is a linked list, to which the sealer appends with one atomic store. Any other goroutine may flush it. The sealer
// adds a block before its execution.Reader shows it as final. So whoever has seen a final block there finds it in the
// archive after a flush. The list needs no bound of its own, because the sealer keeps and counts these blocks until
// they are on disk.
type finalBlockQueue struct {
	store func(*chain.Block)
	// newest is only for the sealer.
	newest *finalBlockNode
	added  chan struct{}

	// mu is never taken by the sealer.
	mu struct {
		sync.Mutex
		// stored holds the last blocks that store has got.
		stored *finalBlockNode
	}
}

type finalBlockNode struct {
	blocks []*chain.Block
	next   atomic.Pointer[finalBlockNode]
}

func newFinalBlockQueue(store func(*chain.Block)) *finalBlockQueue {
	queue := &finalBlockQueue{store: store, newest: new(finalBlockNode), added: make(chan struct{}, 1)}
	queue.mu.stored = queue.newest
	return queue
}

// addBlocks does not block.
func (q *finalBlockQueue) addBlocks(blocks []*chain.Block) {
	node := &finalBlockNode{blocks: blocks}
	q.newest.next.Store(node)
	q.newest = node
	select {
	case q.added <- struct{}{}:
	default:
	}
}

// flush returns once store has got, in order, every block that was added before the call.
func (q *finalBlockQueue) flush() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for node := q.mu.stored.next.Load(); node != nil; node = node.next.Load() {
		for _, block := range node.blocks {
			q.store(block)
		}
		node.blocks = nil
		q.mu.stored = node
	}
}

// run flushes each added block until ctx ends.
func (q *finalBlockQueue) run(ctx context.Context) {
	for {
		select {
		case <-q.added:
			q.flush()
		case <-ctx.Done():
			return
		}
	}
}

// ArchiveBlocks implements producer.Environment.
func (s *sealer) ArchiveBlocks(blocks []*chain.Block) { s.finalBlocks.addBlocks(blocks) }

// storeFinalBlock records the block's key changes first, because the archive may sign it or a later one.
func (s *sealer) storeFinalBlock(block *chain.Block) {
	s.RecordFinalChanges(block)
	s.archive.Append(block)
}

// gatewayArchiver is the replica.Archiver of the embedded gateway, which supplies only certificates.
type gatewayArchiver struct {
	*archive.Store
	finalBlocks *finalBlockQueue
}

// Append makes sure that the archive has the sealer's copy of a block before a client sees it as final.
func (a gatewayArchiver) Append(*chain.Block) { a.finalBlocks.flush() }

// snapshotSource is the archiveapi.SnapshotSource of a producer.
type snapshotSource struct {
	accounts    *execution.Reader
	finalBlocks *finalBlockQueue
}

// WriteSnapshot writes nothing before the archive has the snapshot's block. A stored snapshot raises the archive's
// durable height unless it has an earlier block to write, and the sealer would then delete its only copy of that block.
func (s snapshotSource) WriteSnapshot(writer io.Writer) (*chain.Entry, error) {
	flush := sync.OnceFunc(s.finalBlocks.flush)
	return s.accounts.WriteSnapshot(diskio.WriterFunc(func(data []byte) (int, error) {
		flush()
		return writer.Write(data)
	}))
}

var _ statefiles.DeltaSource = snapshotSource{}

// WriteDelta needs no flush, because a delta does not raise the durable height.
func (s snapshotSource) WriteDelta(writer io.Writer, previous *ledger.Delta) (*ledger.Delta, error) {
	return s.accounts.WriteDelta(writer, previous)
}
