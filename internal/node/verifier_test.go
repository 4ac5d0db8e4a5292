package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

func TestOnlyAProducersCheckedPaymentsBypassTheSignatureQueue(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	payment := network.SignPayment(0, 0, common.Address{1}, 1, nil)
	for _, test := range []struct {
		from        wire.NodeID
		sender      common.Address
		isDelivered bool
	}{
		{wire.Producer(0), payment.Sender, true},
		{wire.Producer(1), payment.Sender, true},
		{wire.Producer(1), common.Address{}, false},
		{wire.Gateway(0), payment.Sender, false},
	} {
		output := newMailbox[envelope](newEventLoop(newClock(), slog.New(slog.DiscardHandler)), paymentMailboxBytes)
		// The verifier is overloaded, and has no workers.
		v := newVerifier(network.Genesis, wire.Producer(0), func(wire.Address, wire.Message) {}, output)
		v.mu.backlog.overloadedAt = time.Now().Add(time.Hour)
		v.add(wire.Address{Node: test.from, Lane: wire.LaneClient}, &wire.Submit{Payments: []wire.Submission{{Raw: payment.Raw, Sender: test.sender}}})
		require.Equal(t, test.isDelivered, len(output.take()) == 1, "from %s with sender %s", test.from, test.sender)
	}
}
