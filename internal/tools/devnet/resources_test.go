package devnet

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Only a privileged process could raise a priority, so the second case can fail only as root.
func TestLogNodesNeverGetAHigherPriority(t *testing.T) {
	getNicenessAfter := func(initial int) int {
		result := make(chan int)
		go func() {
			runtime.LockOSThread()
			_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), initial)
			lowerThreadPriority(wire.RoleBroker)
			result <- getThreadNiceness()
		}()
		return <-result
	}
	require.GreaterOrEqual(t, getNicenessAfter(0), logNiceness)
	require.Equal(t, 19, getNicenessAfter(19))
}

func TestGatewaysShareTheMemoryForCaches(t *testing.T) {
	for gatewayCount, expectedMiB := range map[int]uint64{1: 128, DefaultGatewayCount: 64, 100: 32} {
		var file config.File
		limitCaches(&file, wire.RoleGateway, gatewayCount)
		require.Equal(t, config.File{PaymentCacheBytes: expectedMiB << 20, BlockCacheBytes: blockCacheBytes}, file)
	}
}
