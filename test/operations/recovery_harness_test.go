package operations

import (
	"encoding/json"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
)

const (
	evidenceDirectory = "evidence"
	// recoveryInterval keeps the notice of a key change short, and still leaves time for preconfirmations.
	recoveryInterval = "block_interval_milliseconds = 500"
	fullGuarantee    = "Guarantee: every preconfirmation is kept."
	survivor         = "producer-2"
)

// lostProducers are those that the tests with a survivor lose.
var lostProducers = []string{"producer-0", "producer-1"}

func formatStepCommand(step, name string, flags ...string) []string {
	return append([]string{"recover", step, "--config", getConfigurationPath(name), evidenceDirectory}, flags...)
}

func formatPlanCommand(lost []string, flags ...string) []string {
	command := []string{"recover", "plan", evidenceDirectory, "--changes", "changes.json", "--lost",
		strings.Join(lost, ",")}
	return append(command, flags...)
}

func (c *cluster) collectNodes(names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.runCommand(formatStepCommand("collect", name)...)
	}
}

// fenceNodes stops and fences the producers and the brokers, without those in absent.
func (c *cluster) fenceNodes(lost []string, absent ...string) {
	c.t.Helper()
	for _, name := range slices.Concat(c.producers, brokers) {
		if slices.Contains(absent, name) {
			continue
		}
		if c.processes[name] != nil {
			c.stopNode(name)
		}
		c.runCommand(formatStepCommand("fence", name, "--lost", strings.Join(lost, ","))...)
	}
}

// applyPlan applies the plan to the stopped producers and brokers, and then starts every stopped node.
func (c *cluster) applyPlan() {
	c.t.Helper()
	for _, name := range slices.Concat(c.producers, brokers) {
		if c.processes[name] == nil {
			c.runCommand(formatStepCommand("apply", name)...)
		}
	}
	c.startStoppedNodes()
}

func (c *cluster) startStoppedNodes() {
	for _, name := range slices.Concat(c.producers, brokers, gateways) {
		if c.processes[name] == nil {
			c.startNode(name)
		}
	}
}

// recoverChain runs the whole procedure, and returns the output of the plan.
func (c *cluster) recoverChain(lost []string, planFlags ...string) string {
	c.t.Helper()
	c.collectNodes(slices.Concat(gateways, brokers, c.producers)...)
	c.fenceNodes(lost)
	output := c.runCommand(formatPlanCommand(lost, planFlags...)...)
	c.applyPlan()
	return output
}

func (c *cluster) publishChanges() {
	c.writeFile("changes.json", c.runCommand("change", "list", "--json", "--dir", "cluster"))
}

// losePower kills every node, and deletes the disks of lost.
func (c *cluster) losePower(lost ...string) {
	for name := range c.processes {
		_ = c.processes[name].Process.Kill() // killNode waits for it.
	}
	for name := range c.processes {
		c.killNode(name)
	}
	for _, name := range lost {
		c.destroyMachine(name)
	}
}

// observedPayment is what a client was told about one payment.
type observedPayment struct {
	hash     common.Hash
	position client.Position
	// preconfirmationPath holds its proof, and blockHash is empty unless the client has seen it final.
	preconfirmationPath, blockHash string
}

// observer pays through gateway-0, and checks a recovered chain against what it was told.
type observer struct {
	*payer
	payments []observedPayment
}

func (c *cluster) newObserver() *observer { return &observer{payer: c.newPayer()} }

func (c *cluster) writeProof(path string, proof any) {
	encoded, err := json.Marshal(proof)
	require.NoError(c.t, err)
	c.writeFile(path, string(encoded))
}

// payUntilPreconfirmed pays until a payment gets a preconfirmation, and returns that one.
func (o *observer) payUntilPreconfirmed() *observedPayment {
	o.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; {
		require.True(o.t, time.Now().Before(deadline), "a payment must be preconfirmed")
		receipt, err := o.wallet.Pay(o.t.Context(), client.Transfer{To: common.Address{1}, Value: big.NewInt(1)})
		require.NoError(o.t, err)
		if receipt.Confirmation != client.StatusPreconfirmed {
			continue
		}
		proof, err := o.client.GetPreconfirmation(o.t.Context(), receipt.Hash)
		require.NoError(o.t, err)
		path := fmt.Sprintf("preconfirmation-%s.json", receipt.Hash)
		o.writeProof(path, proof)
		o.payments = append(o.payments,
			observedPayment{hash: receipt.Hash, position: receipt.Position, preconfirmationPath: path})
		return &o.payments[len(o.payments)-1]
	}
}

// payUntilFinal makes preconfirmed payments in blockCount blocks, and waits until each is final.
func (o *observer) payUntilFinal(blockCount int) {
	o.t.Helper()
	for range blockCount {
		payment := o.payUntilPreconfirmed()
		status, err := o.client.WaitForFinal(o.t.Context(), payment.hash)
		require.NoError(o.t, err)
		payment.position = status.Position
		payment.blockHash = o.getBlockHash("gateway-0", "", status.BlockNumber)
	}
}

// requireOutcome waits for the recovered cluster, and checks it against the output of its plan: a payment keeps its
// position, its block hash and its proofs if the plan says so, and otherwise its preconfirmation is publicly void.
func (o *observer) requireOutcome(planOutput string) {
	o.t.Helper()
	o.t.Log(planOutput)
	keptBlock, voidHeight := o.parsePlan(planOutput, `Blocks gained: \d+, up to block (\d+)`), o.parsePlan(planOutput,
		`Void marks: blocks \d+ to (\d+)`)
	for _, name := range slices.Concat(o.producers, gateways[:1]) {
		o.waitUntilReady(name)
	}
	o.waitForFinalBlocks(producers[0], 2)
	o.waitUntilFinal(max(voidHeight, o.getFinalHeight(producers[0])))
	verify := []string{"verify", "--dir", "cluster", "--url", o.getRPCURL("gateway-0"), "--changes", "changes.json"}
	for _, payment := range o.payments {
		outcome := o.runCommand(append(verify, "--outcome", payment.preconfirmationPath)...)
		if !strings.Contains(planOutput, fullGuarantee) && payment.position.BlockNumber > keptBlock {
			require.Regexp(o.t, "outcome: (honored|void)", outcome)
			continue
		}
		require.Contains(o.t, outcome, "outcome: honored")
		for _, name := range slices.Concat(o.producers, gateways[:1]) {
			o.requireFinalPayments(name, map[common.Hash]client.Position{payment.hash: payment.position}, false)
			if payment.blockHash != "" {
				require.Equal(o.t, payment.blockHash, o.getBlockHash(name, "", payment.position.BlockNumber), name)
			}
		}
		proof, err := o.client.GetPaymentProof(o.t.Context(), payment.hash)
		require.NoError(o.t, err)
		require.NotNil(o.t, proof.Finality)
		o.writeProof("finality.json", proof)
		o.runCommand(append(verify, "finality.json")...)
	}
	o.newObserver().payUntilFinal(1)
}

// requireFinalBlocksKept fails unless the plan keeps every block that the observer has seen final.
func (o *observer) requireFinalBlocksKept(planOutput string) {
	o.t.Helper()
	keptBlock := o.parsePlan(planOutput, `Blocks gained: \d+, up to block (\d+)`)
	for _, payment := range o.payments {
		require.False(o.t, payment.blockHash != "" && payment.position.BlockNumber > keptBlock, planOutput)
	}
}

func (c *cluster) parsePlan(planOutput, pattern string) uint64 {
	match := regexp.MustCompile(pattern).FindStringSubmatch(planOutput)
	require.NotNil(c.t, match, planOutput)
	value, err := strconv.ParseUint(match[1], 10, 64)
	require.NoError(c.t, err)
	return value
}

// auditProducers replays the history of each producer from the genesis.
func (c *cluster) auditProducers() {
	c.t.Helper()
	for _, name := range c.producers {
		require.Eventually(c.t, func() bool { return c.getMetric(name, "zanzibar_producer_missing_blocks") == 0 },
			waitTimeout, pollPeriod, "%s must copy the history", name)
		c.runCommand("verify", "--dir", "cluster", "--url", c.getRPCURL(name), "--changes", "changes.json")
	}
}
