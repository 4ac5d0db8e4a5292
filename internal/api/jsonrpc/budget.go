package jsonrpc

import "sync/atomic"

const (
	maxBudgetCount = 10
	// A connection's small amount is at least 1/smallAmountDivisor of a budget.
	smallAmountDivisor = 512
	// maxSmallAmountsPerGrant bounds one grant from the reserve.
	maxSmallAmountsPerGrant = 8
)

// Budget is a node-wide counting semaphore that refuses instead of blocking. No connection and no client can take all of it.
//
// The last quarter is a reserve for connections that hold at most smallAmount. Any other connection may hold as much as
// it leaves free of the rest: 3/8 of the budget if it is alone. The users behind a load balancer may all be one client, so a
// client's share is 7/8, and it is the shares of the connections that protect those users from each other.
type Budget struct {
	used               atomic.Int64
	limit, smallAmount int64
	// index selects the budget's counter in a usage.
	index                                     int
	refusal, connectionRefusal, clientRefusal *Error
}

// usage holds the amounts that one connection or one client has of each budget.
type usage [maxBudgetCount]atomic.Int64

// NewClientBudget returns a budget in which one connection may hold the whole share of its client. Call it before Serve.
func (s *Server) NewClientBudget(name string, limit int) *Budget {
	return s.newBudget(name, limit, int(getClientShare(int64(limit))))
}

func getClientShare(limit int64) int64 { return limit - limit/8 }

// newBudget returns a budget whose refusals give name and limit. Its smallAmount is at least minShare.
func (s *Server) newBudget(name string, limit, minShare int) *Budget {
	s.budgetCount++
	return &Budget{
		limit: int64(limit), smallAmount: int64(max(minShare, limit/smallAmountDivisor)), index: s.budgetCount - 1,
		refusal: newLimitError(name, limit), connectionRefusal: newShareError("connection", name, limit), clientRefusal: newShareError("client", name, limit),
	}
}

// GetUsed returns the amount that all connections hold.
func (b *Budget) GetUsed() int { return int(b.used.Load()) }

func newLimitError(name string, limit int) *Error {
	return Errorf(CodeUnavailable, "limit exceeded: %s is %d, try again or elsewhere", name, limit).withLimit(name)
}

func newShareError(holder, name string, limit int) *Error {
	return Errorf(CodeUnavailable, "limit exceeded: this %s's share of %s, which is %d; try again or elsewhere", holder, name, limit).withLimit(name)
}

// withLimit names the exceeded limit in the error's data.
func (e *Error) withLimit(name string) *Error {
	e.Data = map[string]string{"limit": name}
	return e
}

// holdings are the amounts of one budget that the node, a client and one of its connections hold.
type holdings struct{ total, client, connection int64 }

func (b *Budget) getUnreserved() int64 { return b.limit - b.limit/4 }

func (b *Budget) isInReserve() bool { return b.used.Load() > b.getUnreserved() }

// checkGrant returns the refusal of amount, which held includes. An unused budget grants any amount.
func (b *Budget) checkGrant(held holdings, amount int64) *Error {
	unreserved := b.getUnreserved()
	hadSmallAmount := held.connection-amount <= b.smallAmount
	switch {
	case held.total == amount:
		return nil
	case held.total > b.limit:
		return b.refusal
	case held.client > max(getClientShare(b.limit), b.smallAmount):
		return b.clientRefusal
	case hadSmallAmount && amount > maxSmallAmountsPerGrant*b.smallAmount && held.total > unreserved,
		!hadSmallAmount && held.connection > unreserved-held.total:
		return b.connectionRefusal
	}
	return nil
}

// charge takes amount even if that exceeds the limit or a share.
func (s *session) charge(budget *Budget, amount int) holdings {
	return holdings{
		total: budget.used.Add(int64(amount)), client: s.rates.usage[budget.index].Add(int64(amount)), connection: s.usage[budget.index].Add(int64(amount)),
	}
}

func (s *session) acquire(budget *Budget, amount int) *Error {
	refusal := budget.checkGrant(s.charge(budget, amount), int64(amount))
	if refusal != nil {
		s.release(budget, amount)
	}
	return refusal
}

// acquireUnsent takes room in the response budget for bytes that a refusal cannot replace without harm: the result of
// a payment, or a notification. A connection always gets crowdedQueueBytes, so one that keeps up loses none of those
// to the backlog of others.
func (s *session) acquireUnsent(amount int) *Error {
	budget := s.server.responseBytes
	held := s.charge(budget, amount)
	if held.connection <= crowdedQueueBytes {
		return nil
	}
	refusal := budget.checkGrant(held, int64(amount))
	if refusal != nil {
		s.release(budget, amount)
	}
	return refusal
}

func (s *session) release(budget *Budget, amount int) { s.charge(budget, -amount) }

// isOverLimit reports whether budget is exceeded, or the share of it that the session has.
func (s *session) isOverLimit(budget *Budget) bool {
	held := holdings{total: budget.used.Load(), client: s.rates.usage[budget.index].Load(), connection: s.usage[budget.index].Load()}
	return budget.checkGrant(held, 0) != nil
}

// Acquire takes amount from budget for the call's connection. Unless it fails, the caller must call release once.
func (c *Call) Acquire(budget *Budget, amount int) (release func(), _ error) {
	holder := c.exchange.session
	if amount > 0 {
		if refusal := holder.acquire(budget, amount); refusal != nil {
			return nil, refusal
		}
	}
	return func() { holder.release(budget, amount) }, nil
}
