package devnet_test

import (
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/node/producernode"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

func TestRestartWhileAProducerIsDown(t *testing.T) {
	cluster := devnettest.Start(t, smallDevnet)
	restarted := cluster.GetNode("producer-1")
	waitForReadiness := func(expected string) {
		t.Helper()
		require.Eventually(t, func() bool {
			response, err := http.Get(strings.TrimSuffix(restarted.MetricsURL, "/metrics") + "/readyz")
			if err != nil {
				return false
			}
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			return strings.Contains(string(body), expected)
		}, testTimeout, pollInterval, expected)
	}
	sendPayment := func() {
		t.Helper()
		output, err := cluster.Run("send", "--dir", cluster.Directory)
		require.NoError(t, err, output)
	}
	sendPayment()
	cluster.Fault("kill", "producer-2")

	t.Log("A killed process rejoins unattended.")
	cluster.Fault("kill", restarted.Name)
	cluster.Fault("start", restarted.Name)
	waitForReadiness("ok\n")
	sendPayment()

	t.Log("A reboot loses the note.")
	cluster.Fault("kill", restarted.Name)
	configuration, err := config.Load(restarted.ConfigFile)
	require.NoError(t, err)
	require.NoError(t, os.Remove(producernode.GetVoteNotePath(configuration)))
	cluster.Fault("start", restarted.Name)
	waitForReadiness("zanzibar confirm-disk")
	requireAdminPortNeedsKey(t, configuration)
	output, err := cluster.Run("confirm-disk", "--config", restarted.ConfigFile)
	require.NoError(t, err, output)
	waitForReadiness("ok\n")
	sendPayment()

	t.Log("An empty disk cannot be confirmed.")
	cluster.Fault("wipe", restarted.Name)
	cluster.Fault("start", restarted.Name)
	require.Eventually(t, func() bool {
		output, err := cluster.Run("confirm-disk", "--config", restarted.ConfigFile)
		return err != nil && strings.Contains(output, "the disk was empty")
	}, testTimeout, pollInterval)
}
