package flow

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

// rateDuration is the time constant of a RateMeter.
const rateDuration = 250 * time.Millisecond

// RateMeter is a moving average of a byte rate. The zero value shows 0.
type RateMeter struct {
	bytesPerSecond float64
	updatedAt      monotime.Time
}

// Add records byteCount bytes at now.
func (m *RateMeter) Add(now monotime.Time, byteCount int) {
	m.bytesPerSecond, m.updatedAt = m.GetBytesPerSecond(now)+float64(byteCount)/rateDuration.Seconds(), now
}

// GetBytesPerSecond returns the average at now.
func (m *RateMeter) GetBytesPerSecond(now monotime.Time) float64 {
	return m.bytesPerSecond * max(0, 1-(now-m.updatedAt).Seconds()/rateDuration.Seconds())
}
