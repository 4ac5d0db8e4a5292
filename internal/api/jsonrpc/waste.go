package jsonrpc

import (
	"runtime"

	"golang.org/x/time/rate"
)

// A payment call is wasted if it is invalid or repeats another. Only its outcome shows that, after the reader has moved
// on, so a session pays for it later. The limit is shared, and so holds for a flood over any number of connections.
// A useful payment cancels a wasted one, which spares a connection that carries many clients.
const (
	// A session pauses at an excess of wasted calls above freeWasteCount, and pays for at most maxWasteCount.
	freeWasteCount = 32
	maxWasteCount  = 1024
	// maxCreditCount useful calls cancel later wasted ones. A bulk sender's refusals for a nonce gap come in runs.
	maxCreditCount = 4 * maxWasteCount
	// wastePerCoreSecond signature checks take about a tenth of a core.
	wastePerCoreSecond = 2000
	// wasteBurstCount lets clients send all their open payments again after a failover.
	wasteBurstCount = 4 * maxWasteCount
)

func newWasteLimiter() *rate.Limiter {
	return rate.NewLimiter(rate.Limit(wastePerCoreSecond*runtime.GOMAXPROCS(0)), wasteBurstCount)
}

// MarkWasted must precede the Finish of a wasted payment call, unless its error has CodeInvalidInput.
func (c *Call) MarkWasted() { c.isWasted = true }

// MarkResend precedes the Finish of a successful payment call that is neither wasted nor useful.
func (c *Call) MarkResend() { c.isResend = true }

// countWaste takes the outcome of a payment call. A refusal for the node's own state counts neither way.
func (c *Call) countWaste(err error) {
	session := c.exchange.session
	count := &session.wasteCount
	if c.isWasted || err != nil && convertError(err).Code == CodeInvalidInput {
		count.Add(1)
		session.rates.waste.countWastedCall(session.server.floodMeter)
	} else if err == nil && !c.isResend {
		if count.Load() > -maxCreditCount {
			count.Add(-1)
		}
		session.rates.waste.countUsefulCall()
	}
	if c.isProbe {
		select {
		case session.probation.probeDone <- struct{}{}:
		default:
		}
	}
}

// payForWaste blocks the reading goroutine while the session's wasted calls exceed the server's limit.
func (s *session) payForWaste() {
	if s.wasteCount.Load() <= freeWasteCount {
		return
	}
	s.prepareToBlock()
	wasteCount := int(min(s.wasteCount.Swap(0), maxWasteCount))
	_ = s.server.waste.WaitN(s.ctx, max(wasteCount, 0)) // The caller notices the end of the connection.
	s.paceInput(maxBurstCostBytes + 1)
}
