package flow

import "time"

const (
	// MaxQueueingDelay is the time for which bulk data may delay the other messages of its link.
	MaxQueueingDelay = 50 * time.Millisecond
	// MinTransferBytes takes 5 ms on a link of 100 Mbit/s.
	MinTransferBytes     = 64 << 10
	initialTransferBytes = 4 * MinTransferBytes
)

// TransferSize is the size of the next part of a transfer in which one part is outstanding at a time. It converges on
// the bytes that the transfer's share of the link carries in MaxQueueingDelay. The zero value is ready.
type TransferSize struct{ byteCount int }

// NewTransferSize returns a size whose first part has byteCount bytes.
func NewTransferSize(byteCount int) TransferSize { return TransferSize{byteCount} }

// Get returns the size of the next part.
func (s *TransferSize) Get() int {
	if s.byteCount == 0 {
		return initialTransferBytes
	}
	return s.byteCount
}

// RecordPart records a part of byteCount bytes that arrived latency after its request, on a link with that roundTrip.
func (s *TransferSize) RecordPart(byteCount int, latency, roundTrip time.Duration) {
	// A long link is idle for one round trip after each part, so the part must take at least as long.
	targetDuration, duration := max(MaxQueueingDelay, roundTrip), latency-roundTrip
	switch size := s.Get(); {
	case byteCount < size/2:
		// A short part measures only the round trip.
	case duration < targetDuration/8:
		s.byteCount = 4 * size
	case duration < targetDuration/2:
		s.byteCount = 2 * size
	case duration > targetDuration:
		s.byteCount = max(size/2, MinTransferBytes)
	}
}
