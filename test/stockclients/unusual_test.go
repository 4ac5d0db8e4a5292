package stockclients

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math"
	"math/big"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/passkey"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

func (c *cluster) newEnvelope() *envelope.Envelope {
	return &envelope.Envelope{
		ChainID: c.genesis.ChainID, MaxFee: uint256.Int{c.genesis.BaseFee}, Gas: 100_000,
		Calls: []envelope.Call{{To: allocation.DeriveDevnetAddress(0), Value: uint256.Int{1}}},
	}
}

// signEnvelope signs a transfer to wallet 0, after change has modified it.
func (c *cluster) signEnvelope(t *testing.T, wallet uint64, change func(*envelope.Envelope)) hexutil.Bytes {
	content := c.newEnvelope()
	change(content)
	signature, err := crypto.Sign(content.ComputeSenderDigest().Bytes(), allocation.DeriveDevnetKey(wallet))
	require.NoError(t, err)
	signature[crypto.RecoveryIDOffset] += envelope.SenderVOffset
	content.SenderSignature = signature
	return content.Encode()
}

// signWithClientData returns a sponsored WebAuthn envelope. format gets the members that clientDataJSON needs.
func (c *cluster) signWithClientData(t *testing.T, format string) hexutil.Bytes {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	content := c.newEnvelope()
	content.Calls[0].Value.Clear()
	content.IsSponsored = true
	challenge := base64.RawURLEncoding.EncodeToString(content.ComputeSenderDigest().Bytes())
	clientData := fmt.Appendf(nil, format, `"type":"webauthn.get","challenge":"`+challenge+`"`)
	authenticatorData := append(slices.Repeat([]byte(`{"`), 16), 1, '{', '{', '"', '{')
	clientDataHash := sha256.Sum256(clientData)
	signedHash := sha256.Sum256(slices.Concat(authenticatorData, clientDataHash[:]))
	der, err := ecdsa.SignASN1(rand.Reader, key, signedHash[:])
	require.NoError(t, err)
	signature, err := passkey.NewWebAuthn(key.Public(), authenticatorData, clientData, der)
	require.NoError(t, err)
	content.SenderSignature = signature.Encode()
	content.FeePayerSignature, err = crypto.Sign(content.ComputeFeePayerDigest(signature.GetAddress()).Bytes(),
		allocation.DeriveDevnetKey(c.takeWallet()))
	require.NoError(t, err)
	return content.Encode()
}

// signUnusualPayments returns valid payments in which a field that the payer chooses has an extreme value.
func (c *cluster) signUnusualPayments(t *testing.T) map[string]hexutil.Bytes {
	maxFee := uint256.Int{math.MaxUint64, math.MaxUint64, math.MaxUint64, 1 << 32}
	emptyAccessList := types.AccessList{{}, {StorageKeys: []common.Hash{{}}}}
	payments := map[string]hexutil.Bytes{}
	for name, change := range map[string]func(*types.DynamicFeeTx){
		"greatest fees":    func(tx *types.DynamicFeeTx) { tx.GasFeeCap, tx.GasTipCap = maxFee.ToBig(), maxFee.ToBig() },
		"greatest gas":     func(tx *types.DynamicFeeTx) { tx.Gas = c.genesis.BlockGasLimit },
		"zero address":     func(tx *types.DynamicFeeTx) { tx.To, tx.Value = &common.Address{}, new(big.Int) },
		"zero access list": func(tx *types.DynamicFeeTx) { tx.Gas, tx.AccessList = 50_000, emptyAccessList },
	} {
		payments["type 2 with "+name] = c.signPayment(c.takeWallet(), 0, change).raw
	}
	for name, change := range map[string]func(*envelope.Envelope){
		"greatest fees":      func(e *envelope.Envelope) { e.MaxFee, e.MaxPriorityFee = maxFee, maxFee },
		"greatest gas":       func(e *envelope.Envelope) { e.Gas = c.genesis.BlockGasLimit },
		"zero address":       func(e *envelope.Envelope) { e.Calls = []envelope.Call{{}, {}} },
		"zero access list":   func(e *envelope.Envelope) { e.AccessList = emptyAccessList },
		"greatest window":    func(e *envelope.Envelope) { e.ValidAfter, e.ValidBefore = 1, math.MaxUint64 },
		"greatest nonce key": func(e *envelope.Envelope) { e.NonceKey.SubUint64(&envelope.ExpiringNonceKey, 1) },
		"greatest nonce": func(e *envelope.Envelope) {
			e.NonceKey, e.Nonce = envelope.ExpiringNonceKey, envelope.MaxNonce
			e.ValidBefore = uint64(time.Now().Add(4 * time.Minute).Unix())
		},
	} {
		payments["envelope with "+name] = c.signEnvelope(t, c.takeWallet(), change)
	}
	for _, format := range []string{
		"{%s} ", "{%s}\r\n\t", " \n{%s}", "{%s,\"a\":\"\xff\xc0\"}", `{%s,"a\\":"}\"{\\","b":[{"":{}}],"c":1e999}`,
	} {
		payments["client data "+format] = c.signWithClientData(t, format)
	}
	return payments
}

func TestPayersChoicesMisleadNoClient(t *testing.T) {
	buildScripts(t)
	network := devnettest.Start(t, devnettest.Options{WalletCount: 100, BrokerCount: 3, GatewayCount: 1})
	network.WaitUntilPreconfirming()
	c := &cluster{Devnet: network, genesis: network.ReadGenesis(), rpcURL: network.ListRPCURLs("gateway")[0]}
	t.Run("blocks stay readable", c.testUnusualPaymentsAreReadable)
	t.Run("a nonce key replaces nothing", c.testNoncesOfOneSenderDiffer)
}

// testNoncesOfOneSenderDiffer makes the comparison by which ethers and viem find a replacement: the nonce of a pending
// transaction with those of its sender's other transactions in full blocks.
func (c *cluster) testNoncesOfOneSenderDiffer(t *testing.T) {
	node, wallet := dialEndpoint(t, c.rpcURL), c.takeWallet()
	var payments []hexutil.Bytes
	for nonce := range uint64(2) {
		payments = append(payments, c.signPayment(wallet, nonce, nil).raw)
		for index, key := range []uint256.Int{{7}, {8}, envelope.ExpiringNonceKey, envelope.ExpiringNonceKey} {
			payments = append(payments, c.signEnvelope(t, wallet, func(e *envelope.Envelope) {
				e.NonceKey, e.Nonce, e.ValidBefore = key, nonce, uint64(time.Now().Unix())+240
				e.Calls[0].Value.SetUint64(uint64(index))
			}))
		}
	}
	owners := map[string]string{}
	requireOwnNonce := func(transaction gjson.Result) {
		nonce, hash := transaction.Get("nonce").Str, transaction.Get("hash").Str
		require.Equal(t, cmp.Or(owners[nonce], hash), hash, "two transactions have the nonce %s", nonce)
		owners[nonce] = hash
	}
	for _, raw := range payments {
		transaction := node.call("eth_getTransactionByHash", node.call("eth_sendRawTransaction", raw).Str)
		if transaction.Get("blockHash").Type == gjson.Null {
			requireOwnNonce(transaction)
		}
	}
	for index, raw := range payments {
		receipt := node.waitForReceipt(crypto.Keccak256Hash(raw))
		block := node.call("eth_getBlockByNumber", receipt.Get("blockNumber").Str, true)
		listed := block.Get("transactions").Array()[hexutil.MustDecodeUint64(receipt.Get("transactionIndex").Str)]
		requireOwnNonce(listed)
		signedNonce := hexutil.EncodeUint64(uint64(index / (len(payments) / 2)))
		assert.Equal(t, signedNonce, cmp.Or(listed.Get("signedNonce").Str, listed.Get("nonce").Str))
		assert.Equal(t, signedNonce, node.call("eth_getTransactionByHash", listed.Get("hash").Str).Get("nonce").Str)
	}
}

func (c *cluster) testUnusualPaymentsAreReadable(t *testing.T) {
	node := dialEndpoint(t, c.rpcURL)
	var hashes []string
	for name, raw := range c.signUnusualPayments(t) {
		hash, err := node.tryCall("eth_sendRawTransaction", raw)
		require.NoError(t, err, name)
		t.Logf("%s is %q", hash.Str, name)
		hashes = append(hashes, hash.Str)
	}
	blockNumbers := map[string]bool{}
	for _, hash := range hashes {
		blockNumbers[node.waitForReceipt(common.HexToHash(hash)).Get("blockNumber").Str] = true
	}
	for number := range blockNumbers {
		// Ponder stores a nonce as PostgreSQL's integer, and stops at a block with a greater one.
		for _, nonce := range node.call("eth_getBlockByNumber", number, true).Get("transactions.#.nonce").Array() {
			assert.LessOrEqual(t, hexutil.MustDecodeUint64(nonce.Str), uint64(math.MaxInt32))
		}
		_, err := (&clientRun{cluster: c}).callCast(t.Context(), "block", number, "--full")
		assert.NoError(t, err)
	}
	script := exec.CommandContext(t.Context(), "node", append([]string{"build/unusual.js", c.rpcURL}, hashes...)...)
	output, err := script.CombinedOutput()
	require.NoError(t, err, strings.TrimSpace(string(output)))
}
