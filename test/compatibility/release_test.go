package compatibility

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/network/clusterca"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// volatileFields describe the answering node or the encoding of a cursor, not the chain.
var volatileFields = []string{"cursor", "finalHeight", "finalTimestamp", "hasQuorum"}

func TestChainOfEachReleaseOpensWhole(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			cluster, recorded := startFixture(t, path)
			gateway := newClient(t, cluster.ListRPCURLs("gateway")...)
			checkAnswers(t, cluster, recorded.AtEnd)
			checkVersionsAreRaised(t, cluster)
			checkMemos(t, cluster, recorded.MemoPayments, false)
			checkReleasedMemoProofs(t, cluster, recorded.MemoPayments)
			proofPaths, err := filepath.Glob(filepath.Join(cluster.Directory, proofsName, "*.json"))
			require.NoError(t, err)
			require.GreaterOrEqual(t, len(proofPaths), len(recorded.AtEnd.Preconfirmed))
			for _, proofPath := range proofPaths {
				runCommand(t, cluster, "verify", proofPath, "--genesis", cluster.ReadManifest().GenesisFile)
			}
			for name, events := range recorded.Streams {
				checkCursors(t, gateway, name, events)
			}
			payMerchant(t, gateway, 1)
			runCommand(t, cluster, "verify", "--dir", cluster.Directory)
			lostCursors := map[string]string{}
			for name := range recorded.Streams {
				lostCursors[name] = getTailCursor(t, gateway, name)
			}
			lostPage, err := gateway.ListPayments(newContext(t), merchant, "")
			require.NoError(t, err)

			restoreAllProducers(t, cluster)
			checkAnswers(t, cluster, recorded.AtBackup)
			checkMemos(t, cluster, recorded.MemoPayments, false)
			for name, cursor := range lostCursors {
				requireChainReplaced(t, gateway, name, cursor)
			}
			_, err = gateway.ListPayments(newContext(t), merchant, lostPage.Cursor)
			require.ErrorIs(t, err, client.ErrChainReplaced)
			payMerchant(t, gateway, 1)
			runCommand(t, cluster, "verify", "--dir", cluster.Directory)
		})
	}
}

func startFixture(t *testing.T, path string) (*devnettest.Devnet, manifest) {
	directory := filepath.Join(t.TempDir(), "devnet")
	require.NoError(t, os.Mkdir(directory, 0o700))
	output, err := exec.Command("tar", "--extract", "--gzip", "--no-same-owner", "--file", path, "--directory", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	_, err = clusterca.Create(filepath.Join(directory, "ca"))
	require.NoError(t, err)
	encoded, err := os.ReadFile(filepath.Join(directory, manifestName))
	require.NoError(t, err)
	var recorded manifest
	require.NoError(t, json.Unmarshal(encoded, &recorded))
	return devnettest.Start(t, devnettest.Options{Directory: directory, WalletCount: 10, GatewayCount: 1}), recorded
}

// checkAnswers requires that every gateway and producer gives the recorded answers, and still proves each preconfirmation.
func checkAnswers(t *testing.T, cluster *devnettest.Devnet, recorded checkpoint) {
	ctx := newContext(t)
	genesisJSON, err := os.ReadFile(cluster.ReadManifest().GenesisFile)
	require.NoError(t, err)
	verifier, err := client.NewVerifier(genesisJSON)
	require.NoError(t, err)
	for _, url := range slices.Concat(cluster.ListRPCURLs("gateway"), cluster.ListRPCURLs("producer")) {
		connection := newClient(t, url)
		waitForHeights(t, connection, func(current heights) bool { return current.FinalHeight >= hexutil.Uint64(recorded.FinalHeight) })
		for _, call := range recorded.Calls {
			var expected, actual any
			description := fmt.Sprint(url, " ", call.Method, call.Params)
			require.NoError(t, json.Unmarshal(call.Result, &expected))
			require.NoError(t, connection.Call(ctx, &actual, call.Method, call.Params...), description)
			assertContainsFields(t, expected, actual, description)
		}
		for _, hash := range recorded.Preconfirmed {
			preconfirmation, err := connection.GetPreconfirmation(ctx, hash)
			require.NoError(t, err, url)
			assert.NoError(t, verifier.Verify(preconfirmation, hash), url)
		}
	}
}

// assertContainsFields compares decoded JSON values. An object of actual may have more fields.
func assertContainsFields(t *testing.T, expected, actual any, path string) {
	switch expected := expected.(type) {
	case map[string]any:
		require.IsType(t, expected, actual, path)
		if nonce, isSubstituted := actual.(map[string]any)["signedNonce"]; isSubstituted && expected["signedNonce"] == nil {
			// The release had the nonce of a nonce key in the field that stock clients take for the account's.
			actual.(map[string]any)["nonce"] = nonce
		}
		for name, value := range expected {
			require.Contains(t, actual, name, path)
			if !slices.Contains(volatileFields, name) {
				assertContainsFields(t, value, actual.(map[string]any)[name], path+"."+name)
			}
		}
	case []any:
		require.Len(t, actual, len(expected), path)
		for index, value := range expected {
			assertContainsFields(t, value, actual.([]any)[index], fmt.Sprintf("%s[%d]", path, index))
		}
	default:
		assert.Equal(t, expected, actual, path)
	}
}

// checkCursors resumes from the cursor of each event, and expects exactly the rest of the stream.
func checkCursors(t *testing.T, connection *client.Client, name string, events []streamEvent) {
	require.NotEmpty(t, events, name)
	for index, start := range events {
		var expected, actual []string
		for _, event := range events[index+1:] {
			expected = append(expected, event.Items...)
		}
		for event, err := range followStream(newContext(t), connection, name, client.FollowOptions{Cursor: start.Cursor}) {
			require.NoError(t, err, "%s, cursor %d", name, index)
			if actual = append(actual, describeItems(event)...); len(actual) >= len(expected) {
				break
			}
		}
		assert.True(t, slices.Equal(expected, actual[:len(expected)]), "%s, cursor %d: expected %v, got %v", name, index, expected, actual)
	}
}

func getTailCursor(t *testing.T, connection *client.Client, name string) (cursor string) {
	for event, err := range followStream(newContext(t), connection, name, client.FollowOptions{}) {
		require.NoError(t, err)
		cursor = event.Cursor
		break
	}
	return cursor
}

// requireChainReplaced expects that a follower gets no event of the restored chain.
func requireChainReplaced(t *testing.T, connection *client.Client, name, cursor string) {
	for event, err := range followStream(newContext(t), connection, name, client.FollowOptions{Cursor: cursor}) {
		if event.Heartbeat == nil {
			require.ErrorIs(t, err, client.ErrChainReplaced, "%s: %+v", name, event)
		}
	}
}

// restoreAllProducers recovers with the backup as the only source of the chain.
func restoreAllProducers(t *testing.T, cluster *devnettest.Devnet) {
	cluster.Fault("wipe", "gateways,brokers,producers")
	producers := cluster.ReadManifest().ListNodes("producer")
	for _, producer := range producers {
		runCommand(t, cluster, "restore", "--config", producer.ConfigFile, filepath.Join(cluster.Directory, backupName))
	}
	runCommand(t, cluster, "devnet", "recover", "--dir", cluster.Directory, "--lost", "producer-0,producer-1,producer-2")
	cluster.Fault("start", "gateways")
	cluster.WaitUntilPreconfirming()
}
