package report

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// LatencyTarget is the time within which a payment should be preconfirmed.
const LatencyTarget = 100 * time.Millisecond

// Milliseconds is a duration in a report. Miss stands for "never", and is null in JSON.
type Milliseconds float64

// Miss is the latency of a payment that was refused or not confirmed.
var Miss = Milliseconds(math.Inf(1))

// ToMilliseconds converts duration.
func ToMilliseconds(duration time.Duration) Milliseconds {
	return Milliseconds(duration.Microseconds()) / 1000
}

func (m Milliseconds) String() string {
	switch {
	case m == Miss:
		return "miss"
	case m < 10:
		return fmt.Sprintf("%.2f ms", float64(m))
	case m < 1000:
		return fmt.Sprintf("%.1f ms", float64(m))
	default:
		return fmt.Sprintf("%.3f s", float64(m)/1000)
	}
}

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if m == Miss {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Milliseconds) UnmarshalJSON(encoded []byte) error {
	*m = Miss
	return json.Unmarshal(encoded, (*float64)(m))
}

// Latency summarizes a distribution in which misses rank above every time.
type Latency struct {
	Count     int64        `json:"count"`
	MissCount int64        `json:"missCount"`
	P50       Milliseconds `json:"p50Ms"`
	P99       Milliseconds `json:"p99Ms"`
	P999      Milliseconds `json:"p999Ms"`
	Max       Milliseconds `json:"maxMs"`
	// ShareWithinTarget is the share, from 0 to 1, that took at most LatencyTarget.
	ShareWithinTarget float64 `json:"shareWithin100Ms"`
	// Histogram is the distribution in microseconds, in HdrHistogram's compressed V2 encoding. It lets reports be merged.
	Histogram string `json:"histogram,omitempty"`
}

func (l Latency) String() string {
	return fmt.Sprintf("p50 %s, p99 %s, p99.9 %s, max %s", l.P50, l.P99, l.P999, l.Max)
}

// missMicroseconds is above every checker.Microseconds.
const missMicroseconds = 1 << 34

type distribution struct {
	histogram                    *hdrhistogram.Histogram
	missCount, withinTargetCount int64
}

func newDistribution() *distribution {
	return &distribution{histogram: hdrhistogram.New(1, missMicroseconds, 3)}
}

func (d *distribution) add(latency time.Duration) {
	_ = d.histogram.RecordValue(int64(checker.ToMicroseconds(latency)))
	if latency <= LatencyTarget {
		d.withinTargetCount++
	}
}

func (d *distribution) addMiss() {
	_ = d.histogram.RecordValue(missMicroseconds)
	d.missCount++
}

// addPayment leaves out payments that are meant to be refused.
func (d *distribution) addPayment(payment *checker.Payment) {
	switch {
	case payment.Flags&(checker.FlagOversized|checker.FlagUnfunded|checker.FlagConflict) != 0:
	case payment.Outcome.IsConfirmed() && payment.Flags&checker.FlagFailed == 0:
		d.add(payment.Latency.Duration())
	default:
		d.addMiss()
	}
}

func (d *distribution) summarize() Latency {
	getPercentile := func(percent float64) Milliseconds {
		if microseconds := d.histogram.ValueAtQuantile(percent); microseconds < missMicroseconds {
			return Milliseconds(microseconds) / 1000
		}
		return Miss
	}
	count := d.histogram.TotalCount()
	return Latency{
		Count: count, MissCount: d.missCount, ShareWithinTarget: float64(d.withinTargetCount) / float64(max(count, 1)),
		P50: getPercentile(50), P99: getPercentile(99), P999: getPercentile(99.9), Max: getPercentile(100),
	}
}

// summarizeWithHistogram returns a summary that mergeLatencies accepts.
func (d *distribution) summarizeWithHistogram() Latency {
	summary := d.summarize()
	// Encoding to memory fails only for an unknown version.
	encoded, _ := d.histogram.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	summary.Histogram = string(encoded)
	return summary
}

// mergeLatencies returns the summary of the union of two distributions.
func mergeLatencies(left, right Latency) (Latency, error) {
	merged := newDistribution()
	for _, part := range []Latency{left, right} {
		if part.Count == 0 {
			continue
		}
		histogram, err := hdrhistogram.Decode([]byte(part.Histogram))
		if err != nil {
			return Latency{}, fmt.Errorf("decode a histogram: %w", err)
		}
		if droppedCount := merged.histogram.Merge(histogram); droppedCount > 0 || histogram.TotalCount() != part.Count {
			return Latency{}, fmt.Errorf("a histogram has %d values in range, expected %d", histogram.TotalCount()-droppedCount, part.Count)
		}
		merged.missCount += part.MissCount
		merged.withinTargetCount += int64(math.Round(part.ShareWithinTarget * float64(part.Count)))
	}
	return merged.summarizeWithHistogram(), nil
}

// MeasureLatency returns the confirmation latency of the payments that isIncluded selects.
func MeasureLatency(payments []checker.Payment, isIncluded func(*checker.Payment) bool) Latency {
	latencies := newDistribution()
	for index := range payments {
		if isIncluded(&payments[index]) {
			latencies.addPayment(&payments[index])
		}
	}
	return latencies.summarize()
}
