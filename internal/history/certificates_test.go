package history

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainfixture"
)

func TestRetryAfterAFullDiskSyncsTheDirectoryOfANewCertificateFile(t *testing.T) {
	network, directory := chainfixture.NewNetwork(1), t.TempDir()
	branch := network.NewBranch()
	branch.OpenQuorumEpoch()
	batch := branch.AddTransfers(chainfixture.Transfer{Receiver: 1})
	blocks := []chain.BlockCertificates{{Block: 1, Attached: network.Certify(batch, batch)}}
	store, err := OpenCertificates(directory, len(network.Brokers))
	require.NoError(t, err)
	// write stores blocks while the sync of each of failingPaths meets a full disk.
	write := func(failingPaths ...string) (syncedPaths []string, _ error) {
		store.syncPath = func(path string) error {
			if slices.Contains(failingPaths, path) {
				return syscall.ENOSPC
			}
			syncedPaths = append(syncedPaths, path)
			return nil
		}
		err := store.Write(blocks)
		return syncedPaths, err
	}

	slotPath, _ := store.locateSlot(1, slotSuffixes[0])
	for _, failingPaths := range [][]string{{slotPath, directory}, {directory}} {
		_, err = write(failingPaths...)
		require.ErrorIs(t, err, syscall.ENOSPC)
	}
	for _, expected := range [][]string{{slotPath, directory}, {slotPath}} {
		syncedPaths, err := write()
		require.NoError(t, err)
		require.Equal(t, expected, syncedPaths)
	}
}
