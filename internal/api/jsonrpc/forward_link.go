package jsonrpc

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
)

const (
	// A link that delivers nothing for linkSilenceTimeout is closed, and its calls go to another replica.
	pingPeriod           = 200 * time.Millisecond
	linkSilenceTimeout   = time.Second
	linkHandshakeTimeout = 2 * time.Second
	redialDelay          = 100 * time.Millisecond
)

var (
	errLinkLost      = errors.New("the link has ended")
	errPublicReplica = errors.New(`its read_access is "public", and that of this node is "private"`)
)

// forwardedAnswer is a replica's response, or the reason why this node has no room for it.
type forwardedAnswer struct {
	forwardedResponse
	body    []byte
	refusal *Error
}

// pendingCall waits for the response to its request.
type pendingCall struct {
	call     *Call
	answered chan forwardedAnswer
}

// replicaLink is one connection with callProtocol. It is safe for concurrent use.
type replicaLink struct {
	*linkWriter
	// level is the ServiceLevel of the newest response.
	level atomic.Uint32
	mu    struct {
		sync.Mutex
		lastID  uint64
		pending map[uint64]pendingCall
	}
}

// keepLink keeps a link to replica in slot while it answers, until the server has drained.
func (s *Server) keepLink(replica *Replica, slot *atomic.Pointer[replicaLink]) {
	for isReported := false; s.drained.Err() == nil; _ = ctxtime.Sleep(s.drained, redialDelay) {
		err := s.runLink(replica, slot)
		wasUp := slot.Swap(nil) != nil
		if (wasUp || !isReported) && s.drained.Err() == nil {
			s.options.Logger.Warn("a replica is out of reach", "replica", replica.Name, "error", err)
			isReported = true
		}
	}
}

func (s *Server) runLink(replica *Replica, slot *atomic.Pointer[replicaLink]) error {
	dialContext, cancel := context.WithTimeout(s.drained, linkHandshakeTimeout)
	conn, err := replica.Dial(dialContext, callProtocol)
	cancel()
	if err != nil {
		return err
	}
	writer, closeLink := startLinkWriter(s.drained, conn, linkSilenceTimeout)
	defer closeLink()
	link := &replicaLink{linkWriter: writer}
	link.mu.pending = map[uint64]pendingCall{}
	go link.sendPings()
	reader := bufio.NewReaderSize(deadlineConn{conn, linkSilenceTimeout}, linkBufferBytes)
	for {
		var answer forwardedAnswer
		err = binary.Read(reader, binary.BigEndian, &answer.forwardedResponse)
		if err == nil && s.options.Verifier != nil && !answer.IsPrivate {
			// Only the replica checks which addresses a token covers.
			err = errPublicReplica
		}
		if err == nil {
			err = link.deliverAnswer(reader, answer)
		}
		if err != nil {
			return err
		}
		link.level.Store(uint32(answer.Level))
		slot.Store(link)
	}
}

func (l *replicaLink) sendPings() {
	for ; l.ctx.Err() == nil; _ = ctxtime.Sleep(l.ctx, pingPeriod) {
		l.send(linkFrame{header: &forwardedRequest{ID: pingID}})
	}
}

// deliverAnswer reads the body of answer, if its call still waits and the budget of responses has room.
func (l *replicaLink) deliverAnswer(reader io.Reader, answer forwardedAnswer) (err error) {
	byteCount := int(min(answer.BodyBytes, math.MaxInt32))
	pending, isPending := l.takePending(answer.ID)
	// The result of a payment is read before Call.finish decides on it. This goroutine reads one at a time.
	if isPending && byteCount > largeMessageBytes && pending.call.method.class == classRead {
		session := pending.call.exchange.session
		answer.refusal = session.acquire(session.server.responseBytes, byteCount)
		if answer.refusal == nil {
			defer session.release(session.server.responseBytes, byteCount)
		}
	}
	if isPending && answer.refusal == nil {
		answer.body, err = readBody(reader, byteCount)
	} else {
		_, err = io.CopyN(io.Discard, reader, int64(byteCount))
	}
	if isPending && err == nil {
		pending.answered <- answer
	}
	return err
}

func (l *replicaLink) takePending(id uint64) (pendingCall, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	pending, isPending := l.mu.pending[id]
	delete(l.mu.pending, id)
	return pending, isPending
}

// exchange sends request with content, and waits for the answer, the end of the link or the end of call.
func (l *replicaLink) exchange(call *Call, request forwardedRequest, content []byte) (forwardedAnswer, error) {
	pending := pendingCall{call: call, answered: make(chan forwardedAnswer, 1)}
	l.mu.Lock()
	l.mu.lastID++
	request.ID = l.mu.lastID
	l.mu.pending[request.ID] = pending
	l.mu.Unlock()
	l.send(linkFrame{header: &request, body: content})
	select {
	case answer := <-pending.answered:
		return answer, nil
	case <-l.ctx.Done():
		return forwardedAnswer{}, errLinkLost
	case <-call.Context().Done():
		l.takePending(request.ID)
		return forwardedAnswer{}, call.Context().Err()
	}
}
