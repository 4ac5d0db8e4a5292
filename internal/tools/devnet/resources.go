package devnet

import (
	"runtime"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// logNiceness gives the producers the cores first, as machines of their own would. Otherwise a busy log
	// could delay a seal on a small machine. A devnet that already runs at a lower priority is left as it is.
	logNiceness = 5
	// fewCoreLogNiceness replaces it below fewCoreCount cores. A garbage collection in a producer waits for its signature
	// workers, which run at niceness 10. Dozens of runnable threads above that priority made such a pause last 200 ms.
	fewCoreLogNiceness = 10
	fewCoreCount       = 8
	// totalPaymentCacheBytes is shared by the gateways. With the defaults of a machine of its own, the caches of
	// 12 gateways alone would grow to 3 GiB.
	totalPaymentCacheBytes = 768 << 20
	blockCacheBytes        = 8 << 20
)

// getThreadCount returns a node's share of the cores. A node that took itself for the machine's only
// process would collect garbage on every core at once, and delay all the others.
func getThreadCount(role wire.Role, gatewayCount int) int {
	coreCount := runtime.GOMAXPROCS(0)
	share := map[wire.Role]int{
		wire.RoleProducer: coreCount/4 + 2, wire.RoleBroker: 3, wire.RoleGateway: 3 * coreCount / (2 * gatewayCount), wire.RoleVerifier: coreCount / 4,
	}[role]
	// With one thread, an fsync would stop the network.
	return max(2, min(share, coreCount))
}

// limitCaches gives a node's caches their share of the machine's memory.
func limitCaches(file *config.File, role wire.Role, gatewayCount int) {
	if role.ServesWallets() {
		file.BlockCacheBytes = blockCacheBytes
	}
	if role == wire.RoleGateway {
		share := min(totalPaymentCacheBytes/gatewayCount, config.DefaultPaymentCacheBytes)
		file.PaymentCacheBytes = uint64(max(config.MinPaymentCacheBytes, share))
	}
}
