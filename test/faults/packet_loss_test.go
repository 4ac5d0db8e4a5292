package faults

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/bench"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// lossPhaseDuration is one turn, so each phase includes a handover.
const lossPhaseDuration = 4 * time.Second

// confirmationTimeout bounds the wait for the payments of a phase, during which its loss continues.
const confirmationTimeout = 5 * time.Second

// TestKernelPacketLoss gives each of 20 nodes a network stack of its own, and drops packets on every link
// of a broker or a gateway, in both directions. Only the clients' links and those between producers lose nothing.
func TestKernelPacketLoss(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 20 processes")
	}
	if !devnettest.IsInNamespaces() {
		rerunInNamespaces(t)
		return
	}
	hosts, cluster := startNodesOnHosts(t)
	workload := bench.NewWorkload()
	workload.Rate, workload.Duration, workload.ReaderCount = 3000, 40*time.Second, 2
	if isSmallMachine {
		workload.Rate, workload.ProofRate = workload.Rate/smallMachineDivisor, workload.ProofRate/smallMachineDivisor
	}
	runScript(t, cluster, workload, func(session *bench.Session) {
		for _, phase := range []struct{ lossPercent, minPreconfirmedPercent int }{{0, 90}, {1, 80}, {5, 50}, {30, 0}, {0, 90}} {
			runLossPhase(t, session, hosts, phase.lossPercent, phase.minPreconfirmedPercent)
		}
	})
}

func runLossPhase(t *testing.T, session *bench.Session, hosts []host, percent, minPreconfirmedPercent int) {
	fault := checker.Fault{Action: "loss", Text: fmt.Sprintf("the kernel drops %d%% of the log's packets", percent), BeganAt: session.GetTime()}
	for _, h := range hosts {
		exempt := []string{clientAddress, h.address}
		if strings.HasPrefix(h.name, checker.RoleProducer) {
			exempt = []string{clientAddress, hosts[0].address, hosts[1].address, hosts[2].address}
		}
		h.setLoss(t, percent, exempt)
	}
	fault.InForceAt = session.GetTime()
	session.RecordFault(fault)
	session.Sleep(t.Context(), lossPhaseDuration)

	payments, counts := session.GetPaymentsSince(fault.InForceAt), map[string]int{}
	for _, h := range hosts {
		h.addPacketCounts(t, counts)
	}
	if percent <= 5 {
		paymentCount := len(payments)
		require.Eventually(t, func() bool {
			payments = session.GetPaymentsSince(fault.InForceAt)[:paymentCount]
			return !slices.ContainsFunc(payments, func(payment checker.Payment) bool { return !payment.Outcome.IsConfirmed() })
		}, confirmationTimeout, 20*time.Millisecond, "all %d payments at %d%% loss must be confirmed", paymentCount, percent)
	}
	preconfirmedCount := len(slices.DeleteFunc(slices.Clone(payments), func(payment checker.Payment) bool { return payment.Outcome != checker.OutcomePreconfirmed }))
	t.Logf("%d%% loss: %d of %d packets dropped, %d of %d payments preconfirmed", percent, counts["dropped"], counts["received"], preconfirmedCount, len(payments))
	if percent > 0 {
		assert.InEpsilon(t, percent, 100*float64(counts["dropped"])/float64(counts["received"]), 0.3, "percentage of dropped packets")
	}
	if minPreconfirmedPercent > 0 {
		assert.Greater(t, preconfirmedCount, len(payments)*minPreconfirmedPercent/100, "preconfirmed payments at %d%% loss", percent)
	}
}

// startNodesOnHosts returns once every node preconfirms. The producers come first in hosts.
func startNodesOnHosts(t *testing.T) (hosts []host, cluster *bench.Cluster) {
	const rpcPort, metricsPort = 8545, 7601
	executable, directory, cluster := devnettest.BuildExecutable(t), t.TempDir(), new(bench.Cluster)
	createBridge(t)
	var topology strings.Builder
	for _, role := range []struct {
		name  string
		count int
	}{{checker.RoleProducer, 3}, {checker.RoleBroker, devnet.DefaultBrokerCount}, {checker.RoleGateway, devnet.DefaultGatewayCount}} {
		for index := range role.count {
			h := createHost(t, fmt.Sprintf("%s-%d", role.name, index), 10+len(hosts))
			hosts = append(hosts, h)
			fmt.Fprintf(&topology, "[[%s]]\nhost = '%s'\nports = { rpc = %d, metrics = %d }\n", role.name, h.address, rpcPort, metricsPort)
			if role.name != checker.RoleBroker {
				require.NoError(t, cluster.AddNode(role.name, fmt.Sprintf("http://%s:%d", h.address, rpcPort)))
			}
			cluster.SetMetricsURL(h.name, fmt.Sprintf("http://%s:%d/metrics", h.address, metricsPort))
		}
	}
	topologyPath := filepath.Join(directory, "topology.toml")
	require.NoError(t, os.WriteFile(topologyPath, []byte("[genesis]\nchain_id = 7701\n"+topology.String()), 0o600))
	runTool(t, "", executable, "devnet", "bundles", "--topology", topologyPath, "--dir", filepath.Join(directory, "cluster"), "--wallets", strconv.Itoa(walletCount))
	for _, h := range hosts {
		startNode(t, h, executable, directory)
	}
	for _, node := range cluster.Nodes {
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			if node.RPCURL != "" {
				assert.NoError(collector, devnet.CheckPreconfirming(t.Context(), &devnet.Node{Name: node.Name, RPCURL: node.RPCURL, MetricsURL: node.MetricsURL}))
			}
		}, time.Minute, 20*time.Millisecond, node.Name)
	}
	return hosts, cluster
}

func startNode(t *testing.T, h host, executable, directory string) {
	role, _, _ := strings.Cut(h.name, "-")
	arguments := h.wrapCommand(executable, role, "--config", filepath.Join(directory, "cluster", "nodes", h.name, "node.toml"))
	if role != checker.RoleProducer {
		// As on a devnet, the producers get the cores first.
		arguments = append([]string{"nice", "-n", "10", "env", "GOMAXPROCS=2"}, arguments...)
	}
	var log bytes.Buffer
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = &log, &log
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		assert.NoError(t, command.Process.Kill())
		assert.EqualError(t, command.Wait(), "signal: killed", "%s ended by itself", h.name)
		if t.Failed() {
			t.Logf("end of the log of %s:\n%s", h.name, log.Bytes()[max(0, log.Len()-4000):])
		}
	})
}
