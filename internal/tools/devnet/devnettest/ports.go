package devnettest

import (
	"fmt"
	"math"
	"net"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
)

const (
	firstBasePort      = 20_000
	ephemeralRangePath = "/proc/sys/net/ipv4/ip_local_port_range"
)

// ReservePortRange returns a base port whose range is free, and keeps other tests off it until this one ends.
func ReservePortRange(t testing.TB) int {
	t.Helper()
	contents, err := os.ReadFile(ephemeralRangePath)
	require.NoError(t, err)
	var firstEphemeralPort, lastEphemeralPort int
	_, err = fmt.Sscan(string(contents), &firstEphemeralPort, &lastEphemeralPort)
	require.NoError(t, err, ephemeralRangePath)
	basePorts := listBasePorts(firstEphemeralPort, lastEphemeralPort)
	require.NotEmpty(t, basePorts, "%s leaves no %d ports above %d", ephemeralRangePath, devnet.PortCount, firstBasePort)

	for deadline := time.Now().Add(readyTimeout); time.Now().Before(deadline); time.Sleep(time.Second) {
		for _, basePort := range basePorts {
			// A devnet does not use the last port of its range, so that port serves as a lock.
			lock, err := listenOnLoopback(basePort + devnet.PortCount - 1)
			if err != nil {
				continue
			}
			if isRangeFree(basePort) {
				t.Cleanup(func() { lock.Close() })
				return basePort
			}
			lock.Close()
		}
	}
	t.Fatalf("none of the ranges of %d ports at %v is free", devnet.PortCount, basePorts)
	return 0
}

// listBasePorts returns the starts of the ranges that hold no port which the kernel gives to outgoing connections.
func listBasePorts(firstEphemeralPort, lastEphemeralPort int) []int {
	var basePorts []int
	for basePort := firstBasePort; basePort+devnet.PortCount-1 <= math.MaxUint16; basePort += devnet.PortCount {
		if basePort+devnet.PortCount <= firstEphemeralPort || basePort > lastEphemeralPort {
			basePorts = append(basePorts, basePort)
		}
	}
	return basePorts
}

func isRangeFree(basePort int) bool {
	for port := basePort; port < basePort+devnet.PortCount-1; port++ {
		listener, err := listenOnLoopback(port)
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}

func listenOnLoopback(port int) (net.Listener, error) {
	return net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(port)))
}
