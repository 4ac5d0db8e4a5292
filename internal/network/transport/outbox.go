package transport

import (
	"sync"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Outbox is a wire.Sender whose caller writes the messages itself, by calling Flush after a run of sends.
// That saves a thread wake-up per link. It is safe for concurrent use.
type Outbox struct {
	mesh *Mesh
	mu   struct {
		sync.Mutex
		// links holds the links whose first queued message came through this outbox.
		links []*link
	}
}

// NewOutbox returns an empty outbox.
func (m *Mesh) NewOutbox() *Outbox { return &Outbox{mesh: m} }

// Send queues a message until Flush. It never blocks, and drops the message as Mesh.Send does.
func (o *Outbox) Send(to wire.Address, message wire.Message) {
	if link := o.mesh.enqueue(to, message); link != nil {
		o.mu.Lock()
		o.mu.links = append(o.mu.links, link)
		o.mu.Unlock()
	}
}

// Flush writes what the sockets take at once, in the order of the first send to each, and leaves the rest
// to the links' writer goroutines. It never waits for the network.
func (o *Outbox) Flush() { o.drainLinks((*link).writeInline) }

// FlushInBackground leaves all writing to the links' writer goroutines, for a caller whose own time is scarce.
func (o *Outbox) FlushInBackground() { o.drainLinks(func(l *link) { notify(l.wake) }) }

func (o *Outbox) drainLinks(write func(*link)) {
	var buffer [16]*link
	o.mu.Lock()
	links := append(buffer[:0], o.mu.links...)
	clear(o.mu.links)
	o.mu.links = o.mu.links[:0]
	o.mu.Unlock()
	for _, link := range links {
		write(link)
	}
}
