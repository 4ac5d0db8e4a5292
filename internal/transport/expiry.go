package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"time"
)

var errExpired = errors.New("the other side's certificate has expired")

// runAtExpiry calls action when a certificate of the other side's chain expires. The wait is on the monotonic
// clock, so a later step of the wall clock closes no connection.
func runAtExpiry(connection *tls.Conn, action func()) *time.Timer {
	chain := connection.ConnectionState().VerifiedChains[0]
	remaining := time.Until(chain[0].NotAfter)
	for _, issuer := range chain[1:] {
		remaining = min(remaining, time.Until(issuer.NotAfter))
	}
	return time.AfterFunc(remaining, action)
}

// expiringConnection closes itself when the other side's certificate expires.
type expiringConnection struct {
	net.Conn
	timer *time.Timer
}

func newExpiringConnection(connection *tls.Conn) net.Conn {
	return expiringConnection{connection, runAtExpiry(connection, func() { connection.NetConn().Close() })}
}

func (c expiringConnection) Close() error {
	c.timer.Stop()
	return c.Conn.Close()
}
