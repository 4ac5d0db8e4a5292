package batchverify

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func signDigest(t testing.TB, sender uint64, digest common.Hash) (chain.SenderSignature, *Hint) {
	encoded, err := crypto.Sign(digest[:], crypto.ToECDSAUnsafe(crypto.Keccak256(fmt.Append(nil, sender))))
	require.NoError(t, err)
	signature := chain.SenderSignature{Digest: digest, Bytes: [crypto.SignatureLength]byte(encoded)}
	hint, err := ComputeHint(&signature)
	require.NoError(t, err)
	return signature, hint
}

func signBatch(t testing.TB, count int, drawSender func() uint64) ([]chain.SenderSignature, []*Hint) {
	signatures, hints := make([]chain.SenderSignature, count), make([]*Hint, count)
	for index := range count {
		signatures[index], hints[index] = signDigest(t, drawSender(), crypto.Keccak256Hash(fmt.Append(nil, "digest", index)))
	}
	return signatures, hints
}

func TestBadSignatureAtEveryIndexFailsAsInLibsecp256k1(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	signatures, hints := signBatch(t, 12, func() uint64 { return random.Uint64N(6) })
	require.True(t, VerifyBatch(signatures, hints))
	_, otherHint := signDigest(t, 99, common.Hash{})
	for name, corrupt := range map[string]func(*chain.SenderSignature, *Hint){
		"digest":        func(signature *chain.SenderSignature, _ *Hint) { signature.Digest[31] ^= 1 },
		"r":             func(signature *chain.SenderSignature, _ *Hint) { signature.Bytes[31] ^= 1 },
		"s":             func(signature *chain.SenderSignature, _ *Hint) { signature.Bytes[63] ^= 1 },
		"recovery ID":   func(signature *chain.SenderSignature, _ *Hint) { signature.Bytes[64] ^= 1 },
		"other key":     func(_ *chain.SenderSignature, hint *Hint) { hint.Key = otherHint.Key },
		"key off curve": func(_ *chain.SenderSignature, hint *Hint) { hint.Key[63] ^= 2 },
		"zero key":      func(_ *chain.SenderSignature, hint *Hint) { hint.Key = chain.SenderKey{} },
		"negated R": func(signature *chain.SenderSignature, hint *Hint) {
			var y fp.Element
			hint.NonceY, signature.Bytes[64] = y.Neg(y.SetBytes(hint.NonceY[:])).Bytes(), signature.Bytes[64]^1
		},
	} {
		for index := range signatures {
			badSignatures, badHints := slices.Clone(signatures), slices.Clone(hints)
			badHints[index] = new(*hints[index])
			corrupt(&badSignatures[index], badHints[index])
			key, _, _ := badSignatures[index].RecoverKey()
			require.True(t, key != badHints[index].Key || key == chain.SenderKey{}, "libsecp256k1 accepts %s at index %d", name, index)
			require.False(t, VerifyBatch(badSignatures, badHints), "%s at index %d", name, index)
		}
	}
}

func TestErrorsThatCancelFail(t *testing.T) {
	raised, hint := signDigest(t, 1, common.Hash{31: 8})
	lowered := raised
	raised.Digest[31]++
	lowered.Digest[31]--
	require.False(t, VerifyBatch([]chain.SenderSignature{raised, lowered}, []*Hint{hint, hint}))
}

func BenchmarkVerifyBatch(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, drawSender := range map[string]func() uint64{"distinct": random.Uint64, "zipf": rand.NewZipf(random, 1.1, 1, 2_000_000).Uint64} {
		signatures, hints := signBatch(b, 4096, drawSender)
		for _, count := range []int{16, 64, 256, 1024, 4096} {
			b.Run(fmt.Sprintf("%s/%d", name, count), func(b *testing.B) {
				for b.Loop() {
					require.True(b, VerifyBatch(signatures[:count], hints[:count]))
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "µs/signature")
			})
		}
	}
}

func BenchmarkComputeHint(b *testing.B) {
	signature, _ := signDigest(b, 1, common.Hash{1})
	for b.Loop() {
		_, _ = ComputeHint(&signature)
	}
}
