package envelope_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/passkey"
)

// vector is a sponsored envelope of two calls that viem 2.58 has signed.
type vector struct {
	Raw                               hexutil.Bytes
	Hash, SenderDigest, SponsorDigest common.Hash
	Sender, Sponsor                   common.Address
}

var vectorGenesis = &chain.Genesis{ChainID: 0x59d9}

// The indexes of the fields of an envelope.
const (
	chainIDField, tipField, gasField, callsField, accessListField = 0, 1, 3, 4, 5
	nonceKeyField, nonceField, validBeforeField, validAfterField  = 6, 7, 8, 9
	feeTokenField, feePayerField, authorizationsField, lastField  = 10, 11, 12, 13
)

func readVector(t testing.TB) (loaded vector) {
	contents, err := os.ReadFile("testdata/viem.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(contents, &loaded))
	return loaded
}

func decodeVector(t testing.TB) (content envelope.Envelope) {
	require.NoError(t, content.Decode(readVector(t).Raw))
	return content
}

// replaceFields returns the vector with other values in the fields from index on, which may be more than it has.
func replaceFields(t testing.TB, index int, values ...any) []byte {
	var fields []rlp.RawValue
	require.NoError(t, rlp.DecodeBytes(readVector(t).Raw[1:], &fields))
	var encoded []rlp.RawValue
	for _, value := range values {
		encoded = append(encoded, chain.MustEncodeRLP(value))
	}
	fields = slices.Replace(fields, index, min(index+len(values), len(fields)), encoded...)
	return append([]byte{envelope.Type}, chain.MustEncodeRLP(fields)...)
}

func recoverSigners(t *testing.T, raw []byte) *chain.Payment {
	payment, err := chain.ParsePayment(vectorGenesis, raw)
	require.NoError(t, err)
	require.NoError(t, payment.RecoverSender(vectorGenesis.ChainID))
	checks := []chain.PaymentCheck{{Payment: &chain.Payment{Raw: raw}}}
	chain.CheckPayments(vectorGenesis, checks)
	require.NoError(t, checks[0].Error)
	require.Equal(t, payment, checks[0].Payment)
	return payment
}

func TestVectorOfViem(t *testing.T) {
	expected, content := readVector(t), decodeVector(t)
	require.Equal(t, []byte(expected.Raw), content.Encode())
	require.Equal(t, expected.SenderDigest, content.ComputeSenderDigest())
	require.Equal(t, expected.SponsorDigest, content.ComputeFeePayerDigest(expected.Sender))
	require.Equal(t, uint256.Int{7}, content.NonceKey)
	require.Equal(t, uint256.Int{7}, content.Calls[1].Value)
	require.EqualValues(t, 1_800_000_000, content.ValidBefore)

	payment := recoverSigners(t, expected.Raw)
	require.Equal(t, expected.Hash, payment.Hash)
	require.Equal(t, expected.Sender, payment.Sender)
	require.Equal(t, expected.Sponsor, payment.GetFeePayer())
	require.Equal(t, chain.ComputeGasUsed(content.Calls[0].Input, 0, 0)+chain.ExtraCallGas, payment.GasUsed)
}

func TestAnotherFeePayerChangesTheHashButNotTheIntent(t *testing.T) {
	expected, content := readVector(t), decodeVector(t)
	key, err := crypto.GenerateKey()
	require.NoError(t, err)
	content.FeePayerSignature, err = crypto.Sign(expected.SponsorDigest[:], key)
	require.NoError(t, err)
	first, second := recoverSigners(t, expected.Raw), recoverSigners(t, content.Encode())
	require.NotEqual(t, first.Hash, second.Hash)
	require.Equal(t, crypto.PubkeyToAddress(key.PublicKey), second.GetFeePayer())
	require.Equal(t, first.Envelope.IntentID, second.Envelope.IntentID)
}

func TestPasskeysSignAnEnvelope(t *testing.T) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	content := decodeVector(t)
	content.IsSponsored, content.FeePayerSignature = false, nil
	plain, err := passkey.SignP256(key, content.ComputeSenderDigest())
	require.NoError(t, err)
	assertion, err := passkey.SignWebAuthn(key, content.ComputeSenderDigest(), "shop.test", "https://shop.test")
	require.NoError(t, err)
	var intentIDs []common.Hash
	for _, signature := range []*passkey.Signature{plain, assertion} {
		signed := content
		signed.SenderSignature = signature.Encode()
		payment := recoverSigners(t, signed.Encode())
		require.Equal(t, signature.GetAddress(), payment.Sender)
		require.Equal(t, payment.Sender, payment.GetFeePayer())
		intentIDs = append(intentIDs, payment.Envelope.IntentID)

		// Unlike a secp256k1 signature, a passkey's names its signer, so a forgery must fail instead of recovering.
		signed.Nonce++
		checks := []chain.PaymentCheck{{Payment: &chain.Payment{Raw: signed.Encode()}}}
		chain.CheckPayments(vectorGenesis, checks)
		require.ErrorIs(t, checks[0].Error, chain.ErrInvalidSender)
	}
	require.Equal(t, intentIDs[0], intentIDs[1])
}

func TestRefusalsNameTheField(t *testing.T) {
	signature, receiver := decodeVector(t).SenderSignature, common.Address{1}
	highS := slices.Concat(signature[:32], bytes.Repeat([]byte{0xee}, 32), signature[64:])
	call := []any{receiver, uint64(1), ""}
	for _, test := range []struct {
		message string
		raw     []byte
	}{
		{"unsupported field: feeToken", replaceFields(t, feeTokenField, receiver)},
		{"unsupported field: authorizationList", replaceFields(t, authorizationsField, [][]any{{}})},
		{"unsupported field: keyAuthorization", replaceFields(t, lastField, []any{}, signature)},
		{"senderSignature", replaceFields(t, lastField, append([]byte{4}, make([]byte, 85)...))},
		{"senderSignature is empty", replaceFields(t, lastField, "")},
		{"invalid sender", replaceFields(t, lastField, highS)},
		{"invalid sender", replaceFields(t, lastField, append(slices.Clone(signature[:64]), 1))},
		{"too many elements", replaceFields(t, lastField, signature, "")},
		{"feePayerSignature is missing", replaceFields(t, feePayerField, []byte{0})},
		{"feePayerSignature is a string of 20", replaceFields(t, feePayerField, receiver)},
		{"feePayerSignature has yParity 27", replaceFields(t, feePayerField, []uint64{27, 1, 1})},
		{"feePayerSignature: invalid transaction v, r, s", replaceFields(t, feePayerField, []uint64{0, 0, 1})},
		{"calls has 0 elements", replaceFields(t, callsField, []any{})},
		{"calls has more than 256", replaceFields(t, callsField, slices.Repeat([]any{call}, envelope.MaxCallCount+1))},
		{"calls[1].to has 0 bytes", replaceFields(t, callsField, []any{call, []string{"", "", "code"}})},
		{"nonce is 9007199254740992", replaceFields(t, nonceField, uint64(envelope.MaxNonce+1))},
		{"validBefore is 5", replaceFields(t, validBeforeField, uint64(5), uint64(5))},
		{"validBefore is missing", replaceFields(t, nonceKeyField, &envelope.ExpiringNonceKey, "", "")},
		{"non-canonical integer", replaceFields(t, validAfterField, []byte{0, 1})},
		{"invalid chain id", replaceFields(t, chainIDField, uint64(1))},
		{"intrinsic gas too low", replaceFields(t, gasField, uint64(30_000))},
		{"higher than max fee", replaceFields(t, tipField, uint64(1<<40))},
		{"oversized data", replaceFields(t, callsField, [][]any{{receiver, "", make([]byte, chain.MaxPaymentBytes)}})},
	} {
		_, err := chain.ParsePayment(vectorGenesis, test.raw)
		require.ErrorContains(t, err, test.message)
	}
}

// FuzzDecode requires that one envelope has one encoding, so that only a signer can give it another hash.
func FuzzDecode(f *testing.F) {
	f.Add([]byte(readVector(f).Raw))
	f.Add(replaceFields(f, feePayerField, []byte{0}))
	f.Add(replaceFields(f, accessListField, types.AccessList{{StorageKeys: []common.Hash{{1}}}, {}}))
	f.Add(replaceFields(f, lastField, append([]byte{1}, bytes.Repeat([]byte{1}, passkey.P256Bytes-1)...)))
	f.Fuzz(func(t *testing.T, raw []byte) {
		var content envelope.Envelope
		if content.Decode(raw) == nil {
			require.Equal(t, raw, content.Encode())
		}
		payment, err := chain.ParsePayment(vectorGenesis, raw)
		if err != nil || !payment.IsEnvelope() {
			return
		}
		require.Equal(t, payment.Envelope.Calls[0], payment.GetFirstCall())
		require.Equal(t, string(payment.Envelope.Calls[0].Input), string(payment.GetMemo()))
		locator := envelope.LocateCalls(raw)
		for _, call := range payment.Envelope.Calls {
			end := locator.FindNextInputEnd()
			require.Equal(t, string(call.Input), string(raw[end-len(call.Input):end]))
		}
		if payment.RecoverSender(vectorGenesis.ChainID) == nil {
			require.NotZero(t, payment.GetFeePayer())
		}
	})
}
