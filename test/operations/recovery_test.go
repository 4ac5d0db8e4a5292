package operations

import (
	"context"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/storage/entrystore"
	"github.com/zamora-pay/zanzibar/internal/storage/evidencefile"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// startWithLaggingSurvivor returns a running cluster whose survivor was killed after a few final blocks.
func startWithLaggingSurvivor(t *testing.T) (*cluster, *observer) {
	c := createCluster(t, recoveryInterval)
	c.startAllNodes()
	o := c.newObserver()
	_, err := o.wallet.Pay(t.Context(), client.Transfer{To: allocation.DeriveDevnetAddress(0), Value: big.NewInt(1e18)})
	require.NoError(t, err)
	o.payUntilFinal(2)
	c.publishChanges()
	c.killNode(survivor)
	return c, o
}

// payProvisionally returns the hash of a payment that only the solo chain of the survivor holds.
func (c *cluster) payProvisionally() common.Hash {
	chainID := new(big.Int).SetUint64(c.topology.Genesis.ChainID)
	payment := types.MustSignNewTx(allocation.DeriveDevnetKey(0), types.LatestSignerForChainID(chainID),
		&types.DynamicFeeTx{
			ChainID: chainID, To: &common.Address{1}, Value: big.NewInt(1), Gas: chain.ComputeGasUsed(nil, 0, 0),
			GasFeeCap: new(big.Int).SetUint64(c.topology.Genesis.BaseFee),
		})
	raw, err := payment.MarshalBinary()
	require.NoError(c.t, err)
	provisional, err := rpc.DialOptions(c.t.Context(), c.getRPCURL(survivor)+"/provisional",
		rpc.WithHTTPClient(httpClient))
	require.NoError(c.t, err)
	defer provisional.Close()
	var receipt struct{ Confirmation string }
	require.NoError(c.t, provisional.Call(&receipt, "eth_sendRawTransactionSync", hexutil.Bytes(raw)))
	require.Equal(c.t, "provisional", receipt.Confirmation)
	return payment.Hash()
}

// waitForSoloBlocks waits until a producer has sealed blockCount blocks that are not final, and returns the last.
func (c *cluster) waitForSoloBlocks(name string, blockCount uint64) uint64 {
	return c.waitForReport(name, "sealing solo", func(report *monitoring.Report) bool {
		return report.Gateway.SealedHeight >= report.Gateway.FinalHeight+blockCount
	}).Gateway.SealedHeight
}

// The power fails right after a preconfirmation. The survivor starts before the brokers, and seals a longer fork.
func TestRecoverKeepsWhatOnlyTheBrokersHold(t *testing.T) {
	c, o := startWithLaggingSurvivor(t)
	o.payUntilFinal(3)
	o.payUntilPreconfirmed()
	c.losePower("producer-1")
	oldDisk := c.getDataPath("producer-0") + ".old"

	plan := formatPlanCommand(lostProducers)
	c.collectNodes(slices.Concat(producers, brokers)...)
	c.requireRefusal("neither collected nor named as lost: gateway-0, gateway-1, gateway-2", plan...)
	c.collectNodes(gateways...)
	c.requireRefusal("producer-1 (its disk is empty", formatPlanCommand([]string{"producer-0"})...)
	c.requireRefusal("majority of the producers has its disks", formatPlanCommand([]string{"producer-1"})...)
	c.requireRefusal("majority of the producers has its disks",
		formatStepCommand("fence", "broker-0", "--lost", "producer-1")...)
	c.requireRefusal("stop producer-2 and fence it", plan...)
	c.requireRefusal("recover plan", formatStepCommand("apply", survivor)...)

	require.NoError(t, os.RemoveAll(filepath.Join(c.directory, evidenceDirectory)))
	require.NoError(t, os.Rename(c.getDataPath("producer-0"), oldDisk))
	c.startNode(survivor)
	c.waitForSoloBlocks(survivor, 10)
	abandonedPayment := c.payProvisionally()
	// A replacement that reads the log first keeps the lost blocks instead, which outrank the survivor's fork.
	for _, name := range lostProducers {
		c.startNode(name)
	}
	soloHeight := c.waitForSoloBlocks("producer-0", 10)
	c.startStoppedNodes()
	c.requireRefusal("stop producer-2 first",
		formatStepCommand("fence", survivor, "--lost", strings.Join(lostProducers, ","))...)
	c.waitForReport("gateway-0", "following the solo chain", func(report *monitoring.Report) bool {
		return report.Gateway.SealedHeight > soloHeight
	})
	c.collectNodes(gateways...)
	// Every step is repeated, and two brokers are lost too.
	lost := slices.Concat(lostProducers, brokers[:2])
	for _, name := range brokers[:2] {
		c.destroyMachine(name)
	}
	c.fenceNodes(lost)
	c.fenceNodes(lost)
	output := c.runCommand(formatPlanCommand(lost)...)
	require.Equal(t, output, c.runCommand(formatPlanCommand(lost)...))
	require.Contains(t, output, fullGuarantee)
	for _, name := range producers {
		c.interruptApply(name)
	}
	c.applyPlan()
	o.requireFinalBlocksKept(output)
	o.requireOutcome(output)
	c.auditProducers()
	require.Regexp(t, `Provisional blocks abandoned: [1-9]`, output)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	_, err := o.client.WaitForFinal(ctx, abandonedPayment)
	require.NoError(t, err, "the survivor must submit its abandoned payment again")

	c.stopNode("producer-0")
	c.requireRefusal("already in use: the producer has promised", formatStepCommand("apply", "producer-0")...)
	c.destroyMachine("producer-0")
	c.requireRefusal("runs in generation", formatStepCommand("apply", "producer-0")...)
	require.NoError(t, os.RemoveAll(c.getDataPath("producer-0")))

	// The lost disk returns. It rejoins like any old disk, and a quorum with it keeps everything.
	require.NoError(t, os.Rename(oldDisk, c.getDataPath("producer-0")))
	c.startNode("producer-0")
	c.waitUntilReady("producer-0")
	c.stopNode(survivor)
	c.newObserver().payUntilFinal(1)
	c.startNode(survivor)
	o.requireOutcome(output)
}

// interruptApply kills the step at growing delays until one run ends by itself. It then puts the disk into the state
// between the step's two renames.
func (c *cluster) interruptApply(name string) {
	for delay, isFinished := 10*time.Millisecond, false; !isFinished; delay += delay / 4 {
		require.Less(c.t, delay, waitTimeout)
		command := c.newCommand(formatStepCommand("apply", name)...)
		require.NoError(c.t, command.Start())
		timer := time.AfterFunc(delay, func() { _ = command.Process.Kill() })
		err := command.Wait()
		timer.Stop()
		isFinished = err == nil
		require.True(c.t, isFinished || command.ProcessState.ExitCode() == -1, "%s: %v", name, err)
	}
	entries := filepath.Join(c.getDataPath(name), "entries")
	require.NoError(c.t, os.Rename(entries, entries+".tmp"))
	c.runCommand(formatStepCommand("apply", name)...)
}

// The survivor has missed a change of a producer's key and of all brokers' keys, and no gateway remembers them.
// A gateway offers entries that a thief has signed with the retired key.
func TestRecoverFollowsKeyChangesThatTheSurvivorMissed(t *testing.T) {
	c, o := startWithLaggingSurvivor(t)
	thief, err := config.Load(filepath.Join(c.directory, getConfigurationPath("producer-0")))
	require.NoError(t, err)
	height := c.getFinalHeight("gateway-0") + 3*chain.MinNoticeBlockCount
	for _, name := range append([]string{"producer-0"}, brokers...) {
		c.replaceKey(name, height)
	}
	c.publishChanges()
	c.waitUntilFinal(height)
	o.payUntilFinal(3)
	o.payUntilPreconfirmed()
	c.losePower(slices.Concat(lostProducers, gateways)...)
	c.addForgedEvidence(thief)

	output := c.recoverChain(lostProducers, "--trust", "gateway-2")
	require.Contains(t, output, fullGuarantee)
	require.Regexp(t, `invalid signature or a retired key: [1-9]`, output)
	o.requireFinalBlocksKept(output)
	o.requireOutcome(output)
	c.auditProducers()
	require.Equal(t, c.readFile("changes.json"), c.runCommand("change", "list", "--json", "--dir", "cluster"))
}

// addForgedEvidence adds a file of gateway-2 in which the genesis key of thief has signed its true entries again, and
// has opened a much later epoch on each of the others.
func (c *cluster) addForgedEvidence(thief *config.Node) {
	contents, err := entrystore.Read(filepath.Join(c.getDataPath("broker-0"), "entries"), nil)
	require.NoError(c.t, err)
	retired := thief.Keyring.FindSigner(thief.Genesis.ProducerKeys[thief.ID.Index])
	newest := contents.Entries[len(contents.Entries)-1]
	directory := filepath.Join(c.directory, evidenceDirectory)
	_, err = evidencefile.Create(directory, func(writer *evidencefile.Writer) (*evidencefile.Summary, error) {
		for _, entry := range contents.Entries {
			signature := retired.Sign(chain.DomainEntry, entry.Block, entry.Hash[:])
			resigned, err := chain.DecodeEntry(slices.Concat(entry.Encoded[:len(entry.Encoded)-len(signature)],
				signature[:]))
			require.NoError(c.t, err)
			writer.AddEntry(resigned)
			if entry.Block+2 >= newest.Block {
				header := chain.NewChildHeader(entry, chain.KindOpen)
				header.Producer = uint8(thief.ID.Index)
				header.Epoch = thief.Genesis.Members().GetNextEpoch(header.Producer, newest.Epoch+1000)
				writer.AddEntry(chain.NewOpen(header, retired))
			}
		}
		return &evidencefile.Summary{GenesisHash: thief.Genesis.ComputeHash(), Source: "gateway-2"}, nil
	})
	require.NoError(c.t, err)
}

// Only the gateways' memory holds the newest blocks, and one of the lost producers is revoked before the survivor
// starts.
func TestRecoverKeepsWhatOnlyTheGatewaysHold(t *testing.T) {
	c, o := startWithLaggingSurvivor(t)
	o.payUntilFinal(8)
	preconfirmed := o.payUntilPreconfirmed()
	lost := slices.Concat(lostProducers, brokers)
	for _, name := range lost {
		c.destroyMachine(name)
	}
	c.runCommand("init", "revoke", "producer-0")
	c.startNode(survivor)
	c.waitForSoloBlocks(survivor, 2)
	c.collectNodes(gateways...)
	for _, name := range gateways {
		c.killNode(name)
	}

	output := c.recoverChain(lost)
	require.Contains(t, output, "Guarantee: none after block")
	o.requireFinalBlocksKept(output)
	o.requireOutcome(output)
	require.Contains(t,
		c.runCommand("verify", "--dir", "cluster", "--url", c.getRPCURL("gateway-0"), "--changes", "changes.json",
			"--outcome", preconfirmed.preconfirmationPath), "outcome: honored")
	c.auditProducers()
}

// No evidence connects to the survivor. gateway-0 holds the newest lost blocks and keeps running. gateway-1 and
// broker-0 hold all of them, and return only after the procedure.
func TestRecoverAcrossAGapNeedsAnAcceptedLoss(t *testing.T) {
	c, o := startWithLaggingSurvivor(t)
	o.payUntilFinal(3)
	lostPayment := o.payments[len(o.payments)-1]
	// A gateway that starts has no block before its snapshot.
	c.restartNode("gateway-0")
	o.payUntilFinal(2)
	absent := []string{"gateway-1", "broker-0"}
	for _, name := range absent {
		require.NoError(t, c.processes[name].Process.Signal(syscall.SIGSTOP))
	}
	destroyed := slices.Concat(lostProducers, brokers[1:], gateways[2:])
	for _, name := range destroyed {
		c.destroyMachine(name)
	}

	lost := slices.Concat(destroyed, absent)
	c.collectNodes("gateway-0")
	c.fenceNodes(lost, absent...)
	refusal, err := c.newCommand(formatPlanCommand(lost)...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(refusal), "evidence names entries that the recovered chain lacks")
	keptBlock := c.parsePlan(string(refusal), `--accept-loss-after (\d+)`)
	c.requireRefusal("recovered chain lacks",
		formatPlanCommand(lost, "--accept-loss-after", fmt.Sprint(keptBlock+1))...)
	output := c.runCommand(formatPlanCommand(lost, "--accept-loss-after", fmt.Sprint(keptBlock))...)
	require.Contains(t, output, fmt.Sprint("Guarantee: none after block ", keptBlock))
	require.Contains(t, output, "Certificate not honored")
	c.applyPlan()

	requireCurrentChain := func(gateway string) {
		require.Eventually(t, func() bool {
			hash, err := c.fetchBlockHash(gateway, "", lostPayment.position.BlockNumber)
			var answer struct{ Status string }
			return err == nil && hash != lostPayment.blockHash &&
				c.dialNode(gateway).Call(&answer, "zanzibar_getTransactionStatus", lostPayment.hash) == nil &&
				answer.Status == "unknown"
		}, waitTimeout, pollPeriod, "%s must forget the lost payment", gateway)
		height := lostPayment.position.BlockNumber
		require.Equal(t, c.getBlockHash(survivor, "", height), c.getBlockHash(gateway, "", height), gateway)
	}
	requireCurrentChain("gateway-0")
	o.requireOutcome(output)
	for _, name := range absent {
		require.NoError(t, c.processes[name].Process.Signal(syscall.SIGCONT))
	}
	requireCurrentChain("gateway-1")
	// The majority now needs the broker that has missed the plan.
	c.stopNode("broker-1")
	c.stopNode("broker-2")
	c.newObserver().payUntilFinal(1)
	c.auditProducers()
}

// The survivor was current, and has pruned its history. Its provisional blocks become final unchanged.
func TestRecoverKeepsTheSoloChainOfAPrunedSurvivor(t *testing.T) {
	c := createCluster(t)
	for _, name := range producers {
		c.addConfigurationLine(name, "retention_blocks = 5")
	}
	c.startAllNodes()
	c.publishChanges()
	load := c.startLoad(gateways...)
	pruned := c.getRecentPayment(survivor)
	// A block file ends at a stop, and stays until two snapshots are newer. Each backup saves one.
	c.restartNode(survivor)
	for _, path := range []string{"first.backup", "second.backup"} {
		c.waitForFinalBlocks(survivor, 3)
		c.runCommand("backup", "--config", getConfigurationPath(survivor), path)
	}
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(c.getDataPath(survivor), "archive/blocks/000000000001-*"))
		return len(paths) == 0
	}, waitTimeout, pollPeriod, "the first block file must be deleted")
	// A leader holds every quorum entry.
	c.waitUntilLeading("producer-1")
	c.waitUntilLeading(survivor)
	for _, name := range lostProducers {
		c.destroyMachine(name)
	}
	soloHeight := c.waitForSoloBlocks(survivor, 3)
	provisionalHash := c.getBlockHash(survivor, "/provisional", soloHeight)
	for _, name := range producers {
		c.writeFile(getConfigurationPath(name),
			strings.TrimPrefix(c.readFile(getConfigurationPath(name)), "retention_blocks = 5"))
	}
	c.collectNodes(gateways...)
	stop := measureStep(func() { c.fenceNodes(lostProducers) })
	output := c.runCommand(formatPlanCommand(lostProducers)...)
	start := measureStep(c.applyPlan)
	require.Contains(t, output, fullGuarantee)
	require.Contains(t, output, "Solo chain kept")
	for _, name := range producers {
		c.waitUntilReady(name)
		c.waitForFinalBlocks(name, 1)
		require.Equal(t, provisionalHash, c.getBlockHash(name, "", soloHeight), name)
		require.Eventually(t, func() bool { return c.getMetric(name, "zanzibar_producer_missing_blocks") == 0 },
			waitTimeout, pollPeriod)
	}

	// The replacements alone now hold the chain and its pruned index.
	c.stopNode(survivor)
	c.requirePrunedAnswers("producer-0", pruned)
	load.waitForConfirmations(gateways...)
	load.finishAfterFullStop(stop, start)
}

// timeSpan is the time that one step of a procedure took.
type timeSpan struct{ beganAt, endedAt time.Time }

func measureStep(step func()) timeSpan {
	beganAt := time.Now()
	step()
	return timeSpan{beganAt, time.Now()}
}

// finishAfterFullStop is finish for a run in which all producers and brokers were stopped and started again. The load
// cannot know of that, so this adds it to the history as two faults.
func (l *load) finishAfterFullStop(stop, start timeSpan) {
	l.t.Helper()
	l.waitForFinalBlocks(l.targets[0], 2)
	_ = l.signalProcess("bench", os.Interrupt) // It reports that gap.
	history, err := checker.ReadFile(filepath.Join(l.directory, "bench.history"))
	require.NoError(l.t, err)
	for _, name := range brokers {
		history.Nodes = append(history.Nodes, checker.Node{Name: name, Role: checker.RoleBroker})
	}
	addFault := func(action string, span timeSpan) {
		history.Faults = append(history.Faults, checker.Fault{
			BeganAt: span.beganAt.Sub(history.Origin), InForceAt: span.endedAt.Sub(history.Origin), Action: action,
			From: slices.Concat(producers, brokers),
		})
	}
	addFault("stop", stop)
	addFault("start", start)
	require.NoError(l.t, checker.WriteFile(filepath.Join(l.directory, "stopped.history"), history))
	l.t.Log(l.runCommand("check", "stopped.history"))
}

// deployStubs make deploy/functions.sh work on the bundles of a test, which starts and stops the nodes itself.
const deployStubs = `
ssh() { eval "${2//\/var\/lib\/zanzibar/$PWD/cluster/nodes}"; }
sudo() { if [[ $1 == -u ]]; then "${@:3}"; fi; }
/usr/local/bin/zanzibar() { "$EXECUTABLE" "$@"; }
wait_until_ready() { :; }
`

// The brokers connect to the backup, so nothing is lost. The chain also regains a key change that only the published
// list has, because the power fails before any other disk has it.
func TestRecoverAllProducersFromABackupAndTheBrokers(t *testing.T) {
	c := createCluster(t, recoveryInterval)
	c.startAllNodes()
	o := c.newObserver()
	o.payUntilFinal(2)
	c.runCommand("backup", "--config", getConfigurationPath("producer-0"), "chain.backup")
	o.payUntilFinal(3)
	height := o.payUntilPreconfirmed().position.BlockNumber + 2*chain.MinNoticeBlockCount
	publicKey := strings.TrimSpace(c.runCommand("change", "new-key", "producer-1", "--dir", "cluster"))
	c.runCommand("change", "propose", "changes.json", "--dir", "cluster", "--height", fmt.Sprint(height),
		"--node", "producer-1", "--public-key", publicKey)
	c.losePower(slices.Concat(producers, gateways)...)
	for _, name := range producers[:2] {
		c.runCommand("change", "approve", "changes.json", name, "--dir", "cluster")
	}

	var nodes string
	for _, name := range slices.Concat(producers, brokers, gateways) {
		nodes += name + " host\n"
	}
	c.writeFile("nodes.txt", nodes)
	runFunction := func(call string) (string, error) {
		return runDeployScript(t, c.directory, fmt.Sprintf("EXECUTABLE=%q%s%s", c.executable, deployStubs, call))
	}
	output, err := runFunction("collect_evidence producer-0,producer-0,broker-1")
	require.Error(t, err)
	require.Contains(t, output, "expected a list with a majority")
	// A gateway's machine cannot supply a file in the name of another node.
	writeFiles(t, c.directory, map[string]string{"cluster/nodes/gateway-0/evidence/broker-0.00.evidence": ""})
	output, err = runFunction("collect_evidence " + strings.Join(producers, ","))
	require.NoError(t, err, output)
	c.runCommand(formatStepCommand("collect", "producer-0", "--backup", "chain.backup")...)
	planOutput := c.runCommand(formatPlanCommand(producers)...)
	require.Contains(t, planOutput, fullGuarantee)
	require.Contains(t, planOutput, "Change recorded again")

	output, err = runFunction("apply_plan")
	require.Error(t, err)
	require.Contains(t, output, `run "zanzibar restore" on this producer first`)
	for _, name := range producers {
		c.runCommand("restore", "--config", getConfigurationPath(name), "chain.backup")
	}
	output, err = runFunction("apply_plan")
	require.NoError(t, err, output)
	c.startStoppedNodes()
	o.requireFinalBlocksKept(planOutput)
	o.requireOutcome(planOutput)

	// Both remaining producers are needed once the new key applies.
	c.waitUntilFinal(height)
	c.auditProducers()
	require.Equal(t, c.readFile("changes.json"), c.runCommand("change", "list", "--json", "--dir", "cluster"))
	c.stopNode("producer-0")
	c.newObserver().payUntilFinal(1)
}
