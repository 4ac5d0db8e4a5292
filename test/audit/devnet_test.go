package audit_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"
)

const (
	walletCount = "20000"
	// Devnets of other tests lock a range by listening on its last port. The kernel's ephemeral ports start above these.
	firstBasePort, lastBasePort = 28_000, 31_000
	portCount                   = 1000

	// A change must be recorded 10 blocks before its height. Under faults it can miss that, and is proposed again.
	changeNoticeBlocks = "14"
	maxChangeAttempts  = 8
	answerTimeout      = time.Minute
)

var producerCount = flag.Int("producers", 3, "number of producers of the audited devnet")

func readCommandOutput(ctx context.Context, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%v: %w\n%s%s", arguments, err, output, &errorOutput)
	}
	return strings.TrimSpace(string(output)), err
}

func runCommand(ctx context.Context, arguments ...string) error {
	_, err := readCommandOutput(ctx, arguments...)
	return err
}

func reserveBasePort(t *testing.T) (basePort int) {
	require.Eventually(t, func() bool {
		for basePort = firstBasePort; basePort <= lastBasePort; basePort += portCount {
			lock, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", basePort+portCount-1))
			if err != nil {
				continue
			}
			if isRangeFree(basePort) {
				t.Cleanup(func() { lock.Close() })
				return true
			}
			lock.Close()
		}
		return false
	}, 5*time.Minute, time.Second, "no port range is free")
	return basePort
}

// isRangeFree probes the ports below the lock, because a devnet that no test has started takes no lock.
func isRangeFree(basePort int) bool {
	for port := basePort; port < basePort+portCount-1; port++ {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}

type devnetCluster struct {
	ctx context.Context
	// parentDirectory also has the programs zanzibar and audit.
	parentDirectory, directory, executable string
	// urls has the JSON-RPC URL of each gateway and producer.
	urls map[string]string
}

func startDevnet(t *testing.T) *devnetCluster {
	parent, err := os.MkdirTemp("", "zanzibar-audit-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the record and the nodes' logs are in %s", parent)
		} else {
			assert.NoError(t, os.RemoveAll(parent))
		}
	})
	c := &devnetCluster{ctx: t.Context(), parentDirectory: parent, directory: filepath.Join(parent, "devnet"), executable: filepath.Join(parent, "zanzibar"), urls: map[string]string{}}
	require.NoError(t, runCommand(c.ctx, "go", "build", "-o", parent, "./cmd/audit", "../../cmd/zanzibar"))
	command := exec.Command(c.executable, "devnet", "up", "--dir", c.directory, "--wallets", walletCount,
		"--gateways", "3", "--producers", strconv.Itoa(*producerCount), "--faults", "--base-port", strconv.Itoa(reserveBasePort(t)))
	command.Stderr = t.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		assert.NoError(t, command.Process.Signal(syscall.SIGTERM))
		assert.NoError(t, command.Wait())
	})
	var description []byte
	require.Eventually(t, func() bool {
		description, err = os.ReadFile(filepath.Join(c.directory, "devnet.json"))
		return err == nil
	}, 2*time.Minute, 100*time.Millisecond, "the devnet did not become ready")
	for _, node := range gjson.GetBytes(description, "nodes").Array() {
		if url := node.Get("rpcUrl").Str; url != "" {
			c.urls[node.Get("name").Str] = url
		}
	}
	return c
}

// runZanzibar runs a command on the devnet, and returns its standard output.
func (c *devnetCluster) runZanzibar(arguments ...string) (string, error) {
	return readCommandOutput(c.ctx, append(append([]string{c.executable}, arguments...), "--dir", c.directory)...)
}

func (c *devnetCluster) requireZanzibar(t *testing.T, arguments ...string) string {
	output, err := c.runZanzibar(arguments...)
	require.NoError(t, err)
	return output
}

// changeKey replaces the signing key of node, and returns when the change is final.
func (c *devnetCluster) changeKey(node string) error {
	key, err := c.runZanzibar("change", "new-key", node)
	if err != nil {
		return err
	}
	var errs []error
	for attempt := range maxChangeAttempts {
		path := filepath.Join(c.parentDirectory, fmt.Sprintf("change-%s-%d.json", node, attempt))
		commands := [][]string{{"propose", path, "--node", node, "--public-key", key, "--notice", changeNoticeBlocks}}
		for producer := 0; producer < *producerCount; producer += 2 {
			commands = append(commands, []string{"approve", path, fmt.Sprint("producer-", producer)})
		}
		for _, arguments := range append(commands, []string{"submit", path}) {
			_, err := c.runZanzibar(append([]string{"change"}, arguments...)...)
			errs = append(errs, err)
		}
		if changes, _ := c.runZanzibar("change", "list", "--json"); strings.Contains(changes, key) {
			return nil
		}
	}
	return fmt.Errorf("no change of the key of %s became final: %w", node, errors.Join(errs...))
}

func postJSON(url string, body []byte) ([]byte, error) {
	response, err := (&http.Client{Timeout: answerTimeout}).Post(url, "application/json", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// callMethod returns the first response that does not ask for a retry.
func callMethod(t *testing.T, url, method string, parameters ...any) (response gjson.Result) {
	request, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": append([]any{}, parameters...)})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		body, err := postJSON(url, request)
		response = gjson.ParseBytes(body)
		return err == nil && !slices.Contains([]int64{-32005, -32002}, response.Get("error.code").Int())
	}, answerTimeout, 50*time.Millisecond, "%s did not answer %s", url, request)
	return response
}

var hashPattern = regexp.MustCompile("0x[0-9a-f]{64}")

type payment struct {
	hash, block, raw, sender string
}

// sendPayments returns payments of the given wallets, once all are final.
func (c *devnetCluster) sendPayments(t *testing.T, wallets ...int) []payment {
	payments := make([]payment, len(wallets))
	var group errgroup.Group
	for index, wallet := range wallets {
		group.Go(func() error {
			output, err := c.runZanzibar("send", "--from", strconv.Itoa(wallet))
			payments[index].hash = hashPattern.FindString(output)
			return err
		})
	}
	require.NoError(t, group.Wait())
	for index, p := range payments {
		receipt := callMethod(t, c.urls["gateway-0"], "eth_getTransactionReceipt", p.hash).Get("result")
		raw := callMethod(t, c.urls["gateway-0"], "eth_getRawTransactionByHash", p.hash).Get("result").Str
		require.True(t, receipt.IsObject(), "%s has no receipt", p.hash)
		payments[index] = payment{hash: p.hash, block: receipt.Get("blockNumber").Str, raw: raw, sender: receipt.Get("from").Str}
	}
	return payments
}

// listFirstPayments returns the hashes and the block of the first payments of the first block that has enough.
func (c *devnetCluster) listFirstPayments(t *testing.T) (payments []payment) {
	const paymentCount = 10
	for number := hexutil.Uint64(1); len(payments) < paymentCount; number++ {
		block := callMethod(t, c.urls["gateway-0"], "eth_getBlockByNumber", number, false).Get("result")
		require.True(t, block.IsObject(), "no block before %d has %d payments", number, paymentCount)
		payments = nil
		for _, hash := range block.Get("transactions").Array() {
			payments = append(payments, payment{hash: hash.Str, block: number.String()})
		}
	}
	return payments[:paymentCount]
}
