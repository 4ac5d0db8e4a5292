package rotation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// After "All producers lost", both peers of the first cleared producer are freshly restored, and report no epoch.
func TestClearedProducerTakesADiskVersionAboveThoseOfTheReplacedChain(t *testing.T) {
	m, _ := newMachine()
	epoch := chain.GetNextGenerationEpoch(0, 1_800_000_000)
	m.acceptor.current.Cleared, m.acceptor.current.Promised = true, epoch
	require.False(t, m.registerDisk(monotime.Origin, 0), "the peers have not stored the version")
	require.Greater(t, m.acceptor.current.DiskVersions[m.index], epoch)
}
