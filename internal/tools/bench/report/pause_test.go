package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

func TestOnlyAPreconfirmationEndsAPause(t *testing.T) {
	history := &checker.History{Duration: 6 * time.Second, Payments: []checker.Payment{
		{Outcome: checker.OutcomePreconfirmed, Latency: checker.ToMicroseconds(5 * time.Second)},
		{Outcome: checker.OutcomePreconfirmed, ScheduledAt: time.Second},
		{Outcome: checker.OutcomeFinal, ScheduledAt: 3 * time.Second},
	}}
	require.Equal(t, ToMilliseconds(4*time.Second), MeasureLongestPause(history))
	history.Duration = 10 * time.Second
	require.Equal(t, ToMilliseconds(5*time.Second), MeasureLongestPause(history))
}
