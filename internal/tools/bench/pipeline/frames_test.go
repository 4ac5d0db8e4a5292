package pipeline

import (
	"bytes"
	"slices"
	"testing"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"
)

// parseInChunks returns the messages and control payloads of stream, each after its opcode.
func parseInChunks(stream []byte, chunkBytes int) (received [][]byte, err error) {
	record := func(opCode ws.OpCode, payload []byte) error {
		received = append(received, append([]byte{byte(opCode)}, payload...))
		return nil
	}
	parser := frameParser{handleControl: record}
	for chunk := range slices.Chunk(stream, chunkBytes) {
		// The buffer of a read is reused.
		buffer := bytes.Clone(chunk)
		if err = parser.parse(buffer, func(message []byte, isBinary bool) error {
			return record(map[bool]ws.OpCode{false: ws.OpText, true: ws.OpBinary}[isBinary], message)
		}); err != nil {
			break
		}
		clear(buffer)
	}
	return received, err
}

func TestMessagesSurviveEverySplit(t *testing.T) {
	medium, large := bytes.Repeat([]byte("m"), 126), bytes.Repeat([]byte("l"), 1<<16)
	var stream []byte
	for _, frame := range []ws.Frame{
		ws.NewTextFrame(nil), ws.NewTextFrame(medium), ws.NewFrame(ws.OpBinary, false, []byte("fir")), ws.NewPingFrame([]byte("ping")),
		ws.NewFrame(ws.OpContinuation, true, []byte("st")), ws.NewTextFrame(large), ws.NewTextFrame([]byte("last")),
	} {
		stream = append(stream, ws.MustCompileFrame(frame)...)
	}
	expected := [][]byte{{1}, append([]byte{1}, medium...), []byte("\x09ping"), []byte("\x02first"), append([]byte{1}, large...), []byte("\x01last")}
	for _, chunkBytes := range []int{1, 2, 3, 7, 131, 4096, len(stream)} {
		received, err := parseInChunks(stream, chunkBytes)
		require.NoError(t, err)
		require.Equal(t, expected, received, "chunks of %d bytes", chunkBytes)
	}
}

func TestAppendedFramesAreMasked(t *testing.T) {
	for _, length := range []int{1, 125, 126, 1<<16 - 1, 1 << 16} {
		message := bytes.Repeat([]byte("x"), length)
		// The server's side refuses a frame without a mask.
		received, err := wsutil.ReadClientText(bytes.NewBuffer(AppendFrame(nil, message)))
		require.NoError(t, err)
		require.Equal(t, message, received)
	}
}

func FuzzFrameParser(f *testing.F) {
	f.Add(ws.MustCompileFrame(ws.NewTextFrame([]byte("text"))), uint8(1))
	f.Add([]byte{0x82, length64, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}, uint8(3))
	f.Fuzz(func(t *testing.T, stream []byte, chunkBytes uint8) {
		expected, expectedError := parseInChunks(stream, len(stream)+1)
		received, err := parseInChunks(stream, int(chunkBytes)+1)
		require.Equal(t, expected, received)
		require.Equal(t, expectedError, err)
	})
}
