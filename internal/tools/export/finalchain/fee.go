package finalchain

import (
	"math/bits"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
)

// ComputeFee returns the price of gasUsed in the block of header, whose base fee has at most 64 bits.
func ComputeFee(header *types.Header, gasUsed uint64) uint256.Int {
	high, low := bits.Mul64(header.BaseFee.Uint64(), gasUsed)
	return uint256.Int{low, high}
}
