package history

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

func TestFinalityCertificateIsStoredWholeOrRefused(t *testing.T) {
	files, err := OpenFinalityFiles(t.TempDir())
	require.NoError(t, err)
	const number = 1<<40 - 3
	certificate := chain.FinalityCertificate{Block: chain.BlockSummary{
		Number: number, Hash: common.MaxHash, PaymentCount: 1<<32 - 1, Members: membership.MustNew(5).ID(),
	}}
	for _, producer := range []uint8{0, 2, 3, 4} {
		signature := chain.FinalitySignature{Producer: producer, Signature: chain.Signature{0: 255, 63: producer + 1}}
		certificate.Signatures = append(certificate.Signatures, signature)
		err := files.Write([]chain.FinalityCertificate{certificate})
		if len(certificate.Signatures) > 3 {
			require.ErrorContains(t, err, "but a slot holds")
			continue
		}
		require.NoError(t, err)
		require.Equal(t, []chain.FinalityCertificate{certificate}, files.Read(Range{number, number}))
	}
}
