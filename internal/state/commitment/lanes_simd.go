//go:build goexperiment.simd && amd64

package commitment

import (
	"simd/archsimd"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const vectorBytes = 32

// addWords is addWordsPortably with AVX2, which is several times as fast.
func (s *laneSum) addWords(added, removed *chain.Lattice) {
	if !archsimd.X86.AVX2() {
		s.addWordsPortably(added, removed)
		return
	}
	mask := archsimd.BroadcastUint64x4(evenLaneMask)
	for offset := 0; offset <= chain.LatticeBytes-vectorBytes; offset += vectorBytes {
		plus := archsimd.LoadUint8x32((*[vectorBytes]byte)(added[offset:])).AsUint64x4()
		minus := archsimd.LoadUint8x32((*[vectorBytes]byte)(removed[offset:])).AsUint64x4()
		whole, even := (*[4]uint64)(s.whole[offset/8:]), (*[4]uint64)(s.even[offset/8:])
		archsimd.LoadUint64x4(whole).Add(plus).Sub(minus).Store(whole)
		archsimd.LoadUint64x4(even).Add(plus.And(mask)).Sub(minus.And(mask)).Store(even)
	}
	archsimd.ClearAVXUpperBits()
}
