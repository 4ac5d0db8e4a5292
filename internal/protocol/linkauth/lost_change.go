package linkauth

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// A chain that has lost two disks can lose final changes, which the brokers still hold. So a broker orders lists by the block
// for which two producers have attested them, and replaces its own by a later one. Whoever holds retired keys can sign any
// generation and block, so only the newest keys of the broker's own list count. The producers sign with those too, as long as
// their key files hold them: see chain.KeyAttestation.OtherSignatures.

// peerList is the changes that another broker has reported, in its answer to the probe of probedAt.
type peerList struct {
	chain.Schedule
	attested chain.AttestedBlock
	probedAt monotime.Time
}

func getNewestBlock(uint64) uint64 { return chain.NewestBlock }

// GetAttestedChanges returns a broker's changes, and the newest block for which two producers have attested them, or a
// prefix of them, with their newest keys. After RestoreGeneration, the number of that block is 0.
func (s *KeyState) GetAttestedChanges() ([]chain.ConfigChange, chain.AttestedBlock) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.known.GetSchedule().Changes, s.mu.attested
}

// RestoreGeneration gives a starting broker the generation that GetAttestedChanges returned with its stored changes.
func (s *KeyState) RestoreGeneration(generation uint64) {
	s.recordAttestedBlock(s.known.GetSchedule(), chain.AttestedBlock{Generation: generation})
}

// recordAttestedBlock keeps attested if it is later than the known one, and if schedule holds exactly the known changes.
func (s *KeyState) recordAttestedBlock(schedule chain.Schedule, attested chain.AttestedBlock) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if schedule.HasSameChanges(s.known.GetSchedule()) && attested.Compare(s.mu.attested) > 0 {
		s.mu.attested = attested
	}
}

// isLost reports whether changes hold a key change that is too late for any block after block.
func isLost(changes []chain.ConfigChange, block uint64) bool {
	return block > 0 && slices.ContainsFunc(changes, func(change chain.ConfigChange) bool {
		return change.Setting.IsKey() && change.CheckNotice(block+1) != nil
	})
}

// isLostExtensionLocked reports whether the chain is known to lack added, which followed the known changes in generation.
func (s *KeyState) isLostExtensionLocked(added []chain.ConfigChange, generation uint64) bool {
	knownGeneration := max(s.mu.attested.Generation, s.mu.ledger.Generation)
	return len(added) > 0 && generation < knownGeneration || generation == knownGeneration && isLost(added, s.mu.attested.Block)
}

// isSupersededLocked reports whether the chain has lost a known change, if it had the changes of other at attested.
// A shorter list shows that only once the rest cannot be recorded any more, because it may just be older.
func (s *KeyState) isSupersededLocked(other chain.Schedule, attested chain.AttestedBlock) bool {
	known := s.known.GetSchedule()
	if other.StartsWith(known.Changes) || attested.Compare(s.mu.attested) < 0 {
		return false
	}
	return !known.StartsWith(other.Changes) || isLost(known.Changes[len(other.Changes):], attested.Block)
}

func (s *KeyState) replaceChangesLocked(schedule chain.Schedule, attested chain.AttestedBlock) {
	s.mu.attested = attested
	s.known.SetChain(schedule.Changes, attested.Block)
}

// countRecentPeersLocked returns the number of other brokers whose answer is recent enough to confirm keys, and satisfies matches.
func (s *KeyState) countRecentPeersLocked(now monotime.Time, matches func(peerList) bool) (peerCount int) {
	for _, list := range s.mu.peerLists {
		if s.isWithinLease(now, list.probedAt) && matches(list) {
			peerCount++
		}
	}
	return peerCount
}

// recordPeerList keeps the answer of another broker. It takes the changes in it if they supersede the known ones, and if
// the brokers that report them are a majority without this one. No single broker that was misled can so mislead another.
func (s *KeyState) recordPeerList(now monotime.Time, broker uint16, reported peerList) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if reported.probedAt < s.mu.peerLists[broker].probedAt {
		return
	}
	s.mu.peerLists[broker] = reported
	if s.isSupersededLocked(reported.Schedule, reported.attested) && s.genesis.BrokerQuorum() <= s.countRecentPeersLocked(now, func(list peerList) bool {
		return list.HasSameChanges(reported.Schedule) && s.isSupersededLocked(list.Schedule, list.attested)
	}) {
		s.replaceChangesLocked(reported.Schedule, reported.attested)
	}
}

// dropLostChanges replaces a broker's changes by those of announcement, which lacks some of them.
func (s *KeyState) dropLostChanges(now monotime.Time, announcement *wire.KeyChanges) error {
	isConfirmed, known := s.IsConfirmed(now), s.known.GetSchedule()
	attested, err := verifyAttestations(known, announcement, getNewestBlock)
	if err != nil {
		return err
	}
	sharedCount := 0
	for sharedCount < len(announcement.Changes) && known.StartsWith(announcement.Changes[:sharedCount+1]) {
		sharedCount++
	}
	replacement, err := mergeChanges(chain.Schedule{Genesis: s.genesis, Changes: known.Changes[:sharedCount]}, announcement.Changes)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// Brokers that have dropped the changes already confirm no keys of this one. They do show that it has missed no other change.
	if !isConfirmed && 1+s.countRecentPeersLocked(now, func(list peerList) bool {
		return known.StartsWith(list.Changes) || replacement.StartsWith(list.Changes)
	}) < s.genesis.BrokerQuorum() {
		return errUnconfirmedKeys
	} else if !known.HasSameChanges(s.known.GetSchedule()) || !s.isSupersededLocked(replacement, attested) {
		return errOutdatedChanges
	}
	s.replaceChangesLocked(replacement, attested)
	return nil
}
