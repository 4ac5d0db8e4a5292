package faults

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/bench"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// editFiles replaces the contents of each file that matches pattern. edit gets them without the zeros of a preallocation.
func editFiles(t *testing.T, pattern string, edit func(contents []byte) []byte) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	editedCount := 0
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		if contents = bytes.TrimRight(contents, "\x00"); len(contents) > 0 {
			require.NoError(t, os.WriteFile(path, edit(contents), 0o600))
			editedCount++
		}
	}
	require.Positive(t, editedCount, pattern)
}

// TestProducerReturnsWithADamagedDisk requires that a producer leads again after each kind of damage, under load.
func TestProducerReturnsWithADamagedDisk(t *testing.T) {
	acquireDevnetSlot(t)
	cluster := devnettest.Start(t, devnettest.Options{GatewayCount: 3})
	nodes, err := bench.LoadDevnet(cluster.Directory)
	require.NoError(t, err)
	workload := bench.NewWorkload()
	workload.Rate, workload.Duration, workload.ReadRate, workload.ProofRate = 200, 90*time.Second, 20, 20
	const victim = "producer-1"
	dataDirectory, backupDirectory := cluster.GetNode(victim).DataDirectory, filepath.Join(t.TempDir(), "backup")
	editData := func(edit func([]byte) []byte) {
		editFiles(t, filepath.Join(dataDirectory, "entries", "*.segment"), edit)
		editFiles(t, filepath.Join(dataDirectory, "archive", "blocks", "*"), edit)
	}
	damages := []func(){
		func() {
			require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(dataDirectory)))
			editData(func(contents []byte) []byte { return contents[:len(contents)*3/4] })
		},
		func() {
			editData(func(contents []byte) []byte {
				contents[len(contents)/2] ^= 0xff
				return contents
			})
		},
		func() {
			require.NoError(t, os.RemoveAll(dataDirectory))
			require.NoError(t, os.Rename(backupDirectory, dataDirectory))
		},
	}
	runScript(t, nodes, workload, func(session *bench.Session) {
		applyFault := func(action string) {
			fault := checker.Fault{Action: action, From: []string{victim}, Text: action + " " + victim, BeganAt: session.GetTime()}
			cluster.Fault(action, victim)
			fault.InForceAt = session.GetTime()
			session.RecordFault(fault)
		}
		waitForLeader := func(name string) {
			require.Eventually(t, func() bool {
				status, err := session.FetchStatus(t.Context(), 0)
				return err == nil && status.Leader == name
			}, 20*time.Second, 20*time.Millisecond, "%s must lead", name)
		}
		for _, damage := range damages {
			// The victim's turn is the next one. By then it has archived some blocks.
			waitForLeader("producer-0")
			_, startHeight := session.GetHeights()
			require.Eventually(t, func() bool {
				_, finalHeight := session.GetHeights()
				return finalHeight >= startHeight+2
			}, 20*time.Second, 20*time.Millisecond, "two blocks after %d must become final", startHeight)
			applyFault("kill")
			damage()
			applyFault("start")
			waitForLeader(victim)
		}
	})
}
