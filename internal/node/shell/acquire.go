package shell

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
)

const (
	// acquireTimeout bounds the wait for a port or a data directory that is in use. After a SIGKILL, the kernel
	// frees the memory of the previous process before it closes that process's sockets and locks.
	acquireTimeout      = 5 * time.Second
	acquirePollInterval = 10 * time.Millisecond
)

// acquireResource calls tryAcquire until it returns anything other than inUseError, acquireTimeout has passed, or the node stops.
func acquireResource[Resource any](
	p *Process, inUseError error, tryAcquire func() (Resource, error),
) (Resource, error) {
	deadline := time.Now().Add(acquireTimeout)
	for attempt := 0; ; attempt++ {
		resource, err := tryAcquire()
		if !errors.Is(err, inUseError) || time.Now().After(deadline) {
			return resource, err
		}
		if attempt == 0 {
			p.Logger.Warn("waiting for another process to exit", "error", err, "timeout", acquireTimeout)
		}
		if ctxtime.Sleep(p.Stopping, acquirePollInterval) != nil {
			return resource, err
		}
	}
}

// OpenWhenDiskHasSpace calls open until it fails for another reason than a full disk, or the node stops.
func OpenWhenDiskHasSpace[Resource any](p *Process, open func() (Resource, error)) (resource Resource, err error) {
	err = diskio.RetryWhileFull(p.Stopping, p.Logger, func() (openError error) {
		resource, openError = open()
		return openError
	})
	return resource, err
}

func (p *Process) Listen(field, address string) (net.Listener, error) {
	return acquireResource(p, syscall.EADDRINUSE, func() (net.Listener, error) {
		listener, err := new(net.ListenConfig).Listen(p.Context, "tcp", address)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", field, err)
		}
		return listener, nil
	})
}

// OpenDataDirectory locks the data directory, and raises its version so that the node may write it.
func (p *Process) OpenDataDirectory() (*datadir.Directory, error) {
	directory, err := acquireResource(p, datadir.ErrInUse, func() (*datadir.Directory, error) {
		return OpenWhenDiskHasSpace(p, func() (*datadir.Directory, error) {
			return datadir.Open(p.DataDirectory, p.ID, p.Genesis.ComputeHash())
		})
	})
	if err != nil {
		return nil, err
	}
	p.Closers = append(p.Closers, directory.Close)
	return directory, p.raiseDirectoryVersion(directory.RaiseVersion)
}

// raiseDirectoryVersion calls raise. A full disk must not keep an upgraded node from starting, so it then retries in
// the background.
func (p *Process) raiseDirectoryVersion(raise func() error) error {
	if err := raise(); !diskio.IsDiskFull(err) {
		return err
	}
	p.RunTask(func() {
		if err := diskio.RetryWhileFull(p.Context, p.Logger, raise); err != nil && p.Context.Err() == nil {
			p.Logger.Warn("cannot raise the version of the data directory", "error", err)
		}
	})
	return nil
}
