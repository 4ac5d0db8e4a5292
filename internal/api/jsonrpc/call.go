package jsonrpc

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/access"
)

// maxInlinePaymentCount is the number of waiting payments up to which Finish writes the response itself, which
// saves a wake-up. With more, the caller's time matters more, and the writer joins responses.
const maxInlinePaymentCount = 8

var nullResult = []byte(nullJSON)

// Call is one request.
type Call struct {
	request  request
	exchange *exchange
	method   *method
	stage    Stage
	// isProbe is set by admitDuringFlood.
	isProbe bool
	// index is the call's position in its batch.
	index int32
	// waitingBudget is the budget that Finish releases, or nil.
	waitingBudget *Budget
	// body is the encoded result, or the error object if hasFailed.
	body []byte
	// resultBuffer is that of GetResultBuffer, or nil.
	resultBuffer *[]byte
	// reservedBytes is the call's part of exchange.largeResultBytes.
	reservedBytes  int
	hasFailed      bool
	hasComputeSlot bool
	// isWasted is set by MarkWasted, and isResend by MarkResend.
	isWasted, isResend bool
	// isStale is set by MarkStale, and needsFailover if another node may have a better answer.
	isStale, needsFailover bool
	// rule is set unless the caller is an operator. isAuthorized is set once the handler has checked its addresses.
	rule         access.Rule
	isAuthorized bool
	subscription *Subscription
	// confirmDelivery is the argument of OnDelivery, or nil.
	confirmDelivery func()
}

// Method returns the name of the method.
func (c *Call) Method() string { return c.request.method }

// IsProvisional reports whether the call arrived at the path /provisional.
func (c *Call) IsProvisional() bool { return c.exchange.session.path == pathProvisional }

// IsOnWebSocket reports whether the call arrived on a WebSocket.
func (c *Call) IsOnWebSocket() bool { return c.exchange.session.conn != nil }

// IsClientOnWebSocket is IsOnWebSocket for the client's own connection, which may end at a light gateway.
func (c *Call) IsClientOnWebSocket() bool {
	return c.IsOnWebSocket() || c.exchange.session.proxy.isClientOnWebSocket
}

// GetWebSocket returns the connection of the call, or nil over HTTP.
func (c *Call) GetWebSocket() *Conn { return c.exchange.session.conn }

// ListsTransactions reports whether the caller gets blocks with their transactions.
func (c *Call) ListsTransactions() bool {
	return c.exchange.session.path != pathWallet && c.exchange.grant.IsOperator()
}

// ArrivalTime returns when the server had read the call's message.
func (c *Call) ArrivalTime() time.Time { return c.exchange.arrivalTime }

// ConnectionID identifies the call's connection within the server.
func (c *Call) ConnectionID() uint64 { return c.exchange.session.connectionID }

// SharesResponse reports whether other is in the same batch, so that neither is answered before both have finished.
func (c *Call) SharesResponse(other *Call) bool { return c.exchange == other.exchange }

// Stage returns how long the handler may block.
func (c *Call) Stage() Stage { return c.stage }

// Context ends when the call's WebSocket closes or Shutdown cancels the call.
func (c *Call) Context() context.Context { return c.exchange.session.ctx }

// ParseParams stores the positional parameters in targets. The first requiredCount of them must be
// present and not null. An absent parameter leaves its target unchanged. The values point into the
// request message, so clone a string that outlives the call.
func (c *Call) ParseParams(requiredCount int, targets ...*gjson.Result) error {
	count := 0
	if params := c.request.params; params != "" {
		if params[0] != '[' {
			return Errorf(CodeInvalidParams, "params must be an array")
		}
		for value, rest := cutValue(params[1:]); value != "" && count <= len(targets); value, rest = cutValue(rest) {
			if count < len(targets) {
				*targets[count] = parseValue(value)
			}
			count++
		}
	}
	if count > len(targets) {
		return Errorf(CodeInvalidParams, "too many arguments, expected at most %d", len(targets))
	}
	for index, target := range targets[:requiredCount] {
		if index >= count || target.Type == gjson.Null {
			return Errorf(CodeInvalidParams, "missing value for required argument %d", index)
		}
	}
	return nil
}

// GetFirstParam returns the JSON text of the first positional parameter, or "". It points into the request message.
func (c *Call) GetFirstParam() string {
	params, isArray := strings.CutPrefix(c.request.params, "[")
	if !isArray {
		return ""
	}
	value, _ := cutValue(params)
	return value
}

// Finish answers a call that a PaymentHandler received, like the return values of a Handler.
// It does not block and may be called from any goroutine.
func (c *Call) Finish(result []byte, err error) {
	c.countWaste(err)
	session := c.exchange.session
	if session.server.waitingCalls[classPayment].used.Load() > maxInlinePaymentCount {
		c.finish(result, err, flushByWriter)
		return
	}
	c.finish(result, err, flushByCaller)
	session.flushResponses()
}

// RefuseMalformed is Finish for a payment that does not parse, which is then paced like any other input.
// Only the PaymentHandler may call it, before it returns.
func (c *Call) RefuseMalformed(err error) {
	c.exchange.session.addInputCost(c.getPaymentCredit() + minInputCostBytes)
	c.Finish(nil, err)
}

func (c *Call) finish(result []byte, err error, mode flushMode) {
	session := c.exchange.session
	server := session.server
	if err == nil {
		err = c.ReserveResult(len(result))
	}
	switch {
	case err != nil:
		// No budget counts the buffer of a result that is not sent.
		c.releaseResultBuffer()
		c.releaseReservation()
		rpcError := c.applyFailover(convertError(err))
		server.metrics.countError(rpcError.Code)
		c.body, c.hasFailed = rpcError.encode(), true
	case result == nil:
		c.body = nullResult
	default:
		c.body = result
	}
	// The response is queued first, so that Shutdown does not close its connection before.
	c.exchange.finishCall(mode)
	if c.waitingBudget != nil {
		session.release(c.waitingBudget, 1)
	}
}

// runStage runs the handler, and reports whether that finished the call. The caller then flushes the connection.
func (c *Call) runStage(stage Stage) (isFinished bool) {
	c.stage = stage
	result, err := c.invoke()
	if stage != StageAlone && errors.Is(err, ErrNextStage) {
		return false
	}
	c.finish(result, err, flushByCaller)
	return true
}

// invoke turns a panic of the handler into an error, so that one request cannot stop the node.
func (c *Call) invoke() (result []byte, err error) {
	defer func() {
		c.ReleaseComputeSlot()
		if value := recover(); value != nil {
			c.exchange.session.server.logPanic(c.request.method, value)
			err = Errorf(CodeInternalError, "the handler of %s crashed", c.request.method)
		}
	}()
	if c.request.condition != "" && !c.method.isForwarded {
		if err := c.exchange.session.server.conditionHandler(c, parseValue(c.request.condition)); err != nil {
			return nil, err
		}
	}
	result, err = c.method.handler(c)
	if err == nil {
		err = c.checkResult(result)
	}
	return result, err
}
