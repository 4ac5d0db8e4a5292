package jsonrpc

import (
	"net/netip"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/time/rate"
)

// clientRates holds the token buckets of one client, and its use of the budgets.
type clientRates struct {
	usage    usage
	mutex    sync.Mutex
	limiters [classCount]*rate.Limiter
	// newestTime is the greatest time that the limiters have got. A limiter credits an interval again after an earlier time.
	newestTime time.Time
	// tokenQueue counts the client's token checks that hold or wait for one of Server.tokenSlots.
	tokenQueue     chan struct{}
	tokenQueueOnce sync.Once
}

func (r *clientRates) allowCall(class class, arrivalTime time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if arrivalTime.After(r.newestTime) {
		r.newestTime = arrivalTime
	}
	return r.limiters[class].AllowN(r.newestTime, 1)
}

// connectionCounts holds a client's WebSockets, and its HTTP connections with a request in progress.
type connectionCounts struct{ webSocket, http int }

type clientTable struct {
	perSecond [classCount]int
	refusals  [classCount]*Error

	maxWebSocketCount, maxConnectionCount int
	// portCapacity is Options.PortCapacity.
	portCapacity int
	mu           struct {
		sync.Mutex
		clients lru.BasicLRU[netip.Addr, *clientRates]
		// counts has the clients with a counted connection. Unlike clients, it forgets none.
		counts map[netip.Addr]connectionCounts
	}
}

func newClientTable(limits Limits, portCapacity int) *clientTable {
	table := &clientTable{
		perSecond: [classCount]int{classRead: limits.MaxClientReadsPerSecond, classPayment: limits.MaxClientPaymentsPerSecond},
		refusals: [classCount]*Error{
			classRead:    newLimitError("max_client_reads_per_second", limits.MaxClientReadsPerSecond),
			classPayment: newLimitError("max_client_payments_per_second", limits.MaxClientPaymentsPerSecond),
		},
		maxWebSocketCount: limits.MaxClientWebSockets, maxConnectionCount: limits.MaxConnections, portCapacity: portCapacity,
	}
	table.mu.clients = lru.NewBasicLRU[netip.Addr, *clientRates](maxTrackedClients)
	table.mu.counts = map[netip.Addr]connectionCounts{}
	return table
}

func getClientKey(address netip.Addr) netip.Addr {
	if address.Is6() {
		return netip.PrefixFrom(address, ipv6ClientBits).Masked().Addr()
	}
	return address
}

func (t *clientTable) addCounts(address netip.Addr, change connectionCounts) connectionCounts {
	key := getClientKey(address)
	t.mu.Lock()
	defer t.mu.Unlock()
	counts := connectionCounts{t.mu.counts[key].webSocket + change.webSocket, t.mu.counts[key].http + change.http}
	if t.mu.counts[key] = counts; counts == (connectionCounts{}) {
		delete(t.mu.counts, key)
	}
	return counts
}

// addWebSocket counts a WebSocket until removeWebSocket, even if it returns a refusal.
func (t *clientTable) addWebSocket(address netip.Addr) *Error {
	counts := t.addCounts(address, connectionCounts{webSocket: 1})
	if counts.webSocket > t.maxWebSocketCount {
		return newLimitError("max_client_websockets", t.maxWebSocketCount)
	}
	return checkShare(counts.webSocket, t.portCapacity/2)
}

func (t *clientTable) removeWebSocket(address netip.Addr) {
	t.addCounts(address, connectionCounts{webSocket: -1})
}

// addRequest counts an HTTP request until removeRequest, even if it returns a refusal. WebSockets have a share of their own,
// so that the wallets behind one load balancer can still pay while it holds all of its WebSockets.
func (t *clientTable) addRequest(address netip.Addr) *Error {
	count := t.addCounts(address, connectionCounts{http: 1}).http
	if int64(count) > getClientShare(int64(t.maxConnectionCount)) {
		return newShareError("client", "max_connections", t.maxConnectionCount)
	}
	return checkShare(count, t.portCapacity/4)
}

func (t *clientTable) removeRequest(address netip.Addr) {
	t.addCounts(address, connectionCounts{http: -1})
}

func checkShare(count, maxCount int) *Error {
	if count > maxCount {
		return newLimitError("one client's share of the node's open files", maxCount)
	}
	return nil
}

func (t *clientTable) getRates(address netip.Addr) *clientRates {
	address = getClientKey(address)
	t.mu.Lock()
	defer t.mu.Unlock()
	rates, found := t.mu.clients.Get(address)
	if !found {
		rates = new(clientRates)
		for index, perSecond := range t.perSecond {
			rates.limiters[index] = rate.NewLimiter(rate.Limit(perSecond), perSecond)
		}
		t.mu.clients.Add(address, rates)
	}
	return rates
}
