package fitness

import (
	"testing"
	"time"
)

var (
	healthy = Observation{HasReference: true}
	slow    = Observation{Delay: 50 * time.Millisecond, Reference: time.Millisecond, HasReference: true}
)

// observeUntilChange repeats observation until the verdict changes or timeout has passed, and returns the elapsed time.
func observeUntilChange(m *Monitor, observation Observation, timeout time.Duration) (elapsed time.Duration) {
	for wasFit := m.IsFit(); m.IsFit() == wasFit && elapsed < timeout; elapsed += time.Millisecond {
		m.Observe(m.observedAt+time.Millisecond, observation)
	}
	return elapsed
}

func TestProbationDoublesAtEachRelapse(t *testing.T) {
	m := New(0, time.Second)
	for _, seconds := range []time.Duration{3, 6, 12, 24, 48, 96, 96} {
		if observeUntilChange(&m, slow, 250*time.Millisecond); m.IsFit() {
			t.Fatal("a slow producer is fit after 250ms")
		}
		if elapsed := observeUntilChange(&m, healthy, time.Hour); elapsed.Round(time.Second)/time.Second != seconds {
			t.Fatalf("the probation took %s, expected %d s", elapsed, seconds)
		}
	}
}

func TestFlappingProducerStaysUnfit(t *testing.T) {
	m := New(0, time.Second)
	for cycle := range 20 {
		observeUntilChange(&m, slow, time.Second)
		if observeUntilChange(&m, healthy, 2*time.Second); m.IsFit() {
			t.Fatalf("the producer is fit in cycle %d", cycle)
		}
	}
}

func TestOnlyAnOutlierBecomesUnfit(t *testing.T) {
	for name, observation := range map[string]Observation{
		"a peer is half as slow": {Delay: 100 * time.Millisecond, Reference: 50 * time.Millisecond, HasReference: true},
		"no peer is in reach":    {Delay: time.Second},
		"the delay is small":     {Delay: 9 * time.Millisecond, HasReference: true},
	} {
		m := New(0, time.Second)
		if elapsed := observeUntilChange(&m, observation, time.Minute); !m.IsFit() {
			t.Errorf("%s: unfit after %s", name, elapsed)
		}
	}
}

func TestEquallySlowSuccessorKeepsItsTurn(t *testing.T) {
	first, second, leading := New(0, time.Second), New(0, time.Second), slow
	leading.IsLeading = true
	observeUntilChange(&first, leading, time.Second)
	for range 3000 {
		observeUntilChange(&first, healthy, time.Millisecond)
		leading.Reference = first.GetReportedDelay()
		if observeUntilChange(&second, leading, time.Millisecond); !second.IsFit() {
			t.Fatalf("the successor is unfit after %s, expected to stay fit for 3s", second.observedAt)
		}
	}
}

func TestWaitBeforeATurnMakesNoLeaderUnfit(t *testing.T) {
	m, waiting, leading := New(0, time.Second), slow, healthy
	waiting.Delay, leading.IsLeading = MaxDelay, true
	observeUntilChange(&m, waiting, 100*time.Millisecond)
	if observeUntilChange(&m, leading, time.Second); !m.IsFit() {
		t.Fatal("a leader without any delay is unfit")
	}
	leading.Delay = slow.Delay
	if observeUntilChange(&m, leading, 250*time.Millisecond); m.IsFit() {
		t.Fatal("a slow leader is fit after 250ms")
	}
}

func TestOverloadCostsOneEarlyHandover(t *testing.T) {
	for _, isLoadHeavy := range []bool{true, false} {
		first, second, leading := New(0, time.Second), New(0, time.Second), slow
		leading.IsLeading = true
		leading.IsLoadHeavy = isLoadHeavy
		observeUntilChange(&first, leading, time.Second)
		leading.Delay = MaxDelay
		leading.IsPeerOverloaded = first.IsOverloaded()
		observeUntilChange(&second, leading, 4*time.Second)
		if first.IsFit() || second.IsFit() != isLoadHeavy {
			t.Errorf("heavy load %t: the leaders are fit: %t and %t", isLoadHeavy, first.IsFit(), second.IsFit())
		}
	}
}

func TestOverloadExcusesNeitherAFollowerNorADistance(t *testing.T) {
	starved, distant := slow, healthy
	distant.IsLeading = true
	distant.RoundTrip = 160 * time.Millisecond
	for _, observation := range []Observation{starved, distant} {
		m := New(0, time.Second)
		observation.IsPeerOverloaded = true
		observeUntilChange(&m, observation, 300*time.Millisecond)
		if m.IsFit() {
			t.Errorf("%+v is fit after 300ms", observation)
		}
	}
}

func TestOnlyTheExcessOverThePeersRoundTripCounts(t *testing.T) {
	for _, test := range []struct {
		roundTrip, reference int
		isFit                bool
	}{{39, 0, true}, {45, 0, false}, {180, 150, true}, {200, 150, false}, {10, 150, true}} {
		m, observation := New(0, time.Second), healthy
		// An earlier turn of a peer with a slow disk leaves this reference.
		observation.Reference = MaxDelay
		observation.RoundTrip = time.Duration(test.roundTrip) * time.Millisecond
		observation.ReferenceRoundTrip = time.Duration(test.reference) * time.Millisecond
		observeUntilChange(&m, observation, time.Second)
		if m.IsFit() != test.isFit {
			t.Errorf("%+v: fit is %t, expected %t", observation, m.IsFit(), test.isFit)
		}
	}
}
