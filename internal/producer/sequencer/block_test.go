package sequencer

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// countingBuilder counts the batches that are added, and reports a given backlog.
type countingBuilder struct {
	*commitment.Builder
	addedCount, backlogCount int
}

func (b *countingBuilder) Add(batch *chain.Entry, changes []ledger.Change) {
	b.addedCount++
	b.Builder.Add(batch, changes)
}

func (b *countingBuilder) GetBacklogCount() int { return b.backlogCount }

func TestTakeoverOfALargeBlockHashesOneStepAtMost(t *testing.T) {
	const stepPaymentCount, batchCount, batchPaymentCount = 400, 40, 50
	l := newLeader()
	checkpoints := map[*chain.Entry]*wire.RootCheckpoint{}
	for nonce := range uint64(batchCount * batchPaymentCount) {
		if l.submitTransfer(0, nonce, 0); (nonce+1)%batchPaymentCount == 0 {
			l.cutHashes()
			checkpoints[l.chain.Head()] = l.CutCheckpoint(stepPaymentCount)
		}
	}
	tree, tail := entrytree.NewRooted(l.chain.Final()), l.chain.Tail()
	for _, entry := range tail {
		tree.Insert(entry)
	}
	// takeOver follows heads, and seals one more payment on the last. It returns the numbers of batches that Follow and Open hashed.
	takeOver := func(receivesCheckpoints bool, heads ...*chain.Entry) (seal *chain.Entry, followedCount, openedCount int) {
		roots, follower := &countingBuilder{Builder: commitment.NewBuilder()}, *l
		follower.Sequencer = New(l.network.Genesis, 1, l.network.Producers[1], execution.NewChain(l.network.CloneAccounts(), l.chain.Final()), roots, getFixedUnixTime)
		for _, head := range heads {
			if checkpoint := checkpoints[head]; receivesCheckpoints && checkpoint != nil {
				follower.AddCheckpoint(checkpoint)
			}
			for follower.chain.MoveTo(tree, head); follower.Follow(stepPaymentCount); {
			}
			require.True(t, follower.IsNearlyHashed(tree, head, stepPaymentCount))
		}
		followedCount = roots.addedCount
		follower.Open(4, false, nil)
		openedCount = roots.addedCount - followedCount
		follower.requireBatch(t, follower.submitTransfer(1, 0, 0))
		return follower.Seal(follower.chain.Head().Position()), followedCount, openedCount
	}

	for name, heads := range map[string][]*chain.Entry{
		"at a checkpoint":    tail,
		"after a checkpoint": tail[:len(tail)-1],
		"after a revert":     append(slices.Clone(tail), tail[len(tail)-4]),
	} {
		last := heads[len(heads)-1]
		expected, followedCount, openedCount := takeOver(false, last)
		require.Equal(t, int(last.Count), (followedCount+openedCount)*batchPaymentCount, name)

		seal, _, openedCount := takeOver(false, heads...)
		require.Equal(t, expected.Hash, seal.Hash, name)
		require.LessOrEqual(t, openedCount*batchPaymentCount, stepPaymentCount, name)

		seal, followedCount, openedCount = takeOver(true, heads...)
		require.Equal(t, expected.Hash, seal.Hash, name)
		require.Zero(t, followedCount, name)
		require.Less(t, openedCount*batchPaymentCount, stepPaymentCount/checkpointsPerStep, name)
	}
}

func TestBatchesWaitForTheRoots(t *testing.T) {
	l, roots := newLeader(), &countingBuilder{Builder: commitment.NewBuilder(), backlogCount: maxRootBacklogCount}
	l.roots = roots
	hash := l.submitTransfer(0, 0, 0)
	l.requireBatch(t)
	roots.backlogCount--
	l.requireBatch(t, hash)
}

func TestBoundsWeighPaymentsByTheirWork(t *testing.T) {
	const stepPaymentCount, batchCount, memoBytes = 40, 8, 3800
	l := newLeader()
	checkpointCount := 0
	for nonce := range uint64(batchCount) {
		l.requireBatch(t, l.submitTransfer(0, nonce, memoBytes))
		if l.CutCheckpoint(stepPaymentCount) != nil {
			checkpointCount++
		}
	}
	require.Positive(t, checkpointCount, "%d plain transfers would need no checkpoint", batchCount)

	tree := entrytree.NewRooted(l.chain.Final())
	for _, entry := range l.chain.Tail() {
		tree.Insert(entry)
	}
	stop := execution.NewChain(l.network.CloneAccounts(), l.chain.Final()).
		FindEntryStop(tree, l.chain.Head(), stepPaymentCount)
	require.EqualValues(t, 2, stop.Count)
}
