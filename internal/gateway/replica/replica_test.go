package replica

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestCertificateWithReplacedAcksHasNoEffect(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	branch := network.NewBranch()
	abandoned := branch.Fork(branch.Head()).AddTransfers(chainfixture.Transfer{Sender: 1})
	branch.OpenEpoch(4)
	kept := branch.AddTransfers(chainfixture.Transfer{Sender: 2})
	unknown := branch.Fork(kept).AddTransfers(chainfixture.Transfer{Sender: 3})
	r := New(network.CloneAccounts(), branch.Entries[0], DefaultLimits, nil)
	for _, entry := range branch.Entries {
		r.Tree().Insert(entry)
	}
	r.ObservePositions(kept.Position(), chain.Position{})
	certify := func(promised, acknowledged *chain.Entry) *chain.Certificate {
		certificate := network.Certify(promised, slices.Repeat([]*chain.Entry{acknowledged}, 3)...)
		r.AddCertificate(certificate)
		r.Advance(nil)
		return certificate
	}

	certify(abandoned, kept)
	require.Nil(t, r.GetCertificates(1).Attached, "a promise of another fork")
	certify(kept, unknown)
	genuine := certify(kept, kept)
	require.Same(t, genuine, r.GetCertificates(1).Attached, "a waiting copy must not hide the genuine certificate")
}

// A solo chain that diverged before its open has a mark that need not lie at a batch boundary of the quorum chain.
func TestVoidMarkInsideABatchVoidsItsLaterPayments(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	quorum := network.NewBranch()
	solo := quorum.Fork(quorum.Head())
	solo.AddTransfers(chainfixture.Transfer{Sender: 1})
	solo.OpenSoloEpoch()
	seal := solo.Seal()
	quorum.OpenEpoch(5)
	batch := quorum.AddTransfers(chainfixture.Transfer{Sender: 2}, chainfixture.Transfer{Sender: 3}, chainfixture.Transfer{Sender: 4})
	r := New(network.CloneAccounts(), quorum.Entries[0], DefaultLimits, nil)
	for _, entry := range slices.Concat(quorum.Entries, solo.Entries) {
		r.Tree().Insert(entry)
	}
	r.ObservePositions(batch.Position(), chain.Position{})
	r.Advance(nil)
	r.SetSealed(seal.Position(), seal.Block)
	r.Advance(nil)

	for index, expected := range [][]chain.Slot{nil, {{Block: 1, Index: 1}}, {{Block: 1, Index: 2}}} {
		record, _ := r.GetPayment(batch.Payments()[index].Hash, false)
		require.Equal(t, expected, record.Voided, "payment %d under a mark at index 1", index)
	}
	sender := batch.Payments()[1].Sender
	require.True(t, r.View().HasRevertedPaymentFrom(sender))
	r.Advance(seal)
	require.False(t, r.View().HasRevertedPaymentFrom(sender), "a final block must release the reverted entries")
}

// Another gateway may have heard that the second batch was committed, and served it.
func TestViewKeepsTheAbandonedEntriesThatItNeverApplied(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	quorum := network.NewBranch()
	quorum.OpenEpoch(5)
	solo := quorum.Fork(quorum.Head())
	solo.OpenSoloEpoch()
	seal := solo.Seal()
	applied, unapplied := quorum.AddTransfers(chainfixture.Transfer{Sender: 2}), quorum.AddTransfers(chainfixture.Transfer{Sender: 3})
	r := New(network.CloneAccounts(), quorum.Entries[0], DefaultLimits, nil)
	for _, entry := range slices.Concat(quorum.Entries, solo.Entries) {
		r.Tree().Insert(entry)
	}
	r.ObservePositions(applied.Position(), chain.Position{})
	r.Advance(nil)
	require.Empty(t, r.View().Unapplied)

	r.SetSealed(seal.Position(), seal.Block)
	r.Advance(nil)
	r.Advance(seal)
	require.Equal(t, []*chain.Entry{unapplied}, r.View().Unapplied)
}

// A gateway that holds final blocks of a lost chain must not take a leader's answer for proof that it is current.
func TestEntryOfALaterGenerationIsNotAppliedByItsBlockNumber(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	lost := network.NewBranch()
	current := lost.Fork(lost.Seal())
	lost.Seal()
	r := New(network.CloneAccounts(), lost.Seal(), DefaultLimits, nil)
	require.True(t, r.HasApplied(lost.Blocks[2].SealEntry().Position()))
	require.False(t, r.HasApplied(current.OpenEpoch(chain.GetNextGenerationEpoch(1, 0)+1).Position()))
}

// Each block of a solo chain has a void mark. A recovery from lost producers makes many of them final at once.
func TestLongSoloChainBecomesFinalInLinearWork(t *testing.T) {
	const blockCount, maxBytesPerBlock = 3000, 4096
	network := chainfixture.NewNetwork(1)
	branch := network.NewBranch()
	branch.OpenSoloEpoch()
	branch.SealUntil(blockCount + 1)
	open := branch.OpenQuorumEpoch()
	r := New(network.CloneAccounts(), branch.Entries[0], DefaultLimits, nil)
	for _, entry := range branch.Entries {
		r.Tree().Insert(entry)
	}
	r.ObservePositions(open.Position(), chain.Position{})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for r.Advance(nil).IsPartial {
	}
	runtime.ReadMemStats(&after)
	require.EqualValues(t, blockCount, r.View().Final.Block)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(blockCount*maxBytesPerBlock))
}

func TestSlotIsVoidOnlyIfItsTransfersDiffer(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	quorum := network.NewBranch()
	solo := quorum.Fork(quorum.Head())
	kept := quorum.AddSplit(1, 1, chainfixture.Transfer{Sender: 1, Value: 50})
	changed := quorum.AddSplit(2, 2, chainfixture.Transfer{Sender: 2, Value: 50})
	solo.OpenSoloEpoch()
	solo.AddSplit(1, 1, chainfixture.Transfer{Sender: 1, Value: 50})
	solo.AddSplit(2, 2, chainfixture.Transfer{Sender: 2, Value: 40})
	seal := solo.Seal()
	r := New(network.CloneAccounts(), quorum.Entries[0], DefaultLimits, nil)
	insertAll(r, quorum)
	insertAll(r, solo)
	r.ObservePositions(changed.Position(), chain.Position{})
	r.Advance(nil)
	r.SetSealed(seal.Position(), seal.Block)
	r.Advance(nil)

	for batch, expected := range map[*chain.Entry][]chain.Slot{kept: nil, changed: {{Block: 1, Index: 1}}} {
		record, _ := r.GetPayment(batch.Payments()[0].Hash, false)
		require.NotNil(t, record.Payment)
		require.Equal(t, expected, record.Voided)
	}
}
