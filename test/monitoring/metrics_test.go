// Package monitoring tests the metrics, the alert rules and the status page against a devnet.
package monitoring

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

const (
	waitTimeout = time.Minute
	pollPeriod  = 100 * time.Millisecond
)

func readRepositoryFile(t *testing.T, path string) string {
	contents, err := os.ReadFile("../../" + path)
	require.NoError(t, err)
	return string(contents)
}

func scrapeMetrics(t require.TestingT, url string) string {
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s", body)
	return string(body)
}

func TestMetricsOfTheAlertsAndTheDocumentationAreExported(t *testing.T) {
	cluster := devnettest.Start(t, devnettest.Options{GatewayCount: 2})
	var exported string
	for _, name := range []string{"producer-0", "broker-0", "gateway-0"} {
		text := scrapeMetrics(t, cluster.GetNode(name).MetricsURL)
		problems, err := promlint.New(strings.NewReader(text)).Lint()
		require.NoError(t, err)
		assert.Empty(t, problems, name)
		assert.NotRegexp(t, `(?m)^[^#z]`, text, "every name must start with zanzibar_")
		exported += text
	}
	documentation := readRepositoryFile(t, "docs/monitoring.md")
	selectors := regexp.MustCompile(`(zanzibar_[a-z_]*[a-z])(?:\{(\w+)=~?"([^"]+)"\}|[^\w*])`).FindAllStringSubmatch(
		readRepositoryFile(t, "deploy/alerts.yml")+documentation, -1)
	require.NotEmpty(t, selectors)
	for _, selector := range selectors {
		name, label, values := selector[1], selector[2], selector[3]
		if label == "" {
			assert.True(t, regexp.MustCompile(`(?m)^(# TYPE )?`+name+`[ {]`).MatchString(exported), "%s is not exported", name)
			continue
		}
		for value := range strings.SplitSeq(values, "|") {
			assert.True(t, strings.Contains(exported, name+"{"+label+`="`+value+`"}`), "%s has no series with %s=%q", name, label, value)
		}
	}
}

func TestMetricsFollowPaymentsAndAFrozenGateway(t *testing.T) {
	cluster := devnettest.Start(t, devnettest.Options{GatewayCount: 3, HasLinkFaults: true})
	waitForSample := func(name, pattern string) {
		t.Helper()
		url := cluster.GetNode(name).MetricsURL
		require.EventuallyWithT(t, func(t *assert.CollectT) { assert.Regexp(t, "(?m)^"+pattern, scrapeMetrics(t, url)) }, waitTimeout, pollPeriod)
	}
	sendPayment(t, cluster, "gateway-1")
	waitForSample("gateway-1", `zanzibar_confirmation_latency_seconds_count 1$`)
	waitForSample("gateway-1", `zanzibar_block_gap_seconds_count [1-9]`)
	waitForSample("producer-0", `zanzibar_producer_gate_verdicts_total\{reason="peer_ack"\} [1-9]`)
	cluster.Fault("freeze", "gateway-1")
	waitForSample("gateway-1", `zanzibar_view_fresh\{view="preconfirming"\} 0$`)
	waitForSample("gateway-1", `zanzibar_gateway_broker_progress_age_seconds\{broker="broker-0"\} [1-9]`)
	waitForSample("gateway-0", `zanzibar_view_fresh\{view="preconfirming"\} 1$`)

	// The frozen gateway follows a producer, so it stays ready and its payments become final.
	sendPayment(t, cluster, "gateway-1")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Equal(t, http.StatusOK, getStatusCode(t, cluster, "gateway-1", "/readyz"))
		assert.Equal(t, http.StatusServiceUnavailable, getStatusCode(t, cluster, "gateway-1", "/readyz/preconfirming"))
		assert.Equal(t, http.StatusOK, getStatusCode(t, cluster, "gateway-0", "/readyz/preconfirming"))
		output, err := cluster.Run("status", "--dir", cluster.Directory)
		require.NoError(t, err, output)
		assert.Regexp(t, `(?m)^gateway-1 +ready +frozen +producer-\d`, output)
	}, waitTimeout, pollPeriod)
}

func getStatusCode(t require.TestingT, cluster *devnettest.Devnet, name, path string) int {
	response, err := http.Get(strings.TrimSuffix(cluster.GetNode(name).MetricsURL, "/metrics") + path)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

// sendPayment returns the hash of a new payment.
func sendPayment(t *testing.T, cluster *devnettest.Devnet, gateway string) string {
	output, err := cluster.Run("send", "--dir", cluster.Directory, "--url", cluster.GetNode(gateway).RPCURL)
	require.NoError(t, err, output)
	hash := regexp.MustCompile(`0x[0-9a-f]{64}`).FindString(output)
	require.NotEmpty(t, hash, output)
	return hash
}

func TestEveryAlertHasARuleTestAndARunbookEntry(t *testing.T) {
	listNames := func(pattern, path string) (names []string) {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(readRepositoryFile(t, path), -1) {
			names = append(names, match[1])
		}
		return names
	}
	alerts := listNames(`- alert: (\w+)`, "deploy/alerts.yml")
	require.NotEmpty(t, alerts)
	assert.ElementsMatch(t, alerts, slices.Compact(listNames(`- alertname: (\w+)`, "deploy/alerts_test.yml")))
	assert.ElementsMatch(t, alerts, listNames(`### (Zanzibar\w+)`, "docs/runbook.md"))
}

func TestScriptsOfThePagePassTheTypeChecker(t *testing.T) {
	output, err := exec.Command("node_modules/.bin/tsc").CombinedOutput()
	require.NoError(t, err, "%s\nscripts/test installs the type checker", output)
}
