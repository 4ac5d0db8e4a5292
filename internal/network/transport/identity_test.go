package transport_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// dialAndJudge dials target as to, and reports whether the link comes up or is refused.
func dialAndJudge(dialer, target *testNode, to wire.Address) bool {
	dialer.Dial(to, target.endpoint)
	waitUntil(dialer.t, func() bool { return dialer.IsConnected(to) || target.sumMetric("refused_connections_total") > 0 })
	return dialer.IsConnected(to) || target.sumMetric("link_up") > 0
}

func TestRoleLimitsTheLanesThatACertificateMayUse(t *testing.T) {
	t.Parallel()
	permitted := []string{
		"producer-0 producer-1/peer", "producer-0 producer-1/client", "broker-0 broker-1/peer",
		"gateway-0 producer-1/log", "gateway-0 producer-1/client", "gateway-0 broker-1/log", "gateway-0 broker-1/client",
	}
	roles := []wire.Role{wire.RoleProducer, wire.RoleBroker, wire.RoleGateway}
	for _, dialerRole := range roles {
		for _, targetRole := range roles {
			for lane := wire.LanePeer; lane <= wire.LaneClient; lane++ {
				dialerID, to := wire.NodeID{Role: dialerRole}, wire.Address{Node: wire.NodeID{Role: targetRole, Index: 1}, Lane: lane}
				name := fmt.Sprint(dialerID, to)
				t.Run(name, func(t *testing.T) {
					cluster := newCluster(t)
					require.Equal(t, slices.Contains(permitted, name), dialAndJudge(cluster.start(dialerID), cluster.start(to.Node), to))
				})
			}
		}
	}
}

func TestHandshakeRefusesTheWrongNameChainOrAuthority(t *testing.T) {
	t.Parallel()
	to := wire.Address{Node: wire.Broker(0), Lane: wire.LaneLog}
	own := newCluster(t)
	otherChain := *own
	otherChain.genesisHash = common.Hash{2}
	require.False(t, dialAndJudge(own.start(wire.Gateway(0)), own.start(wire.Broker(1)), to), "another broker answers")
	require.False(t, dialAndJudge(otherChain.start(wire.Gateway(0)), own.start(to.Node), to), "another chain")

	// This dialer trusts the broker, but its own certificate is from another authority.
	config := newCluster(t).newCredentials(wire.Gateway(0)).NewClientConfig(to)
	config.RootCAs = own.newCredentials(wire.Gateway(0)).NewClientConfig(to).RootCAs
	connection, err := tls.Dial("tcp", own.start(to.Node).endpoint, config)
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Read(make([]byte, 1))
	require.ErrorContains(t, err, "remote error: tls")
}

func TestAllowListLimitsGateways(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	for gateway, expected := range map[wire.NodeID]bool{wire.Gateway(1): true, wire.Gateway(2): false} {
		broker := cluster.startWith(transport.Options{
			Credentials: cluster.newCredentials(wire.Broker(0)),
			IsAllowed:   func(node wire.NodeID) bool { return node.Role != wire.RoleGateway || node == wire.Gateway(1) },
		}, nil)
		require.Equal(t, expected, dialAndJudge(cluster.start(gateway), broker, broker.on(wire.LaneLog)))
	}
}

func TestArchiveServesProducersAndGatewaysOnly(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	archive := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { fmt.Fprint(writer, request.URL.Path) })
	producer := cluster.startWith(transport.Options{Credentials: cluster.newCredentials(wire.Producer(1))}, archive)
	for node, isPermitted := range map[wire.NodeID]bool{wire.Producer(2): true, wire.Gateway(5): true, wire.Broker(0): false} {
		client, baseURL := transport.NewArchiveClient(cluster.newCredentials(node), producer.id, producer.endpoint)
		response, err := client.Get(baseURL + "/blocks/7")
		if !isPermitted {
			require.Error(t, err)
			continue
		}
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, "/blocks/7", string(body))
	}
}

func TestNewHandshakesUseARenewedCertificate(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	directory := t.TempDir()
	broker := cluster.startWith(transport.Options{Credentials: cluster.issue(directory, wire.Broker(0), time.Hour)}, nil)
	gateway := cluster.newCredentials(wire.Gateway(0))
	getExpiry := func() time.Time {
		connection, err := tls.Dial("tcp", broker.endpoint, gateway.NewClientConfig(broker.on(wire.LaneLog)))
		require.NoError(t, err)
		defer connection.Close()
		return connection.ConnectionState().PeerCertificates[0].NotAfter
	}
	original := getExpiry()
	files, err := cluster.authority.Issue(directory, wire.Broker(0), 48*time.Hour)
	require.NoError(t, err)
	renewed := getExpiry()
	require.True(t, renewed.After(original))
	require.Equal(t, float64(renewed.Unix()), broker.sumMetric("certificate_expiry_timestamp_seconds"))

	require.NoError(t, os.WriteFile(files.Certificate, []byte("partly copied"), 0o644))
	require.Equal(t, renewed, getExpiry(), "an invalid file leaves the previous certificate in use")
}

func TestLoadCredentialsRefusesUnusableFiles(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	files, err := cluster.authority.Issue(t.TempDir(), wire.Gateway(0), time.Hour)
	require.NoError(t, err)
	_, err = transport.LoadCredentials(wire.Producer(0), cluster.genesisHash, files)
	require.ErrorContains(t, err, "valid for gateway-0, not producer-0")

	require.NoError(t, os.Chmod(files.Key, 0o660))
	_, err = transport.LoadCredentials(wire.Gateway(0), cluster.genesisHash, files)
	require.ErrorContains(t, err, "mode 0660")

	files, err = cluster.authority.Issue(t.TempDir(), wire.Gateway(0), -time.Hour)
	require.NoError(t, err)
	_, err = transport.LoadCredentials(wire.Gateway(0), cluster.genesisHash, files)
	require.ErrorContains(t, err, "expired")
}

// shortValidity outlasts the setup of a link. A certificate's expiry is rounded down to a second.
const shortValidity = 4 * time.Second

func TestLinkClosesWhenItsCertificateExpires(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	broker := cluster.start(wire.Broker(0))
	expiring := cluster.startWith(transport.Options{Credentials: cluster.issue(t.TempDir(), wire.Gateway(0), shortValidity)}, nil)
	expiring.connect(broker, wire.LaneLog, broker.endpoint)
	waitUntil(t, func() bool { return strings.Contains(broker.log.String(), "the other side's certificate has expired") })
	waitUntil(t, func() bool { return !broker.IsConnected(expiring.on(wire.LaneLog)) })
}

func TestArchiveConnectionClosesWhenItsCertificateExpires(t *testing.T) {
	t.Parallel()
	for name, validities := range map[string][2]time.Duration{"client": {shortValidity, time.Hour}, "server": {time.Hour, shortValidity}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newCluster(t)
			producer := cluster.startWith(transport.Options{Credentials: cluster.issue(t.TempDir(), wire.Producer(0), validities[1])}, http.NotFoundHandler())
			client, baseURL := transport.NewArchiveClient(cluster.issue(t.TempDir(), wire.Gateway(0), validities[0]), producer.id, producer.endpoint)
			sendRequest := func() error {
				response, err := client.Head(baseURL)
				if err != nil {
					return err
				}
				return response.Body.Close()
			}
			require.NoError(t, sendRequest())
			waitUntil(t, func() bool { return sendRequest() != nil })
		})
	}
}
