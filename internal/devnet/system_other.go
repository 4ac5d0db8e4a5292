//go:build !linux

package devnet

import (
	"io"
	"net"
	"syscall"
)

// NewProcessAttributes puts a child in its own process group, so that Ctrl-C reaches only the parent.
func NewProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// waitUntilPaused returns at once: only Linux can report the stop without consuming the child's status.
func waitUntilPaused(int) {}

// reservePort only checks that the port is free.
func reservePort(port int) (io.Closer, error) {
	listener, err := net.Listen("tcp", formatEndpoint(port))
	if err != nil {
		return nil, err
	}
	return io.NopCloser(nil), listener.Close()
}
