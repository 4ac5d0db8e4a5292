package recovery

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/entrystore"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/tools/recovery/planner"
)

const testTime = 1_700_000_000

// disks are those of a cluster that has lost all producers, and brokers 3 and 4.
type disks struct {
	*testing.T
	evidence  Evidence
	network   *chainfixture.Network
	branch    *chainfixture.Branch
	nodes     map[string]*config.Node
	statement Statement
}

func createDisks(t *testing.T) *disks {
	d := &disks{
		T: t, evidence: Evidence{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)},
		network: chainfixture.NewNetwork(1), nodes: map[string]*config.Node{},
		statement: Statement{Lost: []string{"producer-0", "producer-1", "producer-2", "broker-3", "broker-4"}},
	}
	d.branch = d.network.NewBranch()
	d.branch.SealUntil(4)
	accountsFile, err := os.Create(filepath.Join(t.TempDir(), "accounts"))
	require.NoError(t, err)
	defer accountsFile.Close()
	accounts := d.network.CloneAccounts()
	require.NoError(t, accounts.WriteSnapshot(accountsFile, d.branch.Entries[0], accounts.Checkpoint()))
	for _, id := range []wire.NodeID{wire.Producer(0), wire.Broker(0), wire.Broker(1), wire.Broker(2)} {
		d.nodes[id.String()] = &config.Node{
			ID: id, Genesis: d.network.Genesis, DataDirectory: t.TempDir(), GenesisAccountsFile: accountsFile.Name(),
		}
		if id.Role == wire.RoleBroker {
			d.writeEntries(id.String(), d.branch.Entries[1:]...)
		}
	}
	return d
}

func (d *disks) getEntriesPath(name string) string {
	return filepath.Join(d.nodes[name].DataDirectory, "entries")
}

// writeEntries writes one record for each entry.
func (d *disks) writeEntries(name string, entries ...*chain.Entry) {
	store, _, err := entrystore.Open(d.getEntriesPath(name), entrystore.Options{SegmentBytes: 64 << 10})
	require.NoError(d, err)
	for _, entry := range entries {
		require.NoError(d, store.Write([]*chain.Entry{entry}, nil))
	}
	require.NoError(d, store.Close())
}

func (d *disks) fence(name string, unixTime uint64) uint64 {
	lost, err := ParseNodes(d.statement.Lost)
	require.NoError(d, err)
	collection, err := d.evidence.Fence(d.Context(), d.nodes[name], lost, unixTime)
	require.NoError(d, err)
	return collection.Fence
}

func (d *disks) fenceAndPlan() *planner.Report {
	for name := range d.nodes {
		d.fence(name, testTime)
	}
	report, err := d.evidence.WritePlan(d.network.Genesis, d.statement)
	require.NoError(d, err)
	return report
}

func TestCollectChangesNoFile(t *testing.T) {
	d := createDisks(t)
	for _, node := range d.nodes {
		before, err := os.ReadDir(node.DataDirectory)
		require.NoError(t, err)
		_, err = d.evidence.CollectNode(t.Context(), node)
		require.NoError(t, err)
		after, err := os.ReadDir(node.DataDirectory)
		require.NoError(t, err)
		require.Equal(t, before, after)
	}
}

func TestRepeatedFenceDoesNotPassThePlan(t *testing.T) {
	d := createDisks(t)
	d.fence("broker-1", testTime-50)
	d.fence("broker-2", testTime+50)
	report := d.fenceAndPlan()
	require.EqualValues(t, testTime+50, report.Generation)
	require.True(t, report.KeepsPreconfirmations)
	for _, name := range []string{"broker-1", "broker-1", "broker-2"} {
		_, err := d.evidence.Apply(t.Context(), d.nodes[name], testTime)
		require.NoError(t, err)
		require.Equal(t, report.Generation, d.fence(name, testTime+1000))
	}

	d.writeEntries("broker-1", d.branch.OpenEpoch(chain.GetNextGenerationEpoch(0, report.Generation)+1))
	_, err := d.evidence.Apply(t.Context(), d.nodes["broker-1"], testTime)
	require.ErrorIs(t, err, planner.ErrAlreadyVoted)
	require.Equal(t, report.Generation+1, d.fence("broker-1", testTime), "the clock is behind the generation")
}

// The write of the fence repairs the store.
func TestDamagedBrokerStaysOutOfTheGuarantee(t *testing.T) {
	d := createDisks(t)
	paths, err := filepath.Glob(filepath.Join(d.getEntriesPath("broker-0"), "*.segment"))
	require.NoError(t, err)
	contents, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	contents[2*4096+100]++
	require.NoError(t, os.WriteFile(paths[0], contents, 0o600))
	for range 2 {
		report := d.fenceAndPlan()
		require.Equal(t, d.branch.Head().Position(), report.Best)
		require.False(t, report.KeepsPreconfirmations)
	}
}

func TestApplyTakesOnlyThePlanThatTheEvidenceGives(t *testing.T) {
	d := createDisks(t)
	d.fenceAndPlan()
	path := filepath.Join(d.evidence.Directory, PlanName)
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	for expected, edit := range map[string][2]string{
		"differs from what its evidence gives": {`"keptBlock": 3`, `"keptBlock": 2`},
		"format version 3, expected 2":         {`"formatVersion": 2`, `"formatVersion": 3, "added": 1`},
	} {
		require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(contents), edit[0], edit[1], 1)), 0o600))
		_, err = d.evidence.Apply(t.Context(), d.nodes["producer-0"], testTime)
		require.ErrorContains(t, err, expected)
	}

	d.statement.Lost = d.statement.Lost[:3]
	_, err = d.evidence.WritePlan(d.network.Genesis, d.statement)
	require.ErrorIs(t, err, planner.ErrSilentNode)
	require.NoFileExists(t, path, "a refusal must not leave the earlier plan")
}

func TestPlanWithAByteOrderMarkIsApplied(t *testing.T) {
	d := createDisks(t)
	d.fenceAndPlan()
	path := filepath.Join(d.evidence.Directory, PlanName)
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append([]byte("\ufeff"), contents...), 0o600))
	_, err = d.evidence.Apply(t.Context(), d.nodes["broker-0"], testTime)
	require.NoError(t, err)
}

// Brokers copy the greatest fence from each other, so one above the plan would end all preconfirmations.
func TestBrokerThatIsFencedAfterThePlanDoesNotPassIt(t *testing.T) {
	d := createDisks(t)
	report := d.fenceAndPlan()
	d.nodes["broker-3"] = &config.Node{ID: wire.Broker(3), Genesis: d.network.Genesis, DataDirectory: t.TempDir()}
	d.writeEntries("broker-3", d.branch.Entries[1:]...)
	require.LessOrEqual(t, d.fence("broker-3", testTime+1000), report.Generation)
	_, err := d.evidence.Apply(t.Context(), d.nodes["broker-3"], testTime)
	require.NoError(t, err)
}
