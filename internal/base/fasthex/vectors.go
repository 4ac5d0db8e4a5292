//go:build goexperiment.simd && amd64

package fasthex

import "simd/archsimd"

// The vectors have 128 bits, so that no upper bits need clearing. The last group of an input overlaps the one before.

var hasVectors = archsimd.X86.AVX2()

var (
	digitTable = [groupBytes]uint8([]byte("0123456789abcdef"))
	// A negative index of a shuffle gives 0. These spread 8 bytes over the even or the odd positions.
	firstToEven  = [groupBytes]int8{0, -1, 1, -1, 2, -1, 3, -1, 4, -1, 5, -1, 6, -1, 7, -1}
	firstToOdd   = [groupBytes]int8{-1, 0, -1, 1, -1, 2, -1, 3, -1, 4, -1, 5, -1, 6, -1, 7}
	secondToEven = [groupBytes]int8{8, -1, 9, -1, 10, -1, 11, -1, 12, -1, 13, -1, 14, -1, 15, -1}
	secondToOdd  = [groupBytes]int8{-1, 8, -1, 9, -1, 10, -1, 11, -1, 12, -1, 13, -1, 14, -1, 15}
	// These gather the even positions in one half.
	evenToFirst  = [groupBytes]int8{0, 2, 4, 6, 8, 10, 12, 14, -1, -1, -1, -1, -1, -1, -1, -1}
	evenToSecond = [groupBytes]int8{-1, -1, -1, -1, -1, -1, -1, -1, 0, 2, 4, 6, 8, 10, 12, 14}
	digitWeights = [groupBytes]int8{16, 1, 16, 1, 16, 1, 16, 1, 16, 1, 16, 1, 16, 1, 16, 1}
)

func shuffle(vector archsimd.Uint8x16, indexes *[groupBytes]int8) archsimd.Uint8x16 {
	return vector.PermuteOrZero(archsimd.LoadInt8x16(indexes))
}

// encodeVectors takes at least groupBytes of data.
func encodeVectors(digits, data []byte) {
	table, lowBits := archsimd.LoadUint8x16(&digitTable), archsimd.BroadcastUint8x16(0x0f)
	for next := 0; next < len(data); next += groupBytes {
		offset := min(next, len(data)-groupBytes)
		group := archsimd.LoadUint8x16Slice(data[offset:])
		high := table.PermuteOrZero(group.AsUint16x8().ShiftAllRight(4).AsUint8x16().And(lowBits).AsInt8x16())
		low := table.PermuteOrZero(group.And(lowBits).AsInt8x16())
		shuffle(high, &firstToEven).Or(shuffle(low, &firstToOdd)).StoreSlice(digits[2*offset:])
		shuffle(high, &secondToEven).Or(shuffle(low, &secondToOdd)).StoreSlice(digits[2*offset+groupBytes:])
	}
}

// decodeVectors takes at least groupBytes of data, and twice as many digits.
func decodeVectors(data, digits []byte) bool {
	broadcast := archsimd.BroadcastUint8x16
	zero, caseBit, letterA := broadcast('0'), broadcast('a'-'A'), broadcast('a')
	five, nine, ten := broadcast(5), broadcast(9), broadcast(10)
	// excess stays 0 while every digit is at most 9 after '0', or at most 5 after 'a' or 'A'.
	excess := broadcast(0)
	for next := 0; next < len(data); next += groupBytes {
		offset := min(next, len(data)-groupBytes)
		group := broadcast(0)
		for half, indexes := range [...]*[groupBytes]int8{&evenToFirst, &evenToSecond} {
			characters := archsimd.LoadUint8x16Slice(digits[2*offset+half*groupBytes:])
			numbers, letters := characters.Sub(zero), characters.Or(caseBit).Sub(letterA)
			excess = excess.Max(numbers.SubSaturated(nine).Min(letters.SubSaturated(five)))
			pairs := numbers.Min(letters.Add(ten)).DotProductPairsSaturated(archsimd.LoadInt8x16(&digitWeights))
			group = group.Or(shuffle(pairs.AsUint8x16(), indexes))
		}
		group.StoreSlice(data[offset:])
	}
	return excess.IsZero()
}
