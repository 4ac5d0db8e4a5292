package jsonrpc

import "sync"

// linkBudget bounds the unanswered calls of one light gateway to maxLinkBytes. Large requests may take half of it, and
// one client its share, so that neither gets all other calls refused. It is safe for concurrent use.
type linkBudget struct {
	mutex                  sync.Mutex
	totalBytes, largeBytes int64
	bytesByClient          map[[16]byte]int64
}

// tryAcquire takes room for a call of client with a request of byteCount bytes.
func (b *linkBudget) tryAcquire(client [16]byte, byteCount int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.addLocked(client, byteCount, 1)
	hasRoom := b.totalBytes <= maxLinkBytes && b.largeBytes <= maxLinkBytes/2 &&
		b.bytesByClient[client] <= getClientShare(maxLinkBytes)
	if !hasRoom {
		b.addLocked(client, byteCount, -1)
	}
	return hasRoom
}

func (b *linkBudget) release(client [16]byte, byteCount int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.addLocked(client, byteCount, -1)
}

func (b *linkBudget) addLocked(client [16]byte, byteCount, sign int64) {
	amount := sign * (minForwardedCallBytes + byteCount)
	b.totalBytes += amount
	if byteCount > largeMessageBytes {
		b.largeBytes += amount
	}
	if b.bytesByClient == nil {
		b.bytesByClient = map[[16]byte]int64{}
	}
	b.bytesByClient[client] += amount
	if b.bytesByClient[client] == 0 {
		delete(b.bytesByClient, client)
	}
}
