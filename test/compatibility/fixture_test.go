// Package compatibility checks that this build opens what each release stored and issued.
package compatibility

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

const (
	testTimeout  = 2 * time.Minute
	pollInterval = 20 * time.Millisecond

	// These files are in the fixture's devnet directory.
	manifestName = "fixture.json"
	backupName   = "chain.backup"
	proofsName   = "proofs"
)

var merchant = allocation.DeriveDevnetAddress(9)

// manifest is what the release told its clients.
type manifest struct {
	// AtBackup describes the chain that the backup holds, and AtEnd the chain of the data directories.
	AtBackup, AtEnd checkpoint
	// Streams maps the name of a subscription to the events that a live reader received.
	Streams map[string][]streamEvent
	// PrunedPayments has the positions that the release gave to payments whose blocks it has deleted since.
	PrunedPayments map[common.Hash]client.Position
	// MemoPayments are in no checkpoint, because a release may have answered with a wrong memo.
	MemoPayments []memoPayment
}

// checkpoint holds answers that stay true until the next payment.
type checkpoint struct {
	FinalHeight uint64
	Calls       []call
	// Preconfirmed lists the payments for which the release served a preconfirmation.
	Preconfirmed []common.Hash
}

type call struct {
	Method string
	Params []any
	Result json.RawMessage
}

// streamEvent is an event's cursor, and what the event added to the reader's state.
type streamEvent struct {
	Cursor string
	// Items has one description for each payment and each seal. It is empty for an event that a
	// reader which catches up does not receive.
	Items []string
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func newClient(t *testing.T, urls ...string) *client.Client {
	connection, err := client.New(urls, client.Options{})
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	return connection
}

func runCommand(t testing.TB, cluster *devnettest.Devnet, arguments ...string) string {
	t.Helper()
	output, err := cluster.Run(arguments...)
	require.NoError(t, err, output)
	return output
}

func followStream(ctx context.Context, connection *client.Client, name string, options client.FollowOptions) iter.Seq2[client.Event, error] {
	if name == "payments" {
		return connection.FollowPayments(ctx, []common.Address{merchant}, options)
	}
	return connection.FollowSequence(ctx, options)
}

// payMerchant makes one payment from each of walletCount wallets, and returns their hashes once they are final.
func payMerchant(t *testing.T, connection *client.Client, walletCount uint64) (hashes []common.Hash) {
	ctx := newContext(t)
	for index := range walletCount {
		wallet, err := connection.NewWallet(ctx, allocation.DeriveDevnetKey(index), client.WalletOptions{})
		require.NoError(t, err)
		receipt, err := wallet.Pay(ctx, client.Transfer{To: merchant, Value: big.NewInt(int64(100 + index)), Memo: make([]byte, index)})
		wallet.Close()
		require.NoError(t, err)
		hashes = append(hashes, receipt.Hash)
	}
	_, err := connection.WaitForFinal(ctx, hashes[len(hashes)-1])
	require.NoError(t, err)
	return hashes
}

type heights struct{ SealedHeight, FinalHeight hexutil.Uint64 }

// waitForHeights returns the first heights of a node that meet condition.
func waitForHeights(t *testing.T, connection *client.Client, condition func(heights) bool) (current heights) {
	for ctx := newContext(t); ; time.Sleep(pollInterval) {
		require.NoError(t, connection.Call(ctx, &current, "zanzibar_getStatus"))
		if condition(current) {
			return current
		}
	}
}

// describeItems returns streamEvent.Items.
func describeItems(event client.Event) (items []string) {
	switch {
	case event.Batch != nil:
		for index, raw := range event.Batch.Transactions {
			items = append(items, fmt.Sprintf("payment %d/%d %s", event.Batch.BlockNumber, event.Batch.TransactionIndex+uint64(index), crypto.Keccak256Hash(raw)))
		}
	case event.Seal != nil:
		items = append(items, fmt.Sprintf("seal %d %s", event.Seal.BlockNumber, event.Seal.BlockHash))
	case event.Payment != nil && event.Payment.Status == client.StatusFinal:
		items = append(items, fmt.Sprintf("payment %d/%d %s", event.Payment.BlockNumber, event.Payment.TransactionIndex, event.Payment.Hash))
	case event.Void != nil:
		items = append(items, fmt.Sprintf("void %d/%d", event.Void.BlockNumber, event.Void.TransactionIndex))
	}
	return items
}
