package lookupguard

import (
	"context"
	"encoding/binary"
	"testing"
	"testing/synctest"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/hashindex"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// windowSource shows the newest windowLength blocks of a branch, and serves the others unless isPruned is set.
type windowSource struct {
	Source
	branch       *chainfixture.Branch
	windowLength int
	isPruned     bool
}

func (s *windowSource) GetView() (*chainview.View, <-chan struct{}) {
	blocks := s.branch.Blocks[max(1, len(s.branch.Blocks)-s.windowLength):]
	return &chainview.View{Final: s.branch.Head(), Blocks: blocks}, nil
}

func (s *windowSource) GetFinalBlock(_ context.Context, number uint64) (*chain.Block, error) {
	if s.isPruned {
		return nil, chainview.ErrPruned
	}
	return s.branch.Blocks[number], nil
}

// newSource returns a chain whose blocks have two batches of two payments.
func newSource(blockCount int) *windowSource {
	branch := chainfixture.NewNetwork(1).NewBranch()
	branch.OpenQuorumEpoch()
	for range blockCount {
		for range 2 {
			branch.AddTransfers(chainfixture.Transfer{Sender: 0, Receiver: 1, Value: 5}, chainfixture.Transfer{Sender: 2, Receiver: 3, Value: 7})
		}
		branch.Seal()
	}
	return &windowSource{branch: branch, windowLength: 2}
}

func buildHash(number int) (hash common.Hash) {
	binary.BigEndian.PutUint64(hash[:], uint64(number))
	return hash
}

func TestAbsenceNeedsEveryBlock(t *testing.T) {
	source, guard := newSource(5), New(8*generationBytes)
	require.Equal(t, Unlikely, guard.GetPresence(buildHash(1), 1), "nothing was added")
	guard.addNewBlocks(t.Context(), source)
	for _, payment := range source.branch.Blocks[1].Payments() {
		require.Equal(t, Likely, guard.GetPresence(payment.Hash, 5))
	}
	require.Equal(t, Absent, guard.GetPresence(buildHash(1), 5))
	require.Equal(t, Unlikely, guard.GetPresence(buildHash(1), 6), "block 6 was not added")

	source.isPruned, guard = true, New(8*generationBytes)
	guard.addNewBlocks(t.Context(), source)
	require.Equal(t, Unlikely, guard.GetPresence(buildHash(1), 5), "blocks 1 to 3 are missing")

	source.isPruned, guard = false, New(8*generationBytes)
	guard.mu.filter.capacity = 2
	guard.addNewBlocks(t.Context(), source)
	evicted := chain.FindPayment(source.branch.Blocks[1].Entries, chain.Slot{Block: 1})
	require.Equal(t, Unlikely, guard.GetPresence(evicted.Hash, 5))
}

func TestFullGenerationHasNoFalseNegativeAndFewFalsePositives(t *testing.T) {
	filter := newHashFilter(1)
	for number := range generationHashCount {
		filter.add(hashindex.GetPrefix(new(buildHash(number))))
	}
	const sampleCount = 100_000
	falsePositiveCount := 0
	for number := range sampleCount {
		require.True(t, filter.mayContain(new(buildHash(number*(generationHashCount/sampleCount)))))
		if filter.mayContain(new(buildHash(generationHashCount + number))) {
			falsePositiveCount++
		}
	}
	require.Less(t, falsePositiveCount, sampleCount/500)
}

func TestFloodWaitsBehindItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard, releases := New(8*generationBytes), make(chan func(), 2*maxLaneLength)
		errs := make(chan error, 2*maxLaneLength)
		startLookups := func(count int, connectionID uint64, presence Presence) {
			for range count {
				go func() {
					if release, err := guard.WaitForTurn(t.Context(), connectionID, presence); err != nil {
						errs <- err
					} else {
						releases <- release
					}
				}()
			}
			synctest.Wait()
		}
		startLookups(maxLaneLength+1, 1, Unlikely)
		require.Len(t, releases, unlikelySlotCount)
		require.ErrorIs(t, <-errs, chainview.ErrUnavailable)

		startLookups(1, 1, Likely)
		require.Len(t, releases, unlikelySlotCount+1, "a likely hash passes the flood of its own connection")

		startLookups(1, 2, Unlikely)
		(<-releases)()
		synctest.Wait()
		require.Equal(t, 1, guard.queue.mu.lanes[laneKey{2, true}].length)
		require.Len(t, releases, unlikelySlotCount+1)
		// The freed slot went to connection 2, so all of connection 1's waiting lookups time out.
		for range maxLaneLength - unlikelySlotCount {
			require.ErrorIs(t, <-errs, chainview.ErrUnavailable)
		}
		require.Contains(t, guard.queue.mu.lanes, laneKey{2, true})
		for len(releases) > 0 {
			(<-releases)()
		}
		require.Empty(t, guard.queue.mu.lanes)
	})
}

func TestLookupsOfManyConnectionsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := New(MinBytes)
		for connectionID := range uint64(lookupSlotCount) {
			_, err := guard.WaitForTurn(t.Context(), connectionID, Likely)
			require.NoError(t, err)
		}
		_, err := guard.WaitForTurn(t.Context(), lookupSlotCount, Likely)
		require.ErrorIs(t, err, chainview.ErrUnavailable)
		require.ErrorContains(t, err, "the node runs 256 at once")
	})
}

// A lookup that the filter lets through takes a round trip to a producer, which would confirm a guessed intent ID.
func TestIntentIDIsAbsentOutsideTheScope(t *testing.T) {
	source, sender, intentID := newSource(0), common.Address{1}, common.Hash{2}
	raw := []byte{0x76, 1}
	source.branch.AddPayments(&chain.Payment{
		Raw: raw, Hash: chain.ComputeKeccak(raw), Sender: sender,
		Effects: &effects.Effects{Sender: sender, FeePayer: sender, IntentID: intentID},
	})
	source.branch.Seal()
	guard := NewForAccess(MinBytes, true)
	guard.addNewBlocks(t.Context(), source)
	getPresence := func(key common.Hash, senders ...common.Address) Presence {
		return guard.GetPresenceInScope(key, 1, chainview.IntentScope{IsRestricted: true, Senders: senders})
	}
	require.Equal(t, Likely, guard.GetPresence(intentID, 1))
	require.Equal(t, Likely, getPresence(intentID, common.Address{9}, sender))
	require.Equal(t, Likely, getPresence(chain.ComputeKeccak(raw)))
	require.Equal(t, Absent, getPresence(intentID))
	require.Equal(t, Absent, getPresence(intentID, common.Address{9}, common.Address{}))
}
