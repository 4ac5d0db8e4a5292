package jsonrpc

import (
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
)

// A light gateway that cannot reach the log must show no preconfirmation. It cannot drop them from a relayed stream
// without leaving gaps, so it tells the replica to withhold them. The message is an unsolicited pong on the
// subscription's WebSocket, which section 5.5.3 of RFC 6455 allows, and a replica of an earlier release ignores.
const (
	withholdPayload = "withhold preconfirmations"
	resumePayload   = "resume preconfirmations"
	// withholdPollPeriod is a tenth of the age at which a proof of the log's freshness expires.
	withholdPollPeriod = 25 * time.Millisecond
)

// withholder keeps the replicas of all relayed subscriptions informed. It is safe for concurrent use.
type withholder struct {
	mu struct {
		sync.Mutex
		isWithholding bool
		sources       map[*websocket.Conn]struct{}
	}
}

// WithholdPreconfirmationsWhile makes relayed subscriptions behave like those of a gateway without the log while
// mustWithhold, which must not block, is true. Call it once, after ForwardMethods.
func (s *Server) WithholdPreconfirmationsWhile(mustWithhold func() bool) {
	withholder := &s.forwarder.withholder
	withholder.setWithholding(mustWithhold())
	go func() {
		for ctxtime.Sleep(s.drained, withholdPollPeriod) == nil {
			withholder.setWithholding(mustWithhold())
		}
	}()
}

func (w *withholder) setWithholding(isWithholding bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.mu.isWithholding == isWithholding {
		return
	}
	w.mu.isWithholding = isWithholding
	deadline := time.Now().Add(linkSilenceTimeout)
	for source := range w.mu.sources {
		w.sendStateLocked(source, deadline)
	}
}

// sendStateLocked closes a source that does not take the message, which ends its subscription as stale.
func (w *withholder) sendStateLocked(source *websocket.Conn, deadline time.Time) {
	payload := resumePayload
	if w.mu.isWithholding {
		payload = withholdPayload
	}
	if source.WriteControl(websocket.PongMessage, []byte(payload), deadline) != nil {
		go source.Close() // Closing a TLS connection may wait for the replica.
	}
}

// add must precede the request of source. The caller ends with closeSource.
func (w *withholder) add(source *websocket.Conn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.mu.sources == nil {
		w.mu.sources = map[*websocket.Conn]struct{}{}
	}
	w.mu.sources[source] = struct{}{}
	if w.mu.isWithholding {
		w.sendStateLocked(source, time.Now().Add(linkSilenceTimeout))
	}
}

// closeSource may be called several times.
func (w *withholder) closeSource(source *websocket.Conn) {
	_ = source.Close()
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.mu.sources, source)
}

// handlePong takes the payload of any pong.
func (c *Conn) handlePong(payload []byte) {
	if text := string(payload); text == withholdPayload || text == resumePayload {
		c.isWithholding.Store(text == withholdPayload)
	}
}

// WithholdsPreconfirmations reports whether the connection is that of a light gateway that cannot reach the log.
func (c *Conn) WithholdsPreconfirmations() bool { return c.isWithholding.Load() }
