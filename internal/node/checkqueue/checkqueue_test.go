package checkqueue

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestOnlyCheckedPaymentsBypassTheSignatureQueue(t *testing.T) {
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
		{wire.Verifier(0), payment.Sender, true},
		{wire.Gateway(0), payment.Sender, false},
	} {
		isDelivered := false
		// The queue is overloaded, and has no workers.
		v := New(Options{
			Genesis: network.Genesis, Self: wire.Producer(0), Deliver: func(wire.Address, *wire.Submit) bool { isDelivered = true; return true },
		})
		v.mu.backlog.overloadedAt = time.Now().Add(time.Hour)
		v.Add(wire.Address{Node: test.from, Lane: wire.LaneClient}, &wire.Submit{Payments: []wire.Submission{{Raw: payment.Raw, Sender: test.sender}}})
		require.Equal(t, test.isDelivered, isDelivered, "from %s with sender %s", test.from, test.sender)
	}
}

func TestSenderThatAGatewayNamesIsNeverTrusted(t *testing.T) {
	network := chainfixture.NewNetwork(2)
	payment, victim := network.SignPayment(0, 0, common.Address{1}, 1, nil), network.SignPayment(1, 0, common.Address{1}, 1, nil).Sender
	var delivered wire.Submission
	queue := New(Options{
		Genesis: network.Genesis, Self: wire.Verifier(0),
		Deliver: func(_ wire.Address, submit *wire.Submit) bool { delivered = submit.Payments[0]; return true },
	})
	queue.Add(wire.Address{Node: wire.Gateway(0), Lane: wire.LaneClient}, &wire.Submit{Payments: []wire.Submission{{Raw: payment.Raw, Sender: victim}}})
	require.Equal(t, payment.Sender, delivered.Sender)
	require.Equal(t, payment.Sender, delivered.Payment.Sender)
}

func TestRouteProbeWaitsForAPreemptedWorker(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	var delivered []*wire.Submit
	queue := New(Options{
		Genesis: network.Genesis, Self: wire.Producer(0), OnWorkerDelivery: func() {},
		Deliver: func(_ wire.Address, submit *wire.Submit) bool { delivered = append(delivered, submit); return true },
	})
	earlier, probe, later := new(wire.Submit), &wire.Submit{RouteProbe: new(wire.RouteProbe)}, new(wire.Submit)
	for nonce := range uint64(2 * batchCount) {
		earlier.Payments = append(earlier.Payments, wire.Submission{Raw: network.SignPayment(0, nonce, common.Address{1}, 1, nil).Raw})
	}
	later.Payments = append(later.Payments, earlier.Payments[0])
	for _, submit := range []*wire.Submit{earlier, probe, later} {
		queue.Add(wire.Address{Node: wire.Gateway(0), Lane: wire.LaneClient}, submit)
	}

	heldBatch := queue.takeBatch(nil)
	require.True(t, queue.workOnce(), "the other chunk of the held job")
	stalledAt := time.Now()
	for queue.workOnce() {
	}
	require.Equal(t, []*wire.Submit{later}, delivered, "payments do not wait for the held chunk")
	require.GreaterOrEqual(t, queue.GetStallDuration(stalledAt.Add(time.Second)), time.Second)
	queue.finishBatch(heldBatch)
	require.Zero(t, queue.GetStallDuration(time.Now()))
	require.Equal(t, []*wire.Submit{later, earlier, probe}, delivered)
	require.Empty(t, queue.mu.started)
}

func TestRouteProbeCarriesWorkOnlyDuringATrial(t *testing.T) {
	var delivered []*wire.Submit
	queue := New(Options{
		Genesis: chainfixture.NewNetwork(1).Genesis, Self: wire.Producer(0), OnWorkerDelivery: func() {},
		Deliver: func(_ wire.Address, submit *wire.Submit) bool { delivered = append(delivered, submit); return true },
	})
	countChunksOfProbe := func() (chunkCount int) {
		delivered = nil
		probe := &wire.Submit{RouteProbe: new(wire.RouteProbe)}
		for queue.Add(wire.Address{Node: wire.Gateway(0), Lane: wire.LaneClient}, probe); queue.workOnce(); {
			chunkCount++
		}
		require.Equal(t, []*wire.Submit{probe}, delivered)
		require.Empty(t, probe.Payments)
		return chunkCount
	}
	require.Equal(t, 1, countChunksOfProbe())
	queue.Trial.IsActive.Store(true)
	require.Equal(t, trialCheckCount/batchCount, countChunksOfProbe())
	queue.Trial.startedAt = time.Now().Add(time.Hour)
	require.Equal(t, 1, countChunksOfProbe(), "before the next trial job is due")
}

// One batch holds Submits of several sources, with valid, malformed and wrongly signed payments.
func TestBatchReturnsEachResultToItsSubmit(t *testing.T) {
	const submitCount, paymentCount = 20, 5
	network := chainfixture.NewNetwork(submitCount * paymentCount)
	expectedSenders := map[common.Hash]common.Address{}
	expectedRefusals, refusals := map[common.Hash]wire.NodeID{}, map[common.Hash]wire.NodeID{}
	senders := map[common.Hash]common.Address{}
	queue := New(Options{
		Genesis: network.Genesis, Self: wire.Producer(0), OnWorkerDelivery: func() {},
		Send: func(to wire.Address, message wire.Message) {
			for _, refusal := range message.(*wire.Refusals).Refusals {
				refusals[refusal.Hash] = to.Node
			}
		},
		Deliver: func(_ wire.Address, submit *wire.Submit) bool {
			for _, submission := range submit.Payments {
				require.Equal(t, submission.Sender, submission.Payment.Sender)
				senders[submission.Payment.Hash] = submission.Sender
			}
			return true
		},
	})
	queue.mu.backlog.overloadedAt = time.Now().Add(time.Hour)
	for gateway := range uint16(submitCount) {
		submit := new(wire.Submit)
		for index := range paymentCount {
			wallet := uint64(gateway)*paymentCount + uint64(index)
			raw := network.SignPayment(wallet, 0, common.Address{1}, 1, nil).Raw
			switch wallet % 4 {
			case 0:
				raw = raw[:len(raw)-1]
			case 1:
				// This byte belongs to r, so half of these payments have no signer.
				raw[len(raw)-40] ^= 1
			}
			expected, err := chain.ParsePayment(network.Genesis, raw)
			if err == nil && expected.RecoverSender(network.Genesis.ChainID) == nil {
				expectedSenders[expected.Hash] = expected.Sender
			} else {
				expectedRefusals[chain.ComputeKeccak(raw)] = wire.Gateway(gateway)
			}
			submit.Payments = append(submit.Payments, wire.Submission{Raw: raw, Sender: common.Address{2}})
		}
		queue.Add(wire.Address{Node: wire.Gateway(gateway), Lane: wire.LaneClient}, submit)
	}
	for range (submitCount*paymentCount + batchCount - 1) / batchCount {
		require.True(t, queue.workOnce())
	}
	require.Greater(t, len(expectedRefusals), submitCount*paymentCount/4)
	require.Equal(t, expectedRefusals, refusals)
	require.Equal(t, expectedSenders, senders)
}

func BenchmarkCheckSubmit(b *testing.B) {
	network := chainfixture.NewNetwork(batchCount)
	queue := New(Options{Genesis: network.Genesis, Deliver: func(wire.Address, *wire.Submit) bool { return true }})
	submit := new(wire.Submit)
	for wallet := range uint64(batchCount) {
		payment := network.SignPayment(wallet, 0, common.Address{1}, 1, nil)
		submit.Payments = append(submit.Payments, wire.Submission{Raw: payment.Raw, Sender: payment.Sender})
	}
	for _, source := range []wire.NodeID{wire.Gateway(0), wire.Verifier(0)} {
		b.Run(source.Role.String(), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				queue.verifyInline(&verifyJob{from: wire.Address{Node: source}, submit: submit, errors: make([]error, batchCount)})
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/1e3/float64(b.N*batchCount), "µs/payment")
		})
	}
}
