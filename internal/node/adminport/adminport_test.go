package adminport_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/network/clusterca"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/node/adminport"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func startServer(t *testing.T, config *tls.Config) string {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = config
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.URL
}

func sendRequest(client *http.Client, url string) error {
	response, err := client.Get(url)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestBothEndsMustHoldTheKeyOfTheNode(t *testing.T) {
	authority, err := clusterca.Create(filepath.Join(t.TempDir(), "ca"))
	require.NoError(t, err)
	bundle := t.TempDir()
	ownFiles, err := authority.Issue(bundle, wire.Producer(0), time.Hour)
	require.NoError(t, err)
	otherFiles, err := authority.Issue(t.TempDir(), wire.Producer(0), time.Hour)
	require.NoError(t, err)
	newClient := func(files transport.CredentialFiles) *http.Client {
		client, err := adminport.NewClient(files)
		require.NoError(t, err)
		return client
	}
	url := startServer(t, adminport.NewServerConfig(ownFiles))
	require.NoError(t, sendRequest(newClient(ownFiles), url))

	t.Log("The server refuses another key of the same authority, and a client without a key.")
	otherClient := newClient(otherFiles)
	otherConfig := otherClient.Transport.(*http.Transport).TLSClientConfig
	otherConfig.VerifyConnection = nil
	require.Error(t, sendRequest(otherClient, url))
	otherConfig.Certificates = nil
	require.Error(t, sendRequest(otherClient, url))

	t.Log("The client refuses another process on the port.")
	require.ErrorContains(t, sendRequest(newClient(ownFiles), startServer(t, nil)), "does not hold the key")

	t.Log("An expired certificate is accepted.")
	_, err = authority.Renew(bundle, wire.Producer(0), -time.Minute)
	require.NoError(t, err)
	require.NoError(t, sendRequest(newClient(ownFiles), url))
}

func TestPortNeedsOnlyTheKeyInAnyFormThatLinksAccept(t *testing.T) {
	ecdsaKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	rsaKey, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	sec1, err := x509.MarshalECPrivateKey(ecdsaKey)
	require.NoError(t, err)
	pkcs8, err := x509.MarshalPKCS8PrivateKey(ecdsaKey)
	require.NoError(t, err)
	for pemType, encoded := range map[string][]byte{
		"PRIVATE KEY": pkcs8, "EC PRIVATE KEY": sec1, "RSA PRIVATE KEY": x509.MarshalPKCS1PrivateKey(rsaKey),
	} {
		files := transport.CredentialFiles{Certificate: "missing.crt", Key: filepath.Join(t.TempDir(), "node.key")}
		contents := pem.EncodeToMemory(&pem.Block{Type: "EC PARAMETERS"})
		contents = append(contents, pem.EncodeToMemory(&pem.Block{Type: pemType, Bytes: encoded})...)
		require.NoError(t, os.WriteFile(files.Key, contents, 0o600))
		client, err := adminport.NewClient(files)
		require.NoError(t, err, pemType)
		require.NoError(t, sendRequest(client, startServer(t, adminport.NewServerConfig(files))), pemType)
	}
}
