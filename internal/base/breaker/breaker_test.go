package breaker

import (
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

func TestBreaker(t *testing.T) {
	// An observation is {arrival, date of the proof}. All times are milliseconds after monotime.Origin.
	type observation [2]int
	for _, test := range []struct {
		name         string
		observations []observation
		at           int
		isClosed     bool
	}{
		{"starts open", nil, 0, false},
		{"one proof is no run", []observation{{10, 5}}, 10, false},
		{"a run closes it", []observation{{10, 5}, {20, 15}}, 20, true},
		{"closed at the bound", []observation{{10, 5}, {20, 15}}, 115, true},
		{"open just after the bound", []observation{{10, 5}, {20, 15}}, 116, false},
		{"a replayed proof is no progress", []observation{{10, 5}, {11, 5}, {12, 5}}, 12, false},
		{"quick replays do not keep it closed", []observation{{10, 5}, {20, 15}, {100, 15}, {120, 15}}, 120, false},
		{"steady but late proofs are stale", []observation{{200, 50}, {210, 60}, {220, 70}}, 220, false},
		{"a proof from the future is ignored", []observation{{10, 5}, {20, 500}}, 20, false},
		{"a lapse restarts the run", []observation{{10, 5}, {20, 15}, {300, 295}}, 300, false},
		{"recovers after a lapse", []observation{{10, 5}, {20, 15}, {300, 295}, {310, 305}}, 310, true},
	} {
		toTime := func(milliseconds int) monotime.Time {
			return monotime.Origin + time.Duration(milliseconds)*time.Millisecond
		}
		breaker := New(100*time.Millisecond, 2)
		for _, observed := range test.observations {
			breaker.Observe(toTime(observed[0]), toTime(observed[1]))
		}
		if isClosed := breaker.IsClosed(toTime(test.at)); isClosed != test.isClosed {
			t.Errorf("%s: IsClosed is %t, expected %t", test.name, isClosed, test.isClosed)
		}
	}
}
