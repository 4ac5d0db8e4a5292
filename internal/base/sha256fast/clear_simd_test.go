//go:build goexperiment.simd && amd64

package sha256fast

import (
	"bytes"
	"crypto/sha256"
	"simd/archsimd"
	"testing"

	"github.com/stretchr/testify/require"
)

var vectorResult [8]uint64

func TestHashesEqualThoseOfTheStandardLibrary(t *testing.T) {
	children := [][sha256.Size]byte{{1}, {2}}
	parents := make([][sha256.Size]byte, 1)
	HashPairs(parents, children)
	message := append(children[0][:], children[1][:]...)
	require.Equal(t, sha256.Sum256(message), parents[0])
	require.Equal(t, sha256.Sum256(message), Sum256(message))
}

func TestHasherEqualsThatOfTheStandardLibrary(t *testing.T) {
	message := bytes.Repeat([]byte{1, 2, 3}, maxWriteBytes)
	hasher := New()
	for _, part := range [][]byte{nil, message[:5], message[5:]} {
		byteCount, err := hasher.Write(part)
		require.NoError(t, err)
		require.Len(t, part, byteCount)
	}
	require.Equal(t, sha256.Sum256(message), [sha256.Size]byte(hasher.Sum(nil)))
}

func BenchmarkSumAfterVectorCode(b *testing.B) {
	if !archsimd.X86.AVX512() {
		b.Skip("the CPU lacks AVX-512")
	}
	message := make([]byte, 20)
	for name, sum := range map[string]func([]byte) [sha256.Size]byte{"standard": sha256.Sum256, "cleared": Sum256} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				archsimd.BroadcastUint64x8(1).Store(&vectorResult)
				sum(message)
			}
		})
	}
}
