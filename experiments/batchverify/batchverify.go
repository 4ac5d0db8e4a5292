// Package batchverify checks many signatures with known public keys in one multi-scalar multiplication.
//
// No node uses it. It beats recovery only in batches of hundreds, and somebody must still recover each key, so
// the total cost of a payment rises. See journal/signature-checks.md.
package batchverify

import (
	"crypto/rand"

	"github.com/consensys/gnark-crypto/ecc"
	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// weightBytes makes the chance that a false batch passes 2^-128.
const weightBytes = 16

// Hint is what an untrusted node has computed about a signature.
type Hint struct {
	Key chain.SenderKey
	// NonceY is the y coordinate of the signature's point R, which saves the verifier a square root.
	NonceY [fr.Bytes]byte
}

// ComputeHint recovers the key of signature.
func ComputeHint(signature *chain.SenderSignature) (*Hint, error) {
	key, _, err := signature.RecoverKey()
	if err != nil {
		return nil, err
	}
	noncePoint, err := crypto.DecompressPubkey(append([]byte{2 + signature.Bytes[crypto.RecoveryIDOffset]}, signature.Bytes[:fr.Bytes]...))
	if err != nil {
		return nil, err
	}
	hint := &Hint{Key: key}
	copy(hint.NonceY[:], crypto.FromECDSAPub(noncePoint)[1+len(hint.NonceY):])
	return hint, nil
}

func parsePoint(x, y []byte) (point secp256k1.G1Affine, isValid bool) {
	isCanonical := point.X.SetBytesCanonical(x) == nil && point.Y.SetBytesCanonical(y) == nil
	return point, isCanonical && !point.IsInfinity() && point.IsOnCurve()
}

// VerifyBatch reports whether the recovery of each signature would return the key of the hint with its index.
//
// It tests that the sum of a(R - (z/s)G - (r/s)Q) over the signatures is zero, with a random weight a for each.
// The terms of one key are merged.
func VerifyBatch(signatures []chain.SenderSignature, hints []*Hint) bool {
	inverses := make([]fr.Element, len(signatures))
	for index := range signatures {
		if inverses[index].SetBytes(signatures[index].Bytes[fr.Bytes : 2*fr.Bytes]).IsZero() {
			return false
		}
	}
	inverses = fr.BatchInvert(inverses)
	weights := make([]byte, weightBytes*len(signatures))
	rand.Read(weights)

	_, generator := secp256k1.Generators()
	points, scalars, keyIndexes := []secp256k1.G1Affine{generator}, make([]fr.Element, 1), map[chain.SenderKey]int{}
	for index, hint := range hints {
		signature := &signatures[index]
		noncePoint, isValid := parsePoint(signature.Bytes[:fr.Bytes], hint.NonceY[:])
		if !isValid || hint.NonceY[fr.Bytes-1]&1 != signature.Bytes[crypto.RecoveryIDOffset] {
			return false
		}
		keyIndex, isKnown := keyIndexes[hint.Key]
		if !isKnown {
			key, isValid := parsePoint(hint.Key[:fr.Bytes], hint.Key[fr.Bytes:])
			if !isValid {
				return false
			}
			keyIndex, keyIndexes[hint.Key] = len(points), len(points)
			points, scalars = append(points, key), append(scalars, fr.Element{})
		}
		var weight, factor, term fr.Element
		var weightBuffer [fr.Bytes]byte
		copy(weightBuffer[fr.Bytes-weightBytes:], weights[weightBytes*index:])
		factor.Mul(weight.SetBytes(weightBuffer[:]), &inverses[index])
		scalars[0].Sub(&scalars[0], term.SetBytes(signature.Digest[:]).Mul(&term, &factor))
		scalars[keyIndex].Sub(&scalars[keyIndex], term.SetBytes(signature.Bytes[:fr.Bytes]).Mul(&term, &factor))
		points, scalars = append(points, noncePoint), append(scalars, weight)
	}
	var sum secp256k1.G1Jac
	_, err := sum.MultiExp(points, scalars, ecc.MultiExpConfig{NbTasks: 1})
	return err == nil && sum.Z.IsZero()
}
