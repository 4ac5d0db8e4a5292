package gateway

import (
	"container/heap"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/flow"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

const (
	// largeWindowBytes bounds the large payments between a gateway and their first execution, at any rate.
	largeWindowBytes = 2 << 20
	// maxBufferedResendBytes bounds the accepted payments that are admitted to the buffer, so that a client's large payment
	// waits behind few of them, and small ones do not run far ahead of their large predecessors.
	maxBufferedResendBytes = 4 << 20
)

// largeWindow is the flow control of large payments. Small ones share the link, the signature queue and the
// sealer's mailbox with them, so the backlog must wait here, where it delays nothing else.
//
//  1. setStage puts a large payment that is to be sent into stageBuffered.
//  2. releaseBuffered queues the oldest ones while the window has room. A payment that is sent again regains its position.
//  3. A payment leaves the window when the leader has sequenced, parked or refused it, or when it must be sent again.
type largeWindow struct {
	buffered paymentHeap
	// bufferedResendBytes is the size of the buffered payments that were accepted when they entered the buffer.
	bufferedResendBytes int
	// byteCount is the size of the payments with isInWindow.
	byteCount int
	// rate measures the payments that leave the window. It sizes the window, or the bursts of all gateways would fill
	// the leader's link, and move on with each change of leader.
	rate flow.RateMeter
}

// paymentHeap implements heap.Interface by payment.order, and maintains payment.bufferIndex.
type paymentHeap []*payment

func (h paymentHeap) Len() int                  { return len(h) }
func (h paymentHeap) Less(left, right int) bool { return h[left].order < h[right].order }

func (h paymentHeap) Swap(left, right int) {
	h[left], h[right] = h[right], h[left]
	h[left].bufferIndex, h[right].bufferIndex = left, right
}

func (h *paymentHeap) Push(element any) {
	p := element.(*payment)
	p.bufferIndex, *h = len(*h), append(*h, p)
}

func (h *paymentHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return last
}

func (w *largeWindow) addBuffered(p *payment) {
	heap.Push(&w.buffered, p)
	if p.isBufferedResend = p.isAccepted; p.isBufferedResend {
		w.bufferedResendBytes += p.byteCount
	}
}

func (w *largeWindow) removeBuffered(p *payment) {
	heap.Remove(&w.buffered, p.bufferIndex)
	if p.isBufferedResend {
		w.bufferedResendBytes -= p.byteCount
	}
}

func (w *largeWindow) removeFromWindow(now monotime.Time, p *payment, hasArrived bool) {
	if p.isInWindow {
		if hasArrived {
			w.rate.Add(now, p.byteCount)
		}
		p.isInWindow, w.byteCount = false, w.byteCount-p.byteCount
	}
}

func (w *largeWindow) hasRoomForResend() bool { return w.bufferedResendBytes < maxBufferedResendBytes }

func (t *tracker) releaseBuffered(now monotime.Time) {
	w := &t.large
	if len(w.buffered) == 0 {
		return
	}
	roundTrip := t.upstream.producers[t.upstream.liveProducer].queue.GetLeastRoundTrip()
	windowBytes := min(flow.GetWindowBytes(w.rate.GetBytesPerSecond(now), roundTrip), largeWindowBytes)
	for len(w.buffered) > 0 && w.byteCount < windowBytes {
		p := w.buffered[0]
		if p.isAccepted && p.rejectIf == 0 {
			// The time in the buffer must not shorten the wait at the leader.
			p.parkUntil = max(p.parkUntil, now+t.genesis.Scale(reorderWait))
		}
		p.isInWindow, w.byteCount = true, w.byteCount+p.byteCount
		t.changeStage(now, p, stageQueued)
	}
}

// handleDequeued takes an element of wire.Refusals.Dequeued.
func (t *tracker) handleDequeued(now monotime.Time, hash common.Hash) {
	if p := t.byHash[hash]; p != nil && p.stage == stageSent {
		p.dequeuedAt = now
		t.large.removeFromWindow(now, p, true)
	}
}
