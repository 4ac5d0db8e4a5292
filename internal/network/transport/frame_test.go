package transport

import (
	"bytes"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// FuzzFrameReader checks that the frames read from any bytes, however they are split, encode back to a prefix of them.
func FuzzFrameReader(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, writeHello(&seed, hello{Incarnation: 1}))
	require.NoError(f, AppendMessageFrame(&seed, &wire.LogRead{Nonce: 5}))
	AppendFrame(&seed, nil)
	f.Add(seed.Bytes())
	AppendFrame(&seed, make([]byte, readBufferBytes+1))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, stream []byte) {
		_, _ = readHello(bytes.NewReader(stream))
		reader := NewFrameReader(iotest.HalfReader(bytes.NewReader(stream)))
		var encoded bytes.Buffer
		for {
			isBuffered := reader.HasBufferedFrame()
			payload, err := reader.ReadFrame()
			if err != nil {
				require.False(t, isBuffered)
				break
			}
			_, _ = wire.Decode(payload)
			AppendFrame(&encoded, payload)
		}
		require.True(t, bytes.HasPrefix(stream, encoded.Bytes()))
	})
}

func TestFrameReaderRefusesAnOversizedFrame(t *testing.T) {
	_, err := NewFrameReader(bytes.NewReader([]byte{0, 0x80, 0, 1})).ReadFrame()
	require.ErrorIs(t, err, wire.ErrMalformedMessage)
}
