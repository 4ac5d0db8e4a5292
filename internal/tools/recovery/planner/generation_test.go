package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// An earlier recovery has given up a change. A broker that has been down since, and a gateway, still hold it.
func TestChangeThatAnEarlierRecoveryGaveUpIsNotRequired(t *testing.T) {
	s, branch := newScenario(t)
	addBlocks(branch, 2)
	s.setSurvivor(branch)
	addEntries(branch.Entries[1:], s.brokers...)
	lost := []chain.ConfigChange{*s.network.DraftChange(15, chain.SettingBaseFee, 0, chain.EncodeInteger(1), 0, 1)}
	s.brokers[0].Changes = lost
	s.gateway.Changes = lost
	s.Trusted = []wire.NodeID{s.gateway.Node}
	branch.OpenEpoch(chain.GetNextGenerationEpoch(0, testFence-1000) + 1)
	addBlocks(branch, 20)
	addEntries(branch.Entries[1:], append(s.brokers[1:], s.gateway)...)
	plan := s.requirePlan()
	require.Equal(t, branch.Head().Position(), plan.Best)
	require.Empty(t, plan.Changes)
	require.True(t, plan.KeepsPreconfirmations)
}

// The entries after the change's height have no valid signature under the list, and so look like a gap.
func TestListWithAnUnrecordedKeyChangeIsNamedAsTheCause(t *testing.T) {
	s, branch := newScenario(t)
	addBlocks(branch, 20)
	branch.OpenEpoch(branch.Head().Epoch + 1)
	addBlocks(branch, 2)
	addEntries(branch.Entries[1:], s.brokers...)
	s.network.ReplaceKey(15, chain.SettingProducerKey, branch.Blocks[20].SealEntry().Producer)
	s.Changes = s.network.GetSchedule().Changes
	s.requireRefusal(ErrChangeList, "give the list that was published last")
}

// The survivor has sealed two blocks with the right date. After a restart, it begins one that is dated 40 days ahead.
func TestSoloChainIsKeptOnlyUpToItsFirstDateInTheFuture(t *testing.T) {
	const fastTime = testFence + 40*86_400
	s, branch := newScenario(t)
	addBlocks(branch, 2)
	s.setSurvivor(branch)
	branch.OpenSoloEpoch()
	lastDated := addBlocks(branch, 2)
	header := s.network.GetSchedule().NewChildHeader(lastDated, chain.KindOpen, func() uint64 { return fastTime })
	misdated := chain.NewOpen(header, s.network.Producers[header.Producer])
	addEntries(append(branch.Entries[1:], misdated), s.survivor)
	s.survivor.FencedAt = fastTime
	replacement := s.addSource(wire.Producer(1))
	replacement.FencedAt = fastTime
	require.Equal(t, misdated.Position(), s.requirePlan().Tip, "a second clock confirms the date")

	replacement.FencedAt = testFence
	plan := s.requirePlan()
	require.Equal(t, lastDated.Position(), plan.Tip)
	blocks := s.auditDisk(plan, 1)
	require.Equal(t, misdated.Block, plan.Height)
	require.Less(t, blocks[plan.Height].SealEntry().Seal().Header.Time, uint64(testFence))
}

// The chain has lost the activation of protocol version 2, and a change that only that version permits.
func TestRestoredChangeWaitsForItsProtocolVersion(t *testing.T) {
	buildPlan := func(activationHeight, limitHeight uint64) (*scenario, *Plan, error) {
		s, branch := newScenarioOn(t, chainfixture.NewVersion1Network(1))
		addBlocks(branch, 2)
		s.setSurvivor(branch)
		s.network.ChangeSetting(activationHeight, chain.SettingProtocolVersion, 0, chain.EncodeInteger(2))
		s.network.ChangeSetting(limitHeight, chain.SettingBlockGasLimit, 0, chain.EncodeInteger(900_000_000))
		s.network.ReplaceKey(limitHeight, chain.SettingProducerKey, 1)
		s.Changes = s.network.GetSchedule().Changes
		plan, err := Build(s.Input)
		return s, plan, err
	}
	s, plan, err := buildPlan(20, 30)
	require.NoError(t, err)
	blocks := s.auditDisk(plan, 1)
	require.Equal(t, s.Changes, plan.Changes)
	require.Equal(t, &s.Changes[2], blocks[20].Entries[1].ConfigChange())

	s, plan, err = buildPlan(maxVoidBlockCount+20, maxVoidBlockCount+30)
	require.NoError(t, err)
	s.auditDisk(plan, 1)
	require.Equal(t, s.Changes[:1], plan.Changes)
	require.Contains(t, plan.String(), "once their protocol version is active: 2")

	_, _, err = buildPlan(20, 29)
	require.ErrorIs(t, err, ErrChangeList)
}
