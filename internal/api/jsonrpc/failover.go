package jsonrpc

import (
	"bytes"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"
)

// A load balancer sees only the HTTP status, whereas ethers and ethclient read a JSON-RPC error only under status 200.
// So a node that cannot serve answers with status 503 only to a proxy, with the body that a direct client would get.

const (
	// failoverHeader is set by a balancer that retries requests on other nodes. Its value is a key of failoverLevels.
	failoverHeader = "Zanzibar-Failover"
	// requestStartHeader is "t=" and the Unix time, in seconds, at which a balancer received the request.
	requestStartHeader = "X-Request-Start"
	// requestIDHeader differs for each request of a client, and is the same in all of a balancer's attempts at it.
	requestIDHeader = "Zanzibar-Request-Id"
	// probeMethod is the HTTP method with which a balancer without health checks asks for the level of failoverHeader.
	probeMethod = "PROBE"
	// maxProxyDelay bounds the effect of a balancer's wrong clock.
	maxProxyDelay = time.Minute
)

// ServiceLevel is what a node can serve at the moment.
type ServiceLevel uint8

// The levels, in ascending order.
const (
	// LevelCutOff is that of a node that reaches no leading producer, or that is stopping.
	LevelCutOff ServiceLevel = iota
	// LevelStale is that of a node whose view no quorum vouches for.
	LevelStale
	LevelFresh
)

// failoverLevels maps each value of failoverHeader to the level below which the node hands a request back.
var failoverLevels = map[string]ServiceLevel{"stale": LevelFresh, "cut-off": LevelStale, "never": LevelCutOff}

var proxyHeaders = []string{fasthttp.HeaderXForwardedFor, fasthttp.HeaderForwarded, fasthttp.HeaderVia}

// proxyState is what the headers of an HTTP request say about the proxy in front of the node.
type proxyState struct {
	// isRetrying is set if the proxy may have given the request to another node before, and may do so afterwards.
	isRetrying bool
	// isLightGateway is set if the proxy knows whether another node has got the request.
	isLightGateway bool
	// isClientOnWebSocket is set if that gateway's client is.
	isClientOnWebSocket bool
	// requiredLevel is the level below which a refusal gets status 503.
	requiredLevel ServiceLevel
	// delay is the time since the proxy received the request.
	delay time.Duration
	// startSeconds is that time on the proxy's clock, or 0.
	startSeconds float64
	// requestID is the value of requestIDHeader. It points into the request.
	requestID []byte
}

// HandleServiceLevel registers the function that reports the node's level. It must not block.
func (s *Server) HandleServiceLevel(getLevel func() ServiceLevel) { s.getNodeLevel = getLevel }

func (s *Server) getServiceLevel() ServiceLevel {
	if s.draining.Err() != nil {
		return LevelCutOff
	}
	return min(s.getNodeLevel(), s.GetReplicaLevel())
}

// parseProxyState returns false if failoverHeader has an unknown value.
func parseProxyState(header *fasthttp.RequestHeader, path apiPath) (state proxyState, isValid bool) {
	value := header.Peek(failoverHeader)
	if len(value) == 0 {
		for _, name := range proxyHeaders {
			if len(header.Peek(name)) > 0 {
				state.requiredLevel = LevelStale
			}
		}
		return state, true
	}
	state.isRetrying = true
	state.requestID = header.Peek(requestIDHeader)
	state.requiredLevel, isValid = failoverLevels[string(value)]
	if path == pathProvisional {
		state.requiredLevel = min(state.requiredLevel, LevelStale)
	}
	seconds, err := strconv.ParseFloat(string(bytes.TrimPrefix(header.Peek(requestStartHeader), []byte("t="))), 64)
	state.startSeconds = seconds
	delaySeconds := float64(time.Now().UnixMilli())/1000 - seconds
	if err == nil && delaySeconds > 0 {
		state.delay = time.Duration(min(delaySeconds, maxProxyDelay.Seconds()) * float64(time.Second))
	}
	return state, isValid
}

func (s *session) isBelowRequiredLevel() bool {
	return s.proxy.requiredLevel > LevelCutOff && s.server.getServiceLevel() < s.proxy.requiredLevel
}

// answerProbe gives an error status in both cases, because nginx passes any other to its client. Status 405 is also
// the answer of a release without probes. nginx keeps the connection only if the body is empty.
func (s *session) answerProbe(request *fasthttp.RequestCtx) {
	request.SetStatusCode(fasthttp.StatusMethodNotAllowed)
	if s.isBelowRequiredLevel() {
		request.SetStatusCode(fasthttp.StatusServiceUnavailable)
	}
	closeIfBodyUnread(request)
}

// ProxyDelay returns how long a balancer had held the call's HTTP request when it arrived, or 0.
func (c *Call) ProxyDelay() time.Duration {
	if c.exchange.session.conn != nil {
		return 0
	}
	return c.exchange.session.proxy.delay
}

// MarkStale adds "stale": true beside the call's result.
func (c *Call) MarkStale() {
	session := c.exchange.session
	c.isStale = true
	c.needsFailover = session.conn == nil && session.proxy.isRetrying && session.isBelowRequiredLevel()
}

// applyFailover records whether another node may do better than failure, and returns the error to send.
func (c *Call) applyFailover(failure *Error) *Error {
	session := c.exchange.session
	if session.conn != nil {
		return failure
	}
	isRefusal := failure.Code == CodeUnavailable
	isOpen := failure.Code == CodeOutcomeUnknown || failure.Code == CodeNotConfirmed
	// A proxy that does not retry passes the status on, and its client would lose a code that says "do not sign again".
	mayImprove := isRefusal || session.proxy.isRetrying && isOpen
	c.needsFailover = mayImprove && session.isBelowRequiredLevel()
	decidesPayment := c.method != nil && (c.method.class == classPayment || c.method.isBesidePayments)
	if isRefusal && session.proxy.isRetrying && !session.proxy.isLightGateway && decidesPayment {
		data := failure.DataIfRetried
		if data == nil {
			data = failure.Data
		}
		return &Error{
			Code: CodeOutcomeUnknown, Data: data,
			Message: failure.Message + "; the load balancer may have given a payment to another node, " +
				"so send the same bytes again",
		}
	}
	return failure
}

// needsFailover reports whether the response gets status 503. The calls must have finished.
//
// A stale result alone does not repeat a payment that was taken, whose second answer could be worse. Nor does a proxy
// that does not retry get the status for any message that may have executed one.
func (e *exchange) needsFailover() bool {
	var hasFailure, hasStaleResult, hasPayment, hasOpenOutcome bool
	for index := range e.calls {
		call := &e.calls[index]
		isPayment := call.method != nil && call.method.class == classPayment
		hasFailure = hasFailure || call.needsFailover && call.hasFailed
		hasStaleResult = hasStaleResult || call.needsFailover && !call.hasFailed
		hasPayment = hasPayment || isPayment && !call.hasFailed
		hasOpenOutcome = hasOpenOutcome || isPayment && !call.needsFailover
	}
	if !e.session.proxy.isRetrying {
		return hasFailure && !hasOpenOutcome
	}
	return hasFailure || hasStaleResult && !hasPayment
}
