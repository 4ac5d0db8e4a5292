package simulator

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/producer"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// TestCertificateThatOnlyAGatewayGotOutlivesTheLeader loses the leader's last broadcasts, and all its heartbeats to producers.
func TestCertificateThatOnlyAGatewayGotOutlivesTheLeader(t *testing.T) {
	t.Parallel()
	for _, stoppedCount := range []int{1, 2} {
		t.Run(fmt.Sprintf("%d producers stopped", stoppedCount), func(t *testing.T) {
			s := newScenario(t, 1, nil)
			leader, survivor := s.findLeader(), s.findFollower()
			s.clients.avoided = s.producers
			s.addLinkFault("broadcasts lost", linkFault{from: leader.toSet(), to: s.gateways, lossPercent: 100, matches: func(message wire.Message) bool {
				heartbeat, isHeartbeat := message.(*wire.Heartbeat)
				return isHeartbeat && heartbeat.Signature != (chain.Signature{})
			}})
			s.addLinkFault("heartbeats lost", linkFault{from: leader.toSet(), to: s.producers, lossPercent: 100, matches: func(message wire.Message) bool {
				_, isHeartbeat := message.(*wire.Heartbeat)
				_, isReport := message.(*wire.ProducerReport)
				return isHeartbeat || isReport
			}})
			s.advance(60 * millisecond)
			s.clients.isStopped = true
			stopped := leader.toSet()
			if stoppedCount == 2 {
				stopped = s.producers &^ survivor.toSet()
			}
			s.applyToEach(stopped, (*node).stop)
			block := s.history.getFinalHeight() + 1
			getCertifiedCount := func(nodes nodeSet) (count uint32) {
				for n := range s.iterate(nodes) {
					count = max(count, n.follower.machine.Replica().GetCertificates(block).GetAttachedCount())
				}
				return count
			}
			expected := getCertifiedCount(s.gateways)
			if getCertifiedCount(survivor.toSet()) >= expected {
				t.Fatalf("the survivor has the certificate of %d payments already", expected)
			}
			// A new leader gets no acks, so it cannot certify the block again.
			s.cut(s.gateways, s.brokers, false)
			s.waitUntil("the survivor holds the certificate", time.Second, func() bool { return getCertifiedCount(survivor.toSet()) >= expected })
		})
	}
}

// A power loss of all nodes keeps only what is on a disk, so that must prove each preconfirmation at the moment of its answer.
func TestCertificateIsDurableBeforeItsPreconfirmation(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.paymentPeriod = 10 * millisecond })
	isProven := func(given promise) bool {
		for n := range s.iterate(s.producers) {
			listed, err := (&producer.Stored{Entries: n.disk.entries, State: n.disk.state}).ListCertificates(n.disk.archivedHeight)
			require.NoError(t, err)
			for _, certificates := range listed {
				for _, detached := range certificates.Detached {
					require.True(t, detached.IsConsistent())
				}
				if certificates.Block == given.slot.Block && !certificates.Select(given.slot.Index, given.payment.Hash).IsEmpty() {
					return true
				}
			}
		}
		return false
	}
	checked, lastBlock := map[promise]bool{}, s.history.getFinalHeight()+2*s.turnLength
	for s.history.getFinalHeight() < lastBlock {
		s.runFor(100 * time.Microsecond)
		for n := range s.iterate(s.gateways | s.producers) {
			for _, given := range n.follower.proofs.owed {
				if !checked[given] && !isProven(given) {
					t.Fatalf("%s preconfirmed payment %s at %v before a disk held its certificate", n, given.payment, given.slot)
				}
				checked[given] = true
			}
		}
	}
	require.Greater(t, len(checked), 100)
	s.end()
}

// A leader that crashes may return with a snapshot or downloaded blocks, in which a void has cut its last block.
func TestStoredCertificateKeepsItsPaymentHashesBehindTheFinalHeight(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.paymentPeriod = 10 * millisecond })
	var stored producer.Stored
	var expected chain.BlockCertificates
	for lastBlock := s.history.getFinalHeight() + 2*s.turnLength; len(expected.Detached) == 0; s.advance(10 * millisecond) {
		require.Less(t, s.history.getFinalHeight(), lastBlock, "no producer has stored a certificate of its open block")
		for n := range s.iterate(s.producers) {
			candidate := producer.Stored{Entries: slices.Clone(n.disk.entries), State: n.disk.state}
			listed, err := candidate.ListCertificates(0)
			require.NoError(t, err)
			if len(listed) > 0 {
				stored, expected = candidate, listed[len(listed)-1]
			}
		}
	}

	afterSnapshot, err := stored.ListCertificates(expected.Block + 100)
	require.NoError(t, err)
	require.Contains(t, afterSnapshot, expected)
	require.Contains(t, afterSnapshot, chain.BlockCertificates{Block: expected.Block, Attached: expected.Detached[0].Certificate})
	s.end()
}

// Both peers may stop at the moment at which a block becomes final, so a producer must hold the signature of one by then.
func TestProducerHoldsAPeerSignatureOfEachBlockThatBecomesFinal(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, allowVoids)
	requireVotes := func(producers nodeSet, blockCount uint64) {
		t.Helper()
		checkedHeights := map[*node]uint64{}
		for n := range s.iterate(producers) {
			checkedHeights[n] = s.history.getFinalHeight()
		}
		for lastBlock := s.history.getFinalHeight() + blockCount; s.history.getFinalHeight() <= lastBlock; s.runFor(100 * time.Microsecond) {
			for n := range s.iterate(producers) {
				for ; checkedHeights[n] < n.follower.getFinalHeight(); checkedHeights[n]++ {
					if seal := s.history.blocks[checkedHeights[n]+1].SealEntry(); !n.sealer.votedBlocks[chain.SummarizeBlock(seal)] {
						t.Fatalf("%s shows block %d as final without a peer's signature", n, seal.Block)
					}
				}
			}
			s.requireNoViolation()
		}
	}
	requireVotes(s.producers, 2*s.turnLength)

	// The blocks of a solo chain become final together.
	leader, second, third := s.listByRole()
	startSecond, startThird := second.stop(), third.stop()
	s.advance(5 * time.Second)
	startSecond()
	requireVotes(leader.toSet()|second.toSet(), 7)
	startThird()
	s.end()
}

// The entry store has preallocated space, so a chain goes on preconfirming for a while after its disks have filled up.
func TestCertificatesOutlastAStalledArchive(t *testing.T) {
	t.Parallel()
	const stalledBlockCount = 25
	s := newScenario(t, 1, slowPayments)
	heal := s.applyToEach(s.producers, func(n *node) func() { return n.stallArchive(math.MaxUint32) })
	firstBlock := s.history.getFinalHeight() + 2
	certified := map[uint64]bool{}
	listStoredBlocks := func(blocks map[uint64]bool) map[uint64]bool {
		for n := range s.iterate(s.producers) {
			state, err := (&producer.Stored{State: n.disk.state}).Summarize()
			require.NoError(t, err)
			for _, certificate := range state.Certificates {
				if block := certificate.Prefix.Position.Block; block >= firstBlock {
					blocks[block] = true
				}
			}
		}
		return blocks
	}
	for s.history.getFinalHeight() < firstBlock+stalledBlockCount {
		s.runFor(100 * millisecond)
		listStoredBlocks(certified)
	}
	require.Greater(t, len(certified), 20)
	require.Equal(t, certified, listStoredBlocks(map[uint64]bool{}))
	heal()
	s.end()
}
