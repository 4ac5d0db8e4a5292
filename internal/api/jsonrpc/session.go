package jsonrpc

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/network/socket"
)

const (
	initialReadBytes = 1024
	panicMessage     = "internal error: the outcome of the unanswered calls is unknown"
)

// session dispatches the messages of one WebSocket, or the message of one HTTP request.
type session struct {
	server       *Server
	ctx          context.Context
	rates        *clientRates
	usage        usage
	connectionID uint64
	path         apiPath
	proxy        proxyState
	// grant is that of the session's token, which may have ended. tokenError is set instead if the token is invalid.
	grant      *access.Grant
	tokenError error
	// client and token are what a light gateway tells its replica.
	client netip.Addr
	token  string
	// tcp is the connection beneath TLS, or nil if it is no socket.Conn.
	tcp *socket.Conn
	// conn is nil over HTTP, where httpDone counts the incomplete response.
	conn     *Conn
	httpDone sync.WaitGroup
	// httpConn is nil on a WebSocket, and for a call that a light gateway has forwarded.
	httpConn *detachableConn
	// computeQueue holds a token of the one call that waits for a compute slot. Most sessions never create it.
	computeQueue     chan struct{}
	computeQueueOnce sync.Once
	// lockQueue is held by the one call that waits in LockFairly.
	lockQueue sync.Mutex

	// wasteCount is the excess of wasted payment calls over useful ones since the last pause. It may be negative.
	wasteCount atomic.Int64

	// Only the reading goroutine uses these.
	// readAt is when the last read from a WebSocket returned.
	readAt time.Time
	// payments holds the calls for the next flushPayments, and group those for the next runGroup.
	payments, group []*Call
	pacer           readPacer
	probation       probation
	// hasSentPayment is set by the first payment. On a WebSocket, ethers' read precedes the payment that it belongs to.
	hasSentPayment bool
	hasParseSlot   bool
}

// containPanic ends only the connection if the reading goroutine panics. It must be deferred.
func (s *session) containPanic(closeConnection func()) {
	if value := recover(); value != nil {
		s.server.logPanic("connection", value)
		s.pacer.endTurn()
		s.releaseParseSlot()
		closeConnection()
	}
}

// receiveMessage reads one message from reader and starts its calls. lengthHint is the length that the
// client announced, or negative. If a limit refuses the message, the refusal is its response.
func (s *session) receiveMessage(reader io.Reader, lengthHint int64) (*exchange, error) {
	exchange := s.newExchange()
	message, err := exchange.readMessage(reader, lengthHint)
	if err != nil {
		exchange.release()
		exchange.largeRequestBytes = 0
		refusal, isRefusal := errors.AsType[*Error](err)
		if !isRefusal {
			return nil, err
		}
		// A client reads the refusal only after it has sent the whole message.
		if err := s.discardMessage(reader); err != nil {
			return nil, err
		}
		exchange.refuse(refusal)
		return exchange, nil
	}
	s.startMessage(exchange, message)
	return exchange, nil
}

func (s *session) newExchange() *exchange {
	exchange := &exchange{session: s}
	exchange.calls = exchange.single[:]
	return exchange
}

// startMessage starts the calls of message, to which nothing may write from here on.
func (s *session) startMessage(exchange *exchange, message []byte) {
	exchange.arrivalTime = s.readAt
	if s.conn == nil {
		exchange.arrivalTime = time.Now()
	}
	exchange.messageBytes = cap(message)
	s.addInputCost(len(message))
	s.dispatchMessage(exchange, unsafe.String(unsafe.SliceData(message), len(message)))
	if s.hasParseSlot {
		s.flushPayments()
		s.releaseParseSlot()
	}
}

// readMessage grows its buffer as bytes arrive, so an announced length alone takes nothing from the budget.
func (e *exchange) readMessage(reader io.Reader, lengthHint int64) ([]byte, error) {
	server := e.session.server
	maxBytes := server.options.Limits.MaxRequestBytes
	if lengthHint > int64(maxBytes) {
		return nil, newRequestSizeError(maxBytes)
	}
	minBytes := lengthHint
	if lengthHint < 0 {
		lengthHint = initialReadBytes
	}
	message := make([]byte, 0, min(lengthHint, largeMessageBytes)+1)
	for surplusBytes := 0; ; {
		byteCount, err := reader.Read(message[len(message):cap(message)])
		message = message[:len(message)+byteCount]
		switch {
		case len(message) > maxBytes:
			return nil, newRequestSizeError(maxBytes)
		case err == io.EOF && int64(len(message)) < minBytes:
			return nil, io.ErrUnexpectedEOF
		case err == io.EOF:
			return message, nil
		case err != nil:
			return nil, err
		case len(message) < cap(message):
			// A message may arrive in any number of empty frames or tiny chunks, which its length does not cover.
			if surplusBytes += byteCount - minInputCostBytes; surplusBytes < 0 {
				e.session.paceInput(-surplusBytes)
				surplusBytes = 0
			}
			continue
		}
		capacity := min(4*len(message), maxBytes+1)
		if lengthHint >= int64(len(message)) {
			capacity = int(min(int64(capacity), lengthHint+1))
		}
		if capacity > largeMessageBytes {
			e.session.release(server.requestBytes, e.largeRequestBytes)
			e.largeRequestBytes = 0
			if refusal := e.session.acquire(server.requestBytes, capacity); refusal != nil {
				return nil, refusal
			}
			e.largeRequestBytes = capacity
		}
		message = slices.Grow(message, capacity-len(message))
	}
}

func newRequestSizeError(maxBytes int) *Error {
	return Errorf(CodeInvalidRequest, "request too large: max_request_bytes is %d", maxBytes)
}

// refuse answers the whole message with one error.
func (e *exchange) refuse(err *Error) {
	e.unfinishedCount.Store(1)
	e.single[0] = Call{request: request{id: nullJSON}, exchange: e}
	e.single[0].Finish(nil, err)
}

// parseCalls sets e.calls to the requests of message, or returns the refusal of the whole message.
func (e *exchange) parseCalls(message string) *Error {
	limits := &e.session.server.options.Limits
	// MaxBatchCalls is the upper bound of the call count until the message is split.
	e.session.acquireParseSlot(len(message), limits.MaxBatchCalls)
	parsed, isPlain := parsePlainMessage(message)
	if isPlain && limits.MaxNestingDepth >= plainDepth {
		e.session.acquireParseSlot(len(message), 1)
		e.single[0].request = parsed
		return e.acquireRequestBytes(1, false)
	}
	var storage [1]string
	elements, isBatch, refusal := splitMessage(message, limits, storage[:0])
	if refusal != nil {
		return refusal
	}
	e.session.acquireParseSlot(len(message), len(elements))
	refusal = e.acquireRequestBytes(len(elements), isBatch)
	if refusal != nil {
		return refusal
	}
	if isBatch {
		e.isBatch, e.calls = true, make([]Call, len(elements))
	}
	for index, element := range elements {
		e.calls[index].request = parseRequest(element)
	}
	return nil
}

func (s *session) dispatchMessage(exchange *exchange, message string) {
	refusal := exchange.parseCalls(message)
	if refusal != nil {
		exchange.refuse(refusal)
		return
	}
	exchange.unfinishedCount.Store(int32(len(exchange.calls)))
	hasPayment := false
	for index := range exchange.calls {
		call := &exchange.calls[index]
		call.exchange = exchange
		call.index = int32(index)
		if exchange.isBatch && !hasPayment {
			method := s.server.methods[call.request.method]
			hasPayment = method != nil && method.class == classPayment
		}
	}
	s.delayPolls(exchange)
	exchange.selectGrant()
	s.probation.isSettled, s.probation.refusal = false, nil
	hasUnpairedPayment := hasPayment
	for index := range exchange.calls {
		call := &exchange.calls[index]
		method, err := s.admitCall(call, hasUnpairedPayment)
		hasUnpairedPayment = hasUnpairedPayment && (err != nil || !method.isBesidePayments)
		if err == nil && method.class == classPayment {
			err = s.admitDuringFlood(call, len(exchange.calls)-index)
		}
		if (err != nil || method.class == classRead) && s.pacer.countRead() {
			s.flushPayments()
			s.releaseParseSlot()
			s.pacer.takeTurn()
		}
		if err == nil && method.class == classPayment {
			s.addInputCost(-call.getPaymentCredit())
		} else if s.pacer.hasTurn {
			s.addInputCost(-callCreditBytes)
		}
		switch {
		case err != nil && call.method != nil && call.method.isBesidePayments:
			s.answerWithoutWaiting(call, err, hasPayment)
		case err != nil:
			call.finish(nil, err, flushByCaller)
		case method.class == classPayment:
			s.payments, s.hasSentPayment = append(s.payments, call), true
		case s.conn == nil && !exchange.isBatch:
			s.releaseParseSlot() // The handler may block.
			call.runStage(StageAlone)
		case method.firstStage == StageAlone:
			s.pacer.startCall(call)
		case !call.runStage(StageInline):
			s.group = append(s.group, call)
		}
	}
}

// admitCall looks up the method of call and applies the limits of its class. hasUnpairedPayment is set if the message
// has a payment, and no earlier call of it was registered by HandleBesidePayments.
func (s *session) admitCall(call *Call, hasUnpairedPayment bool) (*method, *Error) {
	if call.request.err != nil {
		return nil, call.request.err
	}
	method := s.server.methods[call.request.method]
	if method == nil {
		return nil, Errorf(CodeMethodNotFound, "the method %s does not exist/is not available", call.request.method)
	}
	method.counter.Inc()
	if err := s.server.cutCondition(&call.request); err != nil {
		return nil, err
	}
	// This precedes the assignment of call.method, with which a refused call may still be served.
	if refusal := call.checkRule(method); refusal != nil {
		return nil, refusal
	}
	call.method = method
	if method.isUnlimited && call.request.condition == "" {
		return method, nil
	}
	if refusal := call.exchange.callRefusal; refusal != nil {
		return nil, refusal
	}
	if call.exchange.isShed && method.priority == PrioritySheddable {
		return nil, errPollShed
	}
	if !method.isBesidePayments && !s.rates.allowCall(method.class, call.exchange.arrivalTime) {
		return nil, s.server.clients.refusals[method.class]
	}
	waitingCalls := s.server.waitingCalls[method.class]
	if method.isBesidePayments && hasUnpairedPayment {
		// The budget of request bytes bounds these calls, as each has a batch of its own.
		waitingCalls = s.server.pairedCalls
		s.charge(waitingCalls, 1)
	} else if refusal := s.acquire(waitingCalls, 1); refusal != nil {
		return nil, refusal
	}
	// The call is counted before this check, so Shutdown either waits for it or is seen here.
	call.waitingBudget = waitingCalls
	// An HTTP request is the last of its connection by then. A balancer would pass its refusal on, so it is served.
	if s.server.draining.Err() != nil && (s.conn != nil || s.server.callContext.Err() != nil) {
		return nil, errShuttingDown
	}
	return method, nil
}

// answerWithoutWaiting serves a call of HandleBesidePayments that a limit has refused. If it would have to wait,
// and its client is sending payments, the error does not say that nothing was taken.
func (s *session) answerWithoutWaiting(call *Call, refusal *Error, hasPayment bool) {
	if call.runStage(StageInline) {
		return
	}
	if hasPayment || s.hasSentPayment || s.rates.usage[s.server.waitingCalls[classPayment].index].Load() > 0 {
		refusal = Errorf(CodeOutcomeUnknown, "%s; the outcome of a payment that was sent beside this call is unknown", refusal.Message)
	}
	call.finish(nil, refusal, flushByCaller)
}

// prepareToBlock must be called before the session waits for its client or for its calls.
func (s *session) prepareToBlock() {
	s.flushPayments()
	s.pacer.endTurn()
	if group := s.group; len(group) > 0 {
		if s.group = nil; s.conn == nil {
			s.runGroup(group)
		} else {
			s.server.workers.startTask(func() { s.runGroup(group) })
		}
	}
	s.flushResponses()
}

// flushResponses writes the responses that were queued with flushByCaller.
func (s *session) flushResponses() {
	if s.conn != nil {
		s.conn.Flush()
	}
}

// flushPayments hands over the payment calls that were dispatched since the last flush.
func (s *session) flushPayments() {
	if len(s.payments) > 0 {
		s.server.paymentHandler(s.payments)
		clear(s.payments)
		s.payments = s.payments[:0]
	}
}
