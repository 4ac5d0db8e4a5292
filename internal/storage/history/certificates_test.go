package history

import (
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestRetryAfterAFailedSyncWritesTheCertificateAgain(t *testing.T) {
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
	_, err = write(directory)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NoFileExists(t, slotPath, "the retry must create the directory entry again")
	syncedPaths, err := write(slotPath)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, []string{directory}, syncedPaths)

	earlier := time.Now().Add(-time.Hour)
	require.NoError(t, os.Chtimes(slotPath, earlier, earlier))
	syncedPaths, err = write()
	require.NoError(t, err)
	require.Equal(t, []string{slotPath}, syncedPaths)
	info, err := os.Stat(slotPath)
	require.NoError(t, err)
	require.Greater(t, info.ModTime(), earlier.Add(time.Minute), "the slot was readable, and must be written again")
}
