package faults

import (
	"net/http"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/bench"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

func fetchMetrics(t require.TestingT, url string) map[string]*dto.MetricFamily {
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	require.NoError(t, err)
	return families
}

// countSignatureChecks returns the number of signatures that the named nodes have checked.
func countSignatureChecks(t require.TestingT, metricsURLs ...string) (checkCount float64) {
	for _, url := range metricsURLs {
		checkCount += fetchMetrics(t, url)["zanzibar_signature_checks_total"].GetMetric()[0].GetCounter().GetValue()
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
