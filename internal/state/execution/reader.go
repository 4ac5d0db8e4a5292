package execution

import (
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// retentionLimits bound what a Chain keeps for the readers that lag behind its final seal.
type retentionLimits struct {
	// extraUndoCount is the number of undo records, of 64 bytes each, beyond one for each account.
	extraUndoCount int
	// entryCount is the number of checkpoints, of 40 bytes each.
	entryCount int
}

// defaultRetentionLimits allow 1 GiB more than the accounts take. A snapshot of 100 million accounts is written in
// 47 s, in which 500,000 payments a second add at most 47 million undo records.
var defaultRetentionLimits = retentionLimits{extraUndoCount: 1 << 24, entryCount: 1 << 20}

// Reader reads the state of a Chain from any goroutine. The chain's writer shares no lock or queue with it, and never
// waits for it: it publishes immutable lists of its checkpoints, and loads the floors below which it may release.
type Reader struct {
	accounts  *ledger.Reader
	published atomic.Pointer[publishedChain]
	// retainedFloor and snapshotFloor are the least sequence numbers that Retain and the snapshots need.
	retainedFloor, snapshotFloor atomic.Uint64

	// mu is only for readers.
	mu struct {
		sync.Mutex
		// snapshotSequences has an element for each WriteSnapshot and WriteDelta in progress.
		snapshotSequences []uint64
	}
}

// publishedChain is immutable.
type publishedChain struct {
	checkpoints checkpointList
	// final is the state after the final seal.
	final *ledger.Snapshot
	// revertCount rises before each revert.
	revertCount uint64
}

// Share returns the Reader of the chain, which is valid until the matching Unshare. Meanwhile payments apply more
// slowly.
func (c *Chain) Share() *Reader {
	c.shareCount++
	if c.reader == nil {
		c.reader = &Reader{accounts: c.ledger.Share()}
		c.reader.retainedFloor.Store(math.MaxUint64)
		c.reader.snapshotFloor.Store(math.MaxUint64)
		c.reader.published.Store(&publishedChain{checkpoints: c.checkpoints, final: c.prepareFinalSnapshot()})
	}
	return c.reader
}

// Unshare ends one Share, whose reads must have returned.
func (c *Chain) Unshare() {
	c.shareCount--
	if c.shareCount == 0 {
		c.reader = nil
		c.ledger.Unshare()
	}
}

func (c *Chain) prepareFinalSnapshot() *ledger.Snapshot {
	version, _ := c.GetVersion(c.final.Position())
	return c.ledger.PrepareSnapshot(c.final, version)
}

// publish shows the checkpoints to the readers, after modify, unless it is nil, has changed the rest.
func (c *Chain) publish(modify func(*publishedChain)) {
	if c.reader == nil {
		return
	}
	next := *c.reader.published.Load()
	next.checkpoints = c.checkpoints
	if modify != nil {
		modify(&next)
	}
	c.reader.published.Store(&next)
}

// limitRelease returns the sequence number below which Release frees versions, if the owner permits it below sequence.
func (c *Chain) limitRelease(sequence uint64) uint64 {
	if c.reader == nil {
		return sequence
	}
	floor := min(sequence, c.reader.retainedFloor.Load(), c.reader.snapshotFloor.Load())
	floor = max(floor, c.checkpoints.firstSequence, sequence-min(sequence, uint64(c.limits.entryCount)))
	maxUndoCount := ledger.Version(c.ledger.AccountCount() + c.limits.extraUndoCount)
	for floor < sequence && c.checkpoints.getVersionAt(sequence)-c.checkpoints.getVersionAt(floor) > maxUndoCount {
		floor++
	}
	return floor
}

// GetFinal returns the final seal at the chain's last Release.
func (r *Reader) GetFinal() *chain.Entry { return r.published.Load().final.Seal() }

// Contains reports whether the entry at position is applied and not released.
func (r *Reader) Contains(position chain.Position) bool {
	_, isApplied := r.published.Load().checkpoints.getVersion(position)
	return isApplied
}

// GetAccount returns the state of address after the entry at position, or false if that is not applied or is released.
func (r *Reader) GetAccount(address common.Address, after chain.Position) (ledger.Account, bool) {
	return readVersioned(r, address, after, (*ledger.Reader).GetAccount)
}

// GetRecord is GetAccount for the state beside the accounts.
func (r *Reader) GetRecord(key effects.Key, after chain.Position) (effects.Record, bool) {
	return readVersioned(r, key, after, (*ledger.Reader).GetRecord)
}

func readVersioned[Key, Value any](
	r *Reader, key Key, after chain.Position, read func(*ledger.Reader, Key, ledger.Version) (Value, bool),
) (Value, bool) {
	for {
		published := r.published.Load()
		version, isApplied := published.checkpoints.getVersion(after)
		if !isApplied {
			return *new(Value), false
		}
		value, isReadable := read(r.accounts, key, version)
		// After a revert, version may name the state of another entry.
		if r.published.Load().revertCount == published.revertCount {
			return value, isReadable
		}
	}
}

// Retain asks the chain to keep the states from the entry with that sequence number on, within its limits.
// It replaces the previous request.
func (r *Reader) Retain(sequence uint64) { r.retainedFloor.Store(sequence) }

// WriteSnapshot writes the state after the final seal, and returns that seal. It fails with
// ledger.ErrVersionUnavailable if writer is so slow that the chain exceeds its limits.
func (r *Reader) WriteSnapshot(writer io.Writer) (*chain.Entry, error) {
	snapshot, release := r.retainFinal()
	defer release()
	return snapshot.Seal(), r.accounts.WriteSnapshot(writer, snapshot)
}

// WriteDelta is WriteSnapshot for the changes since previous, as ledger.Reader.WriteDelta describes.
func (r *Reader) WriteDelta(writer io.Writer, previous *ledger.Delta) (*ledger.Delta, error) {
	snapshot, release := r.retainFinal()
	defer release()
	return r.accounts.WriteDelta(writer, snapshot, previous)
}

// retainFinal returns the state after the final seal, which the chain keeps until the call of release.
func (r *Reader) retainFinal() (_ *ledger.Snapshot, release func()) {
	// The floor is set before the seal is chosen. Release does the opposite, so it either sees the floor or keeps the
	// seal.
	floor := r.GetFinal().Sequence
	r.updateSnapshotFloor(func(sequences []uint64) []uint64 { return append(sequences, floor) })
	return r.published.Load().final, func() {
		r.updateSnapshotFloor(func(sequences []uint64) []uint64 {
			index := slices.Index(sequences, floor)
			return slices.Delete(sequences, index, index+1)
		})
	}
}

func (r *Reader) updateSnapshotFloor(update func(sequences []uint64) []uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.mu.snapshotSequences = update(r.mu.snapshotSequences)
	floor := uint64(math.MaxUint64)
	for _, sequence := range r.mu.snapshotSequences {
		floor = min(floor, sequence)
	}
	r.snapshotFloor.Store(floor)
}
