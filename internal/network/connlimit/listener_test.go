package connlimit

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// failingListener fails its first accepts as a process without a free descriptor does.
type failingListener struct {
	net.Listener
	failureCount int
}

func (l *failingListener) Accept() (net.Conn, error) {
	if l.failureCount--; l.failureCount >= 0 {
		return nil, &net.OpError{Op: "accept", Err: syscall.EMFILE}
	}
	return l.Listener.Accept()
}

type testListener struct {
	*Listener
	t        *testing.T
	accepted chan net.Conn
}

func startListener(t *testing.T, maxCount, failureCount int) *testListener {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := &testListener{NewListener(&failingListener{tcp, failureCount}, maxCount, slog.New(slog.DiscardHandler)), t, make(chan net.Conn, 8)}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		defer close(listener.accepted)
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			listener.accepted <- connection
		}
	}()
	return listener
}

func (l *testListener) dial() net.Conn {
	client, err := net.Dial("tcp", l.Addr().String())
	require.NoError(l.t, err)
	l.t.Cleanup(func() { _ = client.Close() })
	return client
}

func (l *testListener) connect() (client, server net.Conn) {
	client, server = l.dial(), <-l.accepted
	require.NotNil(l.t, server)
	l.t.Cleanup(func() { _ = server.Close() })
	return client, server
}

func requireClosed(t *testing.T, client net.Conn) {
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func requireOpen(t *testing.T, server net.Conn) {
	_, err := server.Write([]byte{1})
	require.NoError(t, err)
}

func TestAcceptOutlastsALackOfDescriptors(t *testing.T) {
	listener := startListener(t, 1, 2)
	_, server := listener.connect()
	requireOpen(t, server)
	require.NoError(t, listener.Close())
	require.Nil(t, <-listener.accepted)
}

func TestNewConnectionReplacesOnlyAnIdleOne(t *testing.T) {
	listener := startListener(t, 2, 0)
	firstClient, first := listener.connect()
	SetIdle(tls.Server(first, nil), false)
	idleClient, _ := listener.connect()
	_, third := listener.connect()
	requireClosed(t, idleClient)

	SetIdle(third, false)
	requireClosed(t, listener.dial())
	requireOpen(t, first)
	requireOpen(t, third)

	require.NoError(t, third.Close())
	_, exempt := listener.connect()
	Exempt(exempt)
	_, fifth := listener.connect()
	SetIdle(fifth, false)
	SetIdle(first, true)
	listener.connect()
	requireOpen(t, exempt)
	received, err := io.ReadAll(firstClient)
	require.NoError(t, err)
	require.Len(t, received, 1)
}

func TestBudgetLeavesDescriptorsForStorageAndLinks(t *testing.T) {
	for fileLimit, expectedReserve := range map[int]int{256: 64, 4096: 1024, 262_144: 4096} {
		budget := divideFileLimit(fileLimit)
		require.Equal(t, expectedReserve, fileLimit-budget.HandshakeCount-budget.MetricsCount-budget.AdminCount-budget.RPCCount)
		require.Positive(t, budget.AdminCount)
		require.Greater(t, budget.RPCCount, fileLimit/2)
	}
}

func TestIdleConnectionIsFoundBehindManyBusyOnes(t *testing.T) {
	const busyCount = 1000
	listener := &Listener{maxCount: busyCount + 1}
	for range busyCount {
		busy := new(conn)
		require.Nil(t, listener.addConnection(busy))
		SetIdle(busy, false)
	}
	idle := new(conn)
	require.Nil(t, listener.addConnection(idle))
	require.Same(t, idle, listener.addConnection(new(conn)))
}
