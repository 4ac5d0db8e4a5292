package compatibility

import (
	"context"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

var recordedRelease = flag.String("record", "", "write testdata/`VERSION`.tar.gz with the program that ZANZIBAR_TEST_EXECUTABLE names")

// TestRecordFixture stores a chain with payments of each type, void marks, key changes, a restored producer, a clean
// stop and a crash.
func TestRecordFixture(t *testing.T) {
	if *recordedRelease == "" {
		t.Skip("-record is not set")
	}
	cluster := devnettest.Start(t, devnettest.Options{WalletCount: 10, GatewayCount: 1})
	connection := newClient(t, cluster.ListRPCURLs("gateway")...)
	stopStreams := recordStreams(t, connection)
	hashes := payMerchant(t, connection, 8)
	asset, assetHashes := createAsset(t, connection, allocation.DeriveDevnetAddress(holderWallet))
	hashes = slices.Concat(hashes, assetHashes, sendPaymentTypes(t, connection, asset))
	memoPayments := sendMemoPayments(t, cluster, connection, allocation.DeriveDevnetKey(holderWallet), asset)

	cluster.Fault("stop", "producer-1,producer-2")
	waitForHeights(t, connection, func(current heights) bool { return current.SealedHeight > current.FinalHeight+1 })
	cluster.Fault("start", "producer-1,producer-2")
	cluster.WaitUntilPreconfirming()
	replaceKeys(t, cluster, "producer-2", "broker-3")
	waitForChanges(t, connection)
	hashes = append(hashes, payMerchant(t, connection, 4)...)
	recorded := manifest{AtBackup: recordCheckpoint(t, cluster, connection, hashes), MemoPayments: memoPayments}
	recordMemoProofs(t, cluster, connection, memoPayments)
	backupPath := filepath.Join(cluster.Directory, backupName)
	runCommand(t, cluster, "backup", "--config", cluster.GetNode("producer-0").ConfigFile, backupPath)

	cluster.Fault("wipe", "producer-2")
	runCommand(t, cluster, "restore", "--config", cluster.GetNode("producer-2").ConfigFile, backupPath)
	cluster.Fault("start", "producer-2")
	cluster.WaitUntilPreconfirming()
	hashes = append(hashes, payMerchant(t, connection, 4)...)
	recorded.AtEnd = recordCheckpoint(t, cluster, connection, hashes)
	recorded.Streams = stopStreams()
	storeFixture(t, cluster, recorded, "testdata")
}

// storeFixture kills cluster, and writes its files and recorded as an archive in outputDirectory.
func storeFixture(t *testing.T, cluster *devnettest.Devnet, recorded manifest, outputDirectory string) {
	cluster.Kill()
	writeJSON(t, filepath.Join(cluster.Directory, manifestName), recorded)
	// Certificates expire, so the test issues its own. The segments are preallocated, and holes keep them small.
	command := exec.Command("bash", "-ec", `find . -name '*.segment' -exec fallocate --dig-holes {} \;
		tar --create --sparse --sort=name --owner=0 --group=0 --numeric-owner --exclude={ca,logs,'*.crt',node.key,node.toml,devnet.json,control.json} . | gzip -9`)
	command.Dir, command.Stderr = cluster.Directory, os.Stderr
	archive, err := command.Output()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(outputDirectory, *recordedRelease+".tar.gz"), archive, 0o644))
}

func writeJSON(t *testing.T, path string, value any) {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
}

// recordStreams follows both subscriptions until stop is called.
func recordStreams(t *testing.T, connection *client.Client) (stop func() map[string][]streamEvent) {
	ctx, cancel := context.WithCancel(newContext(t))
	var group sync.WaitGroup
	var sequence, payments []streamEvent
	for name, events := range map[string]*[]streamEvent{"sequence": &sequence, "payments": &payments} {
		group.Go(func() {
			for event, err := range followStream(ctx, connection, name, client.FollowOptions{FromBlock: 1}) {
				if err != nil {
					assert.ErrorIs(t, err, context.Canceled)
				} else if event.Cursor != "" && (len(*events) == 0 || (*events)[len(*events)-1].Cursor != event.Cursor) {
					*events = append(*events, streamEvent{Cursor: event.Cursor, Items: describeItems(event)})
				}
			}
		})
	}
	return func() map[string][]streamEvent {
		cancel()
		group.Wait()
		return map[string][]streamEvent{"sequence": sequence, "payments": payments}
	}
}

func recordCheckpoint(t *testing.T, cluster *devnettest.Devnet, connection *client.Client, hashes []common.Hash) checkpoint {
	ctx := newContext(t)
	// The certificates of a block are stored shortly after it is final.
	before := waitForHeights(t, connection, func(heights) bool { return true })
	height := waitForHeights(t, connection, func(current heights) bool { return current.FinalHeight > before.FinalHeight+1 }).FinalHeight - 1
	recorded := checkpoint{FinalHeight: uint64(height)}
	callMethod := func(method string, params ...any) (result json.RawMessage) {
		require.NoError(t, connection.Call(ctx, &result, method, params...))
		return result
	}
	recordCall := func(method string, params ...any) json.RawMessage {
		result := callMethod(method, params...)
		recorded.Calls = append(recorded.Calls, call{Method: method, Params: params, Result: result})
		return result
	}
	for number := range height + 1 {
		recordCall("eth_getBlockByNumber", number, true)
		recordCall("zanzibar_getRawBlock", number)
	}
	require.Contains(t, string(recordCall("zanzibar_getVoids", hexutil.Uint64(1), height)), "firstIndex")
	for index := range uint64(10) {
		recordCall("eth_getBalance", allocation.DeriveDevnetAddress(index), "latest")
		recordCall("eth_getTransactionCount", allocation.DeriveDevnetAddress(index), "latest")
	}
	recordCall("zanzibar_getConfigChanges")
	var page client.PaymentPage
	require.NoError(t, json.Unmarshal(recordCall("zanzibar_listPayments", merchant, map[string]any{"limit": 3}), &page))
	recordCall("zanzibar_listPayments", merchant, map[string]any{"cursor": page.Cursor})
	for _, hash := range hashes {
		recordCall("eth_getTransactionReceipt", hash)
		recordCall("zanzibar_getTransactionStatus", hash)
		if proof := callMethod("zanzibar_getPreconfirmation", hash); string(proof) != "null" {
			recorded.Preconfirmed = append(recorded.Preconfirmed, hash)
			writeJSON(t, filepath.Join(cluster.Directory, proofsName, hash.Hex()+".json"), proof)
		}
		writeJSON(t, filepath.Join(cluster.Directory, proofsName, hash.Hex()+"-final.json"), callMethod("zanzibar_getPaymentProof", hash))
	}
	require.NotEmpty(t, recorded.Preconfirmed)
	return recorded
}
