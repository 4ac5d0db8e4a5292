//go:build !race

package heap

import (
	"context"
	"io/fs"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// retained makes an allocation escape to the heap.
var retained []byte

func TestHeapGrowsIntoThePopulatedRegion(t *testing.T) {
	region := Reserve()
	if region.byteCount == 0 {
		t.Skip("the machine has no spare address space")
	}
	retained = make([]byte, 64<<20)
	retained[0] = 1
	address := uintptr(unsafe.Pointer(unsafe.SliceData(retained)))
	require.Less(t, address+uintptr(len(retained))-region.start, region.byteCount, "the runtime must reuse the reserved addresses")

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go region.Populate(ctx, 0) //nolint:errcheck // The page shows the result.
	// Nothing has accessed this page, and the heap's goal lies beyond it.
	waitUntilMapped(t, address+uintptr(len(retained))/2)
	require.EqualValues(t, 1, retained[0])
}

func waitUntilMapped(t *testing.T, page uintptr) {
	require.Eventually(t, func() bool {
		var residency byte
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, page, 1, uintptr(unsafe.Pointer(&residency)))
		return errno == 0 && residency&1 == 1
	}, time.Minute, 10*time.Millisecond)
}

func TestPeakIsMappedWithoutALoad(t *testing.T) {
	const peakBytes = 256 << 20
	region := Reserve()
	if region.byteCount == 0 {
		t.Skip("the machine has no spare address space")
	}
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- region.Populate(ctx, peakBytes) }()
	waitUntilMapped(t, region.start+peakBytes-hugePageBytes)
	cancel()
	require.NoError(t, <-ended)
}

func TestReserveTouchesNoPage(t *testing.T) {
	// The runtime may release the used pages before the reservation, which then has nothing to zero.
	for range 8 {
		// This leaves used pages at the end of the heap, so that the region overlaps them.
		retained = make([]byte, 128<<20)
		retained = nil
		runtime.GC()
		if Reserve().byteCount == 0 {
			t.Skip("the machine has no spare address space")
		}
	}
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	require.Less(t, usage.Maxrss<<10, int64(minRegionBytes/2))
}

func TestSmallContainerGetsNoRegion(t *testing.T) {
	require.Zero(t, reserve(func() (uint64, error) { return minRegionBytes, nil }))
}

func TestMappedPagesFollowTheHeap(t *testing.T) {
	for name, testCase := range map[string]struct{ usedMiB, goalMiB, allocatedMiB, expectedMiB uint64 }{
		"a steady rate":                  {60, 64, 1, 66},
		"a burst of allocations":         {60, 64, 2048, 64 + 256},
		"a goal from a stale percentage": {60, 500, 1, 60 + 32 + 2},
		"a goal that has fallen":         {500, 64, 0, 64},
	} {
		current := usage{
			usedBytes: testCase.usedMiB << 20, goalBytes: testCase.goalMiB << 20, allocatedBytes: testCase.allocatedMiB << 20,
		}
		require.Equal(t, testCase.expectedMiB<<20, computeNeededBytes(usage{}, current), name)
	}
}

func TestPeakIsLimitedToTheRegion(t *testing.T) {
	require.EqualValues(t, minRegionBytes, Region{byteCount: minRegionBytes}.LimitPeakBytes(1<<40))
	require.Zero(t, Region{}.LimitPeakBytes(1<<20))
}

func TestUnreadableContainerLimitGivesNoRegion(t *testing.T) {
	region := reserve(func() (uint64, error) { return 0, fs.ErrPermission })
	require.Zero(t, region.byteCount)
	require.ErrorIs(t, region.Populate(t.Context(), 0), fs.ErrPermission)
}

func TestRegionGrowsWithTheMemory(t *testing.T) {
	for memoryGiB, expectedGiB := range map[uint64]uintptr{0: 0, 4: 0, 5: 2, 16: 4, 32: 8, 512: 8} {
		require.Equal(t, expectedGiB<<30, computeRegionBytes(memoryGiB<<30), "%d GiB of memory", memoryGiB)
	}
}
