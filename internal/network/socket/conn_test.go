package socket

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newPair(t *testing.T) (*Conn, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := Listener{listener}.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return Wrap(dialed), accepted
}

func TestBacklogKeepsOrderAndNeverWaits(t *testing.T) {
	sender, receiver := newPair(t)
	expected := make([]byte, 64<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	split := len(expected) - 1000

	// Nobody reads yet, so a write that waited would never return.
	require.True(t, sender.WriteWithoutWaiting(func() {
		for _, part := range [][]byte{expected[:split/2], expected[split/2 : split]} {
			count, err := sender.Write(part)
			require.NoError(t, err)
			require.Len(t, part, count)
		}
	}))
	require.True(t, sender.WriteWithoutWaiting(func() { t.Error("write was called despite a backlog") }))

	go func() {
		_, _ = sender.Write(expected[split:])
		sender.Close()
	}()
	received, err := io.ReadAll(receiver)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, received))
}

func TestDeadlineAndCloseEndARead(t *testing.T) {
	connection, _ := newPair(t)
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	connection.Close()
	_, err = connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestOnlyAnEmptySocketResetsBurstCost(t *testing.T) {
	connection, peer := newPair(t)
	_, err := peer.Write([]byte{1, 2})
	require.NoError(t, err)
	buffer := make([]byte, 1)
	_, err = connection.Read(buffer)
	require.NoError(t, err)
	connection.BurstCost = 5
	_, err = connection.Read(buffer)
	require.NoError(t, err)
	require.Equal(t, 5, connection.BurstCost)

	connection.read.buffer, connection.read.count = buffer, 0
	require.NoError(t, connection.raw.Control(func(descriptor uintptr) { require.False(t, connection.receive(descriptor)) }))
	require.Zero(t, connection.BurstCost)
}
