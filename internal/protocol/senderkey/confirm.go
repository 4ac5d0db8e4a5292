package senderkey

import (
	"sync"

	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// A key's table has 37 windows and takes 148 KiB. The generator's has 20 and takes 5 MiB.
	keyWindowBits       = 7
	generatorWindowBits = 13
	maxTermCount        = scalarBits/keyWindowBits + scalarBits/generatorWindowBits + 2
)

var getGeneratorTable = sync.OnceValue(func() *multipleTable {
	_, generator := secp256k1.Generators()
	return newMultipleTable(&generator, generatorWindowBits)
})

// newKeyTable returns the table of a public key that a recovery has returned.
func newKeyTable(publicKey *chain.SenderKey) *multipleTable {
	var key secp256k1.G1Affine
	key.X.SetBytes(publicKey[:fr.Bytes])
	key.Y.SetBytes(publicKey[fr.Bytes:])
	return newMultipleTable(&key, keyWindowBits)
}

// claim says that recovery of signature would return the public key of table.
type claim struct {
	signature   *chain.SenderSignature
	table       *multipleTable
	isConfirmed bool
}

// confirmClaims sets isConfirmed on the claims that it proves. Each is judged alone, and they share only two inversions.
//
// Recovery returns Q = (sR - zG)/r, where z is the digest and R is the point with the x coordinate r and the parity of the
// recovery ID. That is equivalent to R = (z/s)G + (r/s)Q, which needs only table entries. A true claim stays unconfirmed
// if that sum meets a special case of the addition, which its signer can arrange.
func confirmClaims(claims []claim) {
	inverses := make([]fr.Element, len(claims))
	for index := range claims {
		inverses[index].SetBytes(claims[index].signature.Bytes[fr.Bytes : 2*fr.Bytes])
	}
	// The inverse of zero is zero.
	inverses = fr.BatchInvert(inverses)

	sums, candidates := make([]pointSum, 0, len(claims)), make([]*claim, 0, len(claims))
	var buffer [maxTermCount]point
	for index := range claims {
		signature := claims[index].signature
		var r, generatorFactor, keyFactor fr.Element
		r.SetBytes(signature.Bytes[:fr.Bytes])
		generatorFactor.SetBytes(signature.Digest[:]).Mul(&generatorFactor, &inverses[index])
		if keyFactor.Mul(&r, &inverses[index]).IsZero() {
			continue
		}
		terms := claims[index].table.appendTerms(getGeneratorTable().appendTerms(buffer[:0], generatorFactor), keyFactor)
		sum := newPointSum(&terms[0])
		for termIndex := 1; termIndex < len(terms); termIndex++ {
			sum.addPoint(&terms[termIndex])
		}
		if !isZero(sum.zzz) && isZero(subtract(sum.x, multiply(newElement(r.Bits()), sum.zz))) {
			sums, candidates = append(sums, sum), append(candidates, &claims[index])
		}
	}
	if len(sums) == 0 {
		return
	}
	// The other parity would recover another key.
	points := make([]point, len(sums))
	convertToPoints(sums, points)
	for index, candidate := range candidates {
		candidate.isConfirmed = byte(points[index].y.l0&1) == candidate.signature.Bytes[crypto.RecoveryIDOffset]
	}
}
