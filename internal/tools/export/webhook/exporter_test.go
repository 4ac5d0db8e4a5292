package webhook

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/testing/fakenode"
	"github.com/zamora-pay/zanzibar/internal/tools/export/finalchain"
)

const (
	testTimeout      = 30 * time.Second
	testPollInterval = 10 * time.Millisecond
	allFromStart     = "all_addresses = true\nfrom_block = 1"
)

var testSecrets = []string{formatSecret("a", 24), formatSecret("b", 64)}

func formatSecret(character string, byteCount int) string {
	return secretPrefix + base64.StdEncoding.EncodeToString([]byte(strings.Repeat(character, byteCount)))
}

type request struct {
	id   string
	body gjson.Result
}

// receiver checks each request against both secrets, and records it.
type receiver struct {
	// status is that of the responses. With 0, a request gets none.
	status atomic.Int64
	// selectStatus, if it is set, replaces status.
	selectStatus       func(body []byte, header http.Header) int64
	mutex              sync.Mutex
	requests, accepted []request
}

func (r *receiver) listRequests() []request {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.requests)
}

type fixture struct {
	*testing.T
	network       *chainfixture.Network
	branch        *chainfixture.Branch
	node          *fakenode.Node
	directory     string
	configuration string
	retryUnit     time.Duration
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{T: t, network: chainfixture.NewNetwork(1), directory: t.TempDir()}
	f.branch = f.network.NewBranch()
	f.node = fakenode.Start(t, f.network, fakenode.Chain{Blocks: f.branch.Blocks})
	f.writeFile("secret", strings.Join(testSecrets, "\n")+"\n")
	return f
}

func (f *fixture) writeFile(name, contents string) string {
	path := filepath.Join(f.directory, name)
	require.NoError(f, os.WriteFile(path, []byte(contents), 0o600))
	return path
}

func (f *fixture) addEndpoint(name string, status int64, settings string) *receiver {
	r := new(receiver)
	r.status.Store(status)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, posted *http.Request) {
		body, err := io.ReadAll(posted.Body)
		if err != nil {
			return
		}
		assert.Equal(f, "/hook", posted.URL.Path)
		for _, secret := range testSecrets {
			verifier, err := standardwebhooks.NewWebhook(secret)
			assert.NoError(f, err)
			assert.NoError(f, verifier.Verify(body, posted.Header))
		}
		status := r.status.Load()
		r.mutex.Lock()
		if r.selectStatus != nil {
			status = r.selectStatus(body, writer.Header())
		}
		r.requests = append(r.requests, request{posted.Header.Get("webhook-id"), gjson.ParseBytes(body)})
		if status == http.StatusOK {
			r.accepted = append(r.accepted, r.requests[len(r.requests)-1])
		}
		r.mutex.Unlock()
		if status == 0 {
			<-posted.Context().Done()
			return
		}
		writer.Header().Set("Location", "/other")
		writer.WriteHeader(int(status))
	}))
	f.Cleanup(server.Close)
	f.configuration += fmt.Sprintf("[[endpoint]]\nname = %q\nurl = \"%s/hook\"\nsecret_file = \"secret\"\n%s\n",
		name, server.URL, settings)
	return r
}

// addBlocks publishes blockCount blocks with one payment of value each.
func (f *fixture) addBlocks(blockCount int, value int64) {
	for range blockCount {
		f.branch.AddTransfers(chainfixture.Transfer{Sender: 1, Receiver: 2, Value: value})
		f.branch.Seal()
	}
	f.node.Publish(fakenode.Chain{Blocks: f.branch.Blocks})
}

func (f *fixture) newOptions() Options {
	endpoints, err := ReadEndpoints(f.writeFile("webhooks.toml", f.configuration))
	require.NoError(f, err)
	return Options{
		Endpoints: endpoints, StateDirectory: filepath.Join(f.directory, "state"),
		Source: fakenode.OpenSource(f, SourceCacheBytes, f.node), Logger: fakenode.NewLogger(f),
		retryUnit: f.retryUnit,
	}
}

func (f *fixture) startExporter() (stop func() error) {
	ctx, cancel := context.WithCancel(f.Context())
	options, result := f.newOptions(), make(chan error, 1)
	go func() { result <- Run(ctx, options) }()
	stop = sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	f.Cleanup(func() { _ = stop() })
	return stop
}

func (f *fixture) waitUntilDelivered(name string) {
	f.Helper()
	require.Eventually(f, func() bool {
		state, err := readState(filepath.Join(f.directory, "state", name+".json"), f.network.Genesis.ComputeHash())
		return err == nil && len(state.Delivered) > 0 && state.getPosition() == finalchain.GetPosition(f.branch.Head())
	}, testTimeout, testPollInterval)
}

func (f *fixture) waitForRequests(r *receiver, count int) []request {
	f.Helper()
	require.Eventually(f, func() bool { return len(r.listRequests()) >= count }, testTimeout, testPollInterval)
	return r.listRequests()
}

func listBlockNumbers(requests []request) (numbers []string) {
	for _, received := range requests {
		numbers = append(numbers, received.body.Get("data.blockNumber").Str)
	}
	return numbers
}

func TestEndpointSeesOnlyItsOwnTransfers(t *testing.T) {
	f := newFixture(t)
	formatAddress := func(wallet uint64) string { return fmt.Sprintf("%#x", allocation.DeriveDevnetAddress(wallet)) }
	hash := f.branch.AddSplit(1, 2,
		chainfixture.Transfer{Sender: 1, Receiver: 3, Value: 30, Memo: []byte("a")},
		chainfixture.Transfer{Sender: 1, Receiver: 4, Value: 40, Memo: []byte("b")}).Payments()[0].Hash
	seal := f.branch.Seal().Seal()
	f.addBlocks(0, 0)
	formatTransfer := func(index, receiver uint64, memo string) string {
		return fmt.Sprintf(`{"index":"%#x","from":%q,"to":%q,"value":"%#x","memo":"%#x"}`,
			index, formatAddress(1), formatAddress(receiver), 10*receiver, memo)
	}
	fee := fmt.Sprintf(`"fee":"%#x",`, chainfixture.SplitGas*f.network.Genesis.BaseFee)
	expectedFields := map[uint64]string{
		1: fee + `"transfers":[` + formatTransfer(0, 3, "a") + "," + formatTransfer(1, 4, "b") + "]",
		2: fee + `"transfers":[]`,
		4: `"transfers":[` + formatTransfer(1, 4, "b") + "]",
		5: "",
	}
	receivers := map[uint64]*receiver{}
	for wallet := range expectedFields {
		receivers[wallet] = f.addEndpoint(fmt.Sprint(wallet), http.StatusNoContent,
			fmt.Sprintf("addresses = [%q]\nfrom_block = 1", formatAddress(wallet)))
	}
	f.startExporter()
	for wallet, fields := range expectedFields {
		f.waitUntilDelivered(fmt.Sprint(wallet))
		requests := receivers[wallet].listRequests()
		if fields == "" {
			require.Empty(t, requests)
			continue
		}
		require.Len(t, requests, 1)
		require.JSONEq(t, fmt.Sprintf(`{"type":"payment.final","timestamp":%q,"data":{"hash":"%s","blockNumber":"0x1",
			"blockHash":"%s","transactionIndex":"0x0","from":%q,"feePayer":%q,%s}}`,
			time.Unix(int64(seal.Header.Time), 0).UTC().Format(time.RFC3339), hash, seal.BlockHash,
			formatAddress(1), formatAddress(2), fields), requests[0].body.Raw)
	}
}

func TestDeadEndpointsDelayNoOtherAndMissNothing(t *testing.T) {
	f := newFixture(t)
	f.addBlocks(3, 1)
	healthy := f.addEndpoint("healthy", http.StatusOK, allFromStart)
	failing := map[string]*receiver{}
	for name, status := range map[string]int64{"silent": 0, "error": 503, "missing": 404, "redirect": 302} {
		failing[name] = f.addEndpoint(name, status, allFromStart)
	}
	stop := f.startExporter()
	f.waitUntilDelivered("healthy")
	f.waitForRequests(failing["silent"], 1)
	f.addBlocks(2, 1)
	f.waitUntilDelivered("healthy")
	require.Len(t, failing["silent"].listRequests(), 1, "its first request has timed out before the others' delivery")
	for _, name := range []string{"error", "missing", "redirect"} {
		retries := f.waitForRequests(failing[name], 3)
		require.Equal(t, []request{retries[0], retries[0]}, retries[1:3], name)
	}
	require.NoError(t, stop())

	for _, r := range failing {
		r.status.Store(http.StatusOK)
	}
	f.startExporter()
	expected := []string{"0x1", "0x2", "0x3", "0x4", "0x5"}
	for name, r := range failing {
		f.waitUntilDelivered(name)
		require.Equal(t, expected, listBlockNumbers(slices.CompactFunc(r.listRequests(), func(a, b request) bool {
			return a.id == b.id
		})), name)
	}
	require.Equal(t, expected, listBlockNumbers(healthy.listRequests()))
}

func TestEndpointsShareReads(t *testing.T) {
	f := newFixture(t)
	f.addBlocks(1, 1)
	names := strings.Fields("a b c d e f g h")
	for _, name := range names {
		f.addEndpoint(name, http.StatusOK, allFromStart)
	}
	f.startExporter()
	var readCounts []int64
	for _, blockCount := range []int{0, 10} {
		f.addBlocks(blockCount, 1)
		for _, name := range names {
			f.waitUntilDelivered(name)
		}
		readCounts = append(readCounts, f.node.BlockReadCount.Load())
	}
	require.Less(t, readCounts[1]-readCounts[0], int64(20))
}

func TestNewEndpointBeginsAtTheNewestBlock(t *testing.T) {
	f := newFixture(t)
	f.addBlocks(3, 1)
	r := f.addEndpoint("shop", http.StatusOK, "all_addresses = true")
	stop := f.startExporter()
	f.waitUntilDelivered("shop")
	require.ErrorContains(t, Run(t.Context(), f.newOptions()), "another exporter uses the state directory")
	require.NoError(t, stop())
	f.addBlocks(2, 1)
	stop = f.startExporter()
	f.waitUntilDelivered("shop")
	require.Equal(t, []string{"0x3", "0x4", "0x5"}, listBlockNumbers(r.listRequests()))
	require.NoError(t, stop())

	options := f.newOptions()
	options.Source = fakenode.OpenSource(t, 0, fakenode.Start(t, chainfixture.NewNetwork(2), fakenode.Chain{}))
	require.ErrorContains(t, Run(t.Context(), options), "shop.json is of another chain")
	f.writeFile("state/shop.json", "{")
	require.ErrorContains(t, Run(t.Context(), f.newOptions()), "shop.json")
}

func TestPrunedHistoryStopsOnlyTheEndpointThatNeedsIt(t *testing.T) {
	f := newFixture(t)
	f.addBlocks(5, 1)
	f.node.Publish(fakenode.Chain{Blocks: f.branch.Blocks, OldestBlock: 3})
	behind := f.addEndpoint("behind", http.StatusOK, allFromStart)
	require.ErrorIs(t, Run(t.Context(), f.newOptions()), finalchain.ErrPruned)
	f.addEndpoint("current", http.StatusOK, "all_addresses = true\nfrom_block = 3")
	f.startExporter()
	f.waitUntilDelivered("current")
	require.Empty(t, behind.listRequests())
}

func TestReplacedChainIsAnnouncedAndDelivered(t *testing.T) {
	f := newFixture(t)
	f.addBlocks(6, 1)
	r := f.addEndpoint("shop", http.StatusOK, allFromStart)
	f.startExporter()
	f.waitUntilDelivered("shop")
	// The payment of block 5 executes again in block 6, and that of block 6 is lost.
	f.branch = fakenode.ForkGeneration(f.branch, 4)
	f.branch.Seal()
	f.addBlocks(1, 1)
	f.addBlocks(1, 2)
	f.waitUntilDelivered("shop")
	requests := r.listRequests()
	require.Equal(t, "chain.replaced", requests[6].body.Get("type").Str)
	require.JSONEq(t, `{"firstBlock":"0x5","lastBlock":"0x6"}`, requests[6].body.Get("data").Raw)
	require.Equal(t, []string{"0x6", "0x7"}, listBlockNumbers(requests[7:]))
	require.Equal(t, requests[4].id, requests[7].id)
	require.NotEqual(t, requests[5].id, requests[8].id)
}

func TestReplacementOfAPartlyDeliveredBlockIsAnnounced(t *testing.T) {
	f := newFixture(t)
	f.addBlocks(1, 1)
	r := f.addEndpoint("shop", 0, allFromStart)
	stop := f.startExporter()
	f.waitForRequests(r, 1)
	require.NoError(t, stop())
	f.branch = fakenode.ForkGeneration(f.branch, 0)
	f.addBlocks(1, 2)
	r.status.Store(http.StatusOK)
	f.startExporter()
	f.waitUntilDelivered("shop")
	requests := r.listRequests()
	require.Len(t, requests, 3)
	require.JSONEq(t, `{"firstBlock":"0x1","lastBlock":"0x1"}`, requests[1].body.Get("data").Raw)
}

func TestStoredPositionsAreFewAndNearEveryBlock(t *testing.T) {
	const height = 1_000_000
	var state endpointState
	for number := range uint64(height + 1) {
		state.addPosition(finalchain.Position{Number: number})
	}
	require.Zero(t, state.Delivered[0].Number)
	require.Less(t, len(state.Delivered), 64)
	for index, newer := range state.Delivered[1:] {
		require.LessOrEqual(t, newer.Number-state.Delivered[index].Number, max(1, height-newer.Number))
	}
}

func TestInvalidConfigurationIsRefused(t *testing.T) {
	f := newFixture(t)
	f.writeFile("short", formatSecret("a", 23))
	f.writeFile("empty", "\n")
	require.NoError(t, os.Chmod(f.writeFile("public", testSecrets[0]), 0o644))
	const all = "all_addresses = true"
	const valid = "[[endpoint]]\nname = 'shop'\nurl = 'https://host/?key=hidden'\nsecret_file = 'secret'\n" + all + "\n"
	for _, test := range []struct{ old, replacement, expected string }{
		{valid, "", "no table"},
		{valid, valid + valid, "two endpoints"},
		{"shop", "../shop", "name does not match"},
		{"https", "ftp", "url is invalid"},
		{"host", "ho st", "url is invalid"},
		{all, "", "either a list"},
		{all, "addresses = []", "either a list"},
		{all, all + "\naddresses = ['0x1']", "either a list"},
		{all, "address = ['0x1']", "unknown field"},
		{all, "addresses = ['0x1']", "addresses[0]"},
		{all, "addresses = ['0x" + strings.Repeat("0", 40) + "']", "addresses[0]"},
		{all, all + "\nfrom_block = 0", "from_block is 0"},
		{all, all + "\nconcurrency = 0", "concurrency is 0"},
		{"secret_file = 'secret'", "", "secret_file is missing"},
		{"'secret'", "'short'", "at least 24 bytes"},
		{"'secret'", "'empty'", "has no secret"},
		{"'secret'", "'public'", "chmod 600"},
	} {
		_, err := ReadEndpoints(f.writeFile("webhooks.toml", strings.Replace(valid, test.old, test.replacement, 1)))
		require.ErrorContains(t, err, test.expected)
		require.NotContains(t, err.Error(), "hidden")
	}
}

func TestRefusedTokenEndsTheExportBesideADeadEndpoint(t *testing.T) {
	f := newFixture(t)
	dead := f.addEndpoint("dead", 0, allFromStart)
	live := f.addEndpoint("live", http.StatusOK, allFromStart)
	f.addBlocks(1, 1)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	options, result := f.newOptions(), make(chan error, 1)
	go func() { result <- Run(ctx, options) }()
	require.Eventually(t, func() bool {
		return len(dead.listRequests()) > 0 && len(live.listRequests()) > 0
	}, testTimeout, testPollInterval)
	f.node.Intercept(func(writer http.ResponseWriter) { writer.WriteHeader(http.StatusUnauthorized) })
	require.ErrorIs(t, <-result, client.ErrUnauthorized)
	require.NoError(t, ctx.Err())
}

func TestStuckEndpointKeepsNoBlockInMemory(t *testing.T) {
	f := newFixture(t)
	dead := f.addEndpoint("dead", 0, allFromStart)
	f.addBlocks(3, 1)
	options := f.newOptions()
	blocks, err := options.Source.ReadBlocks(t.Context(), finalchain.GetPosition(f.branch.Blocks[0].SealEntry()))
	require.NoError(t, err)
	firstBlock := weak.Make(blocks[0])
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- Run(ctx, options) }()
	require.Eventually(t, func() bool { return len(dead.listRequests()) > 0 }, testTimeout, testPollInterval)

	// A failed read empties the cache.
	_, err = options.Source.ReadBlocks(t.Context(), finalchain.Position{Number: 1})
	require.ErrorAs(t, err, new(*finalchain.ReplacedError))
	require.Eventually(t, func() bool {
		runtime.GC()
		return firstBlock.Value() == nil
	}, testTimeout, testPollInterval)
	cancel()
	require.NoError(t, <-result)
}

func TestManyDeadEndpointsDelayNoLiveOne(t *testing.T) {
	const endpointCount, blockCount = 100, 5
	f := newFixture(t)
	var live []*receiver
	for index := range endpointCount / 2 {
		f.addEndpoint(fmt.Sprint("dead", index), int64(index%2*http.StatusInternalServerError), allFromStart)
		live = append(live, f.addEndpoint(fmt.Sprint("live", index), http.StatusOK, allFromStart))
	}
	stop := f.startExporter()
	for number := 1; number <= blockCount; number++ {
		f.addBlocks(1, int64(number))
		for _, r := range live {
			require.Eventually(t, func() bool { return len(r.listRequests()) == number }, testTimeout, time.Millisecond)
		}
	}
	require.NoError(t, stop())
}
