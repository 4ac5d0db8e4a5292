// Package fasthex is encoding/hex for the path of every payment. It uses vector instructions if the build and the CPU
// have them.
package fasthex

import (
	"encoding/hex"
	"slices"
)

// groupBytes is the length of a vector, and the least length for which one is used.
const groupBytes = 16

// Append appends the lowercase digits of data.
func Append(buffer, data []byte) []byte {
	start := len(buffer)
	buffer = slices.Grow(buffer, 2*len(data))[:start+2*len(data)]
	if hasVectors && len(data) >= groupBytes {
		encodeVectors(buffer[start:], data)
	} else {
		hex.Encode(buffer[start:], data)
	}
	return buffer
}

// Decode fills data from digits of either case. It reports whether those are valid, and twice as many as its bytes.
// The slices must not overlap.
func Decode(data, digits []byte) bool {
	if len(digits) != 2*len(data) {
		return false
	}
	if hasVectors && len(data) >= groupBytes {
		return decodeVectors(data, digits)
	}
	_, err := hex.Decode(data, digits)
	return err == nil
}
