package checkqueue

import (
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// A trial does the work of trialCheckCount signature checks per trialPeriod, which is about half of a core.
	trialCheckCount = 1024
	trialPeriod     = 25 * time.Millisecond
	// trialCheckBytes takes about as long to hash as one sender takes to recover in vector lanes.
	trialCheckBytes = 4 << 10
)

var trialInput [trialCheckBytes]byte

// checkTrial gives the workers of an unfit producer synthetic work in place of the payments that avoid it. Idle workers
// wake promptly even without a fair share of the CPU, so a starved producer would otherwise pass its probation.
// The work is attached to route probes, so there is none under a light load.
type checkTrial struct {
	IsActive atomic.Bool
	// startedAt is that of the newest trial job. The queue's lock guards it.
	startedAt time.Time
}

// tryStart reports whether a route probe that finds the workers idle at now must carry a trial job.
func (t *checkTrial) tryStart(now time.Time) bool {
	isDue := t.IsActive.Load() && now.Sub(t.startedAt) >= trialPeriod
	if isDue {
		t.startedAt = now
	}
	return isDue
}

func runTrialChecks(checkCount int) {
	for range checkCount {
		chain.ComputeKeccak(trialInput[:])
	}
}
