// Package readers tests the reader API, the SDK, the client commands and the examples against a devnet.
package readers

import (
	"context"
	"iter"
	"math/big"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

const (
	testTimeout  = 60 * time.Second
	pollInterval = 20 * time.Millisecond
)

func startDevnet(t *testing.T, hasLinkFaults bool) *devnettest.Devnet {
	return devnettest.Start(t, devnettest.Options{WalletCount: 100, GatewayCount: 3, HasLinkFaults: hasLinkFaults})
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func newClient(t *testing.T, urls ...string) *client.Client {
	connection, err := client.New(urls, client.Options{OnFailover: func(url string, reason error) { t.Logf("left %s: %v", url, reason) }})
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	return connection
}

func newWallet(t *testing.T, connection *client.Client, index uint64) *client.Wallet {
	wallet, err := connection.NewWallet(newContext(t), allocation.DeriveDevnetKey(index), client.WalletOptions{})
	require.NoError(t, err)
	t.Cleanup(wallet.Close)
	return wallet
}

func pay(t *testing.T, wallet *client.Wallet, receiver common.Address) *client.Receipt {
	receipt, err := wallet.Pay(newContext(t), client.Transfer{To: receiver, Value: big.NewInt(1)})
	require.NoError(t, err)
	return receipt
}

// recording collects the events of a stream in the background.
type recording struct {
	mutex  sync.Mutex
	events []client.Event
	err    error
}

// record returns once the stream has delivered its first event.
func record(t *testing.T, stream iter.Seq2[client.Event, error]) *recording {
	recorded := new(recording)
	var group sync.WaitGroup
	// The test's context ends, and with it the stream, before the cleanup runs.
	t.Cleanup(group.Wait)
	group.Go(func() {
		for event, err := range stream {
			recorded.mutex.Lock()
			recorded.events, recorded.err = append(recorded.events, event), err
			recorded.mutex.Unlock()
		}
	})
	recorded.waitForEvent(t, func(client.Event) bool { return true })
	return recorded
}

// waitForEvent returns the events up to and including the first that matches.
func (r *recording) waitForEvent(t *testing.T, isMatch func(client.Event) bool) []client.Event {
	t.Helper()
	for index := 0; ; time.Sleep(pollInterval) {
		r.mutex.Lock()
		events, err := r.events, r.err
		r.mutex.Unlock()
		require.NoError(t, err)
		for ; index < len(events); index++ {
			if isMatch(events[index]) {
				return events[:index+1]
			}
		}
	}
}

func matchPayment(hash common.Hash, status client.Status) func(client.Event) bool {
	return func(event client.Event) bool {
		return event.Payment != nil && event.Payment.Hash == hash && event.Payment.Status == status
	}
}

func matchSeal(blockNumber uint64) func(client.Event) bool {
	return func(event client.Event) bool { return event.Seal != nil && event.Seal.BlockNumber >= blockNumber }
}

func getLast(events []client.Event) client.Event { return events[len(events)-1] }
