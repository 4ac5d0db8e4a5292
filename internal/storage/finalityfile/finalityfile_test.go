package finalityfile

import (
	"context"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

// buildCertificate returns one of the greatest size.
func buildCertificate(number uint64) chain.FinalityCertificate {
	certificate := chain.FinalityCertificate{
		Block: chain.BlockSummary{Number: number, Hash: common.Hash{1}, PaymentCount: math.MaxUint32},
	}
	for producer := range uint8(5) {
		signature := chain.FinalitySignature{Producer: producer, Signature: chain.Signature{producer}}
		certificate.Signatures = append(certificate.Signatures, signature)
	}
	return certificate
}

func TestCertificatesOutlastTheWriterUntilTheirSlotIsReused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "finality")
	writeBlocks := func(numbers ...uint64) {
		writer := NewWriter(path, slog.New(slog.DiscardHandler))
		for _, number := range numbers {
			writer.Put(buildCertificate(number))
		}
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		writer.Run(ctx)
	}
	requireBlocks := func(numbers ...uint64) {
		t.Helper()
		var expected []chain.FinalityCertificate
		for _, number := range numbers {
			expected = append(expected, buildCertificate(number))
		}
		actual, err := Read(path)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	requireBlocks()
	writeBlocks(1, 2, 7)
	writeBlocks(8, 2+entrytree.FinalitySlotCount)
	requireBlocks(1, 2+entrytree.FinalitySlotCount, 7, 8)

	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	contents[slotBytes+20]++
	require.NoError(t, os.WriteFile(path, contents[:len(contents)-1], 0o600))
	requireBlocks(2+entrytree.FinalitySlotCount, 7)
}

func FuzzDecodeSlot(f *testing.F) {
	f.Add(encodeSlot(buildCertificate(1)))
	f.Fuzz(func(t *testing.T, slot []byte) {
		if certificate, isValid := decodeSlot(slot); isValid {
			require.Equal(t, slot, encodeSlot(certificate))
		}
	})
}
