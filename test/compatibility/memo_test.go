package compatibility

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// checkMemos requires the signed memo of each payment in every answer that has a memo, whatever its block records.
// Until isVersion3Active, a node must serve proofs that df36867a accepts, and the client completes them.
func checkMemos(t *testing.T, cluster *devnettest.Devnet, payments []memoPayment, isVersion3Active bool) {
	if len(payments) == 0 {
		return
	}
	ctx, connection := newContext(t), newClient(t, cluster.ListRPCURLs("gateway")[0])
	genesisPath := cluster.ReadManifest().GenesisFile
	verifier, err := client.LoadVerifier(genesisPath)
	require.NoError(t, err)
	listedMemos, streamedMemos := listMemos(t, connection), followMemos(t, connection, payments[len(payments)-1].Hash)
	for _, payment := range payments {
		var receipt struct {
			Transfers []struct{ Asset, Memo string }
			Logs      []types.Log
			LogsBloom types.Bloom
		}
		require.NoError(t, connection.Call(ctx, &receipt, "eth_getTransactionReceipt", payment.Hash))
		assert.Equal(t, payment.Memo.Hex(), receipt.Transfers[0].Memo, "receipt")
		assert.Equal(t, payment.Memo, receipt.Logs[1].Topics[3], "log")
		assert.True(t, receipt.LogsBloom.Test(payment.Memo[:]), "bloom of the receipt")
		assert.Equal(t, payment.Memo[:], listedMemos[payment.Hash], "listing")
		assert.Equal(t, payment.Memo[:], streamedMemos[payment.Hash], "payments stream")
		var logs []types.Log
		filter := map[string]any{"fromBlock": "0x0", "topics": []any{nil, nil, nil, payment.Memo}}
		require.NoError(t, connection.Call(ctx, &logs, "eth_getLogs", filter))
		assert.Equal(t, receipt.Logs[1:], logs, "logs by the memo")

		served, err := connection.GetPaymentProof(ctx, payment.Hash)
		require.NoError(t, err)
		if !isVersion3Active {
			require.Nil(t, served.GetTransfers().Transaction, "df36867a refuses a proof with a transaction")
			require.NoError(t, verifier.VerifyPaymentProof(served, payment.Hash))
			require.NoError(t, connection.CompleteProof(ctx, verifier, served))
		}
		assert.EqualValues(t, payment.Memo[:], served.GetTransfers().Disclosed[0].Memo, "proof")
		// The genesis alone must prove the memo, so it is in a directory without changes.json.
		directory := t.TempDir()
		writeJSON(t, filepath.Join(directory, "genesis.json"), cluster.ReadGenesis())
		writeJSON(t, filepath.Join(directory, "proof.json"), served)
		output := runCommand(t, cluster, "verify", filepath.Join(directory, "proof.json"),
			"--genesis", filepath.Join(directory, "genesis.json"))
		assert.Contains(t, output, fmt.Sprintf(", memo %q\n", payment.Memo[:]))
		proven, _, err := connection.ProvePayment(ctx, verifier, payment.Hash)
		require.NoError(t, err)
		assert.Equal(t, payment.Memo[:], proven.Transfers[0].Memo, "ProvePayment")

		statement := runCommand(t, cluster, "statement", memoReceiver.Hex(), "--asset", receipt.Transfers[0].Asset,
			"--dir", cluster.Directory)
		assert.Regexp(t, payment.Hash.Hex()+".*("+string(payment.Memo[:7])+"|"+payment.Memo.Hex()+")", statement)
	}
}

func listMemos(t *testing.T, connection *client.Client) map[common.Hash][]byte {
	memos := map[common.Hash][]byte{}
	for cursor := ""; ; {
		page, err := connection.ListPayments(newContext(t), memoReceiver, cursor)
		require.NoError(t, err)
		if len(page.Payments) == 0 {
			return memos
		}
		for _, payment := range page.Payments {
			for _, transfer := range payment.ListTransfers() {
				memos[payment.Hash] = transfer.Memo
			}
		}
		cursor = page.Cursor
	}
}

// followMemos returns the memos in the payments stream of memoReceiver, up to the payment lastHash.
func followMemos(t *testing.T, connection *client.Client, lastHash common.Hash) map[common.Hash][]byte {
	memos := map[common.Hash][]byte{}
	options := client.FollowOptions{FromBlock: 1}
	for event, err := range connection.FollowPayments(newContext(t), []common.Address{memoReceiver}, options) {
		require.NoError(t, err)
		if event.Payment == nil || len(event.Payment.Transfers) == 0 {
			continue
		}
		memos[event.Payment.Hash] = event.Payment.Transfers[0].Memo
		if event.Payment.Hash == lastHash {
			break
		}
	}
	return memos
}

// checkReleasedMemoProofs requires that the proofs which a release issued with wrong memos stay valid, that no verifier
// shows those bytes as the memo, and that a node's transaction completes them.
func checkReleasedMemoProofs(t *testing.T, cluster *devnettest.Devnet, payments []memoPayment) {
	genesisPath := cluster.ReadManifest().GenesisFile
	connection := newClient(t, cluster.ListRPCURLs("gateway")...)
	for _, payment := range payments {
		paths, err := filepath.Glob(filepath.Join(cluster.Directory, memoProofsName, payment.Hash.Hex()+"-*"))
		require.NoError(t, err)
		require.Len(t, paths, 2)
		for _, path := range paths {
			output := runCommand(t, cluster, "verify", path, "--genesis", genesisPath)
			assert.Contains(t, output, "unproven memo")
			assert.NotContains(t, output, ", memo ")

			contents, err := os.ReadFile(path)
			require.NoError(t, err)
			var released client.PaymentProof
			require.NoError(t, released.UnmarshalJSON(contents))
			recordedMemo := slices.Clone(released.GetTransfers().Disclosed[0].Memo)
			verifier, err := client.LoadVerifier(genesisPath)
			require.NoError(t, err)
			require.NoError(t, verifier.VerifyPaymentProof(&released, payment.Hash))
			require.True(t, verifier.NeedsTransaction(&released))
			require.NoError(t, connection.CompleteProof(newContext(t), verifier, &released))
			assert.EqualValues(t, payment.Memo[:], released.GetTransfers().Disclosed[0].Memo)
			assert.False(t, verifier.NeedsTransaction(&released))
			require.NoError(t, verifier.VerifyPaymentProof(&released, payment.Hash))

			released.GetTransfers().Disclosed[0].Memo = recordedMemo
			assert.ErrorContains(t, verifier.VerifyPaymentProof(&released, payment.Hash), "is not the memo")
		}
	}
}
