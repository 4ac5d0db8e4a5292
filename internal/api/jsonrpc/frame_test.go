package jsonrpc

import (
	"bytes"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"
)

// FuzzCutDataFrame compares cutDataFrame with the library's reader.
func FuzzCutDataFrame(f *testing.F) {
	for _, length := range []int{0, 1, 125, 126, 300} {
		for _, opCode := range []ws.OpCode{ws.OpText, ws.OpBinary, ws.OpPing, ws.OpContinuation} {
			whole := ws.NewFrame(opCode, true, make([]byte, length))
			fragment := ws.NewFrame(opCode, false, make([]byte, length))
			encoded := ws.MustCompileFrame(ws.MaskFrameWith(whole, [4]byte{1, 2, 3, 4}))
			f.Add(encoded)
			f.Add(encoded[:len(encoded)-1])
			f.Add(append(bytes.Clone(encoded), encoded...))
			f.Add(ws.MustCompileFrame(whole))
			f.Add(ws.MustCompileFrame(ws.MaskFrameWith(fragment, [4]byte{1, 2, 3, 4})))
		}
	}
	f.Fuzz(func(t *testing.T, received []byte) {
		payload, mask, frameBytes := cutDataFrame(received)
		reader := bytes.NewReader(received)
		header, err := ws.ReadHeader(reader)
		isTaken := err == nil && ws.CheckHeader(header, ws.StateServerSide) == nil && header.Fin &&
			!header.OpCode.IsControl() && header.Length <= int64(reader.Len()) && received[1]&^maskBit != length64
		require.Equal(t, isTaken, frameBytes > 0)
		if isTaken {
			offset := len(received) - reader.Len()
			require.Equal(t, offset+int(header.Length), frameBytes)
			require.Equal(t, received[offset:frameBytes], payload)
			require.Equal(t, header.Mask, mask)
		}
	})
}
