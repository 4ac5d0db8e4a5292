package devnet

import (
	"errors"
	"io"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// NewProcessAttributes puts a child in its own process group, so that Ctrl-C reaches only the
// parent, and has the kernel kill it when the thread that started it ends.
func NewProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// waitUntilPaused returns when all threads of a child have stopped, or the child has exited.
func waitUntilPaused(pid int) {
	for errors.Is(unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
	}
}

// reservePort binds a port without listening. A node can still listen on it, but the kernel no longer
// gives it to an outgoing connection while the node is down.
func reservePort(port int) (io.Closer, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	socket := os.NewFile(uintptr(descriptor), formatEndpoint(port))
	if err = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err == nil {
		err = unix.Bind(descriptor, &unix.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
	}
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

func getThreadNiceness() int {
	// The system call returns 20 minus the niceness, and cannot fail for the calling thread.
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid())
	return 20 - priority
}

// lowerThreadPriority sets the priority of the calling thread, which a child inherits, for a node of that role.
func lowerThreadPriority(role wire.Role) {
	niceness := logNiceness
	if runtime.GOMAXPROCS(0) < fewCoreCount {
		niceness = fewCoreLogNiceness
	}
	if role != wire.RoleProducer && getThreadNiceness() < niceness {
		// If a sandbox forbids this, the node merely keeps its priority.
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), niceness)
	}
}
