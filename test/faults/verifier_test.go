package faults

import (
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/bench"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// countSignatureChecks returns the number of signatures that the named nodes have checked.
func countSignatureChecks(t require.TestingT, metricsURLs ...string) (checkCount float64) {
	for _, url := range metricsURLs {
		response, err := http.Get(url)
		require.NoError(t, err)
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(response.Body)
		response.Body.Close()
		require.NoError(t, err)
		checkCount += families["zanzibar_signature_checks_total"].GetMetric()[0].GetCounter().GetValue()
	}
	return checkCount
}

func TestProducersCheckSignaturesWhileTheVerifiersFail(t *testing.T) {
	if isSmallMachine {
		t.Skip("verifiers are used only above 10,000 payments per second")
	}
	acquireDevnetSlot(t)
	devnet := devnettest.Start(t, devnettest.Options{WalletCount: walletCount, GatewayCount: 3, HasLinkFaults: true, Arguments: []string{"--verifiers", "3"}})
	cluster, err := bench.LoadDevnet(devnet.Directory)
	require.NoError(t, err)
	waitForChecks := func(names ...string) {
		var urls []string
		for _, name := range names {
			urls = append(urls, devnet.GetNode(name).MetricsURL)
		}
		const paymentCount = 3000
		expectedCount := countSignatureChecks(t, urls...) + paymentCount
		require.Eventually(t, func() bool { return countSignatureChecks(t, urls...) >= expectedCount }, 10*time.Second, 50*time.Millisecond, "checks by %v", names)
	}
	workload := bench.NewWorkload()
	workload.Rate, workload.Duration, workload.HotSenderShare = 13_000, 20*time.Second, 0.05
	runScript(t, cluster, workload, func(*bench.Session) {
		waitForChecks("verifier-0")
		devnet.Fault("kill", "verifier-0")
		devnet.Fault("pause", "verifier-1")
		waitForChecks("verifier-2")
		devnet.Fault("cut", "verifier-2", "producers")
		waitForChecks("producer-0", "producer-1", "producer-2")
		devnet.Fault("resume", "verifier-1")
		devnet.Fault("start", "verifier-0")
		waitForChecks("verifier-0")
	})
}
