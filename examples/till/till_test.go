package main

import (
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/client"
)

func readVectors(t *testing.T) gjson.Result {
	contents, err := os.ReadFile("../../docs/formats/proof-vectors.json")
	require.NoError(t, err)
	return gjson.ParseBytes(contents)
}

// newTill returns a till whose gateway serves the proof of vector.
func newTill(t *testing.T, vectors, vector gjson.Result) *till {
	results := map[string]string{
		"zanzibar_getConfigChanges": "[]", "zanzibar_getPaymentProof": vector.Get("proof").Raw, "eth_getRawTransactionByHash": vector.Get("payment.rawTransaction").Raw,
	}
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var call struct{ Method string }
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&call))
		fmt.Fprintf(writer, `{"jsonrpc":"2.0","id":1,"result":%s}`, results[call.Method])
	}))
	t.Cleanup(gateway.Close)
	directory := t.TempDir()
	var err error
	shop := &till{merchant: common.HexToAddress(vector.Get("payment.to").Str), salesDirectory: directory, changesPath: filepath.Join(directory, "changes")}
	shop.price = hexutil.MustDecodeBig(vector.Get("payment.value").Str)
	shop.chain, err = client.New([]string{gateway.URL}, client.Options{})
	require.NoError(t, err)
	shop.verifier, err = client.NewVerifier([]byte(vectors.Get("genesis").Raw))
	require.NoError(t, err)
	return shop
}

func TestTillBooksOnlyWhatAFinalityProofShows(t *testing.T) {
	vectors := readVectors(t)
	var finalCount, preconfirmedCount int
	defer func(original func(string) error) { syncDirectory = original }(syncDirectory)
	for _, vector := range vectors.Get("valid").Array() {
		shop, output := newTill(t, vectors, vector), new(strings.Builder)
		shop.output = output
		syncDirectory = func(path string) error {
			fmt.Fprintln(output, "synced", path)
			return nil
		}

		// The event lies about the value and the block, and is repeated.
		event := client.Event{Payment: &client.Payment{
			Hash: common.HexToHash(vector.Get("payment.hash").Str), To: shop.merchant, Status: client.StatusFinal,
			Value: big.NewInt(987654321), Position: client.Position{BlockNumber: 987654321},
		}}
		isFinal := vector.Get("proof.type").Exists()
		for range 2 {
			isComplete, err := shop.handleEvent(t.Context(), event)
			require.NoError(t, err)
			assert.Equal(t, isFinal, isComplete)
		}
		assert.NotContains(t, output.String(), "987654321")
		assert.Equal(t, 1, strings.Count(output.String(), "release the goods"), output)
		assert.Regexp(t, "synced "+regexp.QuoteMeta(shop.salesDirectory)+"\n.*release the goods", output.String())
		if isFinal {
			assert.Regexp(t, "synced "+regexp.QuoteMeta(shop.salesDirectory)+"\n.*is booked", output.String())
			finalCount++
			assert.Equal(t, 1, strings.Count(output.String(), "is booked"), output)
		} else {
			preconfirmedCount++
			assert.NotContains(t, output.String(), "is booked")
		}
	}
	require.Positive(t, min(finalCount, preconfirmedCount))
}

func TestTillKeepsTheGoodsForAPaymentBelowThePrice(t *testing.T) {
	vectors := readVectors(t)
	for _, vector := range vectors.Get("valid").Array() {
		shop, output := newTill(t, vectors, vector), new(strings.Builder)
		shop.output = output
		shop.price = new(big.Int).Add(hexutil.MustDecodeBig(vector.Get("payment.value").Str), big.NewInt(1))
		payment := client.Payment{Hash: common.HexToHash(vector.Get("payment.hash").Str), To: shop.merchant}
		for range 2 {
			_, err := shop.handleEvent(t.Context(), client.Event{Payment: &payment})
			require.NoError(t, err)
		}
		assert.NotContains(t, output.String(), "release the goods")
		assert.Equal(t, 1, strings.Count(output.String(), "underpaid"), output)
	}
}
