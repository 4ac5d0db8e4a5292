package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// history is a random run of the protocol.
type history struct {
	// committed is the newest committed entry, and certified holds the preconfirmed ones.
	committed *chain.Entry
	certified []*chain.Entry
	final     *chainfixture.Branch
}

// runHistory writes epochs that each build on the committed entry or later, and hands their entries to the sources.
// An entry is committed with its ancestors, and certified only once a majority of the brokers holds all of those.
func runHistory(s *scenario, branch *chainfixture.Branch, random *rand.Rand) history {
	result := history{committed: addBlocks(branch, 1)}
	s.setSurvivor(branch)
	addEntries(branch.Entries[1:], s.brokers...)
	for epoch := range uint64(2 + random.IntN(4)) {
		uncommittedCount := int(branch.Head().Sequence - result.committed.Sequence)
		branch = branch.Fork(branch.Entries[int(result.committed.Sequence)+random.IntN(uncommittedCount+1)])
		branch.OpenEpoch(epoch + 2)
		for range random.IntN(8) {
			if random.IntN(3) == 0 {
				branch.Seal()
			} else {
				addPayment(branch, 1+random.Int64N(1000))
			}
			holderCount := random.IntN(len(s.brokers) + 1)
			for _, index := range random.Perm(len(s.brokers))[:holderCount] {
				addEntries(branch.Entries[1:], s.brokers[index])
			}
			if random.IntN(2) == 0 {
				result.committed = branch.Head()
				if holderCount >= s.Genesis.BrokerQuorum() && result.committed.Kind == chain.KindBatch {
					result.certified = append(result.certified, result.committed)
				}
			}
		}
		if random.IntN(3) == 0 {
			solo := branch.Fork(branch.Entries[s.survivor.Final.Sequence+random.Uint64N(2)])
			solo.OpenSoloEpoch()
			addBlocks(solo, 1+random.IntN(12))
			addEntries(solo.Entries[1:], s.survivor)
		}
	}
	result.final = branch
	return result
}

func TestRandomHistoriesKeepWhatThePlanGuarantees(t *testing.T) {
	const seedCount = 150
	guaranteedCount := 0
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			s, branch := newScenario(t)
			run := runHistory(s, branch, random)
			for _, index := range random.Perm(len(s.brokers))[:random.IntN(len(s.brokers))] {
				s.removeSource(s.brokers[index])
				s.Lost = append(s.Lost, s.brokers[index].Node)
			}
			plan := s.requirePlan()
			blocks := s.auditDisk(plan, uint8(random.IntN(len(s.network.Producers))))
			isKept := func(entry *chain.Entry) bool {
				return entry.Block < uint64(len(blocks)) &&
					slices.ContainsFunc(blocks[entry.Block].Entries,
						func(kept *chain.Entry) bool { return kept.Hash == entry.Hash })
			}
			require.Equal(t, len(s.Lost)-2 < s.Genesis.BrokerQuorum(), plan.KeepsPreconfirmations)
			if plan.KeepsPreconfirmations {
				guaranteedCount++
				for _, entry := range run.certified {
					require.True(t, isKept(entry), "preconfirmed %s", entry.Position())
				}
			}
			for _, source := range s.Sources {
				for _, entry := range getEntries(source) {
					isCommitted := entry.Sequence <= run.committed.Sequence &&
						run.final.Entries[entry.Sequence] == entry
					require.True(t, !isCommitted || isKept(entry), "committed %s", entry.Position())
					require.LessOrEqual(t, entry.Block, plan.Height)
				}
			}
			for _, block := range blocks[plan.KeptBlock+1:] {
				require.True(t, hasVoidMark(block), "block %d", block.Number())
			}

			random.Shuffle(len(s.Sources), func(a, b int) { s.Sources[a], s.Sources[b] = s.Sources[b], s.Sources[a] })
			s.Sources = append(s.Sources, s.Sources[0])
			require.Equal(t, plan.Report, s.requirePlan().Report, "the order and repetition of sources must not matter")
		})
	}
	require.Greater(t, guaranteedCount, seedCount/3)
}
