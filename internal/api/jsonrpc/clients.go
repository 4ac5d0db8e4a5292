package jsonrpc

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
)

// callLimiter is a token bucket that holds one second of its rate. Unlike a rate.Limiter it has no mutex: all
// connections of a load balancer may be one client. See journal/wallet-calls.md.
type callLimiter struct {
	// callCost is the time that refills one token.
	callCost time.Duration
	// fullAt is when the bucket is full again, and newestTime is the greatest time that allowCall has got.
	fullAt, newestTime atomic.Int64
}

// allowCall takes a token at now, which counts from any fixed origin in the past, and may be lower than an earlier one.
func (l *callLimiter) allowCall(now time.Duration) bool {
	for {
		newestTime := l.newestTime.Load()
		if int64(now) > newestTime {
			l.newestTime.CompareAndSwap(newestTime, int64(now))
			continue
		}
		fullAt := l.fullAt.Load()
		nextFullAt := max(fullAt, newestTime) + int64(l.callCost)
		if nextFullAt-l.newestTime.Load() > int64(time.Second) {
			return false
		}
		if l.fullAt.CompareAndSwap(fullAt, nextFullAt) {
			return true
		}
	}
}

// clientRates holds the token buckets of one client, and its use of the budgets.
type clientRates struct {
	key       netip.Addr
	createdAt time.Time
	usage     usage
	limiters  [classCount]callLimiter
	waste     clientWaste
	// requestCount counts the client's HTTP connections with a request in progress.
	webSocketCount, requestCount atomic.Int64
	// pinCount is guarded by clientTable.mu.
	pinCount int
	// tokenQueue counts the client's token checks that hold or wait for one of Server.tokenSlots.
	tokenQueue     chan struct{}
	tokenQueueOnce sync.Once
}

func (r *clientRates) allowCall(class class, arrivalTime time.Time) bool {
	return r.limiters[class].allowCall(arrivalTime.Sub(r.createdAt))
}

// clientTable finds the clientRates of an address. A connection pins those of its client, so its requests need no
// lookup and no lock.
type clientTable struct {
	perSecond [classCount]int
	refusals  [classCount]*Error

	maxWebSocketCount, maxConnectionCount int
	// portCapacity is Options.PortCapacity.
	portCapacity int
	mu           struct {
		sync.Mutex
		// A client is in pinned while its pinCount is positive. Only unpinned forgets clients.
		pinned   map[netip.Addr]*clientRates
		unpinned lru.BasicLRU[netip.Addr, *clientRates]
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
	table.mu.pinned = map[netip.Addr]*clientRates{}
	table.mu.unpinned = lru.NewBasicLRU[netip.Addr, *clientRates](maxTrackedClients)
	return table
}

func getClientKey(address netip.Addr) netip.Addr {
	if address.Is6() {
		return netip.PrefixFrom(address, ipv6ClientBits).Masked().Addr()
	}
	return address
}

// addWebSocket counts a WebSocket of a pinned client until removeWebSocket, even if it returns a refusal.
func (t *clientTable) addWebSocket(rates *clientRates) *Error {
	count := int(rates.webSocketCount.Add(1))
	if count > t.maxWebSocketCount {
		return newLimitError("max_client_websockets", t.maxWebSocketCount)
	}
	return checkShare(count, t.portCapacity/2)
}

func (t *clientTable) removeWebSocket(rates *clientRates) { rates.webSocketCount.Add(-1) }

// addRequest counts an HTTP request of a pinned client until removeRequest, even if it returns a refusal. WebSockets
// have a share of their own, so that the wallets behind one load balancer can still pay while it holds all of those.
func (t *clientTable) addRequest(rates *clientRates) *Error {
	count := rates.requestCount.Add(1)
	if count > getClientShare(int64(t.maxConnectionCount)) {
		return newShareError("client", "max_connections", t.maxConnectionCount)
	}
	return checkShare(int(count), t.getRequestPortShare())
}

// getRequestPortShare returns how many of the port's connections may have a request of one client in progress.
func (t *clientTable) getRequestPortShare() int { return t.portCapacity / 4 }

func (t *clientTable) removeRequest(rates *clientRates) { rates.requestCount.Add(-1) }

func checkShare(count, maxCount int) *Error {
	if count > maxCount {
		return newLimitError("one client's share of the node's open files", maxCount)
	}
	return nil
}

func (t *clientTable) getRates(address netip.Addr) *clientRates {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.getRatesLocked(getClientKey(address))
}

func (t *clientTable) getRatesLocked(key netip.Addr) *clientRates {
	if rates := t.mu.pinned[key]; rates != nil {
		return rates
	}
	rates, isFound := t.mu.unpinned.Get(key)
	if !isFound {
		rates = &clientRates{key: key, createdAt: time.Now()}
		for index, perSecond := range t.perSecond {
			rates.limiters[index].callCost = time.Second / time.Duration(perSecond)
		}
		t.mu.unpinned.Add(key, rates)
	}
	return rates
}

// pinRates is getRates for a caller that keeps the result until unpinRates. It replaces previous, which may be nil.
func (t *clientTable) pinRates(address netip.Addr, previous *clientRates) *clientRates {
	key := getClientKey(address)
	if previous != nil && previous.key == key {
		return previous
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unpinRatesLocked(previous)
	rates := t.getRatesLocked(key)
	rates.pinCount++
	t.mu.pinned[key] = rates
	t.mu.unpinned.Remove(key)
	return rates
}

// unpinRates does nothing if rates is nil.
func (t *clientTable) unpinRates(rates *clientRates) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unpinRatesLocked(rates)
}

func (t *clientTable) unpinRatesLocked(rates *clientRates) {
	if rates == nil {
		return
	}
	rates.pinCount--
	if rates.pinCount == 0 {
		delete(t.mu.pinned, rates.key)
		t.mu.unpinned.Add(rates.key, rates)
	}
}
