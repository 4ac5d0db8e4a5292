package faults

import (
	"context"
	"math/big"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/bench"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

const floodDuration = 3 * time.Second

// faultyGateway takes the identity of a devnet's stopped gateway, and follows the producers' stream.
type faultyGateway struct {
	*config.Node
	mesh      *transport.Mesh
	entry     atomic.Pointer[chain.Entry]
	heartbeat atomic.Pointer[wire.Heartbeat]
}

func startFaultyGateway(t *testing.T, cluster *devnettest.Devnet, name string) *faultyGateway {
	cluster.Fault("kill", name)
	node, err := config.Load(cluster.GetNode(name).ConfigFile)
	require.NoError(t, err)
	g := &faultyGateway{Node: node}
	g.mesh = transport.NewMesh(transport.Options{Credentials: node.Credentials, Handler: func(_ wire.Address, message wire.Message) {
		switch message := message.(type) {
		case *wire.Append:
			g.entry.Store(message.Entry)
		case *wire.Heartbeat:
			if message.Signature != (chain.Signature{}) {
				g.heartbeat.Store(message)
			}
		}
	}})
	t.Cleanup(g.mesh.Close)
	for index, endpoint := range node.Producers {
		for _, lane := range []wire.Lane{wire.LaneLog, wire.LaneClient} {
			g.mesh.Dial(wire.Address{Node: wire.Producer(uint8(index)), Lane: lane}, endpoint)
		}
	}
	require.Eventually(t, func() bool {
		g.sendToProducers(wire.LaneClient, &wire.Probe{Subscribe: true})
		return g.entry.Load() != nil && g.heartbeat.Load() != nil
	}, time.Minute, 10*time.Millisecond)
	return g
}

func (g *faultyGateway) sendToProducers(lane wire.Lane, message wire.Message) {
	for index := range uint8(membership.DefaultSize) {
		g.mesh.Send(wire.Address{Node: wire.Producer(index), Lane: lane}, message)
	}
}

// flood keeps the queues of lane full until ctx ends.
func (g *faultyGateway) flood(ctx context.Context, lane wire.Lane, buildMessage func(*faultyGateway) wire.Message) {
	for ticks := time.Tick(5 * time.Millisecond); ctx.Err() == nil; <-ticks {
		g.sendToProducers(wire.LaneClient, &wire.Probe{Subscribe: true})
		message := buildMessage(g)
		for range max(1, (2<<20)/wire.EstimateBytes(message)) {
			g.sendToProducers(lane, message)
		}
	}
}

// signUnfundedPayment returns a payment that passes every check but the leader's.
func (g *faultyGateway) signUnfundedPayment() []byte {
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(g.Genesis.ChainID))
	transaction := &types.LegacyTx{To: &common.Address{1}, Gas: 21_000, GasPrice: new(big.Int).SetUint64(g.Genesis.BaseFee)}
	raw, _ := types.MustSignNewTx(allocation.DeriveDevnetKey(walletCount), signer, transaction).MarshalBinary()
	return raw
}

func repeatSubmission(raw []byte, count int) wire.Message {
	return &wire.Submit{Payments: slices.Repeat([]wire.Submission{{Raw: raw}}, count)}
}

var floods = []struct {
	name         string
	lane         wire.Lane
	buildMessage func(*faultyGateway) wire.Message
}{
	{"relayed probes", wire.LaneClient, func(g *faultyGateway) wire.Message {
		heartbeat := g.heartbeat.Load()
		return &wire.Probe{Subscribe: true, Barrier: true, Relay: true, Heartbeat: heartbeat, Certificates: heartbeat.Certificates}
	}},
	{"fetches", wire.LaneLog, func(g *faultyGateway) wire.Message {
		return &wire.Fetch{Target: g.heartbeat.Load().Final, WithinBlock: true}
	}},
	{"replayed entries", wire.LaneLog, func(g *faultyGateway) wire.Message {
		entry := g.entry.Load()
		return &wire.FetchResult{Entries: slices.Repeat([]*chain.Entry{entry}, wire.MaxMessageBytes/2/len(entry.Encoded))}
	}},
	{"forged acks", wire.LaneLog, func(*faultyGateway) wire.Message { return &wire.AppendAck{} }},
	{"empty payments", wire.LaneClient, func(*faultyGateway) wire.Message { return repeatSubmission(nil, 20_000) }},
	{"oversized lists of payments", wire.LaneClient, func(g *faultyGateway) wire.Message { return repeatSubmission(g.signUnfundedPayment(), 50_000) }},
	{"single payments", wire.LaneClient, func(g *faultyGateway) wire.Message { return repeatSubmission(g.signUnfundedPayment(), 1) }},
	{"long lists of payments", wire.LaneClient, func(g *faultyGateway) wire.Message { return repeatSubmission(g.signUnfundedPayment(), 6000) }},
}

// TestFloodingGatewayBreaksNoPromise saturates several CPUs, so it does not run in parallel with other tests.
func TestFloodingGatewayBreaksNoPromise(t *testing.T) {
	if testing.Short() || isSmallMachine {
		t.Skip("needs CPUs for the flood beside those of the producers")
	}
	network := devnettest.Start(t, devnettest.Options{WalletCount: walletCount, GatewayCount: 4})
	cluster, err := bench.LoadDevnet(network.Directory)
	require.NoError(t, err)
	workload := bench.NewWorkload()
	workload.Rate, workload.Duration, workload.SendTo = 1000, time.Minute, "gateway-0..2"
	runScript(t, cluster, workload, func(session *bench.Session) {
		gateway := startFaultyGateway(t, network, "gateway-3")
		defer gateway.mesh.Close()
		for _, flood := range floods {
			t.Logf("%s from %s", flood.name, session.GetTime())
			ctx, cancel := context.WithTimeout(t.Context(), floodDuration)
			gateway.flood(ctx, flood.lane, flood.buildMessage)
			cancel()
		}
	})
}
