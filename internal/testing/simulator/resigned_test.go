package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// replaceSignature returns a copy of entry with the signature of signer. Its hash is unchanged.
func replaceSignature(t *testing.T, entry *chain.Entry, signer chain.Signer) *chain.Entry {
	signature := signer.Sign(chain.DomainEntry, entry.Block, entry.Hash[:])
	replaced, err := chain.DecodeEntry(slices.Concat(entry.Encoded[:len(entry.Encoded)-len(signature)], signature[:]))
	require.NoError(t, err)
	require.Equal(t, entry.Hash, replaced.Hash)
	return replaced
}

// The victim is down during a key change of producer 0. It then hears only two gateways, which report its old keys, and
// relay the final chain with that producer's entries signed by the retired key.
func TestProducerBehindAKeyChangeStoresNoSignatureOfTheRetiredKey(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string]struct{ isSignedByBroker, isReversed bool }{
		"a broker vouches for the hashes":    {isSignedByBroker: true},
		"the record of the change is last":   {isSignedByBroker: true, isReversed: true},
		"a heartbeat vouches for the hashes": {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, 1, func(parameters *settings) {
				parameters.changeCount, parameters.paymentPeriod, parameters.allowsVoids = 1, time.Second, true
			})
			victim := s.nodes[2]
			s.waitForChanges()
			// The probes have the digest of the victim's ledger, which confirms its keys only if all of them are final.
			recordHeight := s.history.getFinalHeight()
			s.waitUntil("the victim has archived the operator's change", time.Second, func() bool {
				return victim.disk.archivedHeight >= recordHeight
			})
			victim.crash()
			// The operator's change may have replaced the key of the genesis.
			schedule := s.history.finalState.GetSchedule()
			retired := s.signingKeys[schedule.GetKey(chain.SettingProducerKey, 0, chain.NewestBlock)]
			firstBlock := victim.disk.archivedHeight + 1
			s.replaceKey(chain.SettingProducerKey, 0)
			s.waitForFinalHeight(s.waitForChanges() + 3*s.turnLength)
			// The operator's earlier change may have the greater height.
			changes := s.history.finalState.GetSchedule().Changes
			changeHeight := uint64(changes[len(changes)-1].Height)

			var results []wire.Message
			var tip *chain.Entry
			for _, block := range s.history.blocks[firstBlock:] {
				result := &wire.FetchResult{Entries: slices.Clone(block.Entries)}
				for index, entry := range result.Entries {
					if entry.Producer == 0 && entry.Block >= changeHeight {
						result.Entries[index] = replaceSignature(t, entry, retired)
					}
				}
				if variant.isSignedByBroker {
					result.TLSSignature = s.getNode(wire.Broker(0)).SignWithTLSKey(result.GetTLSStatement())
				}
				results, tip = append(results, result), block.SealEntry()
			}
			if variant.isReversed {
				slices.Reverse(results)
			}
			final := tip.Position()
			heartbeat := &wire.Heartbeat{Producer: 1, Tip: final, Committed: final, Final: final}
			heartbeat.TLSSignature = s.nodes[1].SignWithTLSKey(heartbeat.GetTLSStatement())
			signer := s.nodes[1].newSigner(s.history.finalState.GetSchedule)
			heartbeat.Signature = signer.Sign(chain.DomainHeartbeat, tip.Block, heartbeat.Statement())
			probe := &wire.Probe{Tip: tip.Position(), Heartbeat: heartbeat}
			heal := s.addLinkFault("cut", linkFault{
				from: victim.toSet(), to: s.producers | s.gateways, isTwoWay: true, lossPercent: 100,
				matches: func(message wire.Message) bool {
					return message != probe && !slices.Contains(results, message)
				},
			})
			startPeers := s.applyToEach(s.producers&^victim.toSet(), (*node).stop)
			victim.start()
			faulty, address := s.drawSubset(s.gateways, 2), wire.Address{Node: victim.id, Lane: wire.LaneClient}
			for round := range 20 {
				s.advance(50 * millisecond)
				probe.KeyDigest = victim.keys.Links.GetKeyDigest()
				for gateway := range s.iterate(faulty) {
					s.send(gateway, true, address, probe)
				}
				// The results all arrive before the victim executes any of them.
				if round == 5 {
					resume := victim.pause()
					for _, result := range results {
						s.send(s.drawNode(faulty), true, address, result)
						s.advance(millisecond)
					}
					resume()
				}
			}

			verifier, err := chain.NewVerifier(s.genesis)
			require.NoError(t, err)
			verifier.SetChanges(s.history.finalState.GetSchedule().Changes)
			for _, entry := range victim.disk.entries {
				require.True(t, verifier.VerifyEntry(entry), "%s has the signature of a retired key", entry.Position())
			}
			if !variant.isReversed {
				require.GreaterOrEqual(t, victim.getProducerStatus().Head.Block+1, changeHeight, "earlier blocks count")
			}
			heal()
			startPeers()
			s.end()
		})
	}
}
