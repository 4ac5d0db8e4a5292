package planner

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/producer"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/tools/audit"
)

const testFence = 1_700_000_000

// scenario is a cluster that has lost producers 1 and 2. Its sources start out empty, fenced and intact.
type scenario struct {
	*testing.T
	*Input
	network           *chainfixture.Network
	survivor, gateway *Source
	brokers           []*Source
}

func newScenario(t *testing.T) (*scenario, *chainfixture.Branch) {
	return newScenarioOn(t, chainfixture.NewNetwork(1))
}

func newScenarioOn(t *testing.T, network *chainfixture.Network) (*scenario, *chainfixture.Branch) {
	s := &scenario{T: t, network: network, Input: &Input{
		Genesis: network.Genesis, Gateways: []wire.NodeID{wire.Gateway(0)},
		Lost: []wire.NodeID{wire.Producer(1), wire.Producer(2)},
	}}
	genesisSeal := network.Genesis.BuildSeal()
	s.survivor = s.addSource(wire.Producer(0))
	s.survivor.Snapshot = genesisSeal.Position()
	s.survivor.Store = &MemoryStore{Ledger: network.CloneAccounts(), Seal: genesisSeal}
	s.gateway = s.addSource(wire.Gateway(0))
	for index := range network.Brokers {
		s.brokers = append(s.brokers, s.addSource(wire.Broker(uint8(index))))
	}
	return s, network.NewBranch()
}

func (s *scenario) addSource(node wire.NodeID) *Source {
	source := &Source{Node: node, Fence: testFence, IsIntact: true, Store: new(MemoryStore)}
	s.Sources = append(s.Sources, source)
	return source
}

func (s *scenario) removeSource(source *Source) {
	s.Sources = slices.DeleteFunc(s.Sources, func(other *Source) bool { return other == source })
}

func getEntries(source *Source) []*chain.Entry { return source.Store.(*MemoryStore).Entries }

func addEntries(entries []*chain.Entry, sources ...*Source) {
	for _, source := range sources {
		source.Store.(*MemoryStore).Entries = slices.Concat(getEntries(source), entries)
	}
}

// addBlocks appends blocks with one payment each, and returns the last seal.
func addBlocks(branch *chainfixture.Branch, count int) *chain.Entry {
	for range count {
		addPayment(branch, 1)
		branch.Seal()
	}
	return branch.Head()
}

func addPayment(branch *chainfixture.Branch, value int64) *chain.Entry {
	return branch.AddTransfers(chainfixture.Transfer{Sender: 0, Receiver: 1, Value: value})
}

// setSurvivor gives the survivor the entries of branch, of which the last is its final seal.
func (s *scenario) setSurvivor(branch *chainfixture.Branch) {
	addEntries(branch.Entries[1:], s.survivor)
	s.survivor.Final, s.survivor.Accepted = branch.Head().Position(), branch.Head().Position()
}

func (s *scenario) certify(entry *chain.Entry) *chain.Certificate {
	return s.network.Certify(entry, entry, entry, entry)
}

func (s *scenario) requirePlan() *Plan {
	s.Helper()
	plan, err := Build(s.Input)
	require.NoError(s, err)
	return plan
}

func (s *scenario) requireRefusal(expected error, text string) {
	s.Helper()
	_, err := Build(s.Input)
	require.ErrorIs(s, err, expected)
	require.ErrorContains(s, err, text)
}

func (s *scenario) describeProducer(index uint8, entries []*chain.Entry) Producer {
	stored := &producer.Stored{Entries: entries}
	return Producer{Index: index, Stored: stored, Signer: s.network.Producers[index], UnixTime: 1000}
}

// auditDisk applies plan to an empty producer, audits the result from the genesis, and returns its blocks by number.
func (s *scenario) auditDisk(plan *Plan, index uint8) []*chain.Block {
	s.Helper()
	blocks := []*chain.Block{nil}
	require.NoError(s, plan.VisitFinalBlocks(func(block *chain.Block) error {
		blocks = append(blocks, block)
		return nil
	}))
	disk, err := plan.BuildProducerDisk(s.describeProducer(index, nil))
	require.NoError(s, err)
	var open []*chain.Entry
	for _, entry := range disk.Entries {
		open = append(open, entry)
		if entry.Kind == chain.KindSeal {
			blocks = append(blocks, &chain.Block{Entries: open})
			open = nil
		}
	}
	require.Empty(s, open)
	auditor, err := audit.NewAuditor(s.Genesis, s.network.CloneAccounts())
	require.NoError(s, err)
	for _, block := range blocks[1:] {
		require.NoError(s, auditor.CheckBlock(chain.MustEncodeRLP(block)))
	}
	require.NoError(s, auditor.CheckState())
	require.Equal(s, plan.Height, auditor.GetReport().Height)
	return blocks
}

// resign returns entry with the signature of signer.
func resign(t *testing.T, entry *chain.Entry, signer chain.Signer) *chain.Entry {
	signature := signer.Sign(chain.DomainEntry, entry.Block, entry.Hash[:])
	resigned, err := chain.DecodeEntry(slices.Concat(entry.Encoded[:len(entry.Encoded)-len(signature)], signature[:]))
	require.NoError(t, err)
	return resigned
}

func hasVoidMark(block *chain.Block) bool {
	_, hasMark := chain.GetVoidMark(block.SealEntry().Seal().Header)
	return hasMark
}
