package chain

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/passkey"
)

// requireSameResultInBatch compares CheckPayments with ParsePayment and RecoverSender. Two copies use the lanes.
func requireSameResultInBatch(t *testing.T, genesis *Genesis, raw []byte) {
	requireSameResults(t, genesis, [][]byte{raw, raw})
}

func requireSameResults(t *testing.T, genesis *Genesis, raws [][]byte) (invalidCount int) {
	checks := make([]PaymentCheck, len(raws))
	for index, raw := range raws {
		checks[index].Payment = &Payment{Raw: raw}
	}
	CheckPayments(genesis, checks)
	for index, raw := range raws {
		expected, err := ParsePayment(genesis, raw)
		if err == nil {
			err = expected.RecoverSender(genesis.ChainID)
		}
		if err != nil {
			require.EqualError(t, checks[index].Error, err.Error(), "%x", raw)
			invalidCount++
			continue
		}
		require.NoError(t, checks[index].Error, "%x", raw)
		require.Equal(t, expected, checks[index].Payment)
	}
	return invalidCount
}

func TestCheckPaymentsMatchesSingleChecks(t *testing.T) {
	raws := generateTransactions(t, 150)
	for index := 0; index < len(raws); index += 4 {
		raws[index][len(raws[index])-1-index%70] ^= 0x80
	}
	requireSameResults(t, NewDefaultGenesis(), raws)
}

func TestCheckPaymentsKeepsATrustedSender(t *testing.T) {
	raw := generateTransactions(t, 1)[0]
	checks := []PaymentCheck{{Payment: &Payment{Raw: raw, Sender: common.Address{1}}}, {Payment: &Payment{Raw: raw}}}
	CheckPayments(NewDefaultGenesis(), checks)
	require.Equal(t, common.Address{1}, checks[0].Payment.Sender)
	require.Equal(t, testSender, checks[1].Payment.Sender)
	require.Equal(t, ComputeKeccak(raw), checks[0].Payment.Hash)
}

// signEnvelopes returns envelopes with each kind of sender signature, every second one with a fee payer.
func signEnvelopes(t *testing.T, count int) (raws [][]byte) {
	for index := range count {
		content := envelope.Envelope{
			ChainID: testChainID, Gas: 100_000, Nonce: uint64(index), IsSponsored: index%2 == 1,
			Calls: []envelope.Call{{To: common.Address{1}, Input: make([]byte, index)}},
		}
		digest := content.ComputeSenderDigest()
		var sender common.Address
		if index%5 == 0 {
			key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
			require.NoError(t, err)
			signature, err := passkey.SignP256(key, digest)
			require.NoError(t, err)
			sender, content.SenderSignature = signature.GetAddress(), signature.Encode()
		} else {
			sender, content.SenderSignature = signWithNewKey(t, digest)
			content.SenderSignature[crypto.RecoveryIDOffset] += envelope.SenderVOffset
		}
		if content.IsSponsored {
			_, content.FeePayerSignature = signWithNewKey(t, content.ComputeFeePayerDigest(sender))
		}
		raws = append(raws, content.Encode())
	}
	return raws
}

func signWithNewKey(t *testing.T, digest common.Hash) (common.Address, []byte) {
	key, err := crypto.GenerateKey()
	require.NoError(t, err)
	signature, err := crypto.Sign(digest[:], key)
	require.NoError(t, err)
	return crypto.PubkeyToAddress(key.PublicKey), signature
}

func TestCheckPaymentsRecoversBothSignersOfEnvelopes(t *testing.T) {
	genesis := NewDefaultGenesis()
	raws := signEnvelopes(t, 120)
	require.Zero(t, requireSameResults(t, genesis, raws))
	// These bytes are in both signatures.
	for index, raw := range raws {
		raw[len(raw)-1-index] ^= 0x01
	}
	var mixed [][]byte
	for index, transaction := range generateTransactions(t, len(raws)) {
		mixed = append(mixed, raws[index], transaction)
	}
	require.Greater(t, requireSameResults(t, genesis, mixed), 20)
}
