package jsonrpc

import "time"

const (
	// maxPollDelay bounds the time for which a poll gives way to payments.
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
	connections := s.server.httpConnections
	if isHTTP {
		// The waiting polls must not use up the share with which their client, such as a load balancer, sends payments.
		connections.endRequest(s.httpConn)
	}
	exchange.isShed = !s.server.polls.wait(maxPollDelay) && s.server.polls.countWaiters() >= minShedBacklog
	if isHTTP && exchange.callRefusal == nil {
		exchange.callRefusal = connections.startRequest(s.httpConn)
	}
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
