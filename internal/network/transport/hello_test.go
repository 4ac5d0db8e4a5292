package transport

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// FuzzReadHello requires that bytes are either refused, or start with a frame whose payload starts with the hello that was read.
func FuzzReadHello(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, writeHello(&seed, hello{Incarnation: 1, Attempt: 2, Uptime: time.Second, Verdict: verdictSuperseded}))
	f.Add(seed.Bytes())
	for _, payloadBytes := range []int{0, 24, 26} {
		var frame bytes.Buffer
		AppendFrame(&frame, bytes.Repeat([]byte{0xff}, payloadBytes))
		f.Add(frame.Bytes())
	}
	f.Fuzz(func(t *testing.T, received []byte) {
		message, err := readHello(bytes.NewReader(received))
		if err != nil {
			return
		}
		var rewritten bytes.Buffer
		require.NoError(t, writeHello(&rewritten, message))
		expected, err := NewFrameReader(&rewritten).ReadFrame()
		require.NoError(t, err)
		payload, err := NewFrameReader(bytes.NewReader(received)).ReadFrame()
		require.NoError(t, err)
		// The last byte is IsRenewal, which any value but 0 sets.
		last := len(expected) - 1
		require.True(t, bytes.HasPrefix(payload, expected[:last]) && min(payload[last], 1) == expected[last], "payload %x was read as %+v", payload, message)
	})
}
