// Package durability mixes the features that move or delete history with kills, partitions and full disks, on real
// processes under load. It requires that every payment which a client saw as final stays so on every node.
package durability

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

const (
	// blockInterval lets a short run pass the sizes at which a producer writes its index, prunes entries and takes snapshots.
	blockInterval = 200 * time.Millisecond
	volumeSize    = "256m"
	waitTimeout   = time.Minute
	pollInterval  = 50 * time.Millisecond
	// callTimeout ends a call to a node that is paused.
	callTimeout = 5 * time.Second
)

var (
	producers = []string{"producer-0", "producer-1", "producer-2"}
	brokers   = []string{"broker-0", "broker-1", "broker-2"}
	gateways  = []string{"gateway-0", "gateway-1"}
	// servingNodes have the wallet API.
	servingNodes = slices.Concat(gateways, producers)
)

// cluster is a devnet in which each producer has a small file system of its own.
type cluster struct {
	*devnettest.Devnet
	t *testing.T
	// retentionBlocks is the age from which a payment may be pruned, or 0.
	retentionBlocks uint64
	connections     map[string]*rpc.Client
	httpClient      *http.Client
}

// startCluster needs a mount namespace of its own. arguments are added to those of "devnet up".
func startCluster(t *testing.T, retentionBlocks uint64, arguments ...string) *cluster {
	root := t.TempDir()
	directory, topologyPath := filepath.Join(root, "devnet"), filepath.Join(root, "topology.toml")
	topology := fmt.Sprintf("[genesis]\nchain_id = 7702\nblock_interval_milliseconds = %d\n", blockInterval.Milliseconds())
	for index, name := range slices.Concat(producers, brokers, gateways) {
		role, _, _ := strings.Cut(name, "-")
		topology += fmt.Sprintf("[[%s]]\nhost = '127.0.0.%d'\n", role, index+1)
	}
	require.NoError(t, os.WriteFile(topologyPath, []byte(topology), diskio.FileMode))
	// "devnet up" has no flag for the interval, so it resumes this chain, and writes its own addresses into the bundles.
	runProgram(t, devnettest.BuildExecutable(t), "devnet", "bundles", "--topology", topologyPath, "--dir", directory, "--wallets", fmt.Sprint(walletCount))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "settings.json"), fmt.Appendf(nil, `{"wallets": %d, "brokers": %d}`, walletCount, len(brokers)), diskio.FileMode))
	for _, name := range producers {
		bundle, copied := filepath.Join(directory, "nodes", name), filepath.Join(root, name)
		require.NoError(t, errors.Join(os.Rename(bundle, copied), os.Mkdir(bundle, diskio.DirectoryMode)))
		require.NoError(t, syscall.Mount("tmpfs", bundle, "tmpfs", 0, "size="+volumeSize))
		t.Cleanup(func() { require.NoError(t, syscall.Unmount(bundle, syscall.MNT_DETACH)) })
		runProgram(t, "cp", "-a", copied+"/.", bundle)
	}

	c := &cluster{
		Devnet: devnettest.Start(
			t,
			devnettest.Options{
				Directory:     directory,
				WalletCount:   walletCount,
				BrokerCount:   len(brokers),
				GatewayCount:  len(gateways),
				HasLinkFaults: true,
				Arguments:     arguments,
			},
		),
		t:               t,
		retentionBlocks: retentionBlocks,
		connections:     map[string]*rpc.Client{},
		httpClient: &http.Client{
			Timeout:   callTimeout,
			Transport: &http.Transport{MaxIdleConnsPerHost: walletCount},
		},
	}
	for _, name := range servingNodes {
		connection, err := rpc.DialOptions(t.Context(), c.GetNode(name).RPCURL, rpc.WithHTTPClient(c.httpClient))
		require.NoError(t, err)
		c.connections[name] = connection
	}
	c.setField(gateways[0], "store_state", true)
	for _, name := range producers {
		c.setField(name, "retention_blocks", retentionBlocks)
	}
	c.Fault("stop", "producers,gateways")
	c.Fault("start", "producers,gateways")
	c.waitUntilHealthy()
	return c
}

func runProgram(t *testing.T, program string, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput()
	require.NoError(t, err, "%v: %s", arguments, output)
	return string(output)
}

func (c *cluster) runCommand(arguments ...string) string {
	c.t.Helper()
	return runProgram(c.t, c.Executable, arguments...)
}

// setField sets a top-level field of a node's configuration, for its next start.
func (c *cluster) setField(name, field string, value any) {
	path := c.GetNode(name).ConfigFile
	contents, err := os.ReadFile(path)
	require.NoError(c.t, err)
	contents = regexp.MustCompile(`(?m)^`+field+` = .*\n`).ReplaceAll(contents, nil)
	require.NoError(c.t, os.WriteFile(path, append(fmt.Appendf(nil, "%s = %v\n", field, value), contents...), diskio.FileMode))
}

// waitUntil fails the test with the last error of check unless that returns nil within waitTimeout.
func (c *cluster) waitUntil(description string, check func() error) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		require.True(c.t, time.Now().Before(deadline), "waited %s until %s: %v", waitTimeout, description, err)
	}
}

// fetchMonitoringPage returns the body, and an error unless the status is 200.
func (c *cluster) fetchMonitoringPage(name, path string) (string, error) {
	node := c.GetNode(name)
	response, err := c.httpClient.Get(node.GetMonitoringURL(path))
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, body)
	}
	return string(body), err
}

func (c *cluster) checkReady(name string) error {
	_, err := c.fetchMonitoringPage(name, "/readyz")
	return err
}

// waitUntilHealthy waits until every node is ready, and wait_for_history of deploy/functions.sh would return for each producer.
func (c *cluster) waitUntilHealthy() {
	c.t.Helper()
	for _, name := range slices.Concat(producers, brokers, gateways) {
		c.waitUntil(name+" is ready", func() error { return c.checkReady(name) })
	}
	for _, name := range producers {
		c.waitUntil(name+" has its history", func() error {
			metrics, err := c.fetchMonitoringPage(name, "/metrics")
			if line := regexp.MustCompile(`(?m)^zanzibar_producer_missing_blocks .*`).FindString(metrics); err == nil && !strings.HasSuffix(line, " 0") {
				err = errors.New(line)
			}
			return err
		})
	}
}

type heights struct{ SealedHeight, FinalHeight hexutil.Uint64 }

func (c *cluster) fetchHeights(ctx context.Context, name string) (current heights, _ error) {
	return current, c.connections[name].CallContext(ctx, &current, "zanzibar_getStatus")
}

// waitForHeights returns the first heights of a node that meet condition.
func (c *cluster) waitForHeights(name, description string, condition func(heights) bool) (current heights) {
	c.t.Helper()
	c.waitUntil(name+" "+description, func() (err error) {
		if current, err = c.fetchHeights(c.t.Context(), name); err == nil && !condition(current) {
			err = fmt.Errorf("it has %+v", current)
		}
		return err
	})
	return current
}

func (c *cluster) getFinalHeight(name string) uint64 {
	return uint64(c.waitForHeights(name, "answers", func(heights) bool { return true }).FinalHeight)
}

func (c *cluster) waitForFinalBlocks(blockCount uint64) {
	height := c.getFinalHeight(gateways[1]) + blockCount
	c.waitForHeights(gateways[1], fmt.Sprint("is at block ", height), func(current heights) bool { return uint64(current.FinalHeight) >= height })
}

func (c *cluster) getFillerPath(name string) string {
	return filepath.Join(filepath.Dir(c.GetNode(name).DataDirectory), "filler")
}

// fillDisk takes all free space of a producer's own file system.
func (c *cluster) fillDisk(name string) {
	file, err := os.Create(c.getFillerPath(name))
	require.NoError(c.t, err)
	defer file.Close()
	for chunk := make([]byte, diskio.BulkChunkBytes); err == nil; {
		_, err = file.Write(chunk)
	}
	require.ErrorIs(c.t, err, syscall.ENOSPC)
}

func (c *cluster) freeDisk(name string) { require.NoError(c.t, os.Remove(c.getFillerPath(name))) }

func (c *cluster) hasExited(name string) bool { return c.GetNode(name).State == devnet.StateStopped }
