// Package flow holds the flow control that producers, gateways and brokers share.
//
// A link is a TCP connection, so a late answer is almost always in a queue, and a second copy lengthens that queue.
// The rule is that lateness may change where bytes go, but adds at most a fixed share to them:
//
//   - A copy is free only if the answer to a later message on the same link proves the first one lost.
//   - Every other copy is paid from a Budget.
//   - Bulk transfers are sized by the measured delay, so that votes and probes wait behind little data.
//
// No link rate is configured. The package has no goroutine, clock, socket or file.
package flow

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

const (
	// CopyShare is the greatest number of copied bytes for each new byte, above FloorBytesPerSecond.
	CopyShare = 0.1
	// FloorBytesPerSecond lets a light load copy everything, which keeps its failover fast.
	FloorBytesPerSecond = 64 << 10
	// SavingDuration is the time over which an unused allowance adds up. A full budget pays for 400 ms of the stream.
	SavingDuration = 4 * time.Second
)

// Budget is a token bucket for copies of data that may only be late. The zero value holds the floor's allowance.
//
// A withdrawal may overdraw it, so a message larger than the balance is delayed and not starved.
type Budget struct {
	balance   float64
	updatedAt monotime.Time
	// rate bounds the balance, so that the savings of a fast stream are not spent on one that has slowed down.
	rate RateMeter
}

// Deposit credits the share of byteCount new bytes.
func (b *Budget) Deposit(now monotime.Time, byteCount int) {
	b.rate.Add(now, byteCount)
	b.update(now)
	b.balance += CopyShare * float64(byteCount)
}

// Withdraw debits a copy of byteCount bytes.
func (b *Budget) Withdraw(now monotime.Time, byteCount int) {
	b.update(now)
	b.balance -= float64(byteCount)
}

// IsAvailable reports whether another copy may be sent.
func (b *Budget) IsAvailable(now monotime.Time) bool {
	b.update(now)
	return b.balance > 0
}

func (b *Budget) update(now monotime.Time) {
	elapsed := min(now-b.updatedAt, SavingDuration).Seconds()
	b.balance += elapsed * (FloorBytesPerSecond - max(b.balance, 0)/SavingDuration.Seconds())
	b.balance = min(b.balance, (FloorBytesPerSecond+CopyShare*b.rate.GetBytesPerSecond(now))*SavingDuration.Seconds())
	b.updatedAt = now
}
