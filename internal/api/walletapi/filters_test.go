package walletapi

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/network/socket"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveserver"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// testCursors is the table of one producer.
type testCursors struct {
	table atomic.Pointer[archiveserver.FilterCursorTable]
	// failure makes calls fail if it is set. They then still merge if isAnswerLost is set.
	failure      atomic.Pointer[error]
	isAnswerLost atomic.Bool
	// beforeMerge is called with each offer, if it is set.
	beforeMerge atomic.Pointer[func(chainview.FilterCursor)]
}

func (c *testCursors) MergeFilterCursor(
	_ context.Context, key chainview.FilterKey, cursor chainview.FilterCursor,
) (chainview.FilterCursor, error) {
	if hook := c.beforeMerge.Load(); hook != nil {
		(*hook)(cursor)
	}
	if failure := c.failure.Load(); failure != nil {
		return chainview.FilterCursor{}, *failure
	}
	held, err := c.table.Load().Merge(archiveapi.FilterCursorOffer{Key: key, Cursor: cursor})
	if cursor.PreviousBlock > 0 && c.isAnswerLost.Load() {
		return chainview.FilterCursor{}, chainview.ErrUnavailable
	}
	return held, err
}

func openCursorTable(t *testing.T) *archiveserver.FilterCursorTable {
	table, err := archiveserver.OpenFilterCursorTable(filepath.Join(t.TempDir(), "filters"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, table.Close()) })
	return table
}

// filterTest has two API servers on one chain.
type filterTest struct {
	*testNode
	cursors   testCursors
	addresses [2]string
}

func startFilterTest(t *testing.T, version chain.ProtocolVersion) *filterTest {
	f := &filterTest{testNode: startNodeOfVersion(t, version)}
	f.cursors.table.Store(openCursorTable(t))
	for index := range f.addresses {
		server := jsonrpc.NewServer(jsonrpc.Options{})
		Register(server, f.testNode, Options{FilterCursors: &f.cursors})
		f.addresses[index] = serveOnLoopback(t, server)
	}
	return f
}

func serveOnLoopback(t *testing.T, server *jsonrpc.Server) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(socket.Listener{Listener: listener}) }()
	t.Cleanup(func() { require.NoError(t, server.Shutdown(context.Background())) })
	return listener.Addr().String()
}

// connect returns a new client, whose first call has the ID 1. With a start, it is a load balancer that retries.
func (f *filterTest) connect(serverIndex int, start string) *rpc.Client {
	header := http.Header{}
	if start != "" {
		header = http.Header{"Zanzibar-Failover": {"stale"}, "X-Request-Start": {"t=" + start}}
	}
	client, err := rpc.DialOptions(f.t.Context(), "http://"+f.addresses[serverIndex], rpc.WithHeaders(header))
	require.NoError(f.t, err)
	f.t.Cleanup(client.Close)
	return client
}

func (f *filterTest) install(filter map[string]any) string {
	return callMethod(f.t, f.connect(0, ""), "eth_newFilter", filter).Str
}

// addBlocks adds blocks with one log each.
func (f *filterTest) addBlocks(count int) {
	for range count {
		f.addEvents(firstEmitter, 1)
		f.branch.Seal()
	}
	f.publish()
}

func (f *filterTest) requirePoll(client *rpc.Client, id string, expectedBlocks ...uint64) {
	f.t.Helper()
	var logs []types.Log
	require.NoError(f.t, json.Unmarshal([]byte(callMethod(f.t, client, methodGetFilterChanges, id).Raw), &logs))
	var blocks []uint64
	for _, log := range logs {
		blocks = append(blocks, log.BlockNumber)
	}
	require.Equal(f.t, expectedBlocks, blocks)
}

func TestFilterDeliversEachLogOnceOnAnyNode(t *testing.T) {
	chainfixture.RunFromVersion2(t, checkFilterDeliversEachLogOnceOnAnyNode)
}

func checkFilterDeliversEachLogOnceOnAnyNode(t *testing.T, version chain.ProtocolVersion) {
	f := startFilterTest(t, version)
	f.addBlocks(2)
	id := f.install(map[string]any{"address": firstEmitter})
	other := f.install(map[string]any{"address": secondEmitter})
	bounded := f.install(map[string]any{"fromBlock": "0x2", "toBlock": "0x3"})
	f.requirePoll(f.connect(1, ""), id)
	f.addBlocks(2)
	f.requirePoll(f.connect(0, ""), id, 3, 4)
	f.requirePoll(f.connect(1, ""), id)
	f.addBlocks(1)
	f.requirePoll(f.connect(1, ""), id, 5)
	f.requirePoll(f.connect(1, ""), other)
	f.requirePoll(f.connect(1, ""), bounded, 2, 3)
	f.requirePoll(f.connect(0, ""), bounded)
	require.Len(t, callMethod(t, f.connect(1, ""), "eth_getFilterLogs", bounded).Array(), 2)

	require.True(t, callMethod(t, f.connect(1, ""), "eth_uninstallFilter", id).Bool())
	for _, absent := range []string{id, "0x1", "0x01", other[:len(other)-2]} {
		require.False(t, callMethod(t, f.connect(0, ""), "eth_uninstallFilter", absent).Bool())
		requireError(t, f.connect(0, "").Call(nil, methodGetFilterChanges, absent), jsonrpc.CodeInvalidInput, "filter not found")
	}
	// A filter whose cursor is lost must not start again.
	f.cursors.table.Store(openCursorTable(t))
	requireError(t, f.connect(0, "").Call(nil, methodGetFilterChanges, other), jsonrpc.CodeInvalidInput, "filter not found")
}

func TestFilterLosesNoLogToAFailure(t *testing.T) {
	chainfixture.RunFromVersion2(t, checkFilterLosesNoLogToAFailure)
}

func checkFilterLosesNoLogToAFailure(t *testing.T, version chain.ProtocolVersion) {
	f := startFilterTest(t, version)
	f.cursors.failure.Store(&chainview.ErrNoFilterCursors)
	requireError(t, f.connect(0, "").Call(nil, "eth_newFilter", struct{}{}), jsonrpc.CodeMethodNotFound, "does not exist")
	f.cursors.failure.Store(&chainview.ErrUnavailable)
	id := f.install(map[string]any{})
	f.addBlocks(1)
	requireError(t, f.connect(0, "").Call(nil, methodGetFilterChanges, id), jsonrpc.CodeUnavailable, "unavailable")
	f.cursors.failure.Store(nil)
	f.requirePoll(f.connect(0, "1000.001"), id, 1)

	f.addBlocks(1)
	f.requirePoll(f.connect(1, "1000.001"), id, 1)
	f.requirePoll(f.connect(1, "1000.002"), id, 2)
}

func TestPollWhoseCursorIsNotStoredDeliversItsLogsOnce(t *testing.T) {
	chainfixture.RunFromVersion2(t, checkPollWhoseCursorIsNotStoredDeliversItsLogsOnce)
}

func checkPollWhoseCursorIsNotStoredDeliversItsLogsOnce(t *testing.T, version chain.ProtocolVersion) {
	for _, isStored := range []bool{false, true} {
		f := startFilterTest(t, version)
		id := f.install(map[string]any{})
		f.addBlocks(1)
		f.cursors.isAnswerLost.Store(isStored)
		f.cursors.beforeMerge.Store(new(func(offer chainview.FilterCursor) {
			if !isStored && offer.PreviousBlock > 0 {
				f.cursors.failure.Store(&chainview.ErrUnavailable)
			}
		}))
		// The balancer's retries of this request fail too.
		require.Error(t, f.connect(0, "1000.001").Call(nil, methodGetFilterChanges, id))
		f.cursors.beforeMerge.Store(nil)
		f.cursors.failure.Store(nil)
		f.cursors.isAnswerLost.Store(false)
		f.requirePoll(f.connect(1, "1004.001"), id, 1)
		f.requirePoll(f.connect(1, "1008.001"), id)
	}
}

func TestLightGatewayWithoutAQuorumForwardsNoPoll(t *testing.T) {
	chainfixture.RunFromVersion2(t, checkLightGatewayWithoutAQuorumForwardsNoPoll)
}

func checkLightGatewayWithoutAQuorumForwardsNoPoll(t *testing.T, version chain.ProtocolVersion) {
	f := startFilterTest(t, version)
	id := f.install(map[string]any{})
	f.addBlocks(1)
	var lightCursors testCursors
	lightCursors.table.Store(f.cursors.table.Load())
	lightCursors.failure.Store(&chainview.ErrUnavailable)
	server := jsonrpc.NewServer(jsonrpc.Options{})
	server.Handle(methodGetFilterChanges, access.RuleAddress, withQuorumCheck(&lightCursors, func(*jsonrpc.Call) ([]byte, error) {
		return emptyList, nil
	}))
	f.addresses[1] = serveOnLoopback(t, server)
	requireError(t, f.connect(1, "").Call(nil, methodGetFilterChanges, id), jsonrpc.CodeUnavailable, "unavailable")
	lightCursors.failure.Store(nil)
	f.requirePoll(f.connect(1, ""), id)
}

func TestConcurrentPollsOfALightGatewayShareOneQuorumCheck(t *testing.T) {
	const pollCount = 8
	f := startFilterTest(t, chain.ProtocolVersion2)
	id := f.install(map[string]any{})
	var activeCount atomic.Int64
	f.cursors.beforeMerge.Store(new(func(chainview.FilterCursor) {
		defer activeCount.Add(-1)
		assert.EqualValues(t, 1, activeCount.Add(1), "checks in progress")
		time.Sleep(50 * time.Millisecond)
	}))
	server := jsonrpc.NewServer(jsonrpc.Options{})
	server.Handle(methodGetFilterChanges, access.RuleAddress, withQuorumCheck(&f.cursors, func(*jsonrpc.Call) ([]byte, error) {
		return emptyList, nil
	}))
	f.addresses[1] = serveOnLoopback(t, server)
	var polls sync.WaitGroup
	for range pollCount {
		client := f.connect(1, "")
		polls.Go(func() { assert.NoError(t, client.Call(nil, methodGetFilterChanges, id)) })
	}
	polls.Wait()
}

func TestKnownIssueLostConfirmationRepeatsLogs(t *testing.T) {
	f := startFilterTest(t, chain.ProtocolVersion2)
	id := f.install(map[string]any{})
	f.addBlocks(1)
	var cutCursors testCursors
	cutCursors.table.Store(f.cursors.table.Load())
	cutCursors.beforeMerge.Store(new(func(offer chainview.FilterCursor) {
		if offer.ConfirmedBlock > 0 {
			cutCursors.failure.Store(&chainview.ErrUnavailable)
		}
	}))
	server := jsonrpc.NewServer(jsonrpc.Options{})
	Register(server, f.testNode, Options{FilterCursors: &cutCursors})
	f.addresses[0] = serveOnLoopback(t, server)
	f.requirePoll(f.connect(0, ""), id, 1)
	repeated := callMethod(t, f.connect(1, ""), methodGetFilterChanges, id).Array()
	knownbug.ExpectFailure(t, "client-124", func() error {
		if len(repeated) > 0 {
			return fmt.Errorf("the next poll has repeated %d logs", len(repeated))
		}
		return nil
	})
}

// ethers never repeats eth_newFilter, and reports no error of it.
func TestKnownIssueStaleGatewayInstallsNoFilter(t *testing.T) {
	chainfixture.RunFromVersion2(t, checkKnownIssueStaleGatewayInstallsNoFilter)
}

func checkKnownIssueStaleGatewayInstallsNoFilter(t *testing.T, version chain.ProtocolVersion) {
	f := startFilterTest(t, version)
	f.SetFreshness(chainview.Freshness{})
	knownbug.ExpectFailure(t, "client-120", func() error { return f.connect(0, "").Call(nil, "eth_newFilter", struct{}{}) })
}

// A node that was paused finds that its client has timed out, before or after it has advanced the cursor.
func TestAbandonedPollLosesNoLog(t *testing.T) {
	chainfixture.RunFromVersion2(t, checkAbandonedPollLosesNoLog)
}

func checkAbandonedPollLosesNoLog(t *testing.T, version chain.ProtocolVersion) {
	for _, hasAdvanced := range []bool{false, true} {
		f := startFilterTest(t, version)
		id := f.install(map[string]any{})
		f.addBlocks(1)
		connection, err := net.Dial("tcp", f.addresses[1])
		require.NoError(t, err)
		defer connection.Close()
		f.cursors.beforeMerge.Store(new(func(offer chainview.FilterCursor) {
			if hasAdvanced == (offer.NextBlock > 0) {
				// On loopback, the end of the stream has arrived when this returns.
				_ = connection.(*net.TCPConn).CloseWrite()
			}
		}))
		body := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":[%q]}`, methodGetFilterChanges, id)
		_, err = fmt.Fprintf(connection, "POST / HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		require.NoError(t, err)
		_, err = connection.Read(make([]byte, 1))
		require.NoError(t, err)
		f.requirePoll(f.connect(0, ""), id, 1)
		f.requirePoll(f.connect(1, ""), id)
	}
}

func TestFilterThatIsFarBehindAdvancesInSteps(t *testing.T) {
	chainfixture.RunFromVersion2(t, checkFilterThatIsFarBehindAdvancesInSteps)
}

func checkFilterThatIsFarBehindAdvancesInSteps(t *testing.T, version chain.ProtocolVersion) {
	f := startFilterTest(t, version)
	id := f.install(map[string]any{})
	f.addBlocks(1)
	f.branch.SealUntil(maxScannedBlockCount + 2)
	f.addBlocks(1)
	f.requirePoll(f.connect(0, ""), id, 1)
	f.requirePoll(f.connect(1, ""), id, f.branch.Head().Block)
}
