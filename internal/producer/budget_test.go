package producer

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// budgetEnvironment discards the final blocks.
type budgetEnvironment struct{ storageEnvironment }

func (*budgetEnvironment) ArchiveBlocks([]*chain.Block) {}
func (*budgetEnvironment) GetShownFinalHeight() uint64  { return 0 }

// unsignedSigner spares the tests of long chains the signatures.
type unsignedSigner struct{ chain.Signer }

func (unsignedSigner) Sign(chain.Domain, uint64, []byte) chain.Signature { return chain.Signature{} }

// buildLongBranch returns a branch with blockCount empty blocks of 1,000 entries.
func buildLongBranch(network *chainfixture.Network, isSolo bool, blockCount int) *chainfixture.Branch {
	branch := network.NewBranch()
	if isSolo {
		branch.OpenSoloEpoch()
	} else {
		branch.OpenQuorumEpoch()
	}
	for range blockCount {
		for range 999 {
			branch.AddNotices()
		}
		branch.Seal()
	}
	return branch
}

func newBudgetMachine(t *testing.T) (*Machine, *chainfixture.Network) {
	network := chainfixture.NewNetwork(1)
	for index := range network.Producers {
		network.Producers[index] = unsignedSigner{}
	}
	machine, err := New(monotime.Origin, Options{
		Genesis: network.Genesis, Signer: network.Producers[0], Environment: new(budgetEnvironment),
		Roots: commitment.NewBuilder(), Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
		Ledger: network.CloneAccounts(), Final: network.NewBranch().Entries[0],
		StepPaymentCount: execution.DefaultStepPaymentCount,
	})
	require.NoError(t, err)
	return machine, network
}

func TestBacklogIsConnectedExecutedAndFinalizedInBoundedSteps(t *testing.T) {
	machine, network := newBudgetMachine(t)
	branch, now := buildLongBranch(network, false, 20), monotime.Origin
	// requireBoundedSteps calls step until getEntry returns the tip.
	requireBoundedSteps := func(name string, getEntry func() *chain.Entry, step func()) {
		for getEntry() != branch.Head() {
			previous := getEntry()
			step()
			require.Greater(t, getEntry().Sequence, previous.Sequence, name)
			require.LessOrEqual(t, getEntry().Sequence-previous.Sequence, uint64(maxStepEntryCount+1000), name)
		}
	}
	for _, entry := range branch.Entries[2:] {
		machine.receiveEntry(now, wire.Address{}, entry)
	}
	requireBoundedSteps("connect", machine.tree.Best, func() {
		machine.receiveEntry(now, wire.Address{}, branch.Entries[1])
		machine.connectOrphans(now)
	})
	requireBoundedSteps("execute", machine.chain.Head, func() { machine.moveToward(branch.Head()) })
	machine.rotation.ObservePositions(branch.Head().Position(), branch.Head().Position())
	requireBoundedSteps("finalize", machine.tree.Final, func() { machine.finalize(now) })
}

func TestLongAbandonedChainIsRemovedAfterTheDeadlineSeal(t *testing.T) {
	machine, network := newBudgetMachine(t)
	final := buildLongBranch(network, false, 1)
	for _, branch := range []*chainfixture.Branch{buildLongBranch(network, true, 20), final} {
		for _, entry := range branch.Entries {
			machine.receiveEntry(monotime.Origin, wire.Address{}, entry)
		}
	}
	machine.rotation.ObservePositions(final.Head().Position(), final.Head().Position())
	deadline := machine.rotation.SealTimer.GetDeadline()
	machine.finalize(deadline - 10*time.Millisecond)
	require.Zero(t, machine.tree.Final().Block)
	require.False(t, machine.canFinalize(deadline), "the loop would spin")

	machine.rotation.SealTimer.HandlePublished(deadline, 2)
	machine.finalize(deadline)
	require.Equal(t, final.Head(), machine.tree.Final())
}

func TestSlowStepDoesNotMoveTheDeadline(t *testing.T) {
	const gap = 300 * time.Millisecond
	// measureDeadline returns the deadline, counted from a seal, after a gap between two steps that ends 1.3 s later.
	measureDeadline := func(stepDuration time.Duration) time.Duration {
		machine, network := newBudgetMachine(t)
		sealedAt, evidence := monotime.Origin+time.Second, new(rotation.LogEvidence)
		for _, entry := range buildLongBranch(network, false, 1).Entries {
			machine.receiveEntry(monotime.Origin, wire.Address{}, entry)
		}
		for now := monotime.Origin; now <= sealedAt+time.Second; now += stepPeriod {
			if now == sealedAt {
				machine.rotation.SealTimer.HandlePublished(now, 1)
			}
			machine.rotation.Step(now, 0, evidence)
		}
		machine.RecordStepDuration(stepDuration)
		machine.rotation.Step(sealedAt+time.Second+gap, 0, evidence)
		return machine.rotation.SealTimer.GetDeadline() - sealedAt
	}
	require.Equal(t, 1350*time.Millisecond, measureDeadline(gap), "the gap was the producer's own work")
	require.Equal(t, 1400*time.Millisecond, measureDeadline(0), "the gap was a pause")
}

func TestEmptyBlocksEqualThoseOfALedgerAtTheirParent(t *testing.T) {
	machine, network := newBudgetMachine(t)
	branch := network.NewBranch()
	branch.AddTransfers(chainfixture.Transfer{Receiver: 1, Value: 1})
	parent := branch.Seal()
	branch.AddTransfers(chainfixture.Transfer{Sender: 2, Value: 1})
	for _, entry := range branch.Entries {
		machine.receiveEntry(monotime.Origin, wire.Address{}, entry)
	}
	machine.moveToward(branch.Head())
	open, blocks := machine.sequencer.OpenEmptyBlocks(parent)
	written := []*chain.Entry{open, blocks.Seal(), blocks.Seal()}
	require.Equal(t, branch.Head(), machine.chain.Head())

	machine.moveToward(parent)
	expected := []*chain.Entry{
		machine.sequencer.Open(parent.Epoch, true, nil), machine.sealOpenBlock(), machine.sealOpenBlock(),
	}
	for index, entry := range expected {
		require.Equal(t, entry.Encoded, written[index].Encoded, "entry %d", index)
	}
}
