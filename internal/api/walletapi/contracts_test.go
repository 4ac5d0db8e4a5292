package walletapi

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// excessiveValue exceeds every balance, so a refusal for it would state the balance.
const excessiveValue = "0xffffffffffffffffffffffffffffffffffffffff"

// startPrivateNode returns a node whose default client has no token, and a client with the token of receiver.
func startPrivateNode(t *testing.T, network *chainfixture.Network) (*testNode, *rpc.Client) {
	key, err := access.GenerateKey()
	require.NoError(t, err)
	issuer, err := access.NewIssuer(key, common.Hash{})
	require.NoError(t, err)
	keysPath := filepath.Join(t.TempDir(), "keys.pem")
	require.NoError(t, os.WriteFile(keysPath, issuer.EncodePublicKey(), 0o600))
	token, err := issuer.IssueToken(access.Scope{Addresses: []common.Address{receiver}}, time.Now().Add(time.Hour))
	require.NoError(t, err)

	node := newTestNode(t)
	node.network = network
	node.branch = network.NewBranch()
	node.Backend = chainfixture.NewBackend(node.branch)
	node.verifier, err = access.NewVerifier(keysPath, common.Hash{})
	require.NoError(t, err)
	node.serve(node)
	return node, node.dial("/?token=" + token)
}

// Before protocol version 2, a call of a reserved address is a plain transfer, whatever its input.
func TestCallWithAValueNeedsTheTokenOfItsSender(t *testing.T) {
	symbolInput := hexutil.Bytes(contract.Asset.Methods["symbol"].ID)
	for _, network := range []*chainfixture.Network{chainfixture.NewVersion1Network(1), chainfixture.NewNetwork(1)} {
		node, ofReceiver := startPrivateNode(t, network)
		for _, input := range []hexutil.Bytes{nil, symbolInput} {
			call := map[string]any{"to": effects.GetAssetAddress(1), "value": excessiveValue, "input": input}
			inEnvelope := map[string]any{"from": sender, "calls": []any{call}}
			plain := map[string]any{"from": sender, "to": call["to"], "value": excessiveValue, "input": input}
			for _, transaction := range []any{plain, inEnvelope} {
				node.requireCallError(jsonrpc.CodeUnauthorized, "token", "eth_call", transaction)
				requireError(t, ofReceiver.Call(nil, "eth_call", transaction), jsonrpc.CodeUnauthorized, "token")
			}
		}
	}
}

func TestCallWithoutASenderShowsNoBalanceOfTheZeroAddress(t *testing.T) {
	_, ofReceiver := startPrivateNode(t, chainfixture.NewNetwork(1))
	transaction := map[string]any{"calls": []any{map[string]any{"to": receiver, "value": excessiveValue}}}
	requireError(t, ofReceiver.Call(nil, "eth_call", transaction), jsonrpc.CodeUnauthorized, "token")
}
