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
	go region.Populate(ctx) //nolint:errcheck // The page shows the result.
	// Nothing has accessed this page, and the heap's goal lies beyond it.
	page := address + uintptr(len(retained))/2
	require.Eventually(t, func() bool {
		var residency byte
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, page, 1, uintptr(unsafe.Pointer(&residency)))
		return errno == 0 && residency&1 == 1
	}, time.Minute, 10*time.Millisecond)
	require.EqualValues(t, 1, retained[0])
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

func TestBurstOfAllocationsMapsOnlyTheMarginPastTheGoal(t *testing.T) {
	const goalBytes = 64 << 20
	region := Region{byteCount: minRegionBytes}
	require.EqualValues(t, goalBytes+2<<20, region.getNeededBytes(goalBytes, 1<<20))
	require.EqualValues(t, goalBytes+256<<20, region.getNeededBytes(goalBytes, minRegionBytes))
}

func TestUnreadableContainerLimitGivesNoRegion(t *testing.T) {
	region := reserve(func() (uint64, error) { return 0, fs.ErrPermission })
	require.Zero(t, region.byteCount)
	require.ErrorIs(t, region.Populate(t.Context()), fs.ErrPermission)
}

func TestRegionGrowsWithTheMemory(t *testing.T) {
	for memoryGiB, expectedGiB := range map[uint64]uintptr{0: 0, 4: 0, 5: 2, 16: 4, 32: 8, 512: 8} {
		require.Equal(t, expectedGiB<<30, computeRegionBytes(memoryGiB<<30), "%d GiB of memory", memoryGiB)
	}
}
