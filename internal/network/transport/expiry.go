package transport

import (
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"time"
)

// minRenewalDelay is the remaining validity below which a connection is no longer worth replacing.
const minRenewalDelay = 50 * time.Millisecond

var errExpired = errors.New("the other side's certificate has expired")

// getPeerExpiry returns when the first certificate of the other side's chain expires.
func getPeerExpiry(connection *tls.Conn) time.Time {
	chain := connection.ConnectionState().VerifiedChains[0]
	expiry := chain[0].NotAfter
	for _, issuer := range chain[1:] {
		expiry = selectEarlier(expiry, issuer.NotAfter)
	}
	return expiry
}

func selectEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// drawRenewalDelay returns a random 30% to 70% of the time until expiry, or false if too little remains. So connections
// are replaced at different times, and the repeated attempts catch a renewal however shortly before the expiry it comes.
func drawRenewalDelay(expiry time.Time) (time.Duration, bool) {
	remaining := time.Until(expiry)
	return time.Duration(float64(remaining) * (0.3 + 0.4*rand.Float64())), remaining >= minRenewalDelay
}

// watchPeer calls closeWith when the other side's certificate expires or its key is revoked, unless stop is called first.
// The wait for the expiry is on the monotonic clock, so a later step of the wall clock closes no connection.
func (c *Credentials) watchPeer(connection *tls.Conn, closeWith func(reason error)) (stop func()) {
	timer := time.AfterFunc(time.Until(getPeerExpiry(connection)), func() { closeWith(errExpired) })
	c.peers.Store(connection, closeWith)
	return func() {
		timer.Stop()
		c.peers.Delete(connection)
	}
}

// watchedConnection is a connection of the archive that closes itself as watchPeer says.
type watchedConnection struct {
	net.Conn
	stopWatching func()
	// renewAt is when the server asks the client for a new connection, so that no request is in flight at the expiry.
	renewAt time.Time
}

func (c *Credentials) newWatchedConnection(connection *tls.Conn, ownExpiry time.Time) *watchedConnection {
	delay, _ := drawRenewalDelay(selectEarlier(ownExpiry, getPeerExpiry(connection)))
	return &watchedConnection{connection, c.watchPeer(connection, func(error) { connection.NetConn().Close() }), time.Now().Add(delay)}
}

func (c *watchedConnection) Close() error {
	c.stopWatching()
	return c.Conn.Close()
}

// getOwnExpiry returns the expiry of the certificate in a result of NewClientConfig or NewServerConfig.
func getOwnExpiry(config *tls.Config) time.Time { return config.Certificates[0].Leaf.NotAfter }
