package producer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

func TestForwardingLossesAreCountedAtABoundedRate(t *testing.T) {
	store := newForkedStore()
	machine, _ := store.restore(t, store.final.Blocks[4].SealEntry())
	for elapsed := time.Duration(0); elapsed < 2*time.Second; elapsed += 10 * time.Millisecond {
		if elapsed < time.Second {
			machine.forwarding.sentAt[1] = monotime.Origin + elapsed
		}
		machine.detectForwardingLoss(monotime.Origin + elapsed)
	}
	require.EqualValues(t, 5, machine.forwarding.lossCount, "four in the second of losses, and one for those that were pending")
}
