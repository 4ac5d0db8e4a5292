package replica

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/zamora-pay/zanzibar/internal/chain"
)

// BenchmarkSlotTable is the work of one of twelve gateways at 400,000 payments a block. It
// indexes every payment, and searches for a twelfth of them before they arrive.
func BenchmarkSlotTable(b *testing.B) {
	const blockLength, gatewayCount, windowLength = 400_000, 12, 4
	var table slotTable
	var key paymentKey
	for count := 0; b.Loop(); count++ {
		slot := chain.Slot{Block: uint64(windowLength + count/blockLength), Index: uint32(count % blockLength)}
		binary.LittleEndian.PutUint64(key[:], rand.Uint64())
		if slot.Index == 0 {
			table.expire(slot.Block-windowLength, slot.Block-1)
		}
		if count%gatewayCount == 0 {
			table.get(key)
		}
		table.put(key, slot)
	}
}
