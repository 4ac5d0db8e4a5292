package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

func TestCopiesStayWithinTheirShare(t *testing.T) {
	const duration, period = time.Minute, time.Millisecond
	for _, entryBytes := range []int{100, 10_000, 1 << 20} {
		var budget Budget
		newBytes, copiedBytes := 0, 0
		for now := monotime.Origin; now < monotime.Origin+duration; now += period {
			budget.Deposit(now, entryBytes)
			newBytes += entryBytes
			for budget.IsAvailable(now) {
				budget.Withdraw(now, entryBytes)
				copiedBytes += entryBytes
			}
		}
		allowedBytes := CopyShare*float64(newBytes) + FloorBytesPerSecond*(duration+SavingDuration).Seconds()
		require.LessOrEqual(t, float64(copiedBytes), allowedBytes+float64(entryBytes), "entries of %d bytes", entryBytes)
		require.Greater(t, float64(copiedBytes), 0.95*allowedBytes, "entries of %d bytes", entryBytes)
	}
}

func TestBudgetSavesForSavingDurationAtMost(t *testing.T) {
	const bytesPerSecond = 10 << 20
	var budget Budget
	now := monotime.Origin
	for ; now < monotime.Origin+time.Minute; now += time.Millisecond {
		budget.Deposit(now, bytesPerSecond/1000)
	}
	require.InEpsilon(t, (CopyShare*bytesPerSecond+FloorBytesPerSecond)*SavingDuration.Seconds(), budget.balance, 0.01)
}

func TestTransferSizeConvergesOnTheQueueingDelay(t *testing.T) {
	for _, bytesPerSecond := range []int{4 << 20, 12 << 20, 120 << 20} {
		const roundTrip = time.Millisecond
		var size TransferSize
		var duration time.Duration
		for range 10 {
			duration = time.Duration(size.Get()) * time.Second / time.Duration(bytesPerSecond)
			size.RecordPart(size.Get(), roundTrip+duration, roundTrip)
		}
		require.InDelta(t, MaxQueueingDelay*3/4, duration, float64(MaxQueueingDelay/4), "%d bytes/s", bytesPerSecond)
	}
}

func TestRecentMinimumForgetsAfterTwoPeriods(t *testing.T) {
	var minimum RecentMinimum[int]
	for index, expected := range []int{0, 0, 0, 0, 2, 2, 4} {
		minimum.Record(monotime.Origin+time.Duration(index)*600*time.Millisecond, time.Second, index)
		require.Equal(t, expected, minimum.Get(), "sample %d", index)
	}
}

func TestQueueOfOtherTrafficWidensAWindowByABoundedTime(t *testing.T) {
	var window Window
	now := monotime.Origin
	for number, roundTrip := range []time.Duration{time.Millisecond, 600 * time.Millisecond, 600 * time.Millisecond} {
		window.RecordSent(now, uint64(number), 1000)
		now += roundTrip
		window.RecordDelivered(now, uint64(number))
	}
	window.RecordReceived(now, 1<<20)
	expected := GetWindowBytes(window.rate.GetBytesPerSecond(now), time.Millisecond+maxWindowRoundTripExcess)
	require.Equal(t, 600*time.Millisecond, window.GetRoundTrip())
	require.Equal(t, expected, window.GetSize(now))
}

// runWindow keeps a window full on a link with that rate, and returns its last queue and the delivered bytes.
func runWindow(bytesPerSecond int, duration time.Duration) (queueingDelay time.Duration, deliveredBytes int) {
	const messageBytes = 10_000
	var window Window
	var sentCount, deliveredCount uint64
	capacityBytes := 0
	for now := monotime.Origin; now < monotime.Origin+duration; now += time.Millisecond {
		capacityBytes = min(capacityBytes+bytesPerSecond/1000, int(sentCount-deliveredCount)*messageBytes)
		deliveredCount += uint64(capacityBytes / messageBytes)
		capacityBytes %= messageBytes
		window.RecordDelivered(now, deliveredCount)
		for window.GetRoom(now) > 0 {
			sentCount++
			window.RecordSent(now, sentCount, messageBytes)
		}
	}
	queueingDelay = time.Duration(window.byteCount) * time.Second / time.Duration(bytesPerSecond)
	return queueingDelay, int(deliveredCount) * messageBytes
}

func TestWindowFillsALinkWithAShortQueue(t *testing.T) {
	const duration = 10 * time.Second
	for _, bytesPerSecond := range []int{4 << 20, 40 << 20, 400 << 20} {
		queueingDelay, deliveredBytes := runWindow(bytesPerSecond, duration)
		require.Less(t, queueingDelay, 2*MaxQueueingDelay, "%d bytes/s", bytesPerSecond)
		require.InEpsilon(t, float64(bytesPerSecond)*duration.Seconds(), deliveredBytes, 0.02)
	}
}

func TestBytesThatHaveLeftTheSenderTakeLessOfAWindow(t *testing.T) {
	var window Window
	window.RecordSent(monotime.Origin, 1, 2*MinTransferBytes)
	window.ObserveSendQueue(monotime.Origin, func() int { return 2 * MinTransferBytes })
	require.Negative(t, window.GetRoom(monotime.Origin))
	window.ObserveSendQueue(monotime.Origin, func() int { return 0 })
	require.Positive(t, window.GetRoom(monotime.Origin))

	window.RecordSent(monotime.Origin, 2, maxDepartedFactor*MinTransferBytes)
	window.ObserveSendQueue(monotime.Origin, func() int { return 0 })
	require.Negative(t, window.GetRoom(monotime.Origin))
}
