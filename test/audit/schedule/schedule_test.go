package schedule

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

func newCluster() record.Cluster {
	var cluster record.Cluster
	for _, role := range slices.Concat(slices.Repeat([]string{record.Producer}, 3), slices.Repeat([]string{record.Broker}, 5), slices.Repeat([]string{record.Gateway}, 4)) {
		cluster.Nodes = append(cluster.Nodes, record.Node{Name: fmt.Sprint(role[:1], len(cluster.ListNames(role))), Role: role})
	}
	return cluster
}

// newFault takes nodes as "p0,p1", or "p0>p1,p2" for a link fault.
func newFault(kind Kind, nodes string, startSeconds, endSeconds float64) Fault {
	from, to, isLink := strings.Cut(nodes, ">")
	fault := Fault{Kind: kind, Nodes: strings.Split(from, ","), StartMilliseconds: int64(startSeconds * 1000), EndMilliseconds: int64(endSeconds * 1000)}
	if isLink {
		fault.Peers = strings.Split(to, ",")
	}
	return fault
}

func numberFaults(faults ...Fault) []Fault {
	for index := range faults {
		faults[index].ID = index + 1
	}
	return faults
}

func TestGuardValidatesSchedules(t *testing.T) {
	wipe := newFault(Wipe, "p0", 50, 52)
	for name, test := range map[string]struct {
		faults        []Fault
		expectedError string
	}{
		"all nodes lose power":            {[]Fault{newFault(PowerLoss, "p0,p1,p2,b0,b1,b2,b3,b4", 1, 2)}, ""},
		"a wipe during a log outage":      {[]Fault{wipe, newFault(Kill, "b0,b1,b2", 49, 55)}, ""},
		"two wipes far apart":             {[]Fault{wipe, newFault(Replace, "p1", 63, 64)}, ""},
		"two disks in one fault":          {[]Fault{newFault(Wipe, "p0,p1", 1, 2)}, "only a minority"},
		"two brokers in one fault":        {[]Fault{newFault(Wipe, "b0,b1", 1, 2)}, "one disk at a time"},
		"two disks 0.18 s apart":          {[]Fault{wipe, newFault(OldDisk, "p1", 50.18, 53)}, "loses its disk within"},
		"a wipe after a solo period":      {[]Fault{newFault(Cut, "p0>p1,p2", 30, 51), wipe}, ""},
		"a wipe while a peer is cut off":  {[]Fault{newFault(Cut, "p1>p0,p2", 30, 43), wipe}, "loses its disk within"},
		"an old disk without witnesses":   {[]Fault{newFault(OldDisk, "p0", 50, 52), newFault(Pause, "p1,p2", 53, 58)}, "loses its disk within"},
		"two corrupt histories":           {[]Fault{newFault(CorruptDisk, "p0", 1, 2), newFault(CorruptDisk, "p1", 80, 81)}, "two different producers"},
		"two brokers' disks":              {[]Fault{newFault(Wipe, "b0", 1, 2), newFault(OldDisk, "b1", 5, 6)}, "two brokers"},
		"a pause of a killed node":        {[]Fault{newFault(Kill, "g0,g1", 1, 5), newFault(Pause, "g1", 2, 3)}, "one node or link"},
		"a heal that ends another fault":  {[]Fault{newFault(Freeze, "g0>p0,b0", 1, 5), newFault(Delay, "b0>g0", 2, 3)}, "one node or link"},
		"a fault that outlasts the load":  {[]Fault{newFault(Kill, "p0", 90, 99)}, "before the load does"},
		"a node that is not in the plan":  {[]Fault{newFault(Kill, "leader", 1, 2)}, "no node"},
		"a link fault with only one side": {[]Fault{newFault(Cut, "p0", 1, 2)}, "has peers"},
		"an unknown kind":                 {[]Fault{newFault("lie", "p0", 1, 2)}, "unknown"},
	} {
		for range 2 {
			err := Validate(newCluster(), numberFaults(test.faults...), 100*time.Second)
			if test.expectedError == "" {
				assert.NoError(t, err, name)
			} else {
				assert.ErrorContains(t, err, test.expectedError, name)
			}
			slices.Reverse(test.faults)
		}
	}
}

func TestGeneratedSchedulesAreValidSeededAndOverlapping(t *testing.T) {
	kinds := map[Kind]bool{}
	for seed := range uint64(10) {
		options := Options{Seed: seed, Duration: 15 * time.Minute, MeanGap: 5 * time.Second, Kinds: AllKinds}
		faults := Generate(newCluster(), options)
		require.NoError(t, Validate(newCluster(), faults, options.Duration))
		require.Equal(t, faults, Generate(newCluster(), options))
		options.Seed += 100
		require.NotEqual(t, faults, Generate(newCluster(), options))
		overlapCount := 0
		for index, fault := range faults[1:] {
			kinds[fault.Kind] = true
			if fault.overlaps(faults[index], 0) {
				overlapCount++
			}
		}
		assert.Greater(t, overlapCount, len(faults)/3)
	}
	assert.ElementsMatch(t, AllKinds, slices.Collect(maps.Keys(kinds)))
}

const recoveredMetrics = `zanzibar_producer_voter 1
zanzibar_producer_needs_recovery 0
zanzibar_producer_missing_blocks 0
zanzibar_producer_unresolved_batches 0
zanzibar_producer_under_replicated_blocks 0
zanzibar_ready 1
zanzibar_broker_recovering 0
zanzibar_height{grade="final"} 70
zanzibar_height{grade="sealed"} 71
`

// serveMetrics gives the node called name the metrics, and all others recoveredMetrics.
func serveMetrics(t *testing.T, name, metrics string) record.Cluster {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/"+name {
			fmt.Fprint(writer, metrics)
		} else {
			fmt.Fprint(writer, recoveredMetrics)
		}
	}))
	t.Cleanup(server.Close)
	cluster := newCluster()
	for index, node := range cluster.Nodes {
		cluster.Nodes[index].MetricsURL = server.URL + "/" + node.Name
	}
	return cluster
}

func TestGuardRefusesDiskLossUntilAllHaveRecovered(t *testing.T) {
	wipe := newFault(Wipe, "p0", 1, 2)
	require.NoError(t, CheckLiveState(t.Context(), serveMetrics(t, "p2", recoveredMetrics), wipe))
	for _, edit := range [][2]string{
		{"voter 1", "voter 0"}, {"recovery 0", "recovery 1"}, {"missing_blocks 0", "missing_blocks 9"}, {"replicated_blocks 0", "replicated_blocks 9"}, {"batches 0", "batches 1"},
		{"ready 1", "ready 0"}, {"} 71", "} 72"}, {"missing_blocks", "renamed"}, {recoveredMetrics, "not metrics\n"},
	} {
		cluster := serveMetrics(t, "p2", strings.Replace(recoveredMetrics, edit[0], edit[1], 1))
		assert.Error(t, CheckLiveState(t.Context(), cluster, wipe), edit)
		assert.NoError(t, CheckLiveState(t.Context(), cluster, newFault(Wipe, "p2", 1, 2)), edit)
		assert.NoError(t, CheckLiveState(t.Context(), cluster, newFault(Kill, "p0", 1, 2)), edit)
	}
	cluster := serveMetrics(t, "b4", "zanzibar_broker_recovering 1\n")
	assert.ErrorContains(t, CheckLiveState(t.Context(), cluster, newFault(Wipe, "b0", 1, 2)), "b4")
}

func TestApplySkipsWhatTheGuardRefuses(t *testing.T) {
	directory := t.TempDir()
	plan := record.Plan{Cluster: serveMetrics(t, "b4", "zanzibar_broker_recovering 1\n"), StartAt: record.Now(), Duration: time.Minute}
	require.NoError(t, record.WriteJSON(filepath.Join(directory, record.PlanFile), plan))
	// The undo of the kill fails, so g0 is still down when its pause is due.
	faults := numberFaults(newFault(Kill, "g0", 0, 1), newFault(Wipe, "b0", 0, 1), newFault(Pause, "g0", 2.1, 4))
	err := Apply(t.Context(), directory, faults, func(action string, _ Fault) ([]string, error) {
		return []string{"test", action, "=", ActionApply}, nil
	})
	require.ErrorContains(t, err, "exit status 1")
	steps, err := record.ReadLines[Step](directory, record.FaultsFile)
	require.NoError(t, err)
	var summaries []string
	for _, step := range steps {
		summaries = append(summaries, fmt.Sprintf("%s %s skipped=%t failed=%t", step.Action, step.Fault.Kind, step.SkipReason != "", step.Error != ""))
	}
	assert.ElementsMatch(t, []string{
		"apply kill skipped=false failed=false", "undo kill skipped=false failed=true", "apply wipe skipped=true failed=false", "apply pause skipped=true failed=false",
	}, summaries)
}

func TestGenerateDrawsAroundFixedFaults(t *testing.T) {
	fixedFaults := numberFaults(newFault(Replace, "p0", 40, 110), newFault(PowerLoss, "b0,b1,b2", 200, 210))
	options := Options{Seed: 1, Duration: 5 * time.Minute, MeanGap: 5 * time.Second, Kinds: DevnetKinds, FixedFaults: fixedFaults}
	faults := Generate(newCluster(), options)
	assert.Subset(t, faults, fixedFaults)
	assert.Greater(t, len(faults), len(fixedFaults))
	assert.NoError(t, Validate(newCluster(), faults, options.Duration))
}

func TestFiveProducersLoseAtMostTwoDisks(t *testing.T) {
	cluster := newCluster()
	for _, name := range []string{"p3", "p4"} {
		cluster.Nodes = append(cluster.Nodes, record.Node{Name: name, Role: record.Producer})
	}
	assert.ErrorContains(t, Validate(cluster, numberFaults(newFault(Wipe, "p0,p1,p4", 1, 2)), time.Minute), "minority")
	options := Options{Seed: 1, Duration: 15 * time.Minute, MeanGap: 5 * time.Second, Kinds: DevnetKinds}
	faults := Generate(cluster, options)
	require.NoError(t, Validate(cluster, faults, options.Duration))
	for _, kind := range []Kind{Wipe, Cut} {
		assert.True(t, slices.ContainsFunc(faults, func(fault Fault) bool {
			return fault.Kind == kind && len(fault.Nodes) == 2 &&
				intersects(fault.Nodes, cluster.ListNames(record.Producer))
		}), "no %s of two producers", kind)
	}
}
