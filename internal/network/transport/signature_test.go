package transport_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/network/transport"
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

func TestVerifiedStatementFailsForAnotherSignerAndAfterARevocation(t *testing.T) {
	t.Parallel()
	own, producer, directory, statement := newCluster(t), wire.Producer(0), t.TempDir(), []byte("statement")
	signature := own.issue(directory, producer, time.Hour).SignStatement(statement)
	files, err := own.authority.Issue(t.TempDir(), wire.Broker(0), time.Hour)
	require.NoError(t, err)
	verifier, err := transport.LoadCredentials(wire.Broker(0), own.genesisHash, files)
	require.NoError(t, err)
	require.True(t, verifier.VerifyStatement(producer, statement, signature))
	require.False(t, verifier.VerifyStatement(wire.Producer(1), statement, signature))

	require.NoError(t, own.authority.Revoke(directory, producer))
	_, err = own.authority.Issue(filepath.Dir(files.Authority), wire.Broker(0), time.Hour)
	require.NoError(t, err)
	// Each handshake reads the files again.
	verifier.NewServerConfig()
	require.False(t, verifier.VerifyStatement(producer, statement, signature))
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

// An earlier release wrote the time of each revocation.
func TestRevocationAppliesWithAnyTimeHeader(t *testing.T) {
	t.Parallel()
	own, producer, directory, statement := newCluster(t), wire.Producer(0), t.TempDir(), []byte("statement")
	signature := own.issue(directory, producer, time.Hour).SignStatement(statement)
	require.NoError(t, own.authority.Revoke(directory, producer))
	files, err := own.authority.Issue(t.TempDir(), wire.Broker(0), time.Hour)
	require.NoError(t, err)
	contents, err := os.ReadFile(files.Authority)
	require.NoError(t, err)
	const nodeHeader = "Node: producer-0\n"
	require.Contains(t, string(contents), nodeHeader+"\n")
	for _, header := range []string{"", "Time: 2026-01-01T00:00:00Z\n", "Time: 2999-01-01T00:00:00Z\n"} {
		modified := strings.Replace(string(contents), nodeHeader, nodeHeader+header, 1)
		require.NoError(t, os.WriteFile(files.Authority, []byte(modified), 0o600))
		verifier, err := transport.LoadCredentials(wire.Broker(0), own.genesisHash, files)
		require.NoError(t, err)
		require.False(t, verifier.VerifyStatement(producer, statement, signature), header)
	}
}

// loadSelfSigned returns the credentials of node with key, whose certificate is also the CA.
func loadSelfSigned(t *testing.T, node wire.NodeID, key crypto.Signer) *transport.Credentials {
	template := &x509.Certificate{DNSNames: []string{node.String()}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	certificatePath, keyPath := filepath.Join(t.TempDir(), "node.crt"), filepath.Join(t.TempDir(), "node.key")
	require.NoError(t, os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	require.NoError(t, os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	credentials, err := transport.LoadCredentials(node, common.Hash{1}, transport.CredentialFiles{Authority: certificatePath, Certificate: certificatePath, Key: keyPath})
	require.NoError(t, err)
	return credentials
}

func TestProducerSignsStatementsWithAnECDSAOrRSAKey(t *testing.T) {
	t.Parallel()
	ecdsaKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	rsaKey, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	for _, key := range []crypto.Signer{ecdsaKey, rsaKey} {
		producer, statement := wire.Producer(0), []byte("statement")
		credentials := loadSelfSigned(t, producer, key)
		signature := credentials.SignStatement(statement)
		require.True(t, credentials.VerifyStatement(producer, statement, signature), "%T", key)
		require.False(t, credentials.VerifyStatement(producer, []byte("other"), signature), "%T", key)
	}
}
