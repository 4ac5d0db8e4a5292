package faults

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

func TestBrokerStartsOnAnEmptyAndFullDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a devnet")
	}
	if !devnettest.IsInNamespaces() {
		rerunInNamespaces(t)
		return
	}
	runTool(t, "", "ip", "link", "set", "lo", "up")
	cluster := devnettest.Start(t, devnettest.Options{WalletCount: 10, BrokerCount: 3, GatewayCount: 1})
	cluster.Fault("wipe", "broker-0")
	broker := cluster.GetNode("broker-0")
	require.NoError(t, os.MkdirAll(broker.DataDirectory, 0o700))
	runTool(t, "", "mount", "-t", "tmpfs", "-o", "size=4k,mode=700", "tmpfs", broker.DataDirectory)
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(broker.DataDirectory, syscall.MNT_DETACH)) })
	require.NoError(t, os.WriteFile(filepath.Join(broker.DataDirectory, "filler"), []byte{1}, 0o600))

	started := make(chan error, 1)
	go func() {
		_, err := devnet.ApplyFault(t.Context(), cluster.Directory, "start", "broker-0")
		started <- err
	}()
	require.Eventually(t, func() bool {
		log, _ := os.ReadFile(broker.LogFile)
		return strings.Contains(string(log), "no space left on device")
	}, time.Minute, 20*time.Millisecond)
	// mount(8) would repeat the options uid and gid, which name a user outside the namespace unless that is root.
	require.NoError(t, syscall.Mount("", broker.DataDirectory, "", syscall.MS_REMOUNT, "size=256m"))
	require.NoError(t, <-started)
	require.Eventually(t, func() bool {
		response, err := http.Get(strings.TrimSuffix(broker.MetricsURL, "metrics") + "readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, time.Minute, 20*time.Millisecond)
}
