package certupload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestGatewayUploadsOnlyAroundInterruptions(t *testing.T) {
	t.Parallel()
	network, now := chainfixture.NewNetwork(1), time.Unix(1e9, 0)
	branch := network.NewBranch()
	var uploaded []uint64
	filter := NewFilter(network.Genesis, func(certificates chain.BlockCertificates) { uploaded = append(uploaded, certificates.Block) })
	filter.getTime = func() time.Time { return now }
	// finalizeBlock starts with a handover, and returns the blocks whose certificates were uploaded meanwhile.
	finalizeBlock := func(gap time.Duration, hasTakeover bool) []uint64 {
		branch.OpenQuorumEpoch()
		batch := branch.AddTransfers(chainfixture.Transfer{Receiver: 1})
		if hasTakeover {
			branch.OpenQuorumEpoch()
		}
		branch.Seal()
		now, uploaded = now.Add(gap), nil
		filter.Append(branch.Blocks[batch.Block])
		filter.PutCertificates(chain.BlockCertificates{Block: batch.Block, Attached: network.Certify(batch, batch, batch, batch)})
		return uploaded
	}

	require.Equal(t, []uint64{1}, finalizeBlock(time.Second, false), "the gateway cannot know what preceded its start")
	require.Equal(t, []uint64{2}, finalizeBlock(time.Second, false))
	require.Empty(t, finalizeBlock(time.Second, false))
	require.ElementsMatch(t, []uint64{3, 4}, finalizeBlock(time.Second, true))
	require.Equal(t, []uint64{5}, finalizeBlock(time.Second, false))
	for range 2 * heldBlockCount {
		require.Empty(t, finalizeBlock(time.Second, false))
	}
	filter.PutCertificates(chain.BlockCertificates{Block: 99, Detached: []*chain.DetachedCertificate{{}}})
	require.Equal(t, []uint64{99}, uploaded)
	require.Len(t, finalizeBlock(2*time.Second, false), heldBlockCount+1)
}
