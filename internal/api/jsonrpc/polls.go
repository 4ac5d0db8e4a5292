package jsonrpc

import (
	"cmp"
	"time"
)

const (
	// maxPollDelay bounds each of the two waits in which a poll gives way to payments.
	maxPollDelay = 500 * time.Millisecond
	// minShedBacklog is the number of waiting polls that shows an overload. A pause of the process ends a wait too.
	minShedBacklog = 64
	// pollRetryDelay is when a client whose poll was shed should come back.
	pollRetryDelay = time.Second
)

var errPollShed = new(Error{
	Code: CodeUnavailable, Message: "the node is overloaded and serves payments first; poll less often, or elsewhere",
	Data: map[string]int64{"retryAfterMilliseconds": pollRetryDelay.Milliseconds()},
}.Preencode())

// Priority says whether the calls of a method give way to payments on a node that lacks CPU time.
type Priority uint8

// The priorities, in descending order.
const (
	PriorityNormal Priority = iota
	// PriorityDelayed is for a poll whose refusal a stock client would report as the failure of its payment.
	PriorityDelayed
	// PrioritySheddable is PriorityDelayed, but a call that has waited for maxPollDelay in a backlog is refused.
	PrioritySheddable
)

// SetPriority changes the priority of a registered method.
func (s *Server) SetPriority(name string, priority Priority) { s.methods[name].priority = priority }

// delayPolls makes a message wait in Server.polls if it has a poll and no payment, and sets exchange.isShed.
//
// This paces the many connections that each send few calls, as the readPacer does those that send many. A WebSocket
// therefore waits only for the first read of a burst, and not at all once it has carried a payment.
func (s *session) delayPolls(exchange *exchange) {
	isHTTP := s.conn == nil && s.httpConn != nil
	if !isHTTP && (s.conn == nil || s.hasSentPayment || s.pacer.callCount > 0) || !exchange.hasLowPriority() {
		return
	}
	s.releaseParseSlot()
	s.prepareToBlock()
	hadTurn, refusal := s.waitAsPoll()
	exchange.isShed = !hadTurn && s.server.polls.countWaiters() >= minShedBacklog
	exchange.delaysResponse = hadTurn
	exchange.callRefusal = cmp.Or(exchange.callRefusal, refusal)
}

// delayResponse makes a message that had a turn in delayPolls wait again, once its first call has an answer. A poll
// does little before its barrier, so all that started during one probe would otherwise fill the run queues together.
func (e *exchange) delayResponse() {
	if e.delaysResponse {
		// A refusal leaves the connection idle, and so open to eviction, while the response is written.
		_, _ = e.session.waitAsPoll()
	}
}

// waitAsPoll waits in Server.polls. On a crowded port, an HTTP request meanwhile returns the share with which its
// client, such as a load balancer, sends payments. That opens its connection to eviction, and refusal is set if the
// share is full afterwards.
func (s *session) waitAsPoll() (hadTurn bool, refusal *Error) {
	if s.conn != nil || !s.server.httpConnections.isCrowded() {
		return s.server.polls.wait(maxPollDelay), nil
	}
	s.server.httpConnections.endRequest(s.httpConn)
	hadTurn = s.server.polls.wait(maxPollDelay)
	return hadTurn, s.server.httpConnections.startRequest(s.httpConn)
}

// hasLowPriority reports whether the parsed message has a poll and no payment.
func (e *exchange) hasLowPriority() bool {
	hasPoll := false
	for index := range e.calls {
		method := e.session.server.methods[e.calls[index].request.method]
		if method != nil && method.class == classPayment {
			return false
		}
		hasPoll = hasPoll || method != nil && method.priority != PriorityNormal
	}
	return hasPoll
}
