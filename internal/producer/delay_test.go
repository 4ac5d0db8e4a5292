package producer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/fitness"
	"github.com/zamora-pay/zanzibar/internal/producer/sequencer"
)

func TestLeaderIsJudgedByItsProgress(t *testing.T) {
	const stepDuration = 30 * time.Millisecond
	for name, test := range map[string]struct {
		paymentsPerStep uint64
		// stepsPerWrite is the number of steps that one write takes.
		stepsPerWrite int
		isFit         bool
	}{
		"long steps at 200,000 payments/s": {6000, 1, true},
		"long steps at 20,000 payments/s":  {600, 1, false},
		"a slow disk at the higher rate":   {6000, 5, false},
	} {
		var pending pendingWork
		var writeStartedAt monotime.Time
		monitor := fitness.New(monotime.Origin, time.Second)
		for index := range 100 {
			now := monotime.Origin + time.Duration(index)*stepDuration
			// The followers have almost no delay, and last led without load.
			monitor.Observe(now, fitness.Observation{Delay: pending.getDelay(now), Reference: time.Millisecond, HasReference: true, IsLeading: true})
			if index%test.stepsPerWrite == 0 {
				writeStartedAt = now
			}
			pending.recordStep(now+time.Millisecond, writeStartedAt, uint64(index+1)*test.paymentsPerStep)
		}
		require.Equal(t, test.isFit, monitor.IsFit(), name)
	}
}

func TestLeaderWithAStandingQueueReportsItsAge(t *testing.T) {
	const age = 40 * time.Millisecond
	store := newForkedStore()
	machine, _ := store.restore(t, store.final.Blocks[4].SealEntry())
	for index := range sequencer.MaxBatchRequestCount {
		require.Zero(t, machine.measureQueueDelay(monotime.Origin+age), "%d queued payments", index)
		machine.sequencer.Add(&sequencer.Request{ArrivedAt: monotime.Origin})
	}
	require.Equal(t, age, machine.measureQueueDelay(monotime.Origin+age))
}
