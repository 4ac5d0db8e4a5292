package batchindex

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestIndexAgreesWithALinearSearch(t *testing.T) {
	branch := chainfixture.NewNetwork(1).NewBranch()
	genesisSeal := branch.Head()
	var batches []*chain.Entry
	var payments []*chain.Payment
	for range 4 {
		batch := branch.AddTransfers(chainfixture.Transfer{Sender: 0, Receiver: 1, Value: 5})
		batches, payments = append(batches, batch), append(payments, &batch.Payments()[0])
	}
	// A payment that was sequenced again is in two batches.
	batches = append(batches, branch.Fork(genesisSeal).AddPayments(payments[0], payments[1]))

	var index Index
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		list := &List{}
		for range random.IntN(6) {
			list.Batches = append(list.Batches, batches[random.IntN(len(batches))])
		}
		if random.IntN(10) == 0 {
			index.ReleaseIfOutdated(list)
			require.Empty(t, index.mu.payments)
		}
		for _, payment := range payments {
			isExpected := slices.ContainsFunc(list.Batches, func(batch *chain.Entry) bool {
				return slices.ContainsFunc(batch.Payments(), func(other chain.Payment) bool { return other.Hash == payment.Hash })
			})
			require.Equal(t, isExpected, index.FindPayment(list, payment.Hash) != nil)
		}
	}
	require.Nil(t, index.FindPayment(nil, payments[0].Hash))
}
