package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"runtime"
	"weak"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// NewReplicaConfig returns the TLS configuration of the port on which a gateway serves light gateways, and no other
// role. A connection has one of protocols.
func (c *Credentials) NewReplicaConfig(protocols ...string) *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		config := c.newConfig()
		config.NextProtos = protocols
		checkRevocation := config.VerifyConnection
		config.VerifyConnection = func(state tls.ConnectionState) error {
			node, err := identifyNode(state)
			if err == nil && node.Role != wire.RoleGateway {
				err = fmt.Errorf("the dialer is %s, expected a gateway", node)
			}
			if err != nil {
				return err
			}
			return checkRevocation(state)
		}
		return config, nil
	}}
}

// DialReplica connects to that port of the gateway replica.
func (c *Credentials) DialReplica(
	ctx context.Context, replica wire.NodeID, endpoint, protocol string,
) (net.Conn, error) {
	dialer := tls.Dialer{Config: c.newConfig()}
	dialer.Config.ServerName = replica.String()
	dialer.Config.NextProtos = []string{protocol}
	connection, err := dialer.DialContext(ctx, "tcp", endpoint)
	if err == nil {
		c.CloseWhenRevoked(connection.(*tls.Conn))
	}
	return connection, err
}

// CloseWhenRevoked makes the node's mesh close connection, which has had its handshake, once the other side's key is
// revoked. The HTTP server and the WebSockets do not report when they close one, so the reference is weak.
func (c *Credentials) CloseWhenRevoked(connection *tls.Conn) {
	key := weak.Make(connection)
	c.forwardingPeers.Store(key, nil)
	runtime.AddCleanup(connection, func(key weak.Pointer[tls.Conn]) { c.forwardingPeers.Delete(key) }, key)
}

func (c *Credentials) closeRevokedForwardingPeers(revoked revokedKeys) {
	for key := range c.forwardingPeers.Range {
		connection := key.(weak.Pointer[tls.Conn]).Value()
		if connection != nil && revoked.checkConnection(connection.ConnectionState()) != nil {
			_ = connection.NetConn().Close() // It may be closed already.
			c.forwardingPeers.Delete(key)
		}
	}
}
