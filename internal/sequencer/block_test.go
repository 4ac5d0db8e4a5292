package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/commitment"
	"github.com/zamora-pay/zanzibar/internal/entrytree"
	"github.com/zamora-pay/zanzibar/internal/execution"
	"github.com/zamora-pay/zanzibar/internal/ledger"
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

func TestTakeoverOfALargeBlockHashesNothingAgain(t *testing.T) {
	l := newLeader()
	for nonce := range uint64(maxRootBacklogCount + 2000) {
		l.submitTransfer(0, nonce, 0)
	}
	for l.cutHashes() != nil {
	}
	tree, tail := entrytree.NewRooted(l.chain.Final()), l.chain.Tail()
	for _, entry := range tail {
		tree.Insert(entry)
	}
	// takeOver seals the chain of the last of heads, and returns the number of batches that Open hashed.
	takeOver := func(isFollowing bool, heads ...*chain.Entry) (*chain.Entry, int) {
		roots := &countingBuilder{Builder: commitment.NewBuilder()}
		s := New(l.network.Genesis, 1, l.network.Producers[1], execution.NewChain(l.network.CloneAccounts(), l.chain.Final()), roots)
		for _, head := range heads {
			if s.chain.MoveTo(tree, head); isFollowing {
				for s.Follow(maxRootBacklogCount) {
				}
			}
		}
		roots.addedCount = 0
		s.Open(4, false, nil)
		return s.Seal(1), roots.addedCount
	}

	last, previous := tail[len(tail)-1], tail[len(tail)-2]
	expected, replayedCount := takeOver(false, last)
	require.Equal(t, len(tail)-1, replayedCount)
	seal, replayedCount := takeOver(true, tail...)
	require.Equal(t, expected.Hash, seal.Hash)
	require.Zero(t, replayedCount)

	expected, _ = takeOver(false, previous)
	seal, _ = takeOver(true, last, previous)
	require.Equal(t, expected.Hash, seal.Hash, "the roots include a reverted batch")
}

func TestBatchesWaitForTheRoots(t *testing.T) {
	l, roots := newLeader(), &countingBuilder{Builder: commitment.NewBuilder(), backlogCount: maxRootBacklogCount}
	l.roots = roots
	hash := l.submitTransfer(0, 0, 0)
	l.requireBatch(t)
	roots.backlogCount--
	l.requireBatch(t, hash)
}
