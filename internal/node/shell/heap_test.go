package shell

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestartReservesNoSecondHeapRegion(t *testing.T) {
	reserveHeap()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	reserveHeap()
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1<<30))
}
