package jsonrpc

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gobwas/ws"
	"github.com/valyala/fasthttp"

	"github.com/zamora-pay/zanzibar/internal/api/access"
)

// A private node applies these steps to each call:
//
//  1. authenticate verifies the token of the HTTP request, or of the WebSocket's handshake.
//  2. selectGrant gives a message the rights that the token has when the message arrives. An HTTP request with an
//     invalid or expired token is refused whole, with status 401. But an expired token only counts as no token in a
//     request with a poll, and on an open WebSocket, because the client may be waiting for a payment that executes.
//  3. checkRule compares those rights with the rule of the method.
//  4. The handler of an access.RuleAddress calls Authorize or AuthorizeAll. If it does not, checkResult withholds
//     its result.

const pollAdvice = "a payment that was sent may execute, so sign no second one, and ask again with a new token"

var (
	errNeedsOperator  = Errorf(CodeUnauthorized, "unauthorized: this call needs an operator token")
	errNeedsToken     = Errorf(CodeUnauthorized, "unauthorized: this call needs a token")
	errOtherAddress   = Errorf(CodeUnauthorized, "unauthorized: the token does not cover the address of this call")
	errPollNeedsToken = &Error{
		Code: CodeOutcomeUnknown, Data: map[string]bool{"needsToken": true},
		Message: "outcome unknown: this call needs a token that has not expired; " + pollAdvice,
	}
)

// paramRule replaces the rule of a method for the calls whose parameter at index is the string value.
type paramRule struct {
	index int
	value string
	rule  access.Rule
}

// SetParamRule gives rule to the calls of a registered method whose parameter at index is the string value.
func (s *Server) SetParamRule(name string, index int, value string, rule access.Rule) {
	method := s.methods[name]
	method.paramRules = append(method.paramRules, paramRule{index: index, value: value, rule: rule})
}

func (m *method) selectRule(params string) access.Rule {
	if len(m.paramRules) == 0 || !strings.HasPrefix(params, "[") {
		return m.rule
	}
	index := 0
	for value, rest := cutValue(params[1:]); value != ""; value, rest = cutValue(rest) {
		for _, special := range m.paramRules {
			if special.index == index && special.value == parseValue(value).Str {
				return special.rule
			}
		}
		index++
	}
	return m.rule
}

// authenticate sets grant and tokenError.
func (s *session) authenticate(request *fasthttp.RequestCtx) {
	s.verifyToken(s.findToken(request), s.acquireTokenSlot)
}

func (s *session) findToken(request *fasthttp.RequestCtx) []byte {
	token := access.ParseBearerToken(request.Request.Header.Peek(fasthttp.HeaderAuthorization))
	if len(token) == 0 {
		token = request.QueryArgs().Peek(access.TokenParameter)
	}
	if s.server.forwarder != nil {
		s.token = string(token)
	}
	return token
}

// verifyToken calls acquireSlot before it checks a signature.
func (s *session) verifyToken(token []byte, acquireSlot func() (release func())) {
	verifier := s.server.options.Verifier
	if verifier == nil {
		s.grant = access.Unrestricted
		return
	}
	if len(token) == 0 {
		return
	}
	s.grant = verifier.FindCached(token)
	if s.grant == nil {
		defer acquireSlot()()
		s.grant, s.tokenError = verifier.Verify(string(token), time.Now())
	}
}

// acquireTokenSlot keeps a flood of bad signatures off the cores that payments need. A client has at most as many
// checks in the shared queue as there are slots, so its flood waits behind itself.
func (s *session) acquireTokenSlot() (release func()) {
	slots, rates := s.server.tokenSlots, s.rates
	rates.tokenQueueOnce.Do(func() { rates.tokenQueue = make(chan struct{}, cap(slots)) })
	rates.tokenQueue <- struct{}{}
	slots <- struct{}{}
	return func() {
		<-slots
		<-rates.tokenQueue
	}
}

// checkToken returns why the session's token gives no rights at now, or nil if it does or there is none.
func (s *session) checkToken(now time.Time) error {
	if s.tokenError != nil {
		return s.tokenError
	}
	return s.grant.CheckValidity(now)
}

// selectGrant sets grant, tokenError and isUnauthorized. The calls must be parsed.
func (e *exchange) selectGrant() {
	e.tokenError = e.session.checkToken(e.arrivalTime)
	if e.tokenError == nil {
		e.grant = e.session.grant
		return
	}
	isWaiting := errors.Is(e.tokenError, access.ErrExpiredToken) && e.hasPoll()
	e.isUnauthorized = e.session.conn == nil && !isWaiting
}

func (e *exchange) hasPoll() bool {
	for index := range e.calls {
		request := &e.calls[index].request
		method := e.session.server.methods[request.method]
		if method != nil && method.selectRule(request.params).IsPoll() {
			return true
		}
	}
	return false
}

// checkRule returns the refusal of a call of method, or nil.
func (c *Call) checkRule(method *method) *Error {
	grant, tokenError := c.exchange.grant, c.exchange.tokenError
	if grant.IsOperator() {
		return nil
	}
	c.rule = method.selectRule(c.request.params)
	switch {
	case c.exchange.isUnauthorized && method.class == classPayment:
		return Errorf(CodeOutcomeUnknown, "outcome unknown: %v, so this call has sent nothing, but an earlier "+
			"one may have: send the same bytes again with a new token", tokenError)
	case c.exchange.isUnauthorized && c.rule.IsPoll():
		// The token's key may have been removed during the wait, or may not have reached this node yet.
		return &Error{
			Code: CodeOutcomeUnknown, Data: errPollNeedsToken.Data,
			Message: fmt.Sprintf("outcome unknown: %v; %s", tokenError, pollAdvice),
		}
	case c.rule.Admits(grant) && !c.exchange.isUnauthorized:
		return nil
	case c.rule.IsPoll():
		return errPollNeedsToken
	case tokenError != nil:
		return Errorf(CodeUnauthorized, "unauthorized: %v", tokenError)
	case c.rule == access.RuleOperator:
		return errNeedsOperator
	}
	return errNeedsToken
}

// checkResult refuses the result of a handler that had to check an address, and has not.
func (c *Call) checkResult(result []byte) error {
	if result == nil || c.isAuthorized || c.rule.IsPublic() || c.exchange.grant.IsOperator() {
		return nil
	}
	return errNeedsOperator
}

// Grant returns the caller's rights at the arrival of the call.
func (c *Call) Grant() *access.Grant { return c.exchange.grant }

// Authorize returns an error unless the caller's token covers one of the parties to what the call reads.
func (c *Call) Authorize(parties ...common.Address) error {
	return c.concludeAuthorization(slices.ContainsFunc(parties, c.exchange.grant.Covers))
}

// AuthorizeAll returns an error unless the caller has a token that covers all of addresses, which may be none.
func (c *Call) AuthorizeAll(addresses ...common.Address) error {
	grant := c.exchange.grant
	isUncovered := func(address common.Address) bool { return !grant.Covers(address) }
	return c.concludeAuthorization(grant != nil && !slices.ContainsFunc(addresses, isUncovered))
}

func (c *Call) concludeAuthorization(isCovered bool) error {
	c.isAuthorized = isCovered
	switch {
	case isCovered:
		return nil
	case c.exchange.grant == nil:
		return errNeedsToken
	}
	return errOtherAddress
}

// closeWhenTokenEnds ends the subscriptions that needed the token. The close frame is what tells a reader to resume.
func (c *Conn) closeWhenTokenEnds() {
	c.tokenWatchOnce.Do(func() {
		c.session.grant.AfterEnd(c.ctx, func(reason error) {
			c.closeWithStatus(ws.StatusPolicyViolation, fmt.Sprintf("unauthorized: %v", reason))
		})
	})
}

func setUnauthorizedStatus(request *fasthttp.RequestCtx) {
	request.SetStatusCode(fasthttp.StatusUnauthorized)
	request.Response.Header.Set(fasthttp.HeaderWWWAuthenticate, access.InvalidTokenChallenge)
}

// applyOriginPolicy sets the CORS header, and reports whether the request may open a WebSocket, to which browsers do
// not apply CORS. Some clients other than browsers send the node's own host as their origin.
func (s *Server) applyOriginPolicy(request *fasthttp.RequestCtx) (isAllowed bool) {
	origins, header := s.options.AllowedOrigins, &request.Response.Header
	if origins.Allows(access.AnyOrigin) {
		header.Set(fasthttp.HeaderAccessControlAllowOrigin, access.AnyOrigin)
		return true
	}
	origin := request.Request.Header.Peek(fasthttp.HeaderOrigin)
	if len(origin) == 0 {
		return true
	}
	header.Set(fasthttp.HeaderVary, fasthttp.HeaderOrigin)
	if origins.Allows(string(origin)) {
		header.SetBytesV(fasthttp.HeaderAccessControlAllowOrigin, origin)
		return true
	}
	_, host, _ := bytes.Cut(origin, []byte("://"))
	return len(host) > 0 && bytes.EqualFold(host, request.Host())
}
