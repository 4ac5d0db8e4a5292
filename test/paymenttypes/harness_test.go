// Package paymenttypes tests envelopes, freezes, assets, holds and passkeys on a devnet, through the Go SDK and the
// commands.
package paymenttypes

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"math/big"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// stepTimeout ends a step that hangs. It is far above the time that any step takes.
const stepTimeout = 2 * time.Minute

// firstFreeWallet follows the wallets that the commands and the example name.
const firstFreeWallet = 20

type account struct {
	key     *ecdsa.PrivateKey
	address common.Address
}

func newAccount(key *ecdsa.PrivateKey) account {
	return account{key: key, address: crypto.PubkeyToAddress(key.PublicKey)}
}

func createAccount(curve elliptic.Curve) account {
	key, err := ecdsa.GenerateKey(curve, rand.Reader)
	if err != nil {
		panic(err)
	}
	return newAccount(key)
}

func createAddress() common.Address { return createAccount(elliptic.P256()).address }

var authority = newAccount(allocation.DeriveDevnetKey(0))

type cluster struct {
	*devnettest.Devnet
	chain       *client.Client
	walletCount atomic.Uint64
}

func TestPaymentTypes(t *testing.T) {
	network := devnettest.Start(t, devnettest.Options{WalletCount: 200, GatewayCount: 3, HasLinkFaults: true})
	network.WaitUntilPreconfirming()
	chain, err := client.New(network.ListRPCURLs("gateway"), client.Options{})
	require.NoError(t, err)
	t.Cleanup(chain.Close)
	c := &cluster{Devnet: network, chain: chain}
	t.Run("healthy", func(t *testing.T) {
		// They mostly wait for blocks, so they run at once whatever the flag -parallel says.
		var group sync.WaitGroup
		for name, test := range map[string]func(*testing.T){
			"results":            c.testResults,
			"two sponsors":       c.testTwoSponsors,
			"streams and proofs": c.testStreamsAndProofs,
			"asset commands":     c.testAssetCommands,
			"account commands":   c.testAccountCommands,
			"hold commands":      c.testHoldCommands,
			"marketplace":        c.testMarketplace,
			"hot wallet guide":   c.testHotWalletGuide,
			"lost phone guide":   c.testLostPhoneGuide,
		} {
			group.Go(func() { t.Run(name, test) })
		}
		group.Wait()
	})
	t.Run("faults", c.testFaults)
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	t.Cleanup(cancel)
	return ctx
}

// takeWallet returns a funded account that no other test uses.
func (c *cluster) takeWallet() account {
	return newAccount(allocation.DeriveDevnetKey(firstFreeWallet + c.walletCount.Add(1)))
}

func newNativeCall(to common.Address, amount int64) client.Call {
	return client.NewTransferCall(client.NativeAsset, to, big.NewInt(amount), nil)
}

func (c *cluster) sign(t *testing.T, sender account, unsigned client.Envelope) *client.SignedEnvelope {
	t.Helper()
	signed, err := c.chain.SignEnvelope(newContext(t), sender.key, unsigned)
	require.NoError(t, err)
	return signed
}

func (c *cluster) pay(t *testing.T, sender account, calls ...client.Call) *client.Receipt {
	t.Helper()
	result := c.chain.SendEnvelope(newContext(t), c.sign(t, sender, client.Envelope{Calls: calls}))
	require.NoError(t, result.Err)
	return result.Receipt
}

// createAsset returns an asset of which its issuer has amount.
func (c *cluster) createAsset(t *testing.T, issuer account, amount int64) common.Address {
	asset := c.pay(t, authority, client.NewCreateAssetCall("Test dollar", "USD", 2, issuer.address)).ListCreatedAssets()[0]
	c.pay(t, issuer, client.NewMintCall(asset, issuer.address, big.NewInt(amount)))
	return asset
}

func (c *cluster) getBalance(t *testing.T, asset, owner common.Address) int64 {
	t.Helper()
	balance, err := c.chain.GetAssetBalance(newContext(t), asset, owner)
	require.NoError(t, err)
	require.True(t, balance.IsInt64(), balance)
	return balance.Int64()
}
