package node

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
func acquireResource[Resource any](p *process, inUseError error, tryAcquire func() (Resource, error)) (Resource, error) {
	deadline := time.Now().Add(acquireTimeout)
	for attempt := 0; ; attempt++ {
		resource, err := tryAcquire()
		if !errors.Is(err, inUseError) || time.Now().After(deadline) {
			return resource, err
		}
		if attempt == 0 {
			p.logger.Warn("waiting for another process to exit", "error", err, "timeout", acquireTimeout)
		}
		if ctxtime.Sleep(p.stopping, acquirePollInterval) != nil {
			return resource, err
		}
	}
}

// openWhenDiskHasSpace calls open until it fails for another reason than a full disk, or the node stops.
func openWhenDiskHasSpace[Resource any](p *process, open func() (Resource, error)) (resource Resource, err error) {
	err = diskio.RetryWhileFull(p.stopping, p.logger, func() (openError error) {
		resource, openError = open()
		return openError
	})
	return resource, err
}

func (p *process) listen(field, address string) (net.Listener, error) {
	return acquireResource(p, syscall.EADDRINUSE, func() (net.Listener, error) {
		listener, err := new(net.ListenConfig).Listen(p.ctx, "tcp", address)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", field, err)
		}
		return listener, nil
	})
}

func (p *process) openDataDirectory() (*datadir.Directory, error) {
	directory, err := acquireResource(p, datadir.ErrInUse, func() (*datadir.Directory, error) {
		return openWhenDiskHasSpace(p, func() (*datadir.Directory, error) {
			return datadir.Open(p.DataDirectory, p.ID, p.Genesis.ComputeHash())
		})
	})
	if err == nil {
		p.closers = append(p.closers, directory.Close)
	}
	return directory, err
}

// raiseDirectoryVersion calls raise. On a full disk, which must not keep an upgraded producer from starting, it goes on in the background.
func (p *process) raiseDirectoryVersion(raise func() error) error {
	if err := raise(); !diskio.IsDiskFull(err) {
		return err
	}
	p.runTask(func() {
		if err := diskio.RetryWhileFull(p.ctx, p.logger, raise); err != nil && p.ctx.Err() == nil {
			p.logger.Warn("cannot raise the version of the data directory", "error", err)
		}
	})
	return nil
}
