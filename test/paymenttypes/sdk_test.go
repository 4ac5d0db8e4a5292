package paymenttypes

import (
	"context"
	"crypto/elliptic"
	"encoding/json"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
)

const (
	verdictPaid = "paid"
	verdictOpen = "may execute"
	verdictSafe = "safe to sign again"
)

// getVerdict requires that result has exactly one verdict, and an error unless it is paid.
func getVerdict(t *testing.T, result client.Result) string {
	t.Helper()
	var verdicts []string
	for verdict, isSet := range map[string]bool{
		verdictPaid: result.IsPaid, verdictOpen: result.MayExecute, verdictSafe: result.IsSafeToSignAgain,
	} {
		if isSet {
			verdicts = append(verdicts, verdict)
		}
	}
	require.Len(t, verdicts, 1, "%+v", result)
	require.Equal(t, result.IsPaid, result.Err == nil, "%+v", result)
	require.Equal(t, result.IsPaid, result.Receipt != nil, "%+v", result)
	return verdicts[0]
}

func requireVerdict(t *testing.T, result client.Result, expected, message string) {
	t.Helper()
	require.Equal(t, expected, getVerdict(t, result), "%v", result.Err)
	if message != "" {
		require.ErrorContains(t, result.Err, message)
	}
}

func (c *cluster) testResults(t *testing.T) {
	ctx, funder, payer, receiver := newContext(t), c.takeWallet(), createAccount(elliptic.P256()), createAddress()
	calls := []client.Call{newNativeCall(receiver, 80)}
	require.ErrorContains(t, c.chain.CheckEnvelope(ctx, payer.address, client.Envelope{Calls: calls}), "insufficient funds")

	// A refused payment stays valid until it expires, and not after payday.
	declined := c.sign(t, payer, client.Envelope{Calls: calls, ValidBefore: time.Now().Add(3 * time.Second)})
	late := c.sign(t, payer, client.Envelope{Calls: calls, NonceKey: big.NewInt(7)})
	requireVerdict(t, c.chain.SendEnvelope(ctx, declined), verdictOpen, "insufficient funds")
	requireVerdict(t, c.chain.SendEnvelope(ctx, late), verdictOpen, "insufficient funds")
	requireVerdict(t, c.chain.ResolveEnvelope(ctx, declined), verdictSafe, "expired")
	c.pay(t, funder, newNativeCall(payer.address, 1e18))
	requireVerdict(t, c.chain.SendEnvelope(ctx, declined), verdictSafe, "expired")

	// Without an expiry, only another payment with its nonce cancels it. A wait for that sends nothing.
	brief, cancel := context.WithTimeout(ctx, 1500*time.Millisecond)
	defer cancel()
	requireVerdict(t, c.chain.ResolveEnvelope(brief, late), verdictOpen, client.ErrOutcomeUnknown.Error())
	replacement := c.sign(t, payer, client.Envelope{Calls: []client.Call{newNativeCall(receiver, 1)}, NonceKey: big.NewInt(7)})
	requireVerdict(t, c.chain.SendEnvelope(ctx, replacement), verdictPaid, "")
	requireVerdict(t, c.chain.SendEnvelope(ctx, late), verdictSafe, "nonce too low")
	requireVerdict(t, c.chain.ResolveEnvelope(ctx, replacement), verdictPaid, "")

	nonce, err := c.chain.GetKeyedNonce(ctx, payer.address, big.NewInt(7))
	require.NoError(t, err)
	require.EqualValues(t, []int64{1, 1}, []int64{int64(nonce), c.getBalance(t, client.NativeAsset, receiver)})
}

func (c *cluster) testTwoSponsors(t *testing.T) {
	ctx, sender, receiver := newContext(t), c.takeWallet(), createAddress()
	validBefore := time.Now().Add(3 * time.Second)
	stored, err := json.Marshal(c.sign(t, sender, client.Envelope{
		Calls: []client.Call{newNativeCall(receiver, 5)}, IsSponsored: true, ValidBefore: validBefore,
	}))
	require.NoError(t, err)
	var signed client.SignedEnvelope
	require.NoError(t, json.Unmarshal(stored, &signed))
	require.Equal(t, sender.address, signed.Sender())
	first, err := signed.Sponsor(c.takeWallet().key, 0)
	require.NoError(t, err)
	second, err := signed.Sponsor(c.takeWallet().key, 0)
	require.NoError(t, err)

	requireVerdict(t, c.chain.SendEnvelope(ctx, first), verdictPaid, "")
	// The sender knows only its own signature, and must learn of the payment from that.
	for _, getResult := range []func() client.Result{
		func() client.Result { return c.chain.SendEnvelope(ctx, second) },
		func() client.Result { return c.chain.ResolveEnvelope(ctx, second) },
		func() client.Result { return c.chain.ResolveEnvelope(ctx, &signed) },
		func() client.Result {
			time.Sleep(time.Until(validBefore.Add(2 * time.Second)))
			return c.chain.SendEnvelope(ctx, second)
		},
	} {
		result := getResult()
		requireVerdict(t, result, verdictPaid, "")
		require.Equal(t, first.Hash(), result.Receipt.Hash)
	}
	require.EqualValues(t, 5, c.getBalance(t, client.NativeAsset, receiver))
}

func (c *cluster) testStreamsAndProofs(t *testing.T) {
	ctx, sender, seller := newContext(t), c.takeWallet(), createAddress()
	asset := c.createAsset(t, sender, 1000)
	verifier, err := client.LoadVerifier(c.ReadManifest().GenesisFile)
	require.NoError(t, err)
	expected := []client.PaymentTransfer{{
		Index: 1, From: sender.address, To: seller, Asset: asset, Value: big.NewInt(950),
		Memo: common.RightPadBytes([]byte("order 7"), common.HashLength),
	}}
	var receipt *client.Receipt
	for event, err := range c.chain.FollowPayments(ctx, []common.Address{seller}, client.FollowOptions{}) {
		require.NoError(t, err)
		if receipt == nil {
			receipt = c.pay(t, sender, newNativeCall(createAddress(), 50),
				client.NewTransferCall(asset, seller, big.NewInt(950), []byte("order 7")))
		}
		if event.Payment == nil {
			continue
		}
		require.Equal(t, expected, event.Payment.Transfers)
		proven, _, err := c.chain.ProvePayment(ctx, verifier, receipt.Hash)
		require.NoError(t, err)
		require.Equal(t, expected, proven.Transfers[1:])
		require.EqualValues(t, 950, proven.ComputeReceived(seller, asset).Int64())
		require.Zero(t, proven.ComputeReceived(seller, client.NativeAsset).Sign())
		if event.Payment.Status == client.StatusFinal {
			break
		}
	}
	page, err := c.chain.ListPayments(ctx, seller, "")
	require.NoError(t, err)
	require.Len(t, page.Payments, 1)
	require.Equal(t, expected, page.Payments[0].Transfers)
}
