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
	// populatePeriod is the time between two comparisons of the mapped pages with the heap's size.
	populatePeriod = 250 * time.Millisecond
	// maxMarginBytes bounds the pages that are mapped ahead of the heap, which a few large requests would inflate.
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

// usage is a reading of the runtime's statistics.
type usage struct {
	// usedBytes is what the runtime has mapped, and goalBytes the size at which its next collection ends.
	usedBytes, goalBytes uint64
	// allocatedBytes counts from the start of the process.
	allocatedBytes uint64
}

func readUsage() usage {
	samples := []metrics.Sample{
		{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	current := usage{goalBytes: samples[0].Value.Uint64(), allocatedBytes: samples[1].Value.Uint64()}
	for _, sample := range samples[2:] {
		current.usedBytes += sample.Value.Uint64()
	}
	return current
}

// LimitPeakBytes returns the part of peakBytes that the region can map. So a rate that is too high for the machine
// takes at most a quarter of its memory, or 2 GiB.
func (r Region) LimitPeakBytes(peakBytes uint64) uint64 { return min(peakBytes, uint64(r.byteCount)) }

// computeNeededBytes returns the size that the heap may reach before the reading after current.
//
// The goal alone is no estimate. It is a multiple of the live heap by a percentage that was chosen for the previous
// collection, and so may be several times what the heap will ever use.
func computeNeededBytes(previous, current usage) uint64 {
	marginBytes := min(2*(current.allocatedBytes-previous.allocatedBytes), maxMarginBytes)
	return min(current.goalBytes, current.usedBytes+minHeadroomBytes) + marginBytes
}

// Populate maps the first peakBytes of the region, and then the pages that the heap is about to use, until ctx ends.
// Its error says why it cannot, which costs only latency.
func (r Region) Populate(ctx context.Context, peakBytes uint64) error {
	ticker := time.NewTicker(populatePeriod)
	defer ticker.Stop()
	previous := readUsage()
	for populatedBytes := uintptr(0); r.byteCount > 0; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		current := readUsage()
		neededBytes := min(uintptr(max(peakBytes, computeNeededBytes(previous, current))), r.byteCount)
		neededBytes &^= hugePageBytes - 1
		previous = current
		// The runtime may unmap what lies above a goal that has fallen.
		populatedBytes = min(populatedBytes, neededBytes)
		for ; populatedBytes < neededBytes && ctx.Err() == nil; populatedBytes += hugePageBytes {
			// The call changes no contents. Each is short, because it blocks other changes of the address space.
			address := r.start + populatedBytes
			_, _, errno := unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, unix.MADV_POPULATE_WRITE)
			if errno != 0 && errno != unix.EINTR {
				return fmt.Errorf("madvise(MADV_POPULATE_WRITE), which needs Linux 5.14: %w", errno)
			}
		}
	}
	return r.err
}
