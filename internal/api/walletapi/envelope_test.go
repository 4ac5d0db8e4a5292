package walletapi

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func (n *testNode) GetRecord(effects.Key, chain.Position) (effects.Record, error) {
	return effects.Record{}, nil
}

// newSponsoredRequest needs no balance, because it moves nothing and names no sponsor.
func newSponsoredRequest(fields map[string]any) map[string]any {
	call := map[string]any{"to": receiver, "value": "0x", "data": "0x01"}
	request := map[string]any{"from": sender, "type": "0x76", "calls": []any{call, call}, "feePayer": true}
	maps.Copy(request, fields)
	return request
}

func TestFilledEnvelopeCanBeSignedAndEstimatedAsItIs(t *testing.T) {
	chainfixture.RunFromVersion2(t, checkFilledEnvelopeCanBeSignedAndEstimatedAsItIs)
}

func checkFilledEnvelopeCanBeSignedAndEstimatedAsItIs(t *testing.T, version chain.ProtocolVersion) {
	node := startNodeOfVersion(t, version)
	filled := node.call("eth_fillTransaction", newSponsoredRequest(map[string]any{"nonceKey": envelope.ExpiringNonceKey.Hex()}))
	var content envelope.Envelope
	require.NoError(t, content.Decode(hexutil.MustDecode(filled.Get("raw").Str)))
	require.NoError(t, content.Validate())
	require.True(t, content.IsSponsored && content.HasExpiringNonce())
	require.Equal(t, chain.ComputeEnvelopeGas(&content), content.Gas)
	require.Equal(t, filled.Get("tx.gas").Str, node.call("eth_estimateGas", json.RawMessage(filled.Get("tx").Raw)).Str)
}

func TestInvalidEnvelopeArgumentsNameTheirField(t *testing.T) {
	chainfixture.RunFromVersion2(t, checkInvalidEnvelopeArgumentsNameTheirField)
}

func checkInvalidEnvelopeArgumentsNameTheirField(t *testing.T, version chain.ProtocolVersion) {
	node := startNodeOfVersion(t, version)
	call := map[string]any{"to": receiver}
	for message, fields := range map[string]map[string]any{
		"calls: expected an array of 1 to 256": {"calls": slices.Repeat([]any{call}, envelope.MaxCallCount+1)},
		"expected an array of 1":               {"calls": []any{}},
		`unknown field "amount"`:               {"calls": []any{map[string]any{"to": receiver, "amount": "0x1"}}},
		"either calls, or to, value and input": {"to": sender},
		"argument nonceKey":                    {"nonceKey": "7"},
		"argument validBefore":                 {"validBefore": "soon"},
		"argument feePayer":                    {"feePayer": "https://relay.example"},
		"validbefore":                          {"validbefore": "0x1"},
	} {
		node.requireCallError(jsonrpc.CodeInvalidParams, message, "eth_estimateGas", newSponsoredRequest(fields))
	}
	for message, fields := range map[string]map[string]any{
		"unsupported field: feeToken":         {"feeToken": receiver},
		"unsupported field: keyAuthorization": {"keyAuthorization": map[string]any{}},
		"has no recipient":                    {"calls": []any{map[string]any{"data": "0x60"}}},
		"takes no plain transfer":             {"calls": []any{map[string]any{"to": contract.HoldsAddress}}},
	} {
		node.requireCallError(jsonrpc.CodeInvalidInput, message, "eth_fillTransaction", newSponsoredRequest(fields))
	}
}

func TestChainOfVersion1RefusesEnvelopesAndHasNoFunctions(t *testing.T) {
	node := newTestNode(t)
	node.network = chainfixture.NewVersion1Network(1)
	node.branch = node.network.NewBranch()
	node.Backend = chainfixture.NewBackend(node.branch)
	node.serve(node)
	for _, method := range []string{"eth_estimateGas", "eth_fillTransaction"} {
		node.requireCallError(jsonrpc.CodeInvalidInput, "transaction type not supported", method, newSponsoredRequest(nil))
	}
	input, err := contract.Authority.Pack("isFrozen", sender)
	require.NoError(t, err)
	view := map[string]any{"to": contract.AuthorityAddress, "input": hexutil.Bytes(input)}
	require.Equal(t, "0x", node.call("eth_call", view).Str)
	require.Equal(t, "0x", node.call("eth_getCode", contract.AuthorityAddress).Str)
	require.Equal(t, "[]", node.call("eth_getLogs", map[string]any{"fromBlock": "0x0"}).Raw)
}

func TestOtherHashOfAnIntentIsNeverAFailure(t *testing.T) {
	chainfixture.RunFromVersion2(t, checkOtherHashOfAnIntentIsNeverAFailure)
}

func checkOtherHashOfAnIntentIsNeverAFailure(t *testing.T, version chain.ProtocolVersion) {
	node := startNodeOfVersion(t, version)
	executed := node.addPayment()
	node.branch.Seal()
	sent := node.signPayment(&types.LegacyTx{Nonce: 9, GasPrice: toBig(node.network.Genesis.BaseFee), Gas: params.TxGas, To: &receiver})
	send := func(method string, executedHash common.Hash) (gjson.Result, error) {
		go func() {
			reason := rule.NewDuplicateIntentError(executedHash).Error()
			(<-node.submissions).Done(chainview.PaymentRecord{Status: chainview.StatusRejected, Reason: reason}, nil)
		}()
		var result json.RawMessage
		err := node.defaultClient.CallContext(context.Background(), &result, method, hexutil.Bytes(sent.Raw))
		return gjson.ParseBytes(result), err
	}
	hash, err := send(methodSend, executed.Hash)
	require.NoError(t, err)
	require.Equal(t, executed.Hash.Hex(), hash.Str)
	receipt, err := send(methodSendSync, executed.Hash)
	require.NoError(t, err)
	require.JSONEq(t, fmt.Sprintf(`[%q,%q,true]`, executed.Hash, sent.Hash), receipt.Get("[transactionHash,sentTransactionHash,duplicate]").Raw)
	_, err = send(methodSendSync, common.Hash{1})
	requireError(t, err, jsonrpc.CodeOutcomeUnknown, "already executed as transaction "+common.Hash{1}.Hex())

	reason := rule.NewDuplicateIntentError(executed.Hash).Error()
	node.peerRecord.Store(&chainview.PaymentRecord{Status: chainview.StatusRejected, Reason: reason})
	require.Equal(t, executed.Hash.Hex(), node.call("zanzibar_getTransactionStatus", sent.Hash).Get("executedHash").Str)
}

func FuzzParseEnvelopeArguments(f *testing.F) {
	seed, _ := json.Marshal(newSponsoredRequest(map[string]any{"nonceKey": "0x7", "validBefore": 9})) // A map always encodes.
	f.Add(string(seed))
	f.Add(`{"type":"0x76","calls":[null,{"to":1}],"feePayer":{"address":[]}}`)
	f.Fuzz(func(t *testing.T, text string) {
		if !gjson.Valid(text) {
			return
		}
		if parsed, err := parseEnvelopeArguments(gjson.Parse(text), new(callArguments)); parsed != nil && err == nil {
			require.True(t, gjson.ValidBytes(append(appendEnvelopeFields([]byte("{"), &parsed.content), '}')))
		}
	})
}

// Signatures cost no gas, so the header of a block of envelopes does not bound its JSON.
func TestPendingReceiptAfterALargeBlockOfEnvelopes(t *testing.T) {
	chainfixture.RunFromVersion2(t, checkPendingReceiptAfterALargeBlockOfEnvelopes)
}

func checkPendingReceiptAfterALargeBlockOfEnvelopes(t *testing.T, version chain.ProtocolVersion) {
	const envelopeBytes = 60 << 10
	node := startNodeOfVersion(t, version)
	for index := range maxHTTPResponseBytes/(2*envelopeBytes) + 1 {
		raw := append([]byte{0x76, byte(index)}, make([]byte, envelopeBytes)...)
		node.branch.AddPayments(&chain.Payment{
			Raw: raw, Hash: chain.ComputeKeccak(raw), Sender: sender, Effects: &effects.Effects{Sender: sender, FeePayer: sender},
		})
	}
	node.branch.Seal()
	hash := node.addPayment().Hash
	node.publish()

	overHTTP, err := rpc.Dial("http://" + node.address)
	require.NoError(t, err)
	defer overHTTP.Close()
	requireError(t, overHTTP.Call(nil, "eth_getTransactionReceipt", hash), jsonrpc.CodeOutcomeUnknown, "not final yet")
}
