package jsonrpc

import (
	"io"
	"runtime"
)

// The cost of input is its length. The readPacer sees only parsed calls, so this count paces everything else:
// control frames, fragments, HTTP headers, padding, and messages that are refused whole.
const (
	// maxBurstCostBytes is the cost that a connection causes between two waits for its socket without a turn.
	maxBurstCostBytes = 32 << 10
	// minInputCostBytes is the least cost of a frame, a fragment or an HTTP request.
	minInputCostBytes = 256
	// callCreditBytes is deducted for a read that has a turn already, and is part of getPaymentCredit.
	callCreditBytes = 2 * minInputCostBytes
	// smallCallBytes is the length per call, beyond maxBurstCostBytes, that a message may have without a parse slot.
	smallCallBytes = 512
)

// getPaymentCredit covers the frame, the envelope and the first parameter of a payment call, so it needs a turn only for padding.
func (c *Call) getPaymentCredit() int { return callCreditBytes + len(c.GetFirstParam()) }

// addInputCost does not wait. A negative costBytes saves no credit for later input.
func (s *session) addInputCost(costBytes int) {
	if s.tcp != nil {
		s.tcp.BurstCost = max(0, s.tcp.BurstCost+costBytes)
	}
}

// paceInput adds costBytes, and waits for a turn if the total exceeds maxBurstCostBytes.
//
// The next read may block, so the session cannot keep that turn. It yields to the scheduler while it holds it instead:
// each turn then admits one connection per pass through the run queue, and the other connections of a flood stay blocked.
func (s *session) paceInput(costBytes int) {
	if s.addInputCost(costBytes); s.tcp == nil || s.tcp.BurstCost <= maxBurstCostBytes {
		return
	}
	s.prepareToBlock()
	s.pacer.takeTurn()
	runtime.Gosched()
	s.pacer.endTurn()
	s.tcp.BurstCost = 0
}

// acquireParseSlot waits for a slot if messageBytes exceeds the length of callCount small calls.
//
// A turn is charged after the work and does not grow with it, so the slots bound how many long messages are parsed at once.
// They are separate from the turns, so that no small call waits behind those messages. The holder of a slot
// must release it before it waits for a turn, reads the socket, or runs a handler that may block.
func (s *session) acquireParseSlot(messageBytes, callCount int) {
	if s.hasParseSlot || (messageBytes-maxBurstCostBytes)/smallCallBytes < callCount {
		return
	}
	s.prepareToBlock()
	s.server.parseSlots <- struct{}{}
	s.hasParseSlot = true
}

// releaseParseSlot does nothing if the session has no slot.
func (s *session) releaseParseSlot() {
	if s.hasParseSlot {
		s.hasParseSlot = false
		<-s.server.parseSlots
	}
}

// discardMessage reads the rest of a message.
func (s *session) discardMessage(reader io.Reader) error {
	_, err := io.Copy(io.Discard, pacedReader{s, reader})
	return err
}

type pacedReader struct {
	session *session
	reader  io.Reader
}

func (r pacedReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.reader.Read(buffer)
	r.session.paceInput(max(minInputCostBytes, byteCount))
	return byteCount, err
}
