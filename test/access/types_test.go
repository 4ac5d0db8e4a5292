package access

import (
	"encoding/hex"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

// The wallets of the payment types. Wallet 0 is the authority.
const buyerWallet, sellerWallet, courierWallet, payeeWallet = 911, 912, 913, 914

var (
	buyer   = allocation.DeriveDevnetAddress(buyerWallet)
	seller  = allocation.DeriveDevnetAddress(sellerWallet)
	courier = allocation.DeriveDevnetAddress(courierWallet)
	payee   = allocation.DeriveDevnetAddress(payeeWallet)
	holdID  = common.Hash{7}
)

// typedPayments is a cluster on which buyer has paid seller and courier in an asset, and holds some for payee.
type typedPayments struct {
	*cluster
	// anonymous has no token.
	anonymous *client.Client
	asset     common.Address
	split     *client.SignedEnvelope
}

func (p *typedPayments) pay(t *testing.T, wallet uint64, calls ...client.Call) (*client.SignedEnvelope, *client.Receipt) {
	signed, err := p.anonymous.SignEnvelope(t.Context(), allocation.DeriveDevnetKey(wallet), client.Envelope{Calls: calls})
	require.NoError(t, err)
	result := p.anonymous.SendEnvelope(t.Context(), signed)
	require.NoError(t, result.Err)
	return signed, result.Receipt
}

func (c *cluster) testPaymentTypes(t *testing.T) {
	anonymous, err := client.New([]string{c.gatewayURL}, client.Options{})
	require.NoError(t, err)
	defer anonymous.Close()
	p := &typedPayments{cluster: c, anonymous: anonymous}
	_, creation := p.pay(t, 0, client.NewCreateAssetCall("Test dollar", "USD", 2, buyer))
	p.asset = creation.ListCreatedAssets()[0]
	sellerSocket := dialSocket(t, c.gatewayURL, c.issueAddressToken(time.Hour, seller))
	require.Zero(t, sellerSocket.call("eth_subscribe", "logs", struct{}{}).getErrorCode())
	hold := client.Hold{Payee: payee, Asset: p.asset, Amount: big.NewInt(100), ExpiresAt: time.Now().Add(time.Hour)}
	p.split, _ = p.pay(t, buyerWallet,
		client.NewMintCall(p.asset, buyer, big.NewInt(1000)),
		client.NewTransferCall(p.asset, courier, big.NewInt(50), []byte("for the courier")),
		client.NewTransferCall(p.asset, seller, big.NewInt(850), nil),
		client.NewAuthorizeCall(holdID, hold))
	_, err = anonymous.WaitForFinal(t.Context(), p.split.Hash())
	require.NoError(t, err)

	_, notification, err := sellerSocket.ReadMessage()
	require.NoError(t, err)
	assertShowsOnlySeller(t, string(notification), "the logs subscription")
	p.checkSplit(t)
	p.checkViews(t)
	p.checkEstimates(t)
	p.checkDebits(t)
	p.checkSubmitter(t)
}

func assertShowsOnlySeller(t *testing.T, text, description string) {
	t.Helper()
	assert.Contains(t, text, hex.EncodeToString(seller[:]), description)
	for _, secret := range [][]byte{courier[:], payee[:], []byte("for the courier")} {
		assert.NotContains(t, strings.ToLower(text), hex.EncodeToString(secret), description)
	}
}

func (p *typedPayments) call(t *testing.T, holder common.Address, method string, params ...any) response {
	token := ""
	if holder != (common.Address{}) {
		token = p.issueAddressToken(time.Hour, holder)
	}
	return postCall(t, p.gatewayURL, token, method, params...)
}

func (p *typedPayments) checkSplit(t *testing.T) {
	hash := p.split.Hash()
	receipt := p.call(t, buyer, "eth_getTransactionReceipt", hash).Get("result")
	require.Len(t, receipt.Get("transfers").Array(), 4)
	number := receipt.Get("blockNumber").Str
	allLogs := map[string]any{"fromBlock": "0x0"}
	for method, params := range map[string][]any{
		"eth_getTransactionReceipt": {hash}, "zanzibar_getPaymentProof": {hash}, "zanzibar_listPayments": {seller},
		"eth_getLogs": {allLogs},
	} {
		assertShowsOnlySeller(t, p.call(t, seller, method, params...).Raw, method)
	}
	for method, params := range map[string][]any{
		"eth_getTransactionByHash":                {hash},
		"eth_getTransactionByBlockNumberAndIndex": {number, receipt.Get("transactionIndex").Str},
	} {
		redacted := p.call(t, seller, method, params...)
		assert.JSONEq(t, `[true,"0x","0x0"]`, redacted.Get("result.[redacted,input,r]").Raw, method)
		assertShowsOnlySeller(t, redacted.Raw+hex.EncodeToString(seller[:]), method)
		assert.Equal(t, jsonrpc.CodeUnauthorized, p.call(t, stranger, method, params...).getErrorCode(), method)
	}
	assert.Equal(t, jsonrpc.CodeUnauthorized, p.call(t, seller, "eth_getRawTransactionByHash", hash).getErrorCode())
	assert.Equal(t, "[]", p.call(t, stranger, "eth_getLogs", allLogs).Get("result").Raw)
	ofCourier := map[string]any{"fromBlock": "0x0", "topics": []any{nil, nil, common.BytesToHash(courier[:])}}
	assert.Equal(t, "[]", p.call(t, seller, "eth_getLogs", ofCourier).Get("result").Raw)
	assert.Len(t, p.call(t, courier, "eth_getLogs", ofCourier).Get("result").Array(), 2)

	// No bloom lets the seller or the public test for another address.
	sellerBloom := p.call(t, seller, "eth_getTransactionReceipt", hash).Get("result.logsBloom").Str
	assert.False(t, types.BytesToBloom(common.FromHex(sellerBloom)).Test(common.BytesToHash(courier[:]).Bytes()))
	headerBloom := p.call(t, common.Address{}, "eth_getHeaderByNumber", number).Get("result.logsBloom").Str
	assert.Equal(t, "0x"+strings.Repeat("ff", types.BloomByteLength), headerBloom)

	// Others could guess what the intent ID is the hash of.
	var content envelope.Envelope
	raw, _ := p.split.MarshalBinary() // It only copies.
	require.NoError(t, content.Decode(raw))
	intentID := envelope.ComputeIntentID(content.ComputeSenderDigest(), buyer)
	assert.Equal(t, "unknown", p.call(t, stranger, "zanzibar_getTransactionStatus", intentID).Get("result.status").Str)
	assert.Equal(t, "null", p.call(t, stranger, "eth_getTransactionReceipt", intentID).Get("result").Raw)
	// A shop that credits each hash once must not take it for a second payment.
	assert.Equal(t, "final", p.call(t, buyer, "zanzibar_getTransactionStatus", intentID).Get("result.status").Str)
	for _, method := range []string{
		"eth_getTransactionReceipt", "eth_getTransactionByHash", "eth_getRawTransactionByHash",
		"zanzibar_getPaymentProof", "zanzibar_getPreconfirmation",
	} {
		assert.Equal(t, "null", p.call(t, buyer, method, intentID).Get("result").Raw, method)
	}
}

// checkViews requires the same refusal for a stranger, whether or not the state has what the call asks for.
func (p *typedPayments) checkViews(t *testing.T) {
	authority := allocation.DeriveDevnetAddress(0)
	everybody := []common.Address{{}, stranger, buyer, seller, payee, authority}
	for _, view := range []struct {
		to        common.Address
		functions *abi.ABI
		name      string
		arguments []any
		readers   []common.Address
	}{
		{p.asset, contract.Asset, "symbol", nil, everybody},
		{p.asset, contract.Asset, "decimals", nil, everybody},
		{p.asset, contract.Asset, "balanceOf", []any{seller}, []common.Address{seller}},
		{p.asset, contract.Asset, "allowance", []any{buyer, seller}, []common.Address{buyer, seller}},
		{contract.NoncesAddress, contract.Nonces, "getNonce", []any{buyer, common.Big1}, []common.Address{buyer}},
		{contract.AuthorityAddress, contract.Authority, "isFrozen", []any{buyer}, []common.Address{buyer, authority}},
		{contract.HoldsAddress, contract.Holds, "getHold", []any{buyer, holdID}, []common.Address{buyer, payee}},
		{contract.HoldsAddress, contract.Holds, "getHold", []any{buyer, common.Hash{8}}, []common.Address{buyer}},
	} {
		input, err := view.functions.Pack(view.name, view.arguments...)
		require.NoError(t, err)
		for _, holder := range everybody {
			plain := map[string]any{"from": holder, "to": view.to, "input": hexutil.Bytes(input)}
			inEnvelope := map[string]any{"calls": []any{map[string]any{"to": view.to, "data": hexutil.Bytes(input)}}}
			expectedCode := jsonrpc.CodeUnauthorized
			if slices.Contains(view.readers, holder) {
				expectedCode = 0
			}
			for _, transaction := range []any{plain, inEnvelope} {
				answer := p.call(t, holder, "eth_call", transaction, "latest")
				assert.Equal(t, expectedCode, answer.getErrorCode(), "%s for %s: %s", view.name, holder, answer.Raw)
			}
		}
	}
}

func (p *typedPayments) checkEstimates(t *testing.T) {
	transfer := client.NewTransferCall(p.asset, seller, big.NewInt(51), nil)
	calls := []any{map[string]any{"to": p.asset, "input": hexutil.Bytes(transfer.Input)}}
	for _, method := range []string{"eth_call", "eth_estimateGas", "eth_fillTransaction"} {
		ofCourier := map[string]any{"from": courier, "calls": calls}
		assert.Equal(t, jsonrpc.CodeUnauthorized, p.call(t, stranger, method, ofCourier).getErrorCode(), method)
		assert.Contains(t, p.call(t, courier, method, ofCourier).Raw, "insufficient funds", method)
		// The sponsor has no money, which is not the sender's to learn.
		sponsored := map[string]any{"from": seller, "calls": calls, "feePayer": common.Address{9}, "maxFeePerGas": "0xffffffffff"}
		assert.Zero(t, p.call(t, seller, method, sponsored).getErrorCode(), method)
	}
}

// checkDebits takes the 50 of courier, and one more. Only a token that also covers courier tells the two apart.
func (p *typedPayments) checkDebits(t *testing.T) {
	approval, _ := p.pay(t, courierWallet, client.NewApproveCall(p.asset, seller, big.NewInt(1000)))
	_, err := p.anonymous.WaitForFinal(t.Context(), approval.Hash())
	require.NoError(t, err)
	authority := allocation.DeriveDevnetAddress(0)
	for _, amount := range []int64{50, 51} {
		for sender, calls := range map[common.Address][]client.Call{
			seller: {client.NewTransferFromCall(p.asset, courier, seller, big.NewInt(amount))},
			authority: {
				client.NewFreezeCall(courier), client.NewMoveFrozenFundsCall(p.asset, courier, authority),
				client.NewTransferCall(p.asset, seller, big.NewInt(amount), nil),
			},
		} {
			var encoded []any
			for _, call := range calls {
				encoded = append(encoded, map[string]any{"to": call.To, "input": hexutil.Bytes(call.Input)})
			}
			transaction := map[string]any{"from": sender, "calls": encoded}
			ofBoth := p.issueAddressToken(time.Hour, sender, courier)
			for _, method := range []string{"eth_call", "eth_estimateGas", "eth_fillTransaction"} {
				assert.Zero(t, p.call(t, sender, method, transaction).getErrorCode(), method)
				answer := postCall(t, p.gatewayURL, ofBoth, method, transaction).Raw
				assert.Equal(t, amount > 50, strings.Contains(answer, "insufficient funds"), "%s: %s", method, answer)
			}
		}
	}
}

// checkSubmitter sends without a token. The bytes of a capture do not say how much was held.
func (p *typedPayments) checkSubmitter(t *testing.T) {
	raw, _ := p.split.MarshalBinary() // It only copies.
	resent := p.call(t, common.Address{}, "eth_sendRawTransactionSync", hexutil.Bytes(raw))
	assert.Len(t, resent.Get("result.transfers").Array(), 4, resent.Raw)

	capture, receipt := p.pay(t, payeeWallet, client.NewCaptureCall(buyer, holdID, big.NewInt(60)))
	assert.Empty(t, receipt.Logs)
	raw, _ = capture.MarshalBinary() // It only copies.
	assert.Equal(t, "[]", p.call(t, stranger, "eth_sendRawTransactionSync", hexutil.Bytes(raw)).Get("result.transfers").Raw)
	assert.NotEmpty(t, p.call(t, payee, "eth_sendRawTransactionSync", hexutil.Bytes(raw)).Get("result.logs").Array())
}
