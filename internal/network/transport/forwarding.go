package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"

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
	return dialer.DialContext(ctx, "tcp", endpoint)
}
