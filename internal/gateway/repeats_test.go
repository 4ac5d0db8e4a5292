package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func TestArrivalLogDatesSlotsAcrossARevertAndStaysBounded(t *testing.T) {
	var log arrivalLog
	record := func(elapsed time.Duration, block uint64, count uint32) {
		head := new(chain.Entry)
		head.Block, head.Count = block, count
		log.recordHead(monotime.Origin+elapsed, head)
	}
	getArrival := func(block uint64, index uint32) time.Duration {
		return log.getArrivalTime(monotime.Origin+time.Hour, chain.Slot{Block: block, Index: index}) - monotime.Origin
	}
	record(0, 5, 1)
	record(time.Second, 5, 2)
	record(time.Second+arrivalResolution/2, 5, 3)
	record(2*time.Second, 6, 1)
	require.Equal(t, []time.Duration{0, 0, time.Second, time.Second, 2 * time.Second, time.Hour},
		[]time.Duration{
			getArrival(1, 9), getArrival(5, 0), getArrival(5, 1), getArrival(5, 2), getArrival(6, 0), getArrival(6, 1),
		})

	log.forgetFrom(chain.Slot{Block: 5, Index: 2})
	record(3*time.Second, 6, 1)
	require.Equal(t, []time.Duration{time.Second, 3 * time.Second}, []time.Duration{getArrival(5, 1), getArrival(5, 2)})

	for second := range 1000 {
		record(time.Duration(4+second)*time.Second, uint64(7+second), 0)
	}
	require.LessOrEqual(t, len(log.marks), int(arrivalRetention/time.Second)+2)
	require.Less(t, getArrival(5, 0), 1004*time.Second-arrivalRetention)
}
