//go:build !race

package heap

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"time"
	"unsafe"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// The region takes a quarter of the memory, within these bounds. At 400,000 payments/s a producer's heap has 2.6 GB.
	minRegionBytes = 2 << 30
	maxRegionBytes = 8 << 30
	hugePageBytes  = 2 << 20
	// populatePeriod is the time between two comparisons of the mapped pages with the heap's goal.
	populatePeriod = 250 * time.Millisecond
	// maxMarginBytes bounds the pages that are mapped past the goal, which a few large requests would otherwise inflate.
	maxMarginBytes = 256 << 20
	// strictOvercommit is the value of vm.overcommit_memory at which unused address space counts as memory.
	strictOvercommit = "2"
)

// Region is the range of addresses into which the Go heap will grow. The zero value is empty.
//
// The first access to a page is the most expensive part of a growing heap, above all in a virtual machine, and it
// would happen on the event loops. So the region has huge pages, and Populate maps them before they are needed.
type Region struct {
	// start is no pointer, because the collector must not keep the allocation that it came from.
	start, byteCount uintptr
	// err is why the region is empty although the machine may have room for it.
	err error
}

// Reserve must be called once, while the heap is small. The runtime has no option for huge pages, but it reuses the addresses of
// a freed allocation, lowest first. The result is empty if the address space might be refused, or the machine or container is small.
func Reserve() Region { return reserve(memlimit.FromCgroup) }

func reserve(getContainerLimit memlimit.Provider) Region {
	limitBytes, err := getContainerLimit()
	// The root control group has no file for its limit.
	isUnlimited := errors.Is(err, memlimit.ErrNoLimit) || errors.Is(err, memlimit.ErrNoCgroup) ||
		errors.Is(err, fs.ErrNotExist)
	if err != nil && !isUnlimited {
		return Region{err: fmt.Errorf("read the memory limit of the control group: %w", err)}
	}
	memoryBytes := getReservableBytes()
	if !isUnlimited {
		memoryBytes = min(memoryBytes, limitBytes)
	}
	regionBytes := computeRegionBytes(memoryBytes)
	if regionBytes == 0 {
		return Region{}
	}
	defer debug.FreeOSMemory()
	// Unlike make, a Builder does not zero its memory. That would make all of it resident if any of its addresses had been in use.
	var builder strings.Builder
	builder.Grow(int(regionBytes))
	builder.WriteByte(0)
	memory := unsafe.Slice(unsafe.StringData(builder.String()), regionBytes)
	// Without huge pages the region still works.
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	return Region{start: uintptr(unsafe.Pointer(unsafe.SliceData(memory))), byteCount: regionBytes}
}

func computeRegionBytes(memoryBytes uint64) uintptr {
	if memoryBytes <= 2*minRegionBytes {
		return 0
	}
	return uintptr(min(max(memoryBytes/4, minRegionBytes), maxRegionBytes)) &^ (hugePageBytes - 1)
}

// getReservableBytes returns the machine's memory, or 0 if unused address space might be refused.
func getReservableBytes() uint64 {
	var system unix.Sysinfo_t
	var addressLimit unix.Rlimit
	files, err := procfs.NewDefaultFS()
	if err != nil || unix.Sysinfo(&system) != nil || unix.Getrlimit(unix.RLIMIT_AS, &addressLimit) != nil {
		return 0
	}
	mode, err := files.SysctlStrings("vm.overcommit_memory")
	if err != nil || mode[0] == strictOvercommit || addressLimit.Cur != unix.RLIM_INFINITY {
		return 0
	}
	return system.Totalram * uint64(system.Unit)
}

// getNeededBytes returns how much of the region to map. The margin past goalBytes covers the growth until the next
// comparison, given that the last period allocated allocatedBytes.
func (r Region) getNeededBytes(goalBytes, allocatedBytes uint64) uintptr {
	return min(uintptr(goalBytes+min(2*allocatedBytes, maxMarginBytes)), r.byteCount)
}

// Populate keeps the pages mapped that the heap will reach before its next collection, until ctx ends.
// Its error says why it cannot, which costs only latency.
func (r Region) Populate(ctx context.Context) error {
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	ticker := time.NewTicker(populatePeriod)
	defer ticker.Stop()
	metrics.Read(samples)
	for populatedBytes := uintptr(0); r.byteCount > 0; {
		allocatedBytes := samples[1].Value.Uint64()
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		metrics.Read(samples)
		neededBytes := r.getNeededBytes(samples[0].Value.Uint64(), samples[1].Value.Uint64()-allocatedBytes)
		// The runtime may unmap what lies above a goal that has fallen.
		for populatedBytes = min(populatedBytes, neededBytes&^(hugePageBytes-1)); populatedBytes+hugePageBytes <= neededBytes; populatedBytes += hugePageBytes {
			// The call changes no contents. Each is short, because it blocks other changes of the address space.
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, r.start+populatedBytes, hugePageBytes, unix.MADV_POPULATE_WRITE); errno != 0 && errno != unix.EINTR {
				return fmt.Errorf("madvise(MADV_POPULATE_WRITE), which needs Linux 5.14: %w", errno)
			}
		}
	}
	return r.err
}
