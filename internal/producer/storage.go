package producer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/batchindex"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
	"github.com/zamora-pay/zanzibar/internal/state/groupcommit"
)

const (
	// StateFormatVersion is the first byte of the state record in the entry store.
	StateFormatVersion = 3
	// oldestStateFormatVersion lacks only optional fields.
	oldestStateFormatVersion = 1
)

// Stored is what the entry store held at the start.
type Stored struct {
	Entries []*chain.Entry
	// State is the newest state record, or nil.
	State []byte
	// IsDamaged is set if records were lost other than a torn last write.
	IsDamaged bool
	// IsInitialized is set on the first disk of a new chain, which has no state record and lacks nothing.
	IsInitialized bool
	// VoteNote is the last argument of Environment.StoreVoteNote in an earlier process, or nil. It does not come from the entry store.
	VoteNote *rotation.VoteNote
}

// storedState is the state record.
type storedState struct {
	Rotation rotation.State
	Final    chain.Position
	// ResubmitFromBlock is the cursor of resubmission: every abandoned batch of a lower block is resolved.
	ResubmitFromBlock uint64
	// ForkBlock, unless it is 0, is the block below the cursor in which the chain of an unresolved batch left the final one.
	ForkBlock uint64 `rlp:"optional"`
	// MayLackBatches is storage.mayLackBatches.
	MayLackBatches bool `rlp:"optional"`
	// Certificates is certificates.stored.
	Certificates []*chain.Certificate `rlp:"optional"`
	// FinalityCertificates holds those of Final and of the blocks just before it, which the archive may lack.
	FinalityCertificates []chain.FinalityCertificate `rlp:"optional"`
}

func (s *storedState) encode() []byte {
	return append([]byte{StateFormatVersion}, chain.MustEncodeRLP(s)...)
}

func (s *Stored) decodeState() (storedState, error) {
	var state storedState
	if s.State == nil {
		state.Rotation.NeedsRecovery = !s.IsInitialized || s.IsDamaged
		return state, nil
	}
	if len(s.State) == 0 {
		return state, fmt.Errorf("producer state is empty, expected a record of format version %d", StateFormatVersion)
	}
	if s.State[0] < oldestStateFormatVersion || s.State[0] > StateFormatVersion {
		return state, fmt.Errorf("producer state has format version %d, expected %d to %d", s.State[0], oldestStateFormatVersion, StateFormatVersion)
	}
	if err := rlp.DecodeBytes(s.State[1:], &state); err != nil {
		return state, fmt.Errorf("decode producer state: %w", err)
	}
	state.Rotation.NeedsRecovery = state.Rotation.NeedsRecovery || s.IsDamaged
	return state, nil
}

// GetFinal returns the newest seal that the producer knew to be final, or the zero position.
func (s *Stored) GetFinal() (chain.Position, error) {
	state, err := s.decodeState()
	return state.Final, err
}

// storage is the producer's use of its entry store.
type storage struct {
	queue *groupcommit.Queue
	// writing is the checkpoint of the write in progress.
	writing rotation.Checkpoint
	// writtenFromBlock is the resubmission cursor in the newest write, and durableFromBlock that on disk.
	writtenFromBlock, durableFromBlock uint64
	hasWritten                         bool
	// trimmedBelow and prunedBelow are the last arguments of Environment.Trim and Tree.Prune.
	trimmedBelow, prunedBelow uint64

	// detachedFinal is the stored final seal while the tree is short of it, and detached holds the stored entries after it.
	detachedFinal chain.Position
	detached      []*chain.Entry

	// abandonedCount is the number of batches passed to Resubmit, and resolvedCount the last result of getResolvedCount.
	abandonedCount, resolvedCount uint64
	// unresolved holds the blocks of the batches, and forks the blocks in which their chains left the final one.
	unresolved, forks unresolvedBlocks
	// unresolvedBatches is the result of GetUnresolvedBatches.
	unresolvedBatches *batchindex.List
	// unresolvedTip is the last of unresolvedBatches, or nil. Its chain holds all of them unless hasForkedBatches is set.
	unresolvedTip    *chain.Entry
	hasForkedBatches bool
	// mayLackBatches is set from the recovery of a disk that may be empty or old, until the batches that it may have lost are resolved or stored again.
	mayLackBatches bool
	// recoveringAt is the last time at which the producer was no voter.
	recoveringAt monotime.Time
}

// unresolvedBlock says that block is needed until batchCount batches are resolved.
type unresolvedBlock struct {
	block, batchCount uint64
}

// unresolvedBlocks ascends in both fields, so its first element has the least block that is still needed.
type unresolvedBlocks []unresolvedBlock

func (u *unresolvedBlocks) add(block, batchCount uint64) {
	for len(*u) > 0 && (*u)[len(*u)-1].block >= block {
		*u = (*u)[:len(*u)-1]
	}
	*u = append(*u, unresolvedBlock{block, batchCount})
}

// advance drops the elements that resolvedCount batches release, and returns the least block of the others, at most limit.
func (u *unresolvedBlocks) advance(resolvedCount, limit uint64) uint64 {
	for len(*u) > 0 && (*u)[0].batchCount <= resolvedCount {
		*u = (*u)[1:]
	}
	if len(*u) == 0 {
		return limit
	}
	return min(limit, (*u)[0].block)
}

// listAbandoned returns the entries of the blocks from state.ResubmitFromBlock on that are neither in tree nor
// known to be in the archive. The result includes final entries only where the store has a gap in their chain.
func listAbandoned(entries []*chain.Entry, tree *entrytree.Tree, state *storedState) []*chain.Entry {
	parents := make(map[common.Hash]common.Hash, len(entries))
	for _, entry := range entries {
		parents[entry.Hash] = entry.Parent
	}
	isFinal := map[common.Hash]bool{}
	for _, hash := range []common.Hash{tree.Final().Parent, state.Final.Hash} {
		for ; !isFinal[hash]; hash = parents[hash] {
			isFinal[hash] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(entries), func(entry *chain.Entry) bool {
		return entry.Block < state.ResubmitFromBlock || tree.Get(entry.Hash) != nil || isFinal[entry.Hash] && entry.Block <= tree.Final().Block
	})
}

// restoreEntries inserts the stored entries, resubmits those that were abandoned, and returns those that are connected.
func (m *Machine) restoreEntries(stored *Stored, state *storedState) []*chain.Entry {
	var connected []*chain.Entry
	for _, entry := range stored.Entries {
		connected = append(connected, m.tree.Insert(entry)...)
	}
	abandoned := listAbandoned(stored.Entries, m.tree, state)
	m.addUnresolvedBatches(slices.Concat(abandoned, connected))
	m.sequencer.HandleFinalized(nil, abandoned)
	m.resubmit(abandoned, cmp.Or(state.ForkBlock, state.ResubmitFromBlock, 1))
	m.storage.durableFromBlock, m.storage.mayLackBatches = state.ResubmitFromBlock, state.MayLackBatches
	m.certificates.stored = state.Certificates
	m.receiveFinalityCertificates(state.FinalityCertificates)
	if stored.IsDamaged && m.tree.Lacks(state.Rotation.Accepted) {
		state.Rotation.Accepted = chain.Position{}
	}
	// The archive lacks a block, or a snapshot was not stored. No vote is lost, but the tree cannot show one until it has that block.
	if !stored.IsDamaged && m.tree.Lacks(state.Final) {
		m.storage.detachedFinal = state.Final
		m.storage.detached = slices.DeleteFunc(slices.Clone(stored.Entries), func(entry *chain.Entry) bool { return entry.Block <= state.Final.Block })
	}
	return connected
}

// connectDetached inserts the stored entries after detachedFinal once the tree has reached it. They may have
// outgrown the tree's bound for entries without a parent, and they are on disk already.
func (m *Machine) connectDetached(now monotime.Time) {
	s := &m.storage
	if s.detachedFinal.IsZero() || m.tree.Final().Block < s.detachedFinal.Block {
		return
	}
	for _, entry := range s.detached {
		for _, connected := range m.tree.Insert(entry) {
			if connected != entry {
				s.queue.Add(connected)
			}
			m.rotation.HandleReceivedEntry(now, connected)
		}
	}
	s.detachedFinal, s.detached = chain.Position{}, nil
}

// resubmit passes on the batches of abandoned, whose chains hold every final block below forkBlock.
func (m *Machine) resubmit(abandoned []*chain.Entry, forkBlock uint64) {
	batches := slices.DeleteFunc(abandoned, func(entry *chain.Entry) bool { return entry.Kind != chain.KindBatch })
	if len(batches) == 0 {
		return
	}
	s := &m.storage
	for _, batch := range batches {
		s.abandonedCount++
		s.unresolved.add(batch.Block, s.abandonedCount)
	}
	s.forks.add(forkBlock, s.abandonedCount)
	m.logger.Info("resubmitting abandoned batches", "batch_count", len(batches), "first", batches[0].Position())
	m.environment.Resubmit(batches, forkBlock)
}

// isStorageFull reports whether the producer takes no entries from other nodes. It fetches them later.
func (m *Machine) isStorageFull() bool { return m.storage.queue.IsFull() || m.isArchiveFull() }

// getDiskLatency returns the latency that the rotation and the peers judge this producer by. One that takes no
// entries cannot lead or commit, whichever part of its disk is the cause.
func (m *Machine) getDiskLatency(now monotime.Time) time.Duration {
	latency := m.storage.queue.GetLatency(now)
	if m.isArchiveFull() {
		return max(latency, m.genesis.Interval())
	}
	return latency
}

// startWrite begins the next write if there is anything to store and the disk is idle.
func (m *Machine) startWrite(now monotime.Time) {
	s := &m.storage
	if s.queue.IsWriting() || s.hasWritten && !s.queue.HasPending() && !m.rotation.NeedsWrite() && !m.certificates.needsWrite {
		return
	}
	s.writing, s.hasWritten = m.rotation.TakeCheckpoint(), true
	resolvedCount := m.getResolvedCount()
	s.writtenFromBlock = s.unresolved.advance(resolvedCount, m.tree.Final().Block+1)
	state := storedState{Rotation: s.writing.State, Final: m.tree.Final().Position(), ResubmitFromBlock: s.writtenFromBlock, MayLackBatches: s.mayLackBatches}
	state.Certificates = m.beginCertificateWrite()
	if s.detachedFinal.Block > state.Final.Block {
		state.Final = s.detachedFinal
	}
	state.FinalityCertificates = m.listStoredFinality(state.Final.Block)
	if forkBlock := s.forks.advance(resolvedCount, s.writtenFromBlock); forkBlock < s.writtenFromBlock {
		state.ForkBlock = forkBlock
	}
	m.storeVoteNote()
	s.queue.StartWrite(now, state.encode())
}

func (m *Machine) storeVoteNote() {
	if note, isValid := m.rotation.Disk.GetVoteNote(&m.storage.writing); isValid {
		m.environment.StoreVoteNote(note)
	}
}

// ConfirmDisk takes an operator's word that the disk holds every vote that the producer has sent.
func (m *Machine) ConfirmDisk() error { return m.rotation.Disk.ConfirmDisk() }

// HandleWritten records that the write in progress is durable.
func (m *Machine) HandleWritten(now monotime.Time) {
	s := &m.storage
	m.addUnresolvedBatches(s.queue.FinishWrite(now))
	m.rotation.HandleDurable(s.writing)
	m.certificates.finishWrite()
	m.storeVoteNote()
	s.durableFromBlock = s.writtenFromBlock
	if below := min(s.durableFromBlock, m.environment.GetArchivedHeight()+1); below > s.trimmedBelow {
		s.trimmedBelow = below
		m.environment.Trim(below)
	}
}
