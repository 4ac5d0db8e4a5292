package compatibility

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/tools/bench"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/benchtest"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

var (
	producerCount = flag.Int("producers", membership.DefaultSize, "number of producers in a rolling upgrade")
	balancerName  = flag.String("balancer", "haproxy", "load balancer in a rolling upgrade: haproxy or nginx")
	paymentRate   = flag.Float64("rate", 200, "payments per second in a rolling upgrade")
	walletCount   = flag.Int("wallets", devnettest.DefaultWalletCount, "number of wallets in a rolling upgrade")
)

const (
	// maxLoadDuration ends the load if the steps hang.
	maxLoadDuration  = 5 * time.Minute
	conditionTimeout = time.Minute
)

// mixedCluster is a devnet behind a load balancer, whose nodes each run one of two builds.
// Its last gateway is light.
type mixedCluster struct {
	*devnettest.Devnet
	t          testing.TB
	base, next build
	// builds has the current build of each node.
	builds      map[string]build
	balancerURL string
	// session is set while the load runs.
	session *bench.Session
}

// startMixedCluster returns a cluster that the base has created, and in which every node runs the base.
func startMixedCluster(t testing.TB) *mixedCluster {
	balancer := devnettest.FindTool(t, *balancerName)
	c := &mixedCluster{t: t, base: buildBase(t), next: buildNext(t), builds: map[string]build{}}
	c.Devnet = devnettest.Start(t, devnettest.Options{
		Executable: c.base.executable, ProducerCount: *producerCount, WalletCount: *walletCount, HasLinkFaults: true,
		GatewayCount: devnettest.BalancedGatewayCount, LightGatewayCount: 1, Arguments: []string{"--verifiers", "1"},
	})
	for _, name := range c.listNodes() {
		c.builds[name] = c.base
	}
	startBalancer := c.StartHAProxy
	if *balancerName == "nginx" {
		startBalancer = c.StartNginx
	}
	c.balancerURL = startBalancer(balancer, devnettest.ReservePortRange(t))
	return c
}

// listNodes returns the names in the order of upgrade_nodes.
func (c *mixedCluster) listNodes() (names []string) {
	manifest := c.ReadManifest()
	for _, role := range []string{"verifier", "gateway", "broker", "producer"} {
		for _, node := range manifest.ListNodes(role) {
			names = append(names, node.Name)
		}
	}
	return names
}

// runUnderLoad sends plain transfers and envelopes through the balancer while script runs. It requires every promise,
// no void, and a confirmation of every payment. The result is the history of the plain transfers.
func (c *mixedCluster) runUnderLoad(script func()) (history *checker.History) {
	nodes, err := bench.LoadDevnet(c.Directory)
	require.NoError(c.t, err)
	require.NoError(c.t, nodes.AddNode(checker.RoleGateway, c.balancerURL))
	plain := bench.NewWorkload()
	plain.Duration, plain.ProofRate, plain.ShardCount = maxLoadDuration, 20, 2
	plain.Transport, plain.SendTo = "http", nodes.Nodes[len(nodes.Nodes)-1].Name
	plain.ReadFrom = fmt.Sprint("gateway-0..", devnettest.BalancedGatewayCount-1)
	envelopes := *plain
	// Some sections of an entry exist only if it has many payments.
	envelopes.Rate, envelopes.BatchSize, envelopes.CallCount, envelopes.UsesAsset = 64, 32, 2, true
	plain.Rate, plain.ShardIndex, plain.ReaderCount, plain.MerchantCount = *paymentRate, 1, 3, 3

	envelopeHistory := benchtest.RunScript(c.t, nodes, &envelopes, func(*bench.Session) {
		history = benchtest.RunScript(c.t, nodes, plain, func(session *bench.Session) {
			c.session = session
			script()
		})
	})
	for _, payment := range slices.Concat(history.Payments, envelopeHistory.Payments) {
		require.True(c.t, payment.Outcome.IsConfirmed(), "payment %s is %s", payment.Hash, payment.Outcome)
	}
	return history
}

// applyFault applies the arguments of "devnet fault", and records them in the history.
func (c *mixedCluster) applyFault(arguments ...string) []string {
	c.t.Helper()
	fault := checker.Fault{Action: arguments[0], Text: strings.Join(arguments, " "), BeganAt: c.session.GetTime()}
	result := c.Fault(arguments...)
	if len(arguments) > 1 {
		fault.From, fault.To = result.Nodes, result.Peers
	}
	fault.InForceAt = c.session.GetTime()
	c.session.RecordFault(fault)
	return result.Nodes
}

// startNode runs target on a stopped node, and waits until it is ready.
func (c *mixedCluster) startNode(name string, target build) {
	c.t.Helper()
	c.applyFault("start", devnet.ProgramFlag, target.executable, name)
	c.builds[name] = target
	c.waitUntilReady(name)
}

// replaceNodes takes the steps of upgrade_nodes with target, for those of names that run the other build.
func (c *mixedCluster) replaceNodes(target build, names []string) {
	c.t.Helper()
	c.waitUntilReady(c.listNodes()...)
	c.Executable = target.executable
	runCommand(c.t, c.Devnet, "check-upgrade", "--dir", c.Directory)
	for _, name := range names {
		if c.builds[name] != target {
			c.applyFault("stop", name)
			c.startNode(name, target)
		}
	}
}

// waitForReport returns the first report of a node that meets condition.
func (c *mixedCluster) waitForReport(name string, condition func(*monitoring.Report) bool) *monitoring.Report {
	c.t.Helper()
	node := c.GetNode(name)
	for deadline := time.Now().Add(conditionTimeout); ; time.Sleep(pollInterval) {
		report := new(monitoring.Report)
		err := fetchJSON(node.GetMonitoringURL("/status/node"), report)
		if err == nil && condition(report) {
			return report
		}
		require.True(c.t, time.Now().Before(deadline),
			"%s does not meet the condition: error %v, readiness %q", name, err, report.NotReadyReason)
	}
}

func fetchJSON(url string, result any) error {
	response, err := (&http.Client{Timeout: conditionTimeout}).Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(result)
}

func (c *mixedCluster) waitUntilReady(names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.waitForReport(name, func(report *monitoring.Report) bool { return report.NotReadyReason == "" })
	}
}

// waitForPreconfirmation waits until a payment that is sent from now on is preconfirmed.
func (c *mixedCluster) waitForPreconfirmation() {
	c.t.Helper()
	start := c.session.GetTime()
	require.Eventually(c.t, func() bool {
		return slices.ContainsFunc(c.session.GetPaymentsSince(start), func(payment checker.Payment) bool {
			return payment.Outcome == checker.OutcomePreconfirmed
		})
	}, conditionTimeout, pollInterval, "no payment is preconfirmed")
}

// waitForFinalBlock waits until the open block is final.
func (c *mixedCluster) waitForFinalBlock() {
	c.t.Helper()
	sealedHeight, _ := c.session.GetHeights()
	require.Eventually(c.t, func() bool {
		_, finalHeight := c.session.GetHeights()
		return finalHeight > sealedHeight
	}, conditionTimeout, pollInterval, "block %d is not final", sealedHeight+1)
}

// checkVersions requires that the status command of each build shows the release of every node.
func (c *mixedCluster) checkVersions() {
	c.t.Helper()
	for _, workstation := range []build{c.base, c.next} {
		c.Executable = workstation.executable
		// The command fails if a node is not ready at that instant, and prints the table all the same.
		table, _ := c.Run("status", "--dir", c.Directory)
		for name, current := range c.builds {
			assert.Regexp(c.t, `(?m)^`+name+` .* `+current.version+` +1-\d`, table)
		}
	}
}
