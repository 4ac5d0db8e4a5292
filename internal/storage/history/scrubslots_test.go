package history

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func TestScrubCountsACorruptSlotThatAWriteHasReplaced(t *testing.T) {
	certificates, err := OpenCertificates(t.TempDir(), 5)
	require.NoError(t, err)
	blocks := []chain.BlockCertificates{{Block: 1, Attached: &chain.Certificate{}}}
	blocks[0].Attached.Prefix.Position = chain.Position{Block: 1, Count: 1}
	require.NoError(t, certificates.Write(blocks))

	path, offset := certificates.locateSlot(1, slotSuffixes[0])
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	contents[offset]++
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	require.NoError(t, certificates.Write(blocks))

	for _, expected := range []int{1, 0} {
		damagedCount, err := certificates.Scrub(t.Context(), nil, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.Equal(t, expected, damagedCount)
	}
}
