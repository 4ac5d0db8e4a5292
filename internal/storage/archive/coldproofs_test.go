package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

// A survivor has caught up without the certificates, and has no peer to copy them from.
func TestProducerTakesTheCertificatesThatOnlyTheStorageHas(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	number, bucket := findCertifiedBlock(final), uploadChain(t, final, false)
	survivor := startProducer(t, omitCertificates(final), bucket.newOptions(final, 0)).advance(30).waitUntilUploaded()
	found, err := survivor.FindCertificate(t.Context(), chain.Slot{Block: number}, getFirstPayment(final, number).Hash)
	require.NoError(t, err)
	require.Equal(t, final.Certificates[number], found.Attached)
}
