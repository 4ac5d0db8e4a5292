package proof

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// One tree follows a block that grows and forks, with batches that end inside and between subtrees.
func TestTreeGivesValidPathsAcrossForks(t *testing.T) {
	t.Run("whole", func(t *testing.T) {
		checkTreeAcrossForks(t, func(payments *tree, entries []*chain.Entry) {
			payments.update(entries, entries[len(entries)-1].Prefix())
		})
	})
	t.Run("sparse", func(t *testing.T) { checkTreeAcrossForks(t, (*tree).attachEntries) })
}

func checkTreeAcrossForks(t *testing.T, update func(*tree, []*chain.Entry)) {
	branch := chainfixture.NewNetwork(1).NewBranch()
	open := branch.OpenQuorumEpoch()
	pool := branch.AddTransfers(make([]chainfixture.Transfer, 300)...).Payments()
	random := rand.New(rand.NewPCG(1, 2))
	var payments tree
	entries, accumulators := []*chain.Entry{open}, []chain.Accumulator{{}}
	for range 300 {
		if random.IntN(4) == 0 {
			keptCount := 1 + random.IntN(len(entries))
			entries, accumulators = slices.Clip(entries[:keptCount]), accumulators[:keptCount]
		}
		batch := make([]*chain.Payment, []int{1, 10, 54, 64, 200}[random.IntN(5)])
		for index := range batch {
			batch[index] = &pool[random.IntN(len(pool))]
		}
		accumulator := accumulators[len(accumulators)-1]
		header := chain.NewChildHeader(entries[len(entries)-1], chain.KindBatch)
		last := chain.NewBatch(header, batch, &accumulator, chain.NullSigner{})
		entries, accumulators = append(entries, last), append(accumulators, accumulator)
		if random.IntN(3) == 0 {
			continue
		}
		// A caller may hold an older view than the one before it.
		held := entries[:len(entries)-random.IntN(min(3, len(entries)-1))]
		last = held[len(held)-1]
		update(&payments, held)
		require.True(t, payments.hasPrefix(last.Prefix()))
		for index, payment := range chain.IteratePayments(held) {
			if random.IntN(20) == 0 {
				root, isValid := foldPath(payment.Hash, index, 0, last.Count, payments.buildPath(index, last.Count))
				require.True(t, isValid)
				require.Equal(t, last.PaymentsRoot, root)
				require.Equal(t, payment.Hash, payments.getLeaf(index))
			}
		}
	}
}
