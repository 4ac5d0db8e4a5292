package access

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// TestReasonOfARejection lets the majority use the nonce of a payment that only a minority holds.
func TestReasonOfARejection(t *testing.T) {
	network := devnettest.Start(t, devnettest.Options{
		WalletCount: 1000, GatewayCount: 2, BrokerCount: 3, HasLinkFaults: true, Arguments: []string{"--private"},
	})
	network.WaitUntilPreconfirming()
	c := &cluster{Devnet: network, gatewayURL: network.GetNode("gateway-0").RPCURL}
	rejected := c.signPayment(senderWallet, 0, common.Big1)
	network.Fault("cut", "producer-0,gateway-0", "producer-1,producer-2,brokers")
	network.Fault("cut", "producer-0", "gateway-1")
	for url, raw := range map[string]any{
		c.gatewayURL + "/provisional":       encodePayment(rejected),
		network.GetNode("gateway-1").RPCURL: encodePayment(c.signPayment(senderWallet, 0, common.Big2)),
	} {
		waitUntil(t, func() bool { return postCall(t, url, "", "eth_sendRawTransactionSync", raw).getErrorCode() == 0 })
	}
	network.Fault("heal")

	waitForReason := func(token string) string {
		var status response
		waitUntil(t, func() bool {
			status = postCall(t, c.gatewayURL, token, "zanzibar_getTransactionStatus", rejected.Hash())
			return status.Get("result.status").Str == "rejected"
		})
		return status.Get("result.reason").Str
	}
	require.Equal(t, "nonce too low", waitForReason(c.IssueToken(access.Scope{IsOperator: true}, time.Hour)))
	assert.Empty(t, waitForReason(""))
	assert.Empty(t, waitForReason(c.issueAddressToken(time.Hour, stranger)))
	assert.Equal(t, "nonce too low", waitForReason(c.issueAddressToken(time.Hour, sender)))
}
