package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	archived "github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// addBackup adds a source with the snapshot at the head of branch, and with all its blocks.
func (s *scenario) addBackup(branch *chainfixture.Branch) *Source {
	source, seal := s.addSource(wire.NodeID{}), branch.Head()
	source.Fence, source.Snapshot, source.Final = 0, seal.Position(), seal.Position()
	source.Store = &MemoryStore{Ledger: branch.CloneAccounts(), Seal: seal}
	source.Blocks = archived.Coverage{{First: 1, Last: seal.Block}}
	return source
}

func TestStorageThatIsNotCollectedNeedsAnAcceptedLoss(t *testing.T) {
	for _, isKnownToProducer := range []bool{false, true} {
		s, branch := newScenario(t)
		addBlocks(branch, 2)
		s.setSurvivor(branch)
		s.HasStorage, s.survivor.HasStorage = !isKnownToProducer, isKnownToProducer
		backup := s.addBackup(branch)
		s.requireRefusal(ErrUnreadSource, "the object storage is not collected")
		s.AcceptLossAfter = new(uint64(2))
		require.Contains(t, s.requirePlan().String(), "Loss accepted: the object storage is not collected\n")
		s.AcceptLossAfter, backup.IsStorage = nil, true
		require.Empty(t, s.requirePlan().Losses)
	}
}

func TestCollectionWithAFailedReadMustBeRepeated(t *testing.T) {
	s, branch := newScenario(t)
	addBlocks(branch, 2)
	s.setSurvivor(branch)
	s.survivor.HasFailedRead = true
	s.requireRefusal(ErrUnreadSource, "a file of producer-0 was unreadable")
	repeated := s.addSource(wire.Producer(0))
	repeated.Fence = 0
	s.requireRefusal(ErrUnreadSource, "a file of producer-0 was unreadable")
	repeated.Fence = testFence
	require.Empty(t, s.requirePlan().Losses)
}

func TestHistoryOfABackupIsRequiredOfTheLostProducers(t *testing.T) {
	s, branch := newScenario(t)
	addBlocks(branch, 3)
	s.setSurvivor(branch)
	s.survivor.Blocks, s.survivor.RetentionFloor = archived.Coverage{{First: 2, Last: 3}}, 2
	addBlocks(branch, 4)
	s.addBackup(branch)
	plan := s.requirePlan()
	require.Contains(t, plan.String(), "History that only a backup has: blocks 4 to 7.")
	fromBackup, _ := plan.ListRequiredBlocks(wire.Producer(1))
	require.Equal(t, archived.Coverage{{First: 4, Last: 7}}, fromBackup)
	fromBackup, soleCopies := plan.ListRequiredBlocks(wire.Producer(0))
	require.Empty(t, fromBackup)
	require.Equal(t, s.survivor.Blocks, soleCopies)

	s.Lost = append(s.Lost, wire.Producer(0))
	require.Equal(t, archived.Coverage{{First: 2, Last: 7}}, s.requirePlan().BackupBlocks)
}

func TestSnapshotOfAReplacedChainIsNoBase(t *testing.T) {
	s, replaced := newScenario(t)
	current := replaced.Fork(addBlocks(replaced, 3))
	addBlocks(replaced, 10)
	s.addBackup(replaced).IsStorage = true
	current.OpenEpoch(chain.GetNextGenerationEpoch(0, testFence-1000) + 1)
	for _, blockCount := range []int{2, 20} {
		addBlocks(current, blockCount)
		s.setSurvivor(current)
		plan := s.requirePlan()
		require.Equal(t, s.survivor, plan.BaseSource)
		require.Equal(t, current.Head().Position(), plan.Best)
	}
}

func TestForgedSnapshotIsNoBase(t *testing.T) {
	for name, forge := range map[string]func(*scenario, *MemoryStore){
		"signature": func(s *scenario, store *MemoryStore) { store.Seal = resign(t, store.Seal, chain.NullSigner{}) },
		"accounts":  func(s *scenario, store *MemoryStore) { store.Ledger = s.network.CloneAccounts() },
	} {
		s, branch := newScenario(t)
		addBlocks(branch, 2)
		s.setSurvivor(branch)
		addBlocks(branch, 3)
		storage := s.addBackup(branch)
		storage.IsStorage = true
		forge(s, storage.Store.(*MemoryStore))
		s.requireRefusal(ErrGap, "storage has accepted an entry")
		s.AcceptLossAfter = new(uint64(2))
		require.Equal(t, s.survivor, s.requirePlan().BaseSource, name)
	}
}

func TestAbandonedSoloBlockOfTheStorageIsNotFinal(t *testing.T) {
	s, branch := newScenario(t)
	abandoned := branch.Fork(addBlocks(branch, 2))
	s.setSurvivor(branch)
	addBlocks(branch, 1)
	addEntries(branch.Entries[1:], s.brokers...)
	abandoned.OpenSoloEpoch()
	storage := s.addSource(wire.NodeID{})
	storage.IsStorage, storage.Final = true, addBlocks(abandoned, 3).Position()
	addEntries(abandoned.Entries[1:], storage)
	s.AcceptLossAfter = new(uint64(2))
	require.Equal(t, branch.Head().Position(), s.requirePlan().Tip)
}

// The survivor has downloaded the snapshot of block 9, and has copied only the first two blocks.
func TestBlocksBelowTheBaseAreTakenFromTheEvidence(t *testing.T) {
	s, branch := newScenario(t)
	addBlocks(branch, 4)
	windowStart := len(branch.Entries)
	seal := addBlocks(branch, 5)
	s.survivor.Store = &MemoryStore{Ledger: branch.CloneAccounts(), Seal: seal}
	s.survivor.Snapshot, s.survivor.Final = seal.Position(), seal.Position()
	s.survivor.Blocks, s.survivor.RetentionFloor = archived.Coverage{{First: 1, Last: 2}}, 1
	addBlocks(branch, 1)
	addEntries(branch.Entries[windowStart+1:], s.brokers...)
	s.requireRefusal(ErrGap, "no source has the final blocks 3 to 5")
	s.survivor.RetentionBlocks = 4
	require.Empty(t, s.requirePlan().Losses, "the retention has passed them")
	s.survivor.RetentionBlocks = 0
	s.AcceptLossAfter = new(uint64(10))
	s.requireRefusal(ErrGap, "--accept-loss-after 2")
	s.AcceptLossAfter = new(uint64(2))
	require.Contains(t, s.requirePlan().String(), "Guarantee: none after block 2.")

	s.AcceptLossAfter = nil
	for _, entry := range branch.Entries[1 : windowStart+1] {
		addEntries([]*chain.Entry{resign(t, entry, chain.NullSigner{}), entry}, s.gateway)
	}
	certificate := s.certify(branch.Entries[windowStart])
	s.gateway.Certificates = []*chain.Certificate{certificate}
	plan := s.requirePlan()
	require.True(t, plan.KeepsPreconfirmations)
	var visited []*chain.Block
	require.NoError(t, plan.VisitFinalBlocks(func(block *chain.Block) error {
		visited = append(visited, block)
		return nil
	}))
	require.Equal(t, chain.MustEncodeRLP(branch.Blocks[3:10]), chain.MustEncodeRLP(visited))
	require.Equal(t, []chain.BlockCertificates{{Block: 5, Attached: certificate}}, plan.ListCertificates())
}
