package bench

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// A call of viem 2.58.15 at /wallet, and the fields of the response that viem uses.
const (
	viemFillCall = `"method":"eth_fillTransaction","params":[{"data":"0x01",` +
		`"from":"0xc02bddd886dc504767c34a4998536cbcbe50a9c4","to":"0x1000000000000000000000000000000000000001",` +
		`"value":"0x5"}]`
	viemFillResponse = `{"result":{"tx":{"accessList":[],"chainId":"0x4d2","gas":"0x5230","gasPrice":null,` +
		`"input":"0x01","maxFeePerGas":"0x786b96be","maxPriorityFeePerGas":"0xf8d3cb7","nonce":"0x1",` +
		`"to":"0x1000000000000000000000000000000000000001","type":"0x2","value":"0x5"}}}`
)

var viemFillRequest = fillRequest{
	chainID: 1234, value: 5, memo: []byte{1}, from: common.HexToAddress("0xc02bddd886dc504767c34a4998536cbcbe50a9c4"),
	to: common.HexToAddress("0x1000000000000000000000000000000000000001"),
}

func TestFillIsThatOfViemAndEachFieldIsChecked(t *testing.T) {
	assert.Equal(t, viemFillCall, string(viemFillRequest.appendCall(nil)))
	filled, answer := viemFillRequest.parseResponse(parseJSON(viemFillResponse))
	require.Equal(t, checker.WalletAnswered, answer)
	assert.EqualValues(t, 1, filled.nonce)
	assert.True(t, filled.coversPrice(parseJSON(`{"result":{"effectiveGasPrice":"0x786b96be"}}`)))
	assert.False(t, filled.coversPrice(parseJSON(`{"result":{"effectiveGasPrice":"0x786b96bf"}}`)))

	for right, wrong := range map[string]string{
		`"0x4d2"`: `"0x1"`, `"0x5230"`: `"0x5208"`, `"0x01"`: `"0x"`, `"0x786b96be"`: `"0x1"`, `"0xf8d3cb7"`: `null`,
		`"nonce":"0x1",`: ``, `"0x1"`: `"0x100000001"`, `0001"`: `0002"`, `"0x2"`: `"0x0"`, `"0x5"`: `"0x6"`,
	} {
		_, answer := viemFillRequest.parseResponse(parseJSON(strings.Replace(viemFillResponse, right, wrong, 1)))
		assert.Equal(t, checker.WalletWrong, answer, right)
	}
	for response, expected := range map[string]checker.WalletAnswer{
		``: checker.WalletRefused, `{"error":{"code":-32005}}`: checker.WalletRefused,
		`{"error":{"code":-32000}}`: checker.WalletWrong, `{"error":{"code":4100}}`: checker.WalletWrong,
		`{"result":null}`: checker.WalletWrong,
	} {
		_, answer := viemFillRequest.parseResponse(parseJSON(response))
		assert.Equal(t, expected, answer, response)
	}
}

func TestProofResponseMustNameThePaymentAndVerify(t *testing.T) {
	hash := common.Hash{1}
	unsigned := parseJSON(
		`{"result":{"transactionHash":"` + hash.Hex() + `","blockNumber":"0x5","transactionIndex":"0x2"}}`)
	slot, answer := parseProofResponse(unsigned, hash)
	assert.Equal(t, checker.WalletAnswered, answer)
	assert.Equal(t, chain.Slot{Block: 5, Index: 2}, slot)
	_, answer = parseProofResponse(unsigned, common.Hash{2})
	assert.Equal(t, checker.WalletWrong, answer)
	_, answer = parseProofResponse(parseJSON(`{"result":null}`), hash)
	assert.Equal(t, checker.WalletNull, answer)
	verifier, err := proof.NewVerifier(chainfixture.NewNetwork(1).Genesis)
	require.NoError(t, err)
	assert.Equal(t, checker.WalletWrong, verifyProofResponse(verifier, unsigned))
}

func TestWalletCallsExcludeOtherTraffic(t *testing.T) {
	workload := NewWorkload()
	workload.HasWalletCalls = true
	require.NoError(t, workload.Validate())
	workload.ConflictShare = 0.1
	assert.ErrorContains(t, workload.Validate(), "--wallet-calls excludes --conflicts")
}

func FuzzWalletResponses(f *testing.F) {
	f.Add(viemFillResponse)
	f.Fuzz(func(t *testing.T, message string) {
		response := parseJSON(message)
		filled, answer := viemFillRequest.parseResponse(response)
		require.Equal(t, answer == checker.WalletAnswered, filled.isRight)
		_, answer = parseProofResponse(response, common.Hash{1})
		require.True(t, answer != checker.WalletAnswered || response.Get("result", "transactionHash") != nil)
	})
}
