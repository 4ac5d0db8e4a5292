package replica

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestSlotTableMatchesAList(t *testing.T) {
	const paymentCount, slotsPerBlock = 200, 5
	getSlot := func(position int) chain.Slot {
		return chain.Slot{Block: uint64(position / slotsPerBlock), Index: uint32(position % slotsPerBlock)}
	}
	branch := chainfixture.NewNetwork(1).NewBranch()
	branch.OpenQuorumEpoch()
	payments := branch.AddTransfers(make([]chainfixture.Transfer, paymentCount)...).Payments()
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var table slotTable
		var applied []common.Hash
		positions, wasApplied := map[common.Hash]int{}, map[common.Hash]bool{}
		for range 300 {
			payment := &payments[random.IntN(paymentCount)]
			if random.IntN(10) == 0 {
				keptCount := max(0, len(applied)-random.IntN(20))
				table.revert(getSlot(keptCount), 0)
				for _, reverted := range applied[keptCount:] {
					delete(positions, reverted)
				}
				applied = applied[:keptCount]
			} else if _, isApplied := positions[payment.Hash]; !isApplied {
				slot := getSlot(len(applied))
				header := chain.EntryHeader{Kind: chain.KindBatch, Block: slot.Block, FirstIndex: slot.Index, Count: slot.Index}
				table.add(chain.NewBatch(header, []*chain.Payment{payment}, new(chain.Accumulator), chain.NullSigner{}))
				table.markAccepted(chain.Slot{Block: math.MaxUint64})
				positions[payment.Hash] = len(applied)
				wasApplied[payment.Hash] = true
				applied = append(applied, payment.Hash)
			}
			hash := payments[random.IntN(paymentCount)].Hash
			position, isApplied := positions[hash]
			slot, isFound := table.get(&hash)
			_, isReverted := table.getRevertedHeight(&hash)
			require.Equal(t, isApplied, isFound, "seed %d", seed)
			require.Equal(t, wasApplied[hash] && !isApplied, isReverted, "seed %d", seed)
			if isApplied {
				require.Equal(t, getSlot(position), slot, "seed %d", seed)
			}
		}
	}
}

func TestCacheReturnsTheNewestPaymentsBeforeTheWindow(t *testing.T) {
	const blockCount, windowLength, cachedBlockCount = 12, 4, 3
	network := chainfixture.NewNetwork(1)
	branch := network.NewBranch()
	branch.OpenQuorumEpoch()
	var batch *chain.Entry
	for range blockCount {
		batch = branch.AddTransfers(chainfixture.Transfer{Receiver: 1, Value: 5}, chainfixture.Transfer{Sender: 2})
		branch.Seal()
	}
	batchBytes := (&indexedBatch{records: batch.Records()}).estimateMemory()
	limits := Limits{CacheBytes: cachedBlockCount*batchBytes + batchBytes/2, StepPaymentCount: math.MaxInt}
	r := New(network.CloneAccounts(), branch.Entries[0], limits, nil)
	insertAll(r, branch)
	r.ObservePositions(branch.Head().Position(), branch.Head().Position())
	r.Advance(nil)
	for _, block := range branch.Blocks[1:] {
		age, seal := blockCount-int(block.Number()), block.SealEntry().Seal()
		for index, payment := range block.Payments() {
			var expected *chainview.PaymentRecord
			if age >= windowLength && age < windowLength+cachedBlockCount {
				expected = &chainview.PaymentRecord{
					Status: chainview.StatusFinal, Payment: payment, Slot: chain.Slot{Block: block.Number(), Index: index},
					BlockHash: seal.BlockHash, BlockTime: seal.Header.Time,
				}
			}
			require.Equal(t, expected, r.GetCachedPayment(payment.Hash), "block %d", block.Number())
			_, isInView := r.FindSlot(payment.Hash)
			require.Equal(t, age < windowLength, isInView, "block %d", block.Number())
			sameKey := payment.Hash
			sameKey[common.HashLength-1]++
			require.Nil(t, r.GetCachedPayment(sameKey))
		}
	}
}
