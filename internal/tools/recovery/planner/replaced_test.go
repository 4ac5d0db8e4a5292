package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// createForkScenario returns a chain that a recovery has forked after block 3, and that ends at block 7. The only
// source with entries is the storage, which has the replaced chain as final up to block 13.
func createForkScenario(t *testing.T) (*scenario, *chainfixture.Branch) {
	s, replaced := newScenario(t)
	current := replaced.Fork(addBlocks(replaced, 3))
	seal := addBlocks(replaced, 10)
	storage := s.addSource(wire.NodeID{})
	storage.IsStorage, storage.Fence, storage.Final = true, 0, seal.Position()
	storage.FinalityCertificates = []chain.FinalityCertificate{s.network.SignFinality(chain.SummarizeBlock(seal), 0, 1)}
	addEntries(replaced.Entries[1:], storage)
	current.OpenEpoch(chain.GetNextGenerationEpoch(0, testFence-1000) + 1)
	addBlocks(current, 4)
	return s, current
}

func TestFinalBlockOfAReplacedChainIsNoRoot(t *testing.T) {
	s, current := createForkScenario(t)
	addEntries(current.Entries[1:], s.brokers...)
	s.AcceptLossAfter = new(uint64(13))
	s.requireRefusal(ErrGap, "--accept-loss-after 7")
	s.AcceptLossAfter = new(uint64(7))
	plan := s.requirePlan()
	require.Equal(t, current.Head().Position(), plan.Tip)
	require.Equal(t, current.Head().Hash, s.auditDisk(plan, 1)[7].SealEntry().Hash)
}

func TestAcceptedLossIsBoundedByADisconnectedLaterGeneration(t *testing.T) {
	s, current := createForkScenario(t)
	addEntries(current.Blocks[7].Entries, s.brokers...)
	s.AcceptLossAfter = new(uint64(13))
	s.requireRefusal(ErrGap, "--accept-loss-after 0")
	s.AcceptLossAfter = new(uint64(0))
	require.Contains(t, s.requirePlan().String(), "Guarantee: none after block 0.")
}

func TestLaterGenerationAboveTheKeptBlocksMayHaveReplacedThem(t *testing.T) {
	s, current := createForkScenario(t)
	addBlocks(current, 10)
	addEntries(current.Blocks[17].Entries, s.brokers...)
	s.AcceptLossAfter = new(uint64(13))
	s.requireRefusal(ErrGap, "--accept-loss-after 0")
}

func TestRefusalAsksForASnapshotBeforeTheReplacedOne(t *testing.T) {
	s, replaced := newScenario(t)
	current := replaced.Fork(addBlocks(replaced, 3))
	forkIndex := len(current.Entries)
	addBlocks(replaced, 10)
	s.addBackup(replaced).IsStorage = true
	current.OpenEpoch(chain.GetNextGenerationEpoch(0, testFence-1000) + 1)
	addBlocks(current, 4)
	addEntries(current.Entries[forkIndex:], s.brokers...)
	s.AcceptLossAfter = new(uint64(7))
	s.requireRefusal(ErrGap, "--max-snapshot-block 12")

	earlier := s.addSource(wire.NodeID{})
	earlier.IsStorage = true
	addEntries(replaced.Entries[1:], earlier)
	require.Equal(t, current.Head().Position(), s.requirePlan().Tip)
}
