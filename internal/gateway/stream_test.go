package gateway

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestFetchStartsAtEachGapOfASoloBlock(t *testing.T) {
	network, inbox, leader := chainfixture.NewNetwork(1), new(leaderInbox), getClientAddress(wire.Producer(0))
	machine := New(Options{
		Genesis: network.Genesis, ID: wire.Producer(0), Environment: inbox, Logger: slog.New(slog.DiscardHandler),
		Ledger: network.CloneAccounts(), Final: network.Genesis.BuildSeal(), Limits: replica.DefaultLimits,
	})
	branch, leaderTree := network.NewBranch(), entrytree.NewRooted(network.Genesis.BuildSeal())
	branch.OpenSoloEpoch()
	var batches []*chain.Entry
	for range 8 {
		batches = append(batches, branch.AddTransfers(chainfixture.Transfer{Receiver: 1, Value: 1}))
	}
	seal, lost := branch.Seal(), []*chain.Entry{batches[3], batches[6]}
	for _, entry := range branch.Entries[1:] {
		if leaderTree.Insert(entry); !slices.Contains(lost, entry) {
			machine.HandleMessage(monotime.Origin, leader, &wire.Append{Entry: entry})
		}
	}

	var fetched []*chain.Entry
	for now := monotime.Origin; now < monotime.Origin+time.Second; now += time.Millisecond {
		machine.Step(now)
		for _, message := range inbox.messages {
			switch message := message.(type) {
			case *wire.Probe:
				heartbeat := &wire.Heartbeat{Counter: message.Nonce, Solo: true, Sealed: seal.Position()}
				machine.HandleMessage(now, leader, &wire.ProducerReport{Nonce: message.Nonce, Heartbeat: heartbeat})
			case *wire.Fetch:
				// One entry per result stands for the byte limit of a result.
				result := leaderTree.AnswerFetch(message)
				result.Entries = result.Entries[:1]
				fetched = append(fetched, result.Entries...)
				machine.HandleMessage(now, leader, result)
			}
		}
		inbox.messages = nil
	}
	require.Len(t, fetched, len(lost), "the gateway fetched entries that it held")
	require.Same(t, seal, machine.Replica().View().Sealed())
}

// A change of source opens a new gap, so a gateway that changed it for each fetched entry would never catch up.
func TestStreamLeavesABrokerOnlyForEntriesBeyondItsNewest(t *testing.T) {
	for pushedIndex, expectsChange := range []bool{true, true, false} {
		u, _, _ := newTestUpstream()
		s := &stream{localNode: u.localNode, upstream: u, source: wire.Broker(0)}
		branch := chainfixture.NewNetwork(1).NewBranch()
		opened := branch.Entries[1:]
		batches := []*chain.Entry{
			branch.AddTransfers(chainfixture.Transfer{Sender: 1}), branch.AddTransfers(chainfixture.Transfer{Sender: 2}), branch.AddTransfers(chainfixture.Transfer{Sender: 3}),
		}
		s.handleAppend(monotime.Origin, getClientAddress(s.source), batches[pushedIndex])
		s.handleFetchResult(monotime.Origin, getClientAddress(wire.Producer(0)), &wire.FetchResult{Entries: slices.Concat(opened, batches[:2])})
		require.Equal(t, expectsChange, s.preference.producerUntil != 0, "the broker pushed batch %d", pushedIndex)
	}
}

func TestStreamReturnsToItsOwnBroker(t *testing.T) {
	u, _, _ := newTestUpstream()
	s := &stream{localNode: u.localNode, upstream: u}
	selectSourceAt := func(now monotime.Time) wire.NodeID {
		u.viewLeader.isPreconfirming = true
		for index := range u.brokers {
			for run := range time.Duration(brokerClosingRunLength) {
				u.brokers[index].breaker.Observe(now, now-brokerClosingRunLength+run)
			}
		}
		s.selectSource(now)
		return s.source
	}
	own := selectSourceAt(monotime.Origin)
	other := wire.Broker(uint8(own.Index+2) % uint8(len(u.brokers)))
	entries := chainfixture.NewNetwork(1).NewBranch().Entries[1:]
	s.handleFetchResult(monotime.Origin, getClientAddress(other), &wire.FetchResult{Entries: entries})
	require.Equal(t, other, selectSourceAt(monotime.Origin+brokerPenalty-time.Millisecond))
	require.Equal(t, own, selectSourceAt(monotime.Origin+brokerPenalty))
}
