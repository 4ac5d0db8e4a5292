package producer

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/entrytree"
	"github.com/zamora-pay/zanzibar/internal/groupcommit"
	"github.com/zamora-pay/zanzibar/internal/monotime"
	"github.com/zamora-pay/zanzibar/internal/rotation"
)

const (
	// StateFormatVersion is the first byte of the state record in the entry store.
	StateFormatVersion = 1
	// maxUnarchivedBlockCount bounds the final blocks that the tree keeps for a lagging archive.
	maxUnarchivedBlockCount = 64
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
}

// storedState is the state record.
type storedState struct {
	Rotation rotation.State
	Final    chain.Position
	// ResubmitFromBlock is the cursor of resubmission: every abandoned batch of a lower block is resolved.
	ResubmitFromBlock uint64
}

func (s *Stored) decodeState() (storedState, error) {
	var state storedState
	if s.State == nil {
		state.Rotation.Marked = !s.IsInitialized || s.IsDamaged
		return state, nil
	}
	if s.State[0] != StateFormatVersion {
		return state, fmt.Errorf("producer state has format version %d, expected %d", s.State[0], StateFormatVersion)
	}
	if err := rlp.DecodeBytes(s.State[1:], &state); err != nil {
		return state, fmt.Errorf("decode producer state: %w", err)
	}
	state.Rotation.Marked = state.Rotation.Marked || s.IsDamaged
	return state, nil
}

// storage is the producer's use of its entry store.
type storage struct {
	queue *groupcommit.Queue
	// writing is the checkpoint of the write in progress.
	writing rotation.Checkpoint
	// writtenFromBlock is the resubmission cursor in the newest write, and durableFromBlock that on disk.
	writtenFromBlock, durableFromBlock uint64
	hasWritten                         bool
	trimmedBelow                       uint64

	// abandonedCount is the number of batches passed to Resubmit, and abandonedFromBlock the least
	// block number among those that may be unresolved.
	abandonedCount     uint64
	abandonedFromBlock uint64
}

// restoreEntries inserts the stored entries, resubmits those that were abandoned, and returns those that are connected.
func (m *Machine) restoreEntries(stored *Stored, state *storedState) []*chain.Entry {
	var connected, abandoned []*chain.Entry
	for _, entry := range stored.Entries {
		connected = append(connected, m.tree.Insert(entry)...)
	}
	for _, entry := range stored.Entries {
		// This includes final entries if the cursor is behind the archive. Resubmitting those changes nothing.
		if entry.Block >= state.ResubmitFromBlock && m.tree.Get(entry.Hash) == nil {
			abandoned = append(abandoned, entry)
		}
	}
	m.resubmit(abandoned)
	m.storage.durableFromBlock = state.ResubmitFromBlock
	// Entries that do not connect mean that the archive lost blocks, or that a newer snapshot replaced them.
	accepted := state.Rotation.Accepted
	if m.tree.Lacks(accepted) && (stored.IsDamaged || state.Final.Block > m.tree.Final().Block && m.tree.Lacks(state.Final)) {
		state.Rotation.Accepted, state.Rotation.Marked = chain.Position{}, true
	}
	return connected
}

func (m *Machine) resubmit(abandoned []*chain.Entry) {
	batches := slices.DeleteFunc(abandoned, func(entry *chain.Entry) bool { return entry.Kind != chain.KindBatch })
	if len(batches) == 0 {
		return
	}
	s := &m.storage
	if m.environment.GetResubmittedCount() == s.abandonedCount {
		s.abandonedFromBlock = batches[0].Block
	}
	for _, batch := range batches {
		s.abandonedFromBlock = min(s.abandonedFromBlock, batch.Block)
	}
	s.abandonedCount += uint64(len(batches))
	m.logger.Info("resubmitting abandoned batches", "batch_count", len(batches), "first", batches[0].Position())
	m.environment.Resubmit(batches)
}

// startWrite begins the next write if there is anything to store and the disk is idle.
func (m *Machine) startWrite(now monotime.Time) {
	s := &m.storage
	if s.queue.IsWriting() || s.hasWritten && !s.queue.HasPending() && !m.rotation.NeedsWrite() {
		return
	}
	s.writing, s.hasWritten = m.rotation.TakeCheckpoint(), true
	s.writtenFromBlock = m.tree.Final().Block + 1
	if m.environment.GetResubmittedCount() != s.abandonedCount {
		s.writtenFromBlock = min(s.writtenFromBlock, s.abandonedFromBlock)
	}
	state := storedState{Rotation: s.writing.State, Final: m.tree.Final().Position(), ResubmitFromBlock: s.writtenFromBlock}
	s.queue.StartWrite(now, append([]byte{StateFormatVersion}, chain.MustEncodeRLP(&state)...))
}

// HandleWritten records that the write in progress is durable.
func (m *Machine) HandleWritten(now monotime.Time) {
	s := &m.storage
	s.queue.FinishWrite(now)
	m.rotation.HandleDurable(s.writing)
	s.durableFromBlock = s.writtenFromBlock
	if below := min(s.durableFromBlock, m.environment.GetArchivedHeight()+1); below > s.trimmedBelow {
		s.trimmedBelow = below
		m.environment.Trim(below)
	}
}

// finalize makes the newest seal that is known to be final the root of the tree.
func (m *Machine) finalize() {
	if seal := m.rotation.GetNewFinal(); seal != nil {
		m.finalizeSeal(seal)
	}
}

func (m *Machine) finalizeSeal(seal *chain.Entry) {
	if !m.chain.Contains(seal.Position()) {
		m.chain.MoveTo(m.tree, seal)
	}
	blocks, abandoned := m.chain.Finalize(seal), m.tree.Finalize(seal)
	m.chain.Release(seal.Sequence)
	m.sequencer.HandleFinalized(blocks, abandoned)
	m.resubmit(abandoned)
	m.rotation.HandleFinalized()

	// The embedded gateway fetches from this tree what it has not yet passed to the archive.
	unarchivedCount := seal.Block - min(seal.Block, m.environment.GetArchivedHeight())
	keptCount := min(max(unarchivedCount, entrytree.RetainedFinalBlockCount), maxUnarchivedBlockCount)
	m.tree.Prune(seal.Block + 1 - min(keptCount, seal.Block+1))
}
