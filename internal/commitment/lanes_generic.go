//go:build !amd64 || purego

package commitment

import (
	"encoding/binary"

	"github.com/zamora-pay/zanzibar/internal/chain"
)

// addLanes adds element to sum, lane by lane and modulo 2^16.
func addLanes(sum, element *chain.Lattice) {
	// A word holds four lanes. Their top bits are added apart, so that no carry crosses a lane.
	const topBits = 0x8000_8000_8000_8000
	for offset := 0; offset < chain.LatticeBytes; offset += 8 {
		x, y := binary.LittleEndian.Uint64(sum[offset:]), binary.LittleEndian.Uint64(element[offset:])
		binary.LittleEndian.PutUint64(sum[offset:], (x&^topBits+y&^topBits)^((x^y)&topBits))
	}
}
