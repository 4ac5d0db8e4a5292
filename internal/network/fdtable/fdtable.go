// Package fdtable sizes the process's table of file descriptors before clients connect.
//
// Linux doubles the table on demand. In a process with several threads each doubling waits for an RCU grace
// period, 20 to 35 ms, and stops every accept and open meanwhile. See journal/reader-scale.md.
package fdtable

import (
	"sync"

	"golang.org/x/sys/unix"
)

// maxDescriptorCount takes 1 MiB of kernel memory.
const maxDescriptorCount = 1 << 17

// Reserve grows the table once, as far as the limit of open files permits. A failure costs only latency.
var Reserve = sync.OnceFunc(func() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if highest, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, maxDescriptorCount))-1); err == nil {
		_ = unix.Close(highest)
	}
})
