package flow

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

// windowRoundTripPeriod lets a window follow a longer route after two round trips. The late messages of one stall
// arrive within it, and have no effect.
const windowRoundTripPeriod = 50 * time.Millisecond

// maxWindowRoundTripExcess bounds what a round trip above the long-term minimum adds to a window. Other traffic on the
// link may have delayed the samples, and the window would then refill the link as soon as that queue has drained.
const maxWindowRoundTripExcess = 100 * time.Millisecond

// maxDepartedFactor bounds the undelivered bytes that have left the sender, in windows. A proxy may hide a full link.
const maxDepartedFactor = 8

// GetWindowBytes returns the bytes that may be in transit on a path with that delivery rate and round trip. On a full
// path they wait for about MaxQueueingDelay. On any other they let the rate grow.
func GetWindowBytes(bytesPerSecond float64, roundTrip time.Duration) int {
	return MinTransferBytes + int(bytesPerSecond*(2*roundTrip+MaxQueueingDelay).Seconds())
}

// Window bounds the undelivered bytes of a stream of numbered messages. The zero value is empty.
type Window struct {
	// messages holds the undelivered messages, oldest first, and byteCount is their size.
	messages  []sentMessage
	byteCount int
	// departedBytes is the part of byteCount that the receiver's machine has, as far as ObserveSendQueue has shown.
	departedBytes int
	rate          RateMeter
	// roundTrip has only samples of messages with few bytes before them, so that the window's own queue cannot widen it.
	roundTrip RecentMinimum[time.Duration]
	// leastRoundTrip has the same samples, over leastRoundTripPeriod.
	leastRoundTrip RecentMinimum[time.Duration]
}

type sentMessage struct {
	number     uint64
	sentAt     monotime.Time
	byteCount  int
	isUnqueued bool
}

// RecordSent records a message whose number is not below those of the undelivered ones.
func (w *Window) RecordSent(now monotime.Time, number uint64, byteCount int) {
	isUnqueued := w.byteCount < MinTransferBytes
	w.messages = append(w.messages, sentMessage{number: number, sentAt: now, byteCount: byteCount, isUnqueued: isUnqueued})
	w.byteCount += byteCount
}

// RecordDelivered records that the messages up to number have arrived.
func (w *Window) RecordDelivered(now monotime.Time, number uint64) {
	deliveredCount := 0
	for ; deliveredCount < len(w.messages) && w.messages[deliveredCount].number <= number; deliveredCount++ {
		message := &w.messages[deliveredCount]
		w.byteCount -= message.byteCount
		w.departedBytes = max(0, w.departedBytes-message.byteCount)
		w.rate.Add(now, message.byteCount)
		if message.isUnqueued {
			w.roundTrip.Record(now, windowRoundTripPeriod, now-message.sentAt)
			w.leastRoundTrip.Record(now, leastRoundTripPeriod, now-message.sentAt)
		}
	}
	w.messages = w.messages[:copy(w.messages, w.messages[deliveredCount:])]
}

// RecordReceived counts bytes that another sender has delivered on a similar path, so that this one starts at its rate.
func (w *Window) RecordReceived(now monotime.Time, byteCount int) { w.rate.Add(now, byteCount) }

// Clear forgets the undelivered messages.
func (w *Window) Clear() { w.messages, w.byteCount, w.departedBytes = w.messages[:0], 0, 0 }

// ObserveSendQueue calls getQueuedBytes if the window is filling up. That returns the bytes that the sender's process
// and socket still hold. The others wait for a receiver that is short of CPU time, not for the link, and a smaller
// window would only leave that receiver idle later.
func (w *Window) ObserveSendQueue(now monotime.Time, getQueuedBytes func() int) {
	if w.getUsedBytes() > w.GetSize(now)/4 {
		w.departedBytes = max(0, w.byteCount-getQueuedBytes())
	}
}

func (w *Window) getUsedBytes() int {
	return max(w.byteCount-w.departedBytes, w.byteCount/maxDepartedFactor)
}

// GetRoundTrip returns the time in which a message is delivered if none is before it.
func (w *Window) GetRoundTrip() time.Duration { return w.roundTrip.Get() }

// IsLate reports whether much of the stream is overdue, for whatever reason.
func (w *Window) IsLate(now monotime.Time) bool {
	return w.byteCount >= MinTransferBytes && now-w.messages[0].sentAt-w.leastRoundTrip.Get() > MaxQueueingDelay/2
}

// GetQueueingDelay returns for how long the oldest undelivered message has been queued, or 0 unless half of the window
// is in use.
func (w *Window) GetQueueingDelay(now monotime.Time) time.Duration {
	if w.getUsedBytes() < w.GetSize(now)/2 {
		return 0
	}
	return max(0, now-w.messages[0].sentAt-w.roundTrip.Get())
}

// GetSize returns the bytes that may be undelivered.
func (w *Window) GetSize(now monotime.Time) int {
	roundTrip := min(w.roundTrip.Get(), w.leastRoundTrip.Get()+maxWindowRoundTripExcess)
	return GetWindowBytes(w.rate.GetBytesPerSecond(now), roundTrip)
}

// GetRoom returns the bytes that may be sent now. It is not positive while the window is full.
func (w *Window) GetRoom(now monotime.Time) int { return w.GetSize(now) - w.getUsedBytes() }

// GetLowPriorityRoom is GetRoom for messages that must leave half of the window to the others.
func (w *Window) GetLowPriorityRoom(now monotime.Time) int {
	return w.GetSize(now)/2 - w.getUsedBytes()
}
