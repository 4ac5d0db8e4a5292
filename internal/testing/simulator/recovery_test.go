package simulator

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/tools/recovery/planner"
)

// recoverySeedCount is the number of seeds of each scripted recovery. Their real signatures take 1 to 3 s a run.
const recoverySeedCount = 2

func TestRecoveryFromTwoLostProducersUnderRandomFaults(t *testing.T) {
	if isRaceEnabled {
		t.Skip("a run has one goroutine, so the race detector only slows it")
	}
	t.Parallel()
	const seedCount = 48
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	summary := RunSeeds(ctx, FirstRecoverySeed, seedCount, min(runtime.GOMAXPROCS(0), 4), func(result Result) {
		t.Errorf("seed %d: %v", result.Seed, result.Violation)
		cancel()
	})
	t.Log(summary)
	require.Greater(t, summary.Recoveries, seedCount/2, "most runs must continue after the plan")
}

// runRecoveryScenarios runs test in parallel subtests, on clusters whose brokers retain every block of a scenario.
func runRecoveryScenarios(t *testing.T, name string, test func(scenario)) {
	for seed := range uint64(recoverySeedCount) {
		t.Run(fmt.Sprintf("%s, seed %d", name, seed), func(t *testing.T) {
			t.Parallel()
			test(newScenario(t, seed, func(parameters *settings) {
				parameters.hasRealSignatures = true
				parameters.allowsVoids = true
				parameters.paymentPeriod = 250 * millisecond
				parameters.gatewayCount = 3
				parameters.walletCount = 24
			}))
		})
	}
}

func (s scenario) startNodes(nodes nodeSet) {
	for n := range s.iterate(nodes) {
		n.start()
	}
}

func (s scenario) stopAllNodes() { s.applyToEach(s.producers|s.brokers|s.gateways, (*node).stop) }

// applyLosslessPlan requires a plan that needs neither trust in a gateway nor the acceptance of a loss, and that keeps
// every final block and certified batch. It applies that plan, and leaves the producers and the brokers stopped.
func (s scenario) applyLosslessPlan(d *disaster, r *recovery) *planner.Plan {
	s.t.Helper()
	r.fence()
	plan, err := planner.Build(&r.input)
	if err != nil {
		s.fail(CheckRecovery, "the planner refuses: %v", err)
	}
	s.requireNoViolation()
	isLossless := s.checkPlan(plan, d.evidence)
	s.requireNoViolation()
	require.True(s.t, isLossless, "the plan lacks a final block or a certified batch:\n%s", &plan.Report)
	r.apply(plan)
	return plan
}

// recoverWithoutLoss runs the whole procedure, and then the checks of the end of a run.
func (s scenario) recoverWithoutLoss(d *disaster) *planner.Plan {
	s.t.Helper()
	plan := s.applyLosslessPlan(d, s.collectEvidence(d.lost))
	s.startNodes(s.producers | s.brokers | s.gateways)
	s.end()
	return plan
}

// Only the gateways hold the final blocks that the survivor lacks. It believes no heartbeat of a revoked producer, and
// seals a fork. The cases are those of loss-36 and loss-44.
func TestRecoveryKeepsTheBlocksThatOnlyGatewaysHold(t *testing.T) {
	t.Parallel()
	for _, variant := range []struct {
		revokedCount      int
		startsNewBrokers  bool
		startsNewProducer bool
	}{{0, true, false}, {1, true, false}, {2, true, false}, {2, false, true}} {
		runRecoveryScenarios(t, fmt.Sprintf("%+v", variant), func(s scenario) {
			survivor := s.findFollower()
			survivor.crash()
			s.advance(3 * time.Second)
			s.stopClientsUntilIdle()
			s.revokeTLSKeys([]nodeSet{0, s.findLeader().toSet(), s.producers &^ survivor.toSet()}[variant.revokedCount])
			d := s.loseProducers(survivor, s.brokers)
			if variant.startsNewBrokers {
				s.startNodes(s.brokers)
			}
			s.advance(7 * time.Second)
			survivor.start()
			s.advance(5 * time.Second)
			if variant.startsNewProducer {
				s.startNodes(s.producers)
				s.advance(3 * time.Second)
			}
			plan := s.recoverWithoutLoss(d)
			require.False(s.t, plan.KeepsPreconfirmations, "no broker's disk is left to guarantee that")
		})
	}
}

// stopClientsUntilIdle lets every certificate reach the gateways, and resumes the load afterwards.
func (s scenario) stopClientsUntilIdle() {
	s.clients.isStopped = true
	s.advance(50 * millisecond)
	s.clients.isStopped = false
}

// Every node loses power just after a block has become final without the survivor, so no broker has stored that it is.
// The cases are those of loss-37.
func TestRecoveryKeepsTheBlocksOnTheDisksOfBrokers(t *testing.T) {
	t.Parallel()
	for _, variant := range []struct {
		missedBlockCount                      uint64
		intactBrokerCount, startedBrokerCount int
		isSurvivorFirst                       bool
	}{{4, 2, 5, false}, {4, 2, 2, false}, {1, 2, 2, false}, {4, 2, 1, true}, {4, 5, 5, true}, {1, 2, 2, true}} {
		runRecoveryScenarios(t, fmt.Sprintf("%+v", variant), func(s scenario) {
			survivor := s.findFollower()
			survivor.crash()
			s.waitForFinalHeight(s.history.getFinalHeight() + variant.missedBlockCount)
			s.advance(10 * millisecond)
			s.stopAllNodes()
			intact := s.drawSubset(s.brokers, variant.intactBrokerCount)
			d := s.loseProducers(survivor, s.brokers&^intact)
			if variant.isSurvivorFirst {
				survivor.start()
				s.advance(5 * time.Second)
			}
			started := s.drawSubset(intact, variant.startedBrokerCount)
			started |= s.drawSubset(s.brokers&^intact, variant.startedBrokerCount-started.count())
			s.startNodes(s.gateways | started)
			s.advance(2 * time.Second)
			survivor.start()
			s.advance(4 * time.Second)
			require.Equal(s.t, variant.intactBrokerCount == brokerCount, s.recoverWithoutLoss(d).KeepsPreconfirmations)
		})
	}
}

// replaceKeysWithout stops survivor, and runs until the new keys of replaced have signed final blocks.
func (s scenario) replaceKeysWithout(survivor *node, replaced nodeSet) {
	survivor.crash()
	height := s.history.sealedHeight + chain.MinNoticeBlockCount + uint64(replaced.count()) + 2
	for n := range s.iterate(replaced) {
		setting := map[wire.Role]chain.Setting{
			wire.RoleProducer: chain.SettingProducerKey, wire.RoleBroker: chain.SettingBrokerKey,
		}[n.id.Role]
		s.replaceKeyAt(setting, uint8(n.id.Index), height)
	}
	s.waitForFinalHeight(height + 5)
	s.advance(10 * millisecond)
}

// No attestation outlasts the power loss, so the running survivor reads nothing.
// The cases are those of loss-45 and loss-47.
func TestRecoveryKeepsTheBlocksAfterAKeyChangeThatTheSurvivorMissed(t *testing.T) {
	t.Parallel()
	for _, variant := range []struct {
		replacesBrokerKeys, isSurvivorFirst bool
		gatewayCount                        int
	}{{false, false, 2}, {false, true, 2}, {false, false, 1}, {true, false, 3}} {
		runRecoveryScenarios(t, fmt.Sprintf("%+v", variant), func(s scenario) {
			survivor := s.nodes[2]
			replaced := s.producers &^ survivor.toSet()
			if variant.replacesBrokerKeys {
				replaced = s.brokers
			}
			s.replaceKeysWithout(survivor, replaced)
			s.stopAllNodes()
			d := s.loseProducers(survivor, 0)
			if variant.isSurvivorFirst {
				survivor.start()
				s.advance(5 * time.Second)
			}
			s.startNodes(s.brokers | s.drawSubset(s.gateways, variant.gatewayCount))
			s.advance(2 * time.Second)
			survivor.start()
			s.advance(4 * time.Second)
			require.True(s.t, s.recoverWithoutLoss(d).KeepsPreconfirmations)
		})
	}
}

// forgeChain returns empty blocks from the final block after which survivor stopped to beyond the final chain, in a
// later epoch, and their finality certificates. The genesis keys of producers 0 and 1 sign them.
func (s scenario) forgeChain(survivor *node) (entries []*chain.Entry, certificates []chain.FinalityCertificate) {
	retired := []chain.Signer{s.signingKeys[s.genesis.ProducerKeys[0]], s.signingKeys[s.genesis.ProducerKeys[1]]}
	schedule, getUnixTime := chain.Schedule{Genesis: s.genesis}, survivor.GetUnixTime
	state, parent := s.buildLedger(survivor.disk.archivedHeight)
	header := schedule.NewChildHeader(parent, chain.KindOpen, getUnixTime)
	header.Producer, header.Solo, header.Epoch = 0, false, 3<<20
	tip := chain.NewOpen(header, retired[0])
	entries = append(entries, tip)
	for tip.Block <= s.history.getFinalHeight()+2 {
		tip = chain.NewSeal(schedule.NewChildHeader(tip, chain.KindSeal, getUnixTime), &chain.SealParameters{
			Genesis: s.genesis, Parent: parent.Seal(), Roots: computeEmptyRoots(state), UnixTime: getUnixTime(),
		}, retired[0])
		certificate := chain.FinalityCertificate{Block: chain.SummarizeBlock(tip)}
		for index, signer := range retired {
			signature := chain.SignFinality(certificate.Block, uint8(index), signer)
			certificate.Signatures = append(certificate.Signatures, signature)
		}
		entries, certificates, parent = append(entries, tip), append(certificates, certificate), tip
	}
	return entries, certificates
}

// The survivor has missed the retirement of both other keys. Beside two empty producers and without a broker, two
// faulty gateways give it, and then the operator, a longer chain by the thief of those keys. The cases are those of
// security-13, security-16 and security-18.
func TestNeitherTheSurvivorNorTheRecoveryTakesABlockOfRetiredKeys(t *testing.T) {
	t.Parallel()
	runRecoveryScenarios(t, "two faulty gateways", func(s scenario) {
		survivor, faulty := s.nodes[2], s.drawSubset(s.gateways, 2)
		s.replaceKeysWithout(survivor, s.producers&^survivor.toSet())
		s.stopAllNodes()
		d := s.loseProducers(survivor, 0)
		forged, certificates := s.forgeChain(survivor)
		tip := forged[len(forged)-1].Position()
		heartbeat := &wire.Heartbeat{Tip: tip, Committed: tip, Final: tip, FinalityCertificates: certificates}
		heartbeat.TLSSignature = s.drawNode(faulty).SignWithTLSKey(heartbeat.GetTLSStatement())
		retired := s.signingKeys[s.genesis.ProducerKeys[0]]
		heartbeat.Signature = retired.Sign(chain.DomainHeartbeat, tip.Block, heartbeat.Statement())
		probe, result := &wire.Probe{Tip: tip, Heartbeat: heartbeat}, &wire.FetchResult{Entries: forged}
		s.startNodes(s.producers | faulty)
		for range 100 {
			for gateway := range s.iterate(faulty) {
				s.send(gateway, true, wire.Address{Node: survivor.id, Lane: wire.LaneClient}, probe)
				s.send(gateway, true, wire.Address{Node: survivor.id, Lane: wire.LaneClient}, result)
			}
			s.advance(20 * millisecond)
		}
		require.True(s.t, survivor.keys.IsConfirmed(survivor.readClock()), "it cannot tell that the keys retired")
		require.False(s.t, slices.Contains(survivor.disk.entries, forged[0]), "the forged open is stored")

		r := s.collectEvidence(d.lost)
		for _, gateway := range s.listIDs(faulty) {
			store := &planner.MemoryStore{Entries: forged}
			source := &planner.Source{Node: gateway, FinalityCertificates: certificates, Store: store}
			r.input.Sources = append(r.input.Sources, source)
		}
		s.applyLosslessPlan(d, r)
		s.startNodes(s.producers | s.brokers | s.gateways)
		s.end()
	})
}

// loseTwoDisksAndApplyPlan wipes two producers, requires that nothing becomes final beside them, and applies a plan.
func (s scenario) loseTwoDisksAndApplyPlan() (first, second, survivor *node) {
	s.t.Helper()
	first, second, survivor = s.listByRole()
	d := s.loseProducers(survivor, 0)
	s.startNodes(s.producers)
	s.advance(100 * millisecond)
	s.requireNoFinality(4 * time.Second)
	s.applyLosslessPlan(d, s.collectEvidence(d.lost))
	return first, second, survivor
}

// A flagged peer's answer does not count toward two answers, so two lost disks need an operator.
func TestTwoLostDisksNeedAnOperator(t *testing.T) {
	t.Parallel()
	runRecoveryScenarios(t, "all start", func(s scenario) {
		s.loseTwoDisksAndApplyPlan()
		s.startNodes(s.producers | s.brokers)
		s.end()
	})
}

// The gateways remember the lost disk's votes, and the third producer starts long after the other two.
func TestAppliedDiskGetsNoRecoveryFlagFromEvidenceOfLostVotes(t *testing.T) {
	t.Parallel()
	runRecoveryScenarios(t, "a late replacement", func(s scenario) {
		first, second, survivor := s.loseTwoDisksAndApplyPlan()
		s.startNodes(s.brokers | first.toSet() | survivor.toSet())
		s.requireNoFinality(3 * time.Second)
		require.False(s.t, first.getProducerStatus().State.NeedsRecovery)
		second.start()
		s.end()
	})
}

func TestTwoAppliedDisksFormNoQuorumWithoutTheSurvivor(t *testing.T) {
	t.Parallel()
	runRecoveryScenarios(t, "a late survivor", func(s scenario) {
		first, second, _ := s.loseTwoDisksAndApplyPlan()
		s.applyToEach(s.gateways, (*node).stop)
		s.startNodes(first.toSet() | second.toSet())
		s.requireNoFinality(4 * time.Second)
		s.startNodes(s.producers | s.brokers | s.gateways)
		s.end()
	})
}

// Four brokers were out of reach of the operator. They return with a key change that only the lost disks had recorded.
func TestBrokersDropAKeyChangeThatTheChainLacks(t *testing.T) {
	t.Parallel()
	runRecoveryScenarios(t, "one broker has the plan's list", func(s scenario) {
		s.loseTwoDisksAndApplyPlan()
		seed, key := s.drawKey()
		s.signingKeys[key] = chain.NewSigner(s.genesis, seed)
		schedule := s.history.finalState.GetSchedule()
		lost := schedule.NewChange(s.history.sealedHeight+2, chain.SettingProducerKey, 1, key[:])
		s.startNodes(s.brokers)
		for index, n := range slices.Collect(s.iterate(s.brokers)) {
			if index == 0 {
				n.keys.RestoreGeneration(n.readBrokerState().FenceGeneration)
				continue
			}
			n.keys.Final.SetChanges([]chain.ConfigChange{*lost})
			n.keys.RestoreGeneration(0)
		}
		s.startNodes(s.producers)
		s.advance(5 * time.Second)
		for n := range s.iterate(s.brokers) {
			require.Empty(s.t, n.keys.Final.GetSchedule().Changes, "%s", n)
		}
		s.end()
	})
}

// The producers that the operator takes for lost still run. Brokers 0 to 2 are fenced, and 3 and 4 do not hear of it.
func TestFencedGenerationGetsNoPreconfirmationAlsoAfterAWipe(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	brokers := slices.Collect(s.iterate(s.brokers))
	unfenced := brokers[3].toSet() | brokers[4].toSet()
	heal := s.cut(brokers[1].toSet()|brokers[2].toSet(), unfenced, false)
	healWiped := s.cut(brokers[0].toSet(), unfenced, false)
	for _, n := range brokers[:3] {
		n.fenceBroker(n.GetUnixTime())
		n.start()
	}
	s.advance(100 * millisecond)
	certifiedCount := len(s.history.certified)
	s.advance(3 * time.Second)

	brokers[0].wipe()
	healWiped()
	healFenced := s.cut(brokers[0].toSet(), s.brokers&^unfenced, false)
	brokers[0].start()
	s.advance(3 * time.Second)
	brokers[0].stop()()
	s.advance(3 * time.Second)
	require.Len(t, s.history.certified, certifiedCount)

	heal()
	healFenced()
	s.advance(3 * time.Second)
	require.Len(t, s.history.certified, certifiedCount)
	for _, n := range brokers {
		require.NotZero(t, n.readBrokerState().FenceGeneration, "%s must learn the fence", n)
	}
}

// reserveWallet returns a wallet that the load no longer uses.
func (s scenario) reserveWallet() *wallet {
	reserved := s.clients.wallets[0]
	s.clients.wallets = s.clients.wallets[1:]
	s.advance(time.Second)
	return reserved
}

// sealLargeSoloBlocks makes survivor seal three times the brokers' retention.
func (s scenario) sealLargeSoloBlocks(survivor *node, sender *wallet) {
	s.t.Helper()
	for range 3*brokerRetentionBytes/largeMemoBytes + 1 {
		p := s.newTransfer(sender, largeMemoBytes)
		s.submit(survivor, chainview.GoalSealed, 5*time.Second, p)
		s.waitUntil("a solo block holds the payment", 3*time.Second, func() bool { return p.hasProvisionalReceipt })
	}
	s.advance(time.Second)
}

// listQuorumHashes returns the quorum entries on the disk of n after the block afterBlock.
func listQuorumHashes(n *node, afterBlock uint64) map[common.Hash]bool {
	hashes := map[common.Hash]bool{}
	for _, entry := range n.disk.entries {
		if !entry.Solo && entry.Block > afterBlock {
			hashes[entry.Hash] = true
		}
	}
	return hashes
}

// requireNothingIrreversible starts the survivor of a power loss with some brokers and gateways. For duration it must
// seal, and neither vote nor finalize. No disk may lose a quorum entry that follows its archive.
func (s scenario) requireNothingIrreversible(brokerCount, gatewayCount int, duration time.Duration) {
	s.t.Helper()
	// A restart may abandon the first solo chain, and with it the nonces of its sender.
	senders := []*wallet{s.reserveWallet(), s.reserveWallet()}
	survivor := s.findFollower()
	s.cut(survivor.toSet(), s.producers|s.gateways, false)
	s.advance(2 * time.Second)
	s.stopAllNodes()
	s.network.faults = nil
	survivor.voteNote = nil
	s.loseProducers(survivor, 0)
	votes, finalHeight, openCount := survivor.disk.decodeState(), s.history.getFinalHeight(), s.history.openCount
	before := map[*node]map[common.Hash]bool{}
	for n := range s.iterate(s.brokers | survivor.toSet()) {
		before[n] = listQuorumHashes(n, survivor.disk.archivedHeight)
		require.NotEmpty(s.t, before[n], "%s", n)
	}

	started := survivor.toSet() | s.drawSubset(s.brokers, brokerCount) | s.drawSubset(s.gateways, gatewayCount)
	for _, sender := range senders {
		s.startNodes(started)
		s.advance(duration / 2)
		s.sealLargeSoloBlocks(survivor, sender)
		require.False(s.t, survivor.getProducerStatus().IsVoter)
		s.stopAllNodes()
	}
	require.Equal(s.t, finalHeight, s.history.getFinalHeight())
	require.Equal(s.t, openCount, s.history.openCount, "quorum epochs")
	after := survivor.disk.decodeState()
	require.Equal(s.t, votes.Promised, after.Promised)
	require.Equal(s.t, votes.Accepted, after.Accepted)
	for n, hashes := range before {
		// The survivor's archive holds the final blocks that it has learned of meanwhile.
		held := listQuorumHashes(n, 0)
		for hash := range hashes {
			entry := s.history.entries[hash]
			isArchived := n == survivor && entry.Block <= n.disk.archivedHeight
			require.True(s.t, held[hash] || isArchived, "%s has lost %s", n, formatEntry(entry.Entry))
		}
	}
	for n := range s.iterate(s.brokers) {
		diskBytes := 0
		for _, entry := range n.disk.entries {
			diskBytes += entry.EstimateMemory()
		}
		require.LessOrEqual(s.t, diskBytes, 2*brokerRetentionBytes, "%s", n)
	}
}

func TestSurvivorThatStartsAfterAPowerLossDoesNothingIrreversible(t *testing.T) {
	t.Parallel()
	for brokerCount := range brokerCount + 1 {
		for gatewayCount := range 4 {
			t.Run(fmt.Sprintf("%d brokers, %d gateways", brokerCount, gatewayCount), func(t *testing.T) {
				t.Parallel()
				s := newScenario(t, uint64(10*brokerCount+gatewayCount), func(parameters *settings) {
					parameters.allowsVoids, parameters.gatewayCount, parameters.paymentPeriod = true, 3, 50*millisecond
				})
				s.requireNothingIrreversible(brokerCount, gatewayCount, 20*time.Second)
			})
		}
	}
	t.Run("20 minutes", func(t *testing.T) {
		t.Parallel()
		s := newScenario(t, 1, func(parameters *settings) {
			parameters.allowsVoids, parameters.gatewayCount, parameters.paymentPeriod = true, 2, time.Second
		})
		s.requireNothingIrreversible(brokerCount, 2, 20*time.Minute)
	})
}

// The survivor's solo entries exceed the brokers' retention before the operator arrives.
func TestRecoveryKeepsTheFinalBlocksAfterALongSoloChain(t *testing.T) {
	t.Parallel()
	runRecoveryScenarios(t, "five brokers", func(s scenario) {
		sender, survivor := s.reserveWallet(), s.findFollower()
		survivor.crash()
		s.advance(4 * time.Second)
		s.stopAllNodes()
		d := s.loseProducers(survivor, 0)
		survivor.start()
		s.advance(5 * time.Second)
		// The survivor must not copy the blocks to its own disk.
		heal := s.addLinkFault("drop fetches", linkFault{
			from: survivor.toSet(), to: s.gateways, lossPercent: 100,
			matches: func(message wire.Message) bool {
				_, isFetch := message.(*wire.Fetch)
				return isFetch
			},
		})
		s.startNodes(s.brokers | s.gateways)
		s.advance(time.Second)
		s.sealLargeSoloBlocks(survivor, sender)
		heal()
		require.True(s.t, s.recoverWithoutLoss(d).KeepsPreconfirmations)
	})
}

func computeEmptyRoots(state *ledger.Ledger) chain.Roots {
	builder, lattice := commitment.NewBuilder(), commitment.ComputeLattice(state)
	builder.Reset(&lattice)
	return builder.Finish()
}
