package planner

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/producer"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// newLaggingScenario returns a survivor at block 2, and a branch that has gone on to a payment in block 6.
func newLaggingScenario(t *testing.T) (*scenario, *chainfixture.Branch) {
	s, branch := newScenario(t)
	addBlocks(branch, 2)
	s.setSurvivor(branch)
	addBlocks(branch, 3)
	addPayment(branch, 1)
	return s, branch
}

func TestBrokersSupplyWhatTheSurvivorLacks(t *testing.T) {
	s, branch := newLaggingScenario(t)
	addEntries(branch.Entries[1:], s.brokers...)
	plan := s.requirePlan()
	require.Equal(t, branch.Head().Position(), plan.Best)
	require.Equal(t, uint64(2), plan.Final.Block)
	require.True(t, plan.KeepsPreconfirmations)
	require.Contains(t, plan.String(), "every preconfirmation is kept")
	blocks := s.auditDisk(plan, 1)
	require.Equal(t, branch.Blocks[5].SealEntry().Hash, blocks[5].SealEntry().Hash)
	mark, _ := chain.GetVoidMark(blocks[6].SealEntry().Seal().Header)
	require.Equal(t, chain.VoidMark{Block: 6, Index: 1}, mark)
}

func TestGuaranteeNeedsAMajorityOfFencedOriginalBrokers(t *testing.T) {
	for name, spoil := range map[string]func(*scenario, *Source){
		"not fenced": func(_ *scenario, broker *Source) { broker.Fence = 0 },
		"damaged":    func(_ *scenario, broker *Source) { broker.IsIntact = false },
		"replaced":   func(s *scenario, broker *Source) { s.Lost = append(s.Lost, broker.Node) },
		"empty":      func(_ *scenario, broker *Source) { broker.Store = new(MemoryStore) },
		"pruned": func(_ *scenario,
			broker *Source) {
			broker.Store = &MemoryStore{Entries: getEntries(broker)[7:]}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, branch := newLaggingScenario(t)
			addEntries(branch.Entries[1:], s.brokers...)
			spoil(s, s.brokers[0])
			spoil(s, s.brokers[1])
			require.True(t, s.requirePlan().KeepsPreconfirmations)
			spoil(s, s.brokers[2])
			require.False(t, s.requirePlan().KeepsPreconfirmations)
			require.Contains(t, s.requirePlan().String(), "Guarantee: none after block 5")
		})
	}
}

func TestUnaccountedNodesAreRefused(t *testing.T) {
	s, _ := newLaggingScenario(t)
	s.removeSource(s.gateway)
	s.removeSource(s.brokers[3])
	s.requireRefusal(ErrSilentNode, "broker-3, gateway-0")
	s.Lost = []wire.NodeID{s.gateway.Node, s.brokers[3].Node, wire.Producer(2)}

	replacement := s.addSource(wire.Producer(1))
	replacement.IsIntact = false
	s.requireRefusal(ErrSilentNode, "producer-1 (its disk is empty")
	replacement.IsIntact = true
	s.requireRefusal(ErrQuorumReadable, "broker-0 is fenced already")
	for _, broker := range s.brokers {
		broker.Fence = 0
	}
	s.requireRefusal(ErrQuorumReadable, "start producers")
	s.Lost = append(s.Lost, replacement.Node)

	s.survivor.Fence = 0
	s.requireRefusal(ErrNotFenced, "stop producer-0")
	s.survivor.Fence = testFence
	s.requirePlan()
	replacement.Promised = chain.GetNextGenerationEpoch(0, testFence) + 1
	s.requireRefusal(ErrNotFenced, "stop producer-0")

	s.Lost = append(s.Lost, wire.Gateway(7))
	_, err := Build(s.Input)
	require.ErrorContains(t, err, "gateway-7 is no producer")
}

func TestGapNeedsAnAcceptedLoss(t *testing.T) {
	for name, addEvidence := range map[string]func(*scenario, *chainfixture.Branch){
		"entry": func(s *scenario, branch *chainfixture.Branch) { addEntries(branch.Blocks[5].Entries, s.brokers[0]) },
		"vote": func(s *scenario, branch *chainfixture.Branch) {
			s.survivor.Accepted = branch.Blocks[5].SealEntry().Position()
		},
		"certificate": func(s *scenario, branch *chainfixture.Branch) {
			s.gateway.Certificates = []*chain.Certificate{s.certify(branch.Blocks[5].Entries[0])}
		},
		"finality certificate": func(s *scenario, branch *chainfixture.Branch) {
			summary := chain.SummarizeBlock(branch.Blocks[5].SealEntry())
			s.gateway.FinalityCertificates = []chain.FinalityCertificate{s.network.SignFinality(summary, 1, 2)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, branch := newLaggingScenario(t)
			addEntries(branch.Blocks[3].Entries, s.brokers...)
			addEvidence(s, branch)
			s.requireRefusal(ErrGap, "--accept-loss-after 3")
			s.AcceptLossAfter = new(uint64(4))
			s.requireRefusal(ErrGap, "at height 5")
			s.AcceptLossAfter = new(uint64(3))
			plan := s.requirePlan()
			require.False(t, plan.KeepsPreconfirmations)
			blocks := s.auditDisk(plan, 2)
			require.Len(t, blocks, 6)
			require.True(t, hasVoidMark(blocks[4]) && hasVoidMark(blocks[5]))
		})
	}
}

func TestGatewayEntriesNeedACertificateOrTrust(t *testing.T) {
	s, branch := newLaggingScenario(t)
	addEntries(branch.Entries[1:], s.gateway)
	s.requireRefusal(ErrUncertified, "--trust")

	summary := chain.SummarizeBlock(branch.Blocks[5].SealEntry())
	forged := s.certify(branch.Head())
	forged.Acks[0].Signature[0]++
	s.gateway.Certificates = []*chain.Certificate{forged}
	s.gateway.FinalityCertificates = []chain.FinalityCertificate{s.network.SignFinality(summary, 1, 1)}
	s.requireRefusal(ErrUncertified, "gateway-0 holds a seal at height 5")

	s.gateway.FinalityCertificates = []chain.FinalityCertificate{s.network.SignFinality(summary, 1, 2)}
	plan := s.requirePlan()
	require.Equal(t, branch.Blocks[5].SealEntry().Position(), plan.Best)
	require.Equal(t, plan.Best, plan.Final)
	require.Equal(t, 1, plan.UncertifiedEntryCount)
	require.Len(t, plan.ListFinalityCertificates(), 1)

	s.gateway.Certificates = append(s.gateway.Certificates, s.certify(branch.Head()))
	require.Equal(t, branch.Head().Position(), s.requirePlan().Best)
	require.Len(t, s.requirePlan().ListCertificates(), 1)

	s.gateway.Certificates, s.gateway.FinalityCertificates = nil, nil
	s.Trusted = []wire.NodeID{s.gateway.Node}
	require.Equal(t, branch.Head().Position(), s.requirePlan().Best)
}

func TestRetiredKeyCountsForNothing(t *testing.T) {
	s, branch := newScenario(t)
	root := addBlocks(branch, 1)
	s.setSurvivor(branch)
	// The thief of producer 1 extends a fork without the record of the change.
	fork := branch.Fork(root)
	fork.OpenEpoch(7)
	addBlocks(fork, 20)
	retired := s.network.Producers[1]
	change := s.network.ReplaceKey(12, chain.SettingProducerKey, 1)
	branch.AddConfigChange(change)
	addBlocks(branch, 14)
	s.Changes = s.network.GetSchedule().Changes

	// The survivor has stored the true entries with the signatures of the retired key.
	for _, entry := range branch.Entries[root.Sequence+1:] {
		addEntries([]*chain.Entry{resign(t, entry, retired)}, s.survivor)
	}
	addEntries(branch.Entries[1:], s.brokers...)
	addEntries(fork.Entries[1:], s.gateway)
	plan := s.requirePlan()
	require.Equal(t, branch.Head().Position(), plan.Best)
	require.Equal(t, 20, plan.ForgedEntryCount)
	require.True(t, plan.KeepsPreconfirmations)
	s.auditDisk(plan, 1)

	disk, err := plan.BuildProducerDisk(s.describeProducer(0, getEntries(s.survivor)))
	require.NoError(t, err)
	verifier, err := newVerifier(s.network.GetSchedule())
	require.NoError(t, err)
	for _, entry := range disk.Entries {
		require.True(t, verifier.VerifyEntry(entry), entry.Position())
	}
}

func TestLostChangesAreRecordedAgain(t *testing.T) {
	s, branch := newScenario(t)
	addBlocks(branch, 2)
	s.setSurvivor(branch)
	addEntries(branch.Entries[1:], s.brokers...)
	branch.OpenSoloEpoch()
	addBlocks(branch, 20)
	addEntries(branch.Entries[1:], s.survivor)
	s.network.ReplaceKey(15, chain.SettingProducerKey, 0)
	s.Changes = s.network.GetSchedule().Changes
	// Only a broker knows the second change.
	s.network.ReplaceKey(16, chain.SettingBrokerKey, 3)
	s.brokers[0].Changes = s.network.GetSchedule().Changes

	plan := s.requirePlan()
	require.Equal(t, s.network.GetSchedule().Changes, plan.Changes)
	require.Equal(t, 2, plan.RestoredChangeCount)
	require.Equal(t, uint64(5), plan.Tip.Block, "the solo chain ends where it could still record both")
	require.Equal(t, uint64(22), plan.Height)
	s.auditDisk(plan, 0)
}

func TestChangeListMustAgreeWithTheChain(t *testing.T) {
	s, branch := newLaggingScenario(t)
	unrecorded := s.network.DraftChange(500, chain.SettingBaseFee, 0, chain.EncodeInteger(1), 0, 1)
	branch.AddConfigChange(s.network.ChangeSetting(400, chain.SettingBaseFee, 0, chain.EncodeInteger(2)))
	addEntries(branch.Entries[1:], s.brokers...)
	require.Len(t, s.requirePlan().Changes, 1, "the list may lack a change that was not published yet")
	s.Changes = []chain.ConfigChange{*unrecorded}
	s.requireRefusal(ErrChangeList, "recorded other changes")
	s.Changes[0].Height++
	s.requireRefusal(ErrChangeList, "changes[0]")
}

func TestSoloChainIsKeptOnlyIfItContainsBest(t *testing.T) {
	s, branch := newLaggingScenario(t)
	addEntries(branch.Entries[1:], s.brokers...)
	early := branch.Fork(branch.Blocks[2].SealEntry())
	early.OpenSoloEpoch()
	addBlocks(early, 10)
	addEntries(early.Entries[s.survivor.Final.Sequence+1:], s.survivor)
	plan := s.requirePlan()
	require.Equal(t, plan.Best, plan.Tip)
	require.Equal(t, 10, plan.AbandonedBlockCount)
	require.Equal(t, uint64(12), plan.Height)
	disk, err := plan.BuildProducerDisk(s.describeProducer(0, getEntries(s.survivor)))
	require.NoError(t, err)
	for _, entry := range early.Entries[s.survivor.Final.Sequence+1:] {
		isStored := slices.ContainsFunc(disk.Entries,
			func(stored *chain.Entry) bool { return stored.Hash == entry.Hash })
		require.Equal(t, entry.Kind == chain.KindBatch, isStored, "only its payments stay, for resubmission")
	}

	branch.OpenSoloEpoch()
	addBlocks(branch, 8)
	addEntries(branch.Entries[1:], s.survivor)
	plan = s.requirePlan()
	require.Equal(t, branch.Head().Position(), plan.Tip)
	require.Equal(t, branch.Head().Hash, s.auditDisk(plan, 1)[13].SealEntry().Hash)
}

func TestInvalidBlockIsNeverKept(t *testing.T) {
	s, branch := newLaggingScenario(t)
	branch.SealWith(func(parameters *chain.SealParameters) { parameters.Roots.State[0]++ })
	addEntries(branch.Entries[1:], s.brokers...)
	s.requireRefusal(ErrInvalidChain, "block 6: stateRoot")
	s.AcceptLossAfter = new(uint64(5))
	plan := s.requirePlan()
	require.Equal(t, branch.Blocks[5].SealEntry().Position(), plan.Best)
	s.auditDisk(plan, 0)
}

func TestProducerDiskRefusals(t *testing.T) {
	s, branch := newLaggingScenario(t)
	addEntries(branch.Entries[1:], s.brokers...)
	plan := s.requirePlan()
	disk, err := plan.BuildProducerDisk(s.describeProducer(1, nil))
	require.NoError(t, err)
	later, err := new(producer.Stored).BuildRecoveredState(testFence+1, plan.Best, plan.Final)
	require.NoError(t, err)
	fork := branch.Fork(branch.Blocks[1].SealEntry())
	fork.Seal()
	for expected, target := range map[error]Producer{
		ErrAlreadyApplied: {Stored: &producer.Stored{Entries: disk.Entries, State: disk.State}},
		ErrAlreadyVoted:   {Stored: &producer.Stored{State: later}},
		ErrDiskChanged:    {Stored: &producer.Stored{Entries: []*chain.Entry{branch.OpenSoloEpoch()}}},
		ErrOtherChain:     {Stored: new(producer.Stored), Archived: fork.Head().Position()},
	} {
		_, err := plan.BuildProducerDisk(target)
		require.ErrorIs(t, err, expected)
	}
}

// Retired keys are valid for the blocks before their change, so a thief can sign a fork of those, with certificates.
func TestCertificatesOfRetiredKeysVouchForNoFork(t *testing.T) {
	for _, trusted := range [][]wire.NodeID{nil, {wire.Gateway(0)}} {
		s, branch := newScenario(t)
		root := addBlocks(branch, 1)
		s.setSurvivor(branch)
		fork := branch.Fork(root)
		fork.OpenEpoch(3000)
		s.gateway.Certificates = []*chain.Certificate{s.certify(addPayment(fork, 2))}
		summary := chain.SummarizeBlock(addBlocks(fork, 2))
		s.gateway.FinalityCertificates = []chain.FinalityCertificate{s.network.SignFinality(summary, 0, 1)}
		addEntries(fork.Entries[1:], s.gateway)
		branch.AddConfigChange(s.network.ReplaceKey(20, chain.SettingProducerKey, 1))
		branch.AddConfigChange(s.network.ReplaceKey(20, chain.SettingProducerKey, 0))
		s.Changes = s.network.GetSchedule().Changes
		summary = chain.SummarizeBlock(addBlocks(branch, 21))
		addEntries(branch.Entries[1:], s.brokers...)
		s.brokers[0].FinalityCertificates = []chain.FinalityCertificate{s.network.SignFinality(summary, 0, 1)}

		s.Trusted = trusted
		if trusted != nil {
			s.requireRefusal(ErrGap, "--accept-loss-after 22")
			s.AcceptLossAfter = new(uint64(22))
		}
		require.Equal(t, branch.Head().Position(), s.requirePlan().Best)
	}
}

// A block hash covers no epoch, so a stolen key can put a true final block into entries of a higher rank.
func TestFinalityCertificateVouchesForNoOtherEntriesOfItsBlock(t *testing.T) {
	s, branch := newLaggingScenario(t)
	seal := branch.Blocks[5].SealEntry()
	fork := branch.Fork(branch.Blocks[4].SealEntry())
	fork.OpenEpoch(seal.Epoch + 3000)
	require.Equal(t, chain.SummarizeBlock(seal), chain.SummarizeBlock(addBlocks(fork, 1)))
	addEntries(branch.Entries[1:], s.brokers...)
	addEntries(fork.Entries[1:], s.gateway)
	s.gateway.FinalityCertificates = []chain.FinalityCertificate{s.network.SignFinality(chain.SummarizeBlock(seal), 1,
		2)}
	require.Equal(t, branch.Head().Position(), s.requirePlan().Best)
}

func TestTwoOfFiveProducersAreNoQuorum(t *testing.T) {
	s, _ := newScenario(t)
	genesis := *s.Genesis
	genesis.ProducerKeys = append(slices.Clone(genesis.ProducerKeys), chain.PublicKey{3}, chain.PublicKey{4})
	s.Genesis = &genesis
	s.addSource(wire.Producer(3))
	require.ErrorContains(t, s.checkNodes(), "producer-4")
	fifth := s.addSource(wire.Producer(4))
	require.ErrorIs(t, s.checkNodes(), ErrQuorumReadable)
	s.Lost = append(s.Lost, fifth.Node)
	require.NoError(t, s.checkNodes())
}
