package gateway

import (
	"slices"
	"time"
)

const (
	// jitterRoundCount rounds of probes tell a standing queue from jitter, of which at most maxJitterTime counts.
	jitterRoundCount = 24
	maxJitterTime    = 150 * time.Millisecond
)

// jitterMeter measures the part of a probe's round trip that varies, and that no refusal shortens.
//
// A probe reports its wait in the queues of the producers and verifiers. The rest of its round trip, beyond the
// distance, is untimed: waits in sockets and schedulers, and pauses of this gateway. A standing queue delays every
// probe, so the excess over the least recent untimed wait is jitter. A window without room for it would lower the rate
// that it measures, and so itself.
type jitterMeter struct {
	// untimed is a ring of the untimed waits of recent rounds. It has taken roundCount.
	untimed    [jitterRoundCount]time.Duration
	roundCount uint64
}

// observeRound takes the first answer of a round.
func (m *jitterMeter) observeRound(untimedTime time.Duration) {
	m.untimed[m.roundCount%jitterRoundCount] = max(untimedTime, 0)
	m.roundCount++
}

func (m *jitterMeter) getJitterTime() time.Duration {
	return min(slices.Max(m.untimed[:])-slices.Min(m.untimed[:]), maxJitterTime)
}
