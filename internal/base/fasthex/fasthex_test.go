package fasthex

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireStandardResults(t *testing.T, input []byte) {
	require.Equal(t, hex.AppendEncode([]byte("0x"), input), Append([]byte("0x"), input))
	expected, err := hex.DecodeString(string(input))
	data := make([]byte, len(input)/2)
	require.Equal(t, err == nil, Decode(data, input), "digits %q", input)
	if err == nil {
		require.Equal(t, expected, data)
	}
}

func TestEveryByteAtEveryPositionMatchesTheStandardLibrary(t *testing.T) {
	const digits = "09afAF5c1e7B3d8f6024abCDE09afAF5c1e7B3d8f6024abCDE09afAF5c1e7B3d8f6024"
	for position := range len(digits) {
		requireStandardResults(t, []byte(digits[:position]))
		for value := range 256 {
			input := []byte(digits)
			input[position] = byte(value)
			requireStandardResults(t, input)
		}
	}
}

func FuzzMatchesTheStandardLibrary(f *testing.F) {
	f.Add([]byte("0123456789abcdefABCDEF0123456789abcdef"))
	f.Fuzz(requireStandardResults)
}

func BenchmarkTransfer(b *testing.B) {
	data := make([]byte, 116)
	digits := Append(nil, data)
	for name, convert := range map[string]func(){
		"Append":     func() { Append(digits[:0], data) },
		"Decode":     func() { Decode(data, digits) },
		"hex.Encode": func() { hex.Encode(digits, data) },
		"hex.Decode": func() { _, _ = hex.Decode(data, digits) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				convert()
			}
		})
	}
}
