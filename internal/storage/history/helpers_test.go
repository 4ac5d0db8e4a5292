package history

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

var discardLogger = slog.New(slog.DiscardHandler)

// buildBlocks returns the blocks 0 to height, with up to three batches each.
func buildBlocks(height int) []*chain.Block {
	random, branch := rand.New(rand.NewPCG(1, 0)), chainfixture.NewNetwork(1).NewBranch()
	branch.OpenQuorumEpoch()
	for range height {
		for range random.IntN(4) {
			transfers := make([]chainfixture.Transfer, 1+random.IntN(3))
			for index := range transfers {
				transfers[index] = chainfixture.Transfer{Sender: random.Uint64N(4), Receiver: random.Uint64N(4), Value: 1}
			}
			branch.AddTransfers(transfers...)
		}
		branch.Seal()
	}
	return branch.Blocks
}

func listFiles(t testing.TB, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	return paths
}

func flipByte(t testing.TB, path string, offset int) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	var value [1]byte
	_, err = file.ReadAt(value[:], int64(offset))
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{value[0] ^ 0x10}, int64(offset))
	require.NoError(t, err)
}
