package devnet

import (
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// stoppedState and zombieState are SSTOP and SZOMB of sys/proc.h.
	stoppedState, zombieState = 4, 5
	pausePollInterval         = time.Millisecond
)

// NewProcessAttributes puts a child in its own process group, so that Ctrl-C reaches only the parent.
// macOS has no parent-death signal, so the child survives a SIGKILL of the parent.
func NewProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// waitUntilPaused returns when a child has stopped or exited, or after stopTimeout.
func waitUntilPaused(pid int) {
	for deadline := time.Now().Add(stopTimeout); time.Now().Before(deadline); time.Sleep(pausePollInterval) {
		process, err := unix.SysctlKinfoProc("kern.proc.pid", pid)
		if err != nil || process.Proc.P_stat == stoppedState || process.Proc.P_stat == zombieState {
			return
		}
	}
}

// reservePort only checks that port is free: on macOS, a bound socket would keep the node from listening on it.
func reservePort(port int) (io.Closer, error) {
	listener, err := net.Listen("tcp", formatEndpoint(port))
	if err != nil {
		return nil, err
	}
	return io.NopCloser(nil), listener.Close()
}

// lowerThreadPriority does nothing, because macOS has no niceness per thread.
func lowerThreadPriority(wire.Role) {}
