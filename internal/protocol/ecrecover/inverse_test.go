package ecrecover

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"
)

func requireInverse(t *testing.T, divisor, x *uint256.Int) {
	if x = new(uint256.Int).Mod(x, divisor); x.IsZero() {
		return
	}
	expected := uint256.MustFromBig(new(big.Int).ModInverse(x.ToBig(), divisor.ToBig()))
	require.Equal(t, *expected, newModulus(divisor).invert(x), "1/%s modulo %s", x.Hex(), divisor.Hex())
}

func TestInverseMatchesBigIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, divisor := range []*uint256.Int{prime, order} {
		for bit := range uint(256) {
			power := new(uint256.Int).Lsh(uint256.NewInt(1), bit)
			requireInverse(t, divisor, power)
			requireInverse(t, divisor, new(uint256.Int).SubUint64(power, 1))
			requireInverse(t, divisor, new(uint256.Int).Sub(divisor, power))
			requireInverse(t, divisor, new(uint256.Int).Rsh(divisor, bit))
		}
		for range 5000 {
			var x uint256.Int
			for index := range x {
				x[index] = []uint64{0, 1<<64 - 1, random.Uint64(), random.Uint64(), random.Uint64()}[random.IntN(5)]
			}
			requireInverse(t, divisor, &x)
		}
	}
}

func FuzzInvert(f *testing.F) {
	f.Add(basisA1.Bytes())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		requireInverse(t, prime, new(uint256.Int).SetBytes(encoded))
		requireInverse(t, order, new(uint256.Int).SetBytes(encoded))
	})
}

func BenchmarkInvert(b *testing.B) {
	m, x := newModulus(prime), *beta
	for b.Loop() {
		x = m.invert(x.AddUint64(&x, 1))
	}
}
