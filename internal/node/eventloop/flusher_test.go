package eventloop

import (
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

func TestFlusherFollowsLoopUtilization(t *testing.T) {
	var flusher OutboxFlusher
	now := monotime.Origin
	for _, phase := range []struct {
		stepDuration time.Duration
		isBusy       bool
	}{{100 * time.Microsecond, false}, {600 * time.Microsecond, true}, {200 * time.Microsecond, false}} {
		for end := now + 3*utilizationWindow; now < end; now += time.Millisecond {
			flusher.observeStep(now, now+phase.stepDuration)
		}
		if flusher.isBusy != phase.isBusy {
			t.Errorf("with a step of %v per millisecond, isBusy is %t, expected %t", phase.stepDuration, flusher.isBusy, phase.isBusy)
		}
	}
}
