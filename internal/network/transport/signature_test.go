package transport_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func TestStatementVerifiesOnlyWithAValidCertificateOfItsSigner(t *testing.T) {
	t.Parallel()
	own, producer, directory, statement := newCluster(t), wire.Producer(0), t.TempDir(), []byte("statement")
	signature, verifier := own.issue(directory, producer, time.Hour).SignStatement(statement), own.newCredentials(wire.Broker(0))
	require.True(t, verifier.VerifyStatement(producer, statement, signature))
	require.False(t, verifier.VerifyStatement(producer, []byte("other"), signature))

	otherChain, ofGateway := *own, own.newCredentials(wire.Gateway(0)).SignStatement(statement)
	otherChain.genesisHash = common.Hash{2}
	for name, invalid := range map[string]wire.TLSSignature{
		"no signature": {}, "another node": ofGateway, "another key": {Certificate: signature.Certificate, Signature: ofGateway.Signature},
		"another authority": newCluster(t).newCredentials(producer).SignStatement(statement),
		"another chain":     otherChain.newCredentials(producer).SignStatement(statement),
	} {
		require.False(t, verifier.VerifyStatement(producer, statement, invalid), name)
	}

	require.NoError(t, own.authority.Revoke(directory, producer))
	require.False(t, own.newCredentials(wire.Broker(0)).VerifyStatement(producer, statement, signature), "a revoked key")
}

func TestStatementOfAnExpiredCertificateVerifiesUntilItsKeyIsRevoked(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		own, producer, directory, statement := newCluster(t), wire.Producer(0), t.TempDir(), []byte("statement")
		signature := own.issue(directory, producer, time.Hour).SignStatement(statement)
		time.Sleep(2 * time.Hour)
		require.True(t, own.newCredentials(wire.Broker(0)).VerifyStatement(producer, statement, signature))
		require.NoError(t, own.authority.Revoke(directory, producer))
		require.False(t, own.newCredentials(wire.Broker(0)).VerifyStatement(producer, statement, signature))
	})
}
