package sequencer

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func newParkedRequest(origin wire.NodeID, sender byte, nonce uint64, raw []byte) *Request {
	return &Request{Origin: origin, Submission: wire.Submission{Raw: raw, Sender: common.Address{sender}, Payment: &chain.Payment{Nonce: nonce}}}
}

func TestParkedPaymentsOfOneOriginAndSizeLeaveRoomForOthers(t *testing.T) {
	small, large := make([]byte, 110), make([]byte, wire.LargePaymentBytes)
	for _, sizes := range [][2][]byte{{small, large}, {large, small}} {
		flooded, other := sizes[0], sizes[1]
		table, originBytes := parking{bySender: map[common.Address]parkedSender{}}, 0
		for nonce := range uint64(1000) {
			for sender := range byte(60) {
				if table.add(newParkedRequest(wire.Gateway(0), sender, nonce, flooded)) == nil {
					originBytes += len(flooded) + wire.TrackedExtraBytes
				}
			}
		}
		require.LessOrEqual(t, originBytes, wire.MaxParkedBytesPerOrigin)
		require.Nil(t, table.add(newParkedRequest(wire.Gateway(0), 100, 1, flooded)), "another wallet")
		require.Nil(t, table.add(newParkedRequest(wire.Gateway(1), 0, 1000, flooded)), "another origin")
		require.Nil(t, table.add(newParkedRequest(wire.Gateway(0), 0, 1001, other)), "another size")
	}
}

func TestCopiesOfAParkedPaymentShareOneRequestAndOneRefusal(t *testing.T) {
	l := newLeader()
	for range 3 {
		l.submitTransfer(0, 1, 0)
		l.requireBatch(t)
	}
	require.Len(t, l.parking.bySender, 1)
	for _, parked := range l.parking.bySender {
		require.Len(t, parked.requests, 1)
	}
	l.now += wire.MaxWait
	l.requireBatch(t)
	refused := l.TakeRefused(l.now)
	require.Len(t, refused, 1)
	require.EqualValues(t, 2, refused[0].Refusal.MergedCount)
}
