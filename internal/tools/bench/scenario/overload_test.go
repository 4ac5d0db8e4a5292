package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/bench/report"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

func TestOverloadLastsUntilTheBacklogIsSent(t *testing.T) {
	const interval = 100 * time.Millisecond
	payments := make([]checker.Payment, 100)
	for index := range payments {
		payments[index] = checker.Payment{
			ScheduledAt: time.Duration(index+1) * interval, Outcome: checker.OutcomePreconfirmed, Latency: checker.ToMicroseconds(time.Millisecond),
		}
	}
	require.Zero(t, measureOverloadGoodput(payments))
	require.Equal(t, report.Miss, measureOverloadRecovery(payments))

	// Every second payment from 2.1 s to 4 s is refused, and sent again at 4.1 s.
	for index := 20; index < 40; index += 2 {
		payment := &payments[index]
		payment.Flags, payment.LastSendDelay = checker.FlagFailed, checker.ToMicroseconds(41*interval-payment.ScheduledAt)
		payment.Latency += payment.LastSendDelay
	}
	require.InDelta(t, 0.5, measureOverloadGoodput(payments), 0.001)
	require.Zero(t, measureOverloadRecovery(payments))

	payments[55].Latency = checker.ToMicroseconds(time.Second)
	require.Equal(t, report.ToMilliseconds(2*time.Second), measureOverloadRecovery(payments))
	require.Equal(t, report.Miss, measureOverloadRecovery(payments[:58]))
}
