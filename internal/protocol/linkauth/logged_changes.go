package linkauth

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Gateways keep attestations only in memory. After their restart, only the entry that records a key change proves the new key to a
// producer that has missed it. KeyState.logged holds such changes. They may never become final, so they are never announced or attested, and
// verify only what a broker has signed too.

// admitFetchResult is Admit for a result that a gateway has relayed.
func (s *KeyState) admitFetchResult(now monotime.Time, from wire.Address, result wire.FetchResult, authenticate func(wire.Address, wire.Message) bool) wire.Message {
	mayHoldRetiredKey := s.mayHoldRetiredKey(now)
	if !s.IsConfirmed(now) {
		return nil
	}
	isAuthentic := mayHoldRetiredKey && s.node.Role == wire.RoleProducer && s.isSignedByBroker(&result) && isHashLinked(result.Entries)
	if result.IsUnconfirmed = mayHoldRetiredKey && !isAuthentic; isAuthentic {
		s.learnLoggedChanges(result.Entries)
	}
	return selectIf(&result, authenticate(from, &result) || isAuthentic && s.verifyWithLoggedKeys(result.Entries))
}

// learnLoggedChanges adds the changes that entries record to those of Links. A broker must have signed entries.
func (s *KeyState) learnLoggedChanges(entries []*chain.Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	links, logged := s.Links.GetSchedule(), s.logged.GetSchedule()
	if !logged.StartsWith(links.Changes) {
		logged = links
	}
	for _, entry := range entries {
		change := entry.ConfigChange()
		if change == nil || logged.Contains(change.ComputeHash()) {
			continue
		}
		// The last changes may be those of an abandoned fork.
		for count := len(logged.Changes); count >= len(links.Changes); count-- {
			if extended, err := (chain.Schedule{Genesis: s.genesis, Changes: logged.Changes[:count]}).Extend(change); err == nil {
				logged = extended
				break
			}
		}
	}
	s.logged.SetChanges(logged.Changes)
}

// hasLoggedChanges reports whether logged extends the changes of Links.
func (s *KeyState) hasLoggedChanges() bool {
	logged, changes := s.logged.GetSchedule(), s.Links.GetSchedule().Changes
	return len(logged.Changes) > len(changes) && logged.StartsWith(changes)
}

// verifyWithLoggedKeys checks the producers' signatures of entries, which no hash covers, so a gateway could have replaced them.
func (s *KeyState) verifyWithLoggedKeys(entries []*chain.Entry) bool {
	last := entries[len(entries)-1]
	return s.hasLoggedChanges() && s.Links.IsLiveKey(last.Producer, last.Block) &&
		!slices.ContainsFunc(entries, func(entry *chain.Entry) bool { return !s.logged.VerifyEntry(entry) })
}

// isSignedWithLoggedKey reports whether heartbeat, which may be nil, is valid under the changes of logged.
func (s *KeyState) isSignedWithLoggedKey(heartbeat *wire.Heartbeat) bool {
	return heartbeat != nil && s.hasLoggedChanges() && s.Links.IsLiveKey(heartbeat.Producer, heartbeat.Tip.Block) &&
		s.logged.VerifyProducer(heartbeat.Producer, chain.DomainHeartbeat, heartbeat.Tip.Block, heartbeat.Statement(), heartbeat.Signature)
}
