package passkey

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"math/big"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"
)

type vector struct {
	Name      string
	Digest    common.Hash
	Address   common.Address
	Signature hexutil.Bytes
}

func readVectors(t testing.TB) (vectors []vector) {
	contents, err := os.ReadFile("testdata/viem.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(contents, &vectors))
	require.Len(t, vectors, 9)
	return vectors
}

func generateKey(t testing.TB) *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	return key
}

func TestViemSignaturesVerify(t *testing.T) {
	for _, vector := range readVectors(t) {
		address, err := Verify(vector.Signature, vector.Digest)
		require.NoError(t, err, vector.Name)
		require.Equal(t, vector.Address, address, vector.Name)
		_, err = Verify(vector.Signature, common.Hash{1})
		require.ErrorIs(t, err, ErrInvalid, vector.Name)
	}
}

func TestChangedSignaturesAreRefused(t *testing.T) {
	for _, vector := range readVectors(t)[:3] {
		encoded := []byte(vector.Signature)
		parsed, err := Parse(encoded)
		require.NoError(t, err)
		new(big.Int).Sub(curveOrder, new(big.Int).SetBytes(parsed.S[:])).FillBytes(parsed.S[:])
		variants := [][]byte{parsed.Encode(), append(slices.Clone(encoded), 0)}
		for bit := range 8 * len(encoded) {
			variant := slices.Clone(encoded)
			variant[bit/8] ^= 1 << (bit % 8)
			variants = append(variants, variant, encoded[:bit/8])
		}
		for _, variant := range variants {
			_, err := Verify(variant, vector.Digest)
			require.ErrorContains(t, err, "senderSignature", "%s: %x", vector.Name, variant)
		}
	}
}

func TestOtherTypesAreRefused(t *testing.T) {
	for _, typeByte := range []byte{0x00, 0x03, 0x04, 0x05, 0x06, 0x0a, 0xff} {
		_, err := Parse(append([]byte{typeByte}, make([]byte, P256Bytes-1)...))
		require.ErrorIs(t, err, ErrUnsupportedType)
	}
}

// Each case is signed correctly, so only the rule that it names can refuse it.
func TestWebAuthnRules(t *testing.T) {
	key := generateKey(t)
	digest := common.Hash{0xfb, 0xff}
	const usual = `{"type":"webauthn.get","challenge":"$"}`
	const longTemplate = `{"type":"webauthn.get","challenge":"$","a":"#"}`
	maxPaddingBytes := MaxBytes - 1 - authenticatorDataBytes - integersBytes - len(longTemplate) - 43 + len("$#")
	addPadding := func(byteCount int) string {
		return strings.Replace(longTemplate, "#", strings.Repeat("a", byteCount), 1)
	}
	for _, test := range []struct {
		flags                     byte
		clientData, expectedError string
	}{
		{0x01, usual, ""},
		{0x1d, usual, ""},
		{0x05, `{"challenge":"$","extra":{"type":1e999},"origin":"https://é.example","type":"webauthn.get"}`, ""},
		{0x05, addPadding(maxPaddingBytes), ""},
		{0x05, addPadding(maxPaddingBytes + 1), "not 2050"},
		{0x04, usual, "UP"},
		{0x45, usual, "AT"},
		{0x85, usual, "ED"},
		{0x15, usual, "BS"},
		{0x05, `{"type":"webauthn.create","challenge":"$"}`, "the type"},
		{0x05, `{"Type":"webauthn.get","challenge":"$"}`, "the type"},
		{0x05, `{"type":["webauthn.get"],"challenge":"$"}`, "the type"},
		{0x05, `{"type":"webauthn.get","challenge":"$="}`, "the challenge"},
		{0x05, `{"type":"webauthn.get","challenge":"$A"}`, "the challenge"},
		{0x05, `{"type":"webauthn.get","challenge":"AA","extra":{"challenge":"$"}}`, "the challenge"},
		{0x05, `{"type":"webauthn.get","origin":"\"challenge\":\"$\""}`, "the challenge"},
		{0x05, `{"type":"webauthn.get","challenge":"AA","ch\u0061llenge":"$"}`, "repeats"},
		{0x05, usual + `{}`, "one JSON object"},
		{0x05, `[` + usual + `]`, "one JSON object"},
		{0x05, usual[:len(usual)-1], "one JSON object"},
	} {
		authenticatorData := make([]byte, authenticatorDataBytes)
		authenticatorData[flagsOffset] = test.flags
		challenge := base64.RawURLEncoding.EncodeToString(digest[:])
		clientDataJSON := []byte(strings.ReplaceAll(test.clientData, "$", challenge))
		hash := computeAssertionHash(authenticatorData, clientDataJSON)
		der, err := ecdsa.SignASN1(rand.Reader, key, hash[:])
		require.NoError(t, err)
		signature, err := NewWebAuthn(key.Public(), authenticatorData, clientDataJSON, der)
		if err == nil {
			_, err = Verify(signature.Encode(), digest)
		}
		if test.expectedError == "" {
			require.NoError(t, err, test.clientData)
		} else {
			require.ErrorContains(t, err, test.expectedError, test.clientData)
		}
	}
}

// About half of the signatures have a high s before their conversion.
func TestOwnSignaturesVerify(t *testing.T) {
	for index := range byte(32) {
		key := generateKey(t)
		digest := common.Hash{index}
		expected, err := ComputeAddress(key.Public())
		require.NoError(t, err)
		plain, err := SignP256(key, digest)
		require.NoError(t, err)
		assertion, err := SignWebAuthn(key, digest, "example.com", "https://example.com")
		require.NoError(t, err)
		for _, signature := range []*Signature{plain, assertion} {
			address, err := Verify(signature.Encode(), digest)
			require.NoError(t, err)
			require.Equal(t, expected, address)
		}
	}
}

func TestConstructorsRefuseBadInput(t *testing.T) {
	otherKey, err := ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
	require.NoError(t, err)
	_, err = SignP256(otherKey, common.Hash{})
	require.ErrorContains(t, err, "P-256")
	key := generateKey(t).Public()
	_, err = NewWebAuthn(key, make([]byte, authenticatorDataBytes), []byte("{}"), []byte{0x30, 0})
	require.ErrorContains(t, err, "DER")
	_, err = NewWebAuthn(key, make([]byte, authenticatorDataBytes+1), []byte("{}"), nil)
	require.ErrorContains(t, err, "extensions")
}

func FuzzParse(f *testing.F) {
	vectors := readVectors(f)[:3]
	for _, vector := range vectors {
		f.Add([]byte(vector.Signature))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		signature, err := Parse(encoded)
		if err != nil {
			require.ErrorContains(t, err, "senderSignature")
			return
		}
		require.Equal(t, encoded, signature.Encode())
		if _, err := signature.Verify(vectors[0].Digest); err == nil {
			isKnown := slices.ContainsFunc(vectors, func(v vector) bool { return slices.Equal(v.Signature, encoded) })
			require.True(t, isKnown, "a changed signature verifies")
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	for _, vector := range readVectors(b)[:3] {
		b.Run(vector.Name, func(b *testing.B) {
			for b.Loop() {
				if _, err := Verify(vector.Signature, vector.Digest); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
