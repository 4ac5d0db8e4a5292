package transport_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/network/clusterca"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func sendArchiveRequest(client *http.Client, baseURL string) error {
	// Unlike a GET, a POST is not repeated when its connection closes.
	response, err := client.Post(baseURL, "", nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	// An unread body would end the connection.
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

func TestRenewedLinkLosesNothingAtTheOldExpiry(t *testing.T) {
	t.Parallel()
	for name, validities := range map[string][2]time.Duration{"dialer": {shortValidity, time.Hour}, "acceptor": {time.Hour, shortValidity}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, directories := newCluster(t), [2]string{t.TempDir(), t.TempDir()}
			credentials := cluster.issue(directories[0], wire.Gateway(0), validities[0])
			gateway := cluster.startWith(transport.Options{Credentials: credentials}, nil)
			producer := cluster.startWith(transport.Options{Credentials: cluster.issue(directories[1], wire.Producer(0), validities[1])}, http.NotFoundHandler())
			expiry := time.Now().Add(shortValidity)
			gateway.connect(producer, wire.LaneLog, producer.endpoint)
			client, baseURL := transport.NewArchiveClient(credentials, producer.id, producer.endpoint)
			require.NoError(t, sendArchiveRequest(client, baseURL))
			cluster.issue(directories[0], gateway.id, time.Hour)
			cluster.issue(directories[1], producer.id, time.Hour)

			// windowCount messages are in flight in each direction at all times.
			const windowCount = 10
			for nonce := uint64(0); time.Now().Before(expiry); nonce++ {
				gateway.Send(producer.on(wire.LaneLog), &wire.LogRead{Nonce: nonce})
				producer.Send(gateway.on(wire.LaneLog), &wire.LogRead{Nonce: nonce})
				if nonce >= windowCount {
					require.Equal(t, &wire.LogRead{Nonce: nonce - windowCount}, producer.receive().message)
					require.Equal(t, &wire.LogRead{Nonce: nonce - windowCount}, gateway.receive().message)
				}
				if nonce%windowCount == 0 {
					require.NoError(t, sendArchiveRequest(client, baseURL))
				}
			}
			require.Equal(t, 1, strings.Count(gateway.log.String(), "link renewed"))
			require.NotContains(t, gateway.log.String()+producer.log.String(), "link down")
		})
	}
}

func TestRevocationClosesConnectionsAndAdmitsOnlyTheNewKey(t *testing.T) {
	t.Parallel()
	for revokedIndex, name := range []string{"dialer", "acceptor"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, directories := newCluster(t), [2]string{t.TempDir(), t.TempDir()}
			credentials := cluster.issue(directories[0], wire.Gateway(0), time.Hour)
			gateway := cluster.startWith(transport.Options{Credentials: credentials}, nil)
			producer := cluster.startWith(transport.Options{Credentials: cluster.issue(directories[1], wire.Producer(0), time.Hour)}, http.NotFoundHandler())
			gateway.connect(producer, wire.LaneLog, producer.endpoint)
			client, baseURL := transport.NewArchiveClient(credentials, producer.id, producer.endpoint)
			require.NoError(t, sendArchiveRequest(client, baseURL))
			nodes := [2]*testNode{gateway, producer}
			revoked, other := nodes[revokedIndex], nodes[1-revokedIndex]

			require.NoError(t, cluster.authority.Revoke(directories[revokedIndex], revoked.id))
			// A later certificate for the same key is revoked too.
			_, err := cluster.authority.Renew(directories[revokedIndex], revoked.id, 2*time.Hour)
			require.NoError(t, err)
			require.NoError(t, cluster.authority.WriteAuthorityFile(directories[1-revokedIndex]))
			// The first line is the closed link, and the second the refusal of a new one.
			waitUntil(t, func() bool { return strings.Count(other.log.String(), "the key of the certificate is revoked") >= 2 })
			require.False(t, other.IsConnected(revoked.on(wire.LaneLog)))
			require.Error(t, sendArchiveRequest(client, baseURL))

			require.NoError(t, cluster.authority.Rekey(directories[revokedIndex], revoked.id, time.Hour))
			waitUntil(t, func() bool { return other.IsConnected(revoked.on(wire.LaneLog)) })
			require.NoError(t, sendArchiveRequest(client, baseURL))
		})
	}
}

func TestRevocationOfANameAppliesWhileTheOwnKeyIsUnreadable(t *testing.T) {
	t.Parallel()
	cluster, directory := newCluster(t), t.TempDir()
	gateway, producer := cluster.start(wire.Gateway(0)), cluster.startWith(transport.Options{Credentials: cluster.issue(directory, wire.Producer(0), time.Hour)}, nil)
	gateway.connect(producer, wire.LaneLog, producer.endpoint)
	require.NoError(t, os.Remove(filepath.Join(directory, clusterca.NodeFiles.Key)))
	require.NoError(t, cluster.authority.RevokeName(gateway.id))
	require.NoError(t, cluster.authority.WriteAuthorityFile(directory))
	waitUntil(t, func() bool { return strings.Count(producer.log.String(), "the key of the certificate is revoked") >= 2 })
	require.False(t, producer.IsConnected(gateway.on(wire.LaneLog)))
}
