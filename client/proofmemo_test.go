package client_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/client"
)

func TestGatewayThatCallsAPaymentAHiddenEnvelopeProvesNoMemo(t *testing.T) {
	vectors, err := os.ReadFile("../docs/formats/proof-vectors-memo.json")
	require.NoError(t, err)
	verifier, err := client.NewVerifier([]byte(gjson.GetBytes(vectors, "genesis").Raw))
	require.NoError(t, err)
	proof := gjson.GetBytes(vectors, "payments.0.proof")
	answers := map[string]string{
		"zanzibar_getPaymentProof":    `"result":` + proof.Raw,
		"zanzibar_getConfigChanges":   `"result":[]`,
		"eth_getRawTransactionByHash": `"error":{"code":4100,"message":"unauthorized"}`,
		"eth_getTransactionByHash":    `"result":{"type":"0x76","redacted":true}`,
	}
	gateway := startBalancer(t)
	gateway.splitsBatches.Store(true)
	gateway.backends.Store(&[]http.Handler{http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var call struct {
			ID     int
			Method string
		}
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&call))
		fmt.Fprintf(writer, `{"jsonrpc":"2.0","id":%d,%s}`, call.ID, answers[call.Method])
	})})

	hash := common.HexToHash(proof.Get("transactionHash").Str)
	payment, _, err := newClient(t, gateway.url).ProvePayment(newContext(t), verifier, hash)
	require.NoError(t, err)
	transfer := payment.Transfers[0]
	require.Empty(t, transfer.Memo)
	require.True(t, payment.IsMemoUnproven)
	require.EqualValues(t, 950, payment.ComputeReceived(transfer.To, transfer.Asset).Int64())
	for _, memo := range [][]byte{common.FromHex(proof.Get("transfers.disclosed.0.memo").Str), nil} {
		require.Zero(t, payment.ComputeReceivedWithMemo(transfer.To, transfer.Asset, memo).Sign())
	}
}
