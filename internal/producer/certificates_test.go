package producer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

type laggingGatewayEnvironment struct {
	Environment
	archivedHeight, shownHeight uint64
}

func (e *laggingGatewayEnvironment) GetArchivedHeight() uint64   { return e.archivedHeight }
func (e *laggingGatewayEnvironment) GetShownFinalHeight() uint64 { return e.shownHeight }

// The archive gets certificates from the embedded gateway, so its height alone says nothing about them.
func TestStateRecordKeepsACertificateUntilTheArchiveHasWrittenIt(t *testing.T) {
	environment := new(laggingGatewayEnvironment)
	m := &Machine{environment: environment}
	m.certificates.stored = []*chain.Certificate{{Prefix: chain.Prefix{Position: chain.Position{Block: 1}}}}
	for block := uint64(1); block <= 3; block++ {
		m.markArchivedCertificates(block)
		environment.archivedHeight = block
		require.Len(t, m.beginCertificateWrite(), 1, "the gateway has not passed it on")
	}
	environment.shownHeight = 1
	require.Len(t, m.beginCertificateWrite(), 1, "no block has followed it")
	m.markArchivedCertificates(4)
	require.Len(t, m.beginCertificateWrite(), 1, "the block after it is not on disk")
	environment.archivedHeight = 4
	require.Empty(t, m.beginCertificateWrite())
}
