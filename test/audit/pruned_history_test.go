package audit_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	prunedErrorCode = -32001
	retentionBlocks = 3
)

// askAboutPayment returns the response of the node at url to each call that concerns p.
func askAboutPayment(t *testing.T, url string, p payment) map[string]gjson.Result {
	responses := map[string]gjson.Result{}
	for method, parameter := range map[string]string{
		record.MethodReceipt: p.hash, record.MethodStatus: p.hash, record.MethodPaymentProof: p.hash, record.MethodPreconfirmation: p.hash,
		"eth_getTransactionByHash": p.hash, "eth_getRawTransactionByHash": p.hash, "eth_sendRawTransaction": p.raw, "eth_sendRawTransactionSync": p.raw,
		"zanzibar_listPayments": p.sender,
	} {
		responses[method] = callMethod(t, url, method, parameter)
	}
	return responses
}

// deniesPayment reports whether response neither shows p, nor says that it is pruned.
func deniesPayment(response gjson.Result, p payment) bool {
	if failure := response.Get("error"); failure.Exists() {
		return failure.Get("code").Int() != prunedErrorCode || !strings.Contains(failure.Get("message").Str, "pruned")
	}
	result := response.Get("result")
	return !strings.Contains(result.Raw, p.hash) && result.Str != p.raw && result.Get("status").Str != "final"
}

// signTwin returns a payment that was never sent, with the nonce of p, which devnet wallet 0 sent.
func signTwin(t *testing.T, p payment) payment {
	var original types.Transaction
	require.NoError(t, original.UnmarshalBinary(hexutil.MustDecode(p.raw)))
	key, err := crypto.ToECDSA(crypto.Keccak256([]byte("zanzibar devnet wallet 0")))
	require.NoError(t, err)
	twin := types.MustSignNewTx(key, types.NewLondonSigner(original.ChainId()), &types.LegacyTx{Nonce: original.Nonce(), GasPrice: original.GasFeeCap(), Gas: original.Gas(), To: original.To()})
	raw, err := twin.MarshalBinary()
	require.NoError(t, err)
	return payment{hash: twin.Hash().Hex(), raw: hexutil.Encode(raw), sender: "0x" + strings.Repeat("1", 40)}
}

// checkPrunedHistory sets a retention that excludes p, a payment of devnet wallet 0. No node may then deny p, also after a
// producer has lost its disk. Every answer must deny a twin that was never sent, which shows that the check can fail.
func (c *devnetCluster) checkPrunedHistory(t *testing.T, p payment) {
	for index := range *producerCount {
		path := filepath.Join(c.directory, "nodes", fmt.Sprint("producer-", index), "node.toml")
		configuration, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, slices.Concat(fmt.Appendln(nil, "retention_blocks =", retentionBlocks), configuration), 0o600))
	}
	require.Eventually(t, func() bool {
		return record.ParseQuantity(callMethod(t, c.urls["gateway-0"], "eth_blockNumber"), "result") > hexutil.MustDecodeUint64(p.block)+retentionBlocks
	}, answerTimeout, 100*time.Millisecond, "block %s did not leave the retention", p.block)
	twin := signTwin(t, p)
	for _, fault := range [][]string{{"kill", "producers,gateways"}, {"wipe", "producer-2,gateways"}} {
		c.requireZanzibar(t, append([]string{"devnet", "fault"}, fault...)...)
		c.requireZanzibar(t, "devnet", "fault", "start", fault[1])
		for name, url := range c.urls {
			require.Eventually(t, func() bool {
				return callMethod(t, url, "zanzibar_getStatus").Get("result.preconfirming").Bool()
			}, answerTimeout, 50*time.Millisecond, "%s is not preconfirming after %v", name, fault)
			for method, response := range askAboutPayment(t, url, p) {
				assert.False(t, deniesPayment(response, p), "after %v, %s answered %s with %s", fault, name, method, response)
			}
			for method, response := range askAboutPayment(t, url, twin) {
				assert.True(t, deniesPayment(response, twin), "after %v, %s answered %s for the twin with %s", fault, name, method, response)
			}
		}
		response := callMethod(t, c.urls["gateway-0"], record.MethodReceipt, p.hash)
		require.EqualValues(t, prunedErrorCode, response.Get("error.code").Int(), "after %v, block %s is not pruned: %s", fault, p.block, response)
	}
}
