package logclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/flow"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

var padding = make([]byte, 90_000)

// appendPaddedBatch appends a large entry without the cost of signing its payments.
func (l *testLog) appendPaddedBatch() *chain.Entry {
	entry := l.branch.AddTransfers(chainfixture.Transfer{Receiver: 1, Value: 1})
	entry.Encoded = padding
	return l.appendEntry(entry)
}

func (l *testLog) takeAppendedBytes() (byteCount int) {
	for _, sent := range l.sent {
		if message, isAppend := sent.message.(*wire.Append); isAppend {
			byteCount += len(message.Entry.Encoded)
		}
	}
	l.sent = nil
	return byteCount
}

func TestLateAcksAddOnlyAFixedShareOfCopies(t *testing.T) {
	const period, entryCount = 20 * time.Millisecond, 100
	for _, delay := range []time.Duration{20 * time.Millisecond, 120 * time.Millisecond, 240 * time.Millisecond} {
		l := newTestLog()
		for gateway := range l.roundTrips {
			l.roundTrips[gateway] = delay
		}
		var entries []*chain.Entry
		newBytes := 0
		for index := range entryCount {
			entries = append(entries, l.appendPaddedBatch())
			newBytes += len(entries[index].Encoded)
			if ackedIndex := index - int(delay/period); ackedIndex >= 0 {
				l.view.Tip = entries[ackedIndex].Position()
				l.acknowledge(0, entries[ackedIndex], 0, 1, 2)
			}
			l.advance(period)
		}
		// The hedges and the resends have a budget each, which one entry may overdraw.
		floorBytes := flow.FloorBytesPerSecond * (entryCount*period + flow.SavingDuration).Seconds()
		maxBytes := float64(newBytes) + 2*(flow.CopyShare*float64(newBytes)+floorBytes+float64(len(padding)))
		require.Less(t, float64(l.takeAppendedBytes()), maxBytes, "delay %s, %d new bytes", delay, newBytes)
	}
}

// The budget pays for 400 ms of the stream, and a block has up to 1 s.
func TestEntriesThatAreProvenLostNeedNoBudget(t *testing.T) {
	l := newTestLog()
	for range 40 {
		l.appendPaddedBatch()
	}
	l.advance(stallTimeout)
	l.sent = nil
	for deadline := l.now + stallTimeout; l.getQuorumSequence(l.branch.Head()) < l.branch.Head().Sequence; {
		require.Less(t, l.now, deadline, "the resend is incomplete")
		l.advance(time.Millisecond)
		for _, sent := range l.sent {
			l.acknowledge(sent.gateway.Index, sent.message.(*wire.Append).Entry, 0, 1, 2)
		}
		l.sent = nil
	}
}

func TestSearchReadsFewGatewaysOften(t *testing.T) {
	const gatewayCount = 12
	l := newTestLog()
	for index := range uint16(gatewayCount) {
		l.roundTrips[wire.Gateway(index)] = 300*time.Millisecond + time.Duration(index)*time.Millisecond
	}
	l.advance(2 * time.Second)
	countReads := func() (count int) {
		for _, g := range l.gateways {
			count += g.readCount
		}
		return count
	}
	previousCount := countReads()
	l.advance(3 * time.Second)
	// Without the bound it is 30 a second more.
	require.Less(t, countReads()-previousCount, 3*60)
}
