package node

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestProducerThatOnlyGatewaysConfirmTakesNoForgedPayment(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	s := &sealer{process: newStartingProcess(t, t.Context(), func() {})}
	s.ID, s.clock = wire.Producer(2), newClock()
	require.NoError(t, s.initializeKeys())
	s.authenticator = linkauth.New(s.ID.Role, s.keys.Links)
	s.loop = newEventLoop(s.clock, s.logger)
	s.log = newMailbox[envelope](s.loop, messageMailboxBytes)
	// The probes are dated in the future, so the confirmation outlasts any delay of the test.
	start := s.clock.now() + time.Hour
	for step := range 2 {
		for gateway := range uint16(2) {
			probedAt := start + time.Duration(step)*100*time.Millisecond
			s.keys.Admit(probedAt, wire.Address{Node: wire.Gateway(gateway), Lane: wire.LaneClient}, &wire.Probe{}, s.authenticator.Admit)
		}
	}
	isTaken := func(statedWallet uint64) bool {
		payment := network.SignPayment(1, 0, common.Address{1}, 1, nil)
		payment.Sender = allocation.DeriveDevnetAddress(statedWallet)
		batch := chain.NewBatch(chain.EntryHeader{Kind: chain.KindBatch, Block: 1}, []*chain.Payment{payment}, new(chain.Accumulator), network.Producers[0])
		s.receive(wire.Address{Node: wire.Gateway(0), Lane: wire.LaneLog}, &wire.FetchResult{Entries: []*chain.Entry{batch}})
		return len(s.log.take()) > 0
	}
	require.True(t, isTaken(1), "the signer's payment")
	require.Len(t, s.loop.events.take(), 1, "the check reports its progress")
	require.False(t, isTaken(5), "a payment from another account")
}
