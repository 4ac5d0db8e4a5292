package client_test

import (
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

var merchantCalls = []client.Call{client.NewTransferCall(client.NativeAsset, merchant, common.Big1, nil)}

func TestInvalidEnvelopeIsNotSigned(t *testing.T) {
	connection, asset := newClient(t, newFakeCluster().startGateway(t, nil)), effects.GetAssetAddress(1)
	withCall := func(call client.Call) client.Envelope { return client.Envelope{Calls: []client.Call{call}} }
	for message, unsigned := range map[string]client.Envelope{
		"calls has 0 elements":          {},
		"the amount is -1":              withCall(client.NewTransferCall(asset, merchant, big.NewInt(-1), nil)),
		"the amount is <nil>":           withCall(client.NewTransferCall(client.NativeAsset, merchant, nil, nil)),
		"expected 0 to 2^256-1":         withCall(client.NewMintCall(asset, merchant, new(big.Int).Lsh(common.Big1, 256))),
		"the memo has 33 bytes":         withCall(client.NewTransferCall(asset, merchant, common.Big1, make([]byte, 33))),
		"not the address of a created":  withCall(client.NewTransferCall(merchant, merchant, common.Big1, nil)),
		"expected at most 131072":       withCall(client.Call{To: merchant, Input: make([]byte, chain.MaxPaymentBytes)}),
		"without a NonceKey":            {Calls: merchantCalls, Nonce: 1},
		"expected more than validAfter": {Calls: merchantCalls, ValidAfter: time.Now(), ValidBefore: time.Unix(0, 0)},
		"another chain ID":              {Calls: merchantCalls, ChainID: 1},
	} {
		_, err := connection.SignEnvelope(newContext(t), allocation.DeriveDevnetKey(0), unsigned)
		require.ErrorContains(t, err, message)
	}
}

func TestSponsorSignsOnlyForItsChainAndForAnEnvelopeThatAsks(t *testing.T) {
	cluster := newFakeCluster()
	connection := newClient(t, cluster.startGateway(t, nil))
	unsigned := client.Envelope{Calls: merchantCalls, NonceKey: common.Big3}
	signed, err := connection.SignEnvelope(newContext(t), newRemoteSigner(0), unsigned)
	require.NoError(t, err)
	_, err = signed.Sponsor(newRemoteSigner(1), 0)
	require.ErrorContains(t, err, "has not signed for a sponsor")

	unsigned.IsSponsored = true
	signed, err = connection.SignEnvelope(newContext(t), newRemoteSigner(0), unsigned)
	require.NoError(t, err)
	_, err = signed.Sponsor(newRemoteSigner(1), 1)
	require.ErrorContains(t, err, "expected 1")
	sponsored, err := signed.Sponsor(newRemoteSigner(1), 0)
	require.NoError(t, err)
	require.True(t, connection.SendEnvelope(newContext(t), sponsored).IsPaid)
	require.Equal(t, allocation.DeriveDevnetAddress(1), cluster.executed[0].payment.Envelope.FeePayer)
}

// A gateway of a chain that a restore has replaced may call a payment spent that the current chain can still execute.
func TestRefusalThatNoFinalBlockConfirmsIsNotSafe(t *testing.T) {
	for _, message := range []string{"nonce too low", "expired: validBefore is 1", "account is frozen (permanently rejected)"} {
		cluster := newFakeCluster()
		cluster.intercept = func(*chain.Payment) error { return nodeError{client.CodeInvalidPayment, message, nil} }
		connection := newClient(t, cluster.startGateway(t, nil))
		unsigned := client.Envelope{Calls: merchantCalls, NonceKey: common.Big3, ValidBefore: time.Now().Add(time.Hour)}
		signed, err := connection.SignEnvelope(newContext(t), allocation.DeriveDevnetKey(0), unsigned)
		require.NoError(t, err)
		result := connection.SendEnvelope(newContext(t), signed)
		require.ErrorContains(t, result.Err, message)
		require.Equal(t, client.Result{MayExecute: true, Err: result.Err}, result)
	}
}

func TestReceivedAmountCountsOnlyItsAssetAndNoRefundOfAHold(t *testing.T) {
	asset, other := effects.GetAssetAddress(1), common.Address{1}
	payment := client.Payment{Transfers: []client.PaymentTransfer{
		{From: other, To: merchant, Value: big.NewInt(100)},
		{From: merchant, To: other, Value: big.NewInt(30)},
		{From: client.HoldsAddress, To: merchant, Value: big.NewInt(1000)},
		{From: other, To: merchant, Asset: asset, Value: big.NewInt(5)},
	}}
	require.EqualValues(t, 70, payment.ComputeReceived(merchant, client.NativeAsset).Int64())
	require.EqualValues(t, 5, payment.ComputeReceived(merchant, asset).Int64())
}

func TestPaymentThatNamesTwoOrdersPaysEachOnlyItsOwnTransfers(t *testing.T) {
	asset, buyer := effects.GetAssetAddress(1), common.Address{1}
	payment := client.Payment{Transfers: []client.PaymentTransfer{
		{From: buyer, To: merchant, Value: big.NewInt(95), Memo: []byte("a")},
		{From: buyer, To: merchant, Value: big.NewInt(0), Memo: []byte("b")},
		{From: buyer, To: merchant, Asset: asset, Value: big.NewInt(5), Memo: common.RightPadBytes([]byte("b"), 32)},
		{From: merchant, To: buyer, Asset: asset, Value: big.NewInt(2)},
	}}
	require.EqualValues(t, 95, payment.ComputeReceivedWithMemo(merchant, client.NativeAsset, []byte("a")).Int64())
	require.Zero(t, payment.ComputeReceivedWithMemo(merchant, client.NativeAsset, []byte("b")).Int64())
	require.EqualValues(t, 3, payment.ComputeReceivedWithMemo(merchant, asset, []byte("b")).Int64())
}

func signMerchantEnvelope(t *testing.T, connection *client.Client, validity time.Duration) *client.SignedEnvelope {
	unsigned := client.Envelope{Calls: merchantCalls, ValidBefore: time.Now().Add(validity)}
	signed, err := connection.SignEnvelope(newContext(t), allocation.DeriveDevnetKey(0), unsigned)
	require.NoError(t, err)
	return signed
}

func TestReceiptOfAPrunedEnvelopeHasOnlyAHashThatExecuted(t *testing.T) {
	for _, hasExecutedWithSentHash := range []bool{false, true} {
		cluster := newFakeCluster()
		cluster.intercept = func(*chain.Payment) error { return errPrunedMatch }
		connection := newClient(t, cluster.startGateway(t, nil))
		signed := signMerchantEnvelope(t, connection, time.Minute)
		var expected common.Hash
		if hasExecutedWithSentHash {
			expected = signed.Hash()
			cluster.interceptStatus = func(common.Hash, bool) (client.Status, error) { return "", errPrunedMatch }
		}
		result := connection.SendEnvelope(newContext(t), signed)
		require.True(t, result.IsPaid)
		require.Equal(t, expected, result.Receipt.Hash)
	}
}

func TestProvisionalReceiptIsNotPaid(t *testing.T) {
	signed := signMerchantEnvelope(t, newClient(t, newFakeCluster().startGateway(t, nil)), time.Minute)
	const format = `{"transactionHash":"%s","confirmation":"%s","blockNumber":"0x1","transactionIndex":"0x0"}`
	url := startScriptedGateway(t, map[string][]string{"eth_sendRawTransactionSync": {
		fmt.Sprintf(format, signed.Hash(), client.StatusProvisional), fmt.Sprintf(format, signed.Hash(), client.StatusFinal),
	}})
	require.Equal(t, client.StatusFinal, newClient(t, url).SendEnvelope(newContext(t), signed).Receipt.Confirmation)
}

func TestLongestValidityWaitsForTheTimestampOfTheChain(t *testing.T) {
	for validity, expected := range map[time.Duration]string{client.MaxValidity: "frozen", time.Hour: "not yet valid"} {
		cluster := newFakeCluster()
		cluster.intercept = func(*chain.Payment) error {
			cluster.intercept = func(*chain.Payment) error { return errFrozen }
			return nodeError{client.CodeInvalidPayment, "not yet valid: validBefore is too far ahead", nil}
		}
		connection := newClient(t, cluster.startGateway(t, nil))
		result := connection.SendEnvelope(newContext(t), signMerchantEnvelope(t, connection, validity))
		require.ErrorContains(t, result.Err, expected)
	}
}
