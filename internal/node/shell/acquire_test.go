package shell

import (
	"context"
	"log/slog"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// newStartingProcess returns a process that calls onWait when it logs that it waits for a resource.
func newStartingProcess(t *testing.T, stopping context.Context, onWait func()) *Process {
	log := diskio.WriterFunc(func(line []byte) (int, error) { onWait(); return len(line), nil })
	node := &config.Node{ID: wire.Gateway(0), Genesis: chainfixture.NewNetwork(1).Genesis}
	node.DataDirectory = t.TempDir()
	return &Process{Node: node, Logger: slog.New(slog.NewTextHandler(log, nil)), Context: t.Context(), Stopping: stopping}
}

func TestStartWaitsForThePortAndTheLockOfAnExitingProcess(t *testing.T) {
	var release func() error
	waitCount := 0
	p := newStartingProcess(t, t.Context(), func() { waitCount++; require.NoError(t, release()) })

	previousListener, err := p.Listen("rpc_listen", "127.0.0.1:0")
	require.NoError(t, err)
	release = previousListener.Close
	listener, err := p.Listen("rpc_listen", previousListener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, listener.Close())

	previousDirectory, err := p.OpenDataDirectory()
	require.NoError(t, err)
	release = previousDirectory.Close
	directory, err := p.OpenDataDirectory()
	require.NoError(t, err)
	require.NoError(t, directory.Close())
	require.Equal(t, 2, waitCount)
}

func TestStopEndsTheWaitForAPort(t *testing.T) {
	stopping, stop := context.WithCancel(t.Context())
	defer stop()
	other, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer other.Close()
	_, err = newStartingProcess(t, stopping, stop).Listen("rpc_listen", other.Addr().String())
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	require.ErrorContains(t, err, "rpc_listen")
}

func TestDirectoryVersionIsRaisedOnceTheDiskHasSpace(t *testing.T) {
	p := newStartingProcess(t, t.Context(), func() {})
	p.Tasks = new(errgroup.Group)
	attemptCount := 0
	require.NoError(t, p.raiseDirectoryVersion(func() error {
		if attemptCount++; attemptCount < 3 {
			return syscall.ENOSPC
		}
		return nil
	}))
	require.NoError(t, p.Tasks.Wait())
	require.Equal(t, 3, attemptCount)
}
