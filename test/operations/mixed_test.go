package operations

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

const (
	// mountNamespaceVariable is set in the copy of the test program that may mount file systems.
	mountNamespaceVariable = "ZANZIBAR_TEST_IN_MOUNT_NAMESPACE"
	// volumeBytes holds the preallocated entry segments and a short history.
	volumeBytes          = 128 << 20
	mixedRetentionBlocks = 60
	// outageBlockCount exceeds the retention.
	outageBlockCount     = 80
	payerCount           = 4
	concurrentCheckCount = 32
)

var mixedSeed = flag.Uint64("mixed-seed", 1, "seed of the order and the victims of TestMixedFaultsLoseNoFinalPayment")

// mixedRun is a cluster whose producers have small volumes of their own, and the payments that a client saw as final.
type mixedRun struct {
	*cluster
	random *rand.Rand
	mu     struct {
		sync.Mutex
		final map[common.Hash]client.Position
	}
}

// TestMixedFaultsLoseNoFinalPayment combines the operator's procedures with faults, in a random order and under load.
func TestMixedFaultsLoseNoFinalPayment(t *testing.T) {
	for name, hasRetention := range map[string]bool{"all-blocks": false, "retention": true} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(mountNamespaceVariable) == "" {
				runInMountNamespace(t)
				return
			}
			r := startMixedRun(t, hasRetention)
			stopLoad := r.startPayers()
			faults := []func(){r.fillVolumes, r.killEverything, r.stopProducerForLong, r.pauseProducerForLong, r.replaceProducer, r.restoreProducer, r.changeFee}
			for _, index := range r.random.Perm(len(faults)) {
				faults[index]()
				r.waitForRecovery()
			}
			stopLoad()
			// A gateway's caches would hide what the producers have lost.
			r.restartNode("gateway-1")
			for _, name := range slices.Concat(producers, gateways) {
				r.requireFinalPayments(name, r.getFinalPayments(), hasRetention)
			}
			if !hasRetention {
				r.runCommand("verify", "--dir", "cluster")
			}
		})
	}
}

// runInMountNamespace runs the test t again in new user and mount namespaces, which needs no root.
func runInMountNamespace(t *testing.T) {
	t.Parallel()
	clusterSlots <- struct{}{}
	defer func() { <-clusterSlots }()
	unshare := devnettest.FindTool(t, "unshare")
	inNamespace := []string{"--map-root-user", "--mount", "--pid", "--fork", "--kill-child"}
	if err := exec.Command(unshare, append(inNamespace, "true")...).Run(); err != nil {
		devnettest.SkipUnlessRequired(t, "cannot create namespaces: %v", err)
	}
	command := exec.Command(unshare, append(inNamespace, os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v", fmt.Sprint("-mixed-seed=", *mixedSeed))...)
	command.Env = append(os.Environ(), mountNamespaceVariable+"=1", "ZANZIBAR_TEST_EXECUTABLE="+devnettest.BuildExecutable(t))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func startMixedRun(t *testing.T, hasRetention bool) *mixedRun {
	r := &mixedRun{cluster: createCluster(t, shortInterval), random: rand.New(rand.NewPCG(*mixedSeed, 0))}
	r.mu.final = map[common.Hash]client.Position{}
	for _, name := range producers {
		path := r.getDataPath(name)
		require.NoError(t, os.Rename(path, path+".first"))
		require.NoError(t, os.Mkdir(path, 0o700))
		require.NoError(t, syscall.Mount("tmpfs", path, "tmpfs", 0, fmt.Sprintf("size=%d,mode=700", volumeBytes)))
		t.Cleanup(func() { require.NoError(t, syscall.Unmount(path, syscall.MNT_DETACH)) })
		require.NoError(t, os.CopyFS(path, os.DirFS(path+".first")))
		if hasRetention {
			r.addConfigurationLine(name, "retention_blocks = "+strconv.Itoa(mixedRetentionBlocks))
		}
	}
	r.addConfigurationLine("gateway-1", "store_state = true")
	r.startAllNodes()
	return r
}

// startPayers records each payment that becomes final. What a fault does to the others is not this test's subject.
func (r *mixedRun) startPayers() (stop func()) {
	payer := r.newPayer()
	ctx, cancel := context.WithCancel(r.t.Context())
	var paying sync.WaitGroup
	for range payerCount {
		paying.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(pollPeriod) {
				receipt, err := payer.wallet.Pay(ctx, client.Transfer{To: common.Address{1}, Value: big.NewInt(1)})
				if err != nil {
					continue
				}
				if status, err := payer.client.WaitForFinal(ctx, receipt.Hash); err == nil {
					r.mu.Lock()
					r.mu.final[receipt.Hash] = status.Position
					r.mu.Unlock()
				}
			}
		})
	}
	stop = func() { cancel(); paying.Wait() }
	r.t.Cleanup(stop)
	r.waitForRecovery()
	return stop
}

func (r *mixedRun) getFinalPayments() map[common.Hash]client.Position {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.mu.final)
}

// waitForRecovery is wait_for_history for every producer, and then waits for a new final payment.
func (r *mixedRun) waitForRecovery() {
	for _, name := range producers {
		r.waitForReport(name, "ready with its whole history", func(report *monitoring.Report) bool {
			return report.NotReadyReason == "" && report.Producer.MissingBlockCount == 0
		})
	}
	count := len(r.getFinalPayments())
	require.Eventually(r.t, func() bool { return len(r.getFinalPayments()) > count+payerCount }, waitTimeout, pollPeriod, "payments must become final")
}

func (r *mixedRun) drawProducer(fault string) string {
	name := producers[r.random.IntN(len(producers))]
	r.t.Log(fault, name)
	return name
}

// fillVolumes lets blocks become final in the entry stores alone. Each producer then gets space and a restart, in turn or at once.
func (r *mixedRun) fillVolumes() {
	isAtOnce := r.random.IntN(2) == 0
	r.t.Log("fill all volumes; restart at once:", isAtOnce)
	getFillerPath := func(name string) string { return filepath.Join(r.getDataPath(name), "filler") }
	for _, name := range producers {
		if err := os.WriteFile(getFillerPath(name), make([]byte, volumeBytes), 0o600); !errors.Is(err, syscall.ENOSPC) {
			r.t.Fatalf("the volume of %s is not full: %v", name, err)
		}
	}
	// The entry stores may fill too, which ends finality, so this waits for seals.
	sealedHeight := r.getFinalHeight("gateway-0") + outageBlockCount
	r.waitForReport("gateway-0", "sealing", func(report *monitoring.Report) bool { return report.Gateway.SealedHeight >= sealedHeight })
	for _, name := range producers {
		r.killNode(name)
		require.NoError(r.t, os.Remove(getFillerPath(name)))
		if !isAtOnce {
			r.startNode(name)
			r.getFinalHeight(name)
		}
	}
	for _, name := range producers {
		if isAtOnce {
			r.startNode(name)
		}
	}
}

func (r *mixedRun) killEverything() {
	r.t.Log("kill all nodes")
	for _, node := range r.topology.ListNodes() {
		r.killNode(node.String())
	}
	r.startAllNodes()
}

func (r *mixedRun) stopProducerForLong() {
	name := r.drawProducer("kill")
	r.killNode(name)
	r.waitForFinalBlocks("gateway-0", outageBlockCount)
	r.startNode(name)
}

// A paused process is silent, as one behind a partition is.
func (r *mixedRun) pauseProducerForLong() {
	process := r.processes[r.drawProducer("pause")].Process
	require.NoError(r.t, process.Signal(syscall.SIGSTOP))
	r.waitForFinalBlocks("gateway-0", outageBlockCount)
	require.NoError(r.t, process.Signal(syscall.SIGCONT))
}

func (r *mixedRun) emptyVolume(name string) {
	r.killNode(name)
	paths, err := filepath.Glob(filepath.Join(r.getDataPath(name), "*"))
	require.NoError(r.t, err)
	for _, path := range paths {
		require.NoError(r.t, os.RemoveAll(path))
	}
}

func (r *mixedRun) replaceProducer() {
	name := r.drawProducer("replace")
	r.emptyVolume(name)
	r.startNode(name)
}

func (r *mixedRun) restoreProducer() {
	r.runCommand("backup", "--force", "--config", getConfigurationPath(r.drawProducer("back up")), "chain.backup")
	r.waitForFinalBlocks("gateway-0", 10)
	name := r.drawProducer("restore")
	r.emptyVolume(name)
	r.runCommand("restore", "--config", getConfigurationPath(name), "chain.backup")
	r.startNode(name)
}

func (r *mixedRun) changeFee() {
	r.t.Log("lower the fee")
	r.recordChange("fee.json", r.getFinalHeight("gateway-0")+2*outageBlockCount, "--base-fee", "7")
}

// requireFinalPayments requires of each of payments its receipt and its proof, or else a pruned error that names its position.
func (c *cluster) requireFinalPayments(name string, payments map[common.Hash]client.Position, mayBePruned bool) {
	sdk, err := client.New([]string{c.getRPCURL(name)}, client.Options{})
	require.NoError(c.t, err)
	defer sdk.Close()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	verifier, err := client.NewVerifier([]byte(c.readFile("cluster/genesis.json")))
	require.NoError(c.t, err)
	// Each check waits for fresh views, so in series their sum could exceed waitTimeout on a busy machine.
	var checks errgroup.Group
	checks.SetLimit(concurrentCheckCount)
	for hash, position := range payments {
		checks.Go(func() error { return checkFinalPayment(ctx, sdk, verifier, hash, position, mayBePruned) })
	}
	require.NoError(c.t, checks.Wait(), name)
}

func checkFinalPayment(ctx context.Context, sdk *client.Client, verifier *client.Verifier, hash common.Hash, position client.Position, mayBePruned bool) error {
	var receipt *struct{ BlockNumber, TransactionIndex hexutil.Uint64 }
	err := sdk.Call(ctx, &receipt, "eth_getTransactionReceipt", hash)
	switch prunedText := fmt.Sprintf("matches a payment in block %d at index %d,", position.BlockNumber, position.TransactionIndex); {
	case err != nil && mayBePruned && strings.Contains(err.Error(), prunedText):
		return nil
	case err != nil:
		return fmt.Errorf("the receipt at %+v: %w", position, err)
	case receipt == nil || uint64(receipt.BlockNumber) != position.BlockNumber || uint64(receipt.TransactionIndex) != position.TransactionIndex:
		return fmt.Errorf("the receipt is %+v, expected one at %+v", receipt, position)
	}
	// A gateway may have the receipt in its cache, and the block may be pruned since.
	if _, _, err := sdk.ProvePayment(ctx, verifier, hash); err != nil && (!mayBePruned || !strings.Contains(err.Error(), "pruned")) {
		return fmt.Errorf("the proof at %+v: %w", position, err)
	}
	return nil
}
