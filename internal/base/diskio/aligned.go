package diskio

import "unsafe"

// PageBytes is the alignment of direct I/O, and the largest physical sector that a torn write can damage.
const PageBytes = 4096

// RoundUpToPage returns the least multiple of PageBytes that is at least byteCount.
func RoundUpToPage(byteCount int) int { return (byteCount + PageBytes - 1) &^ (PageBytes - 1) }

// AllocateAligned returns byteCount zero bytes whose address is a multiple of PageBytes.
func AllocateAligned(byteCount int) []byte {
	buffer := make([]byte, byteCount+PageBytes)
	padding := int(-uintptr(unsafe.Pointer(&buffer[0])) & (PageBytes - 1))
	return buffer[padding : padding+byteCount : padding+byteCount]
}
