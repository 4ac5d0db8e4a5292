package linkauth

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

var (
	errConflictingChanges = fmt.Errorf("%w: the list conflicts with the final changes", chain.ErrInvalidConfigChange)
	errOutdatedChanges    = errors.New("the changes lack one that may have been recorded after their attestations")
	errUnprovenChanges    = errors.New("the changes lack the attestations of two producers")
)

// KeyState is what a node knows of the configuration changes. It is safe for concurrent use.
//
// A list from a gateway counts only if it extends the known one, and if two producers have attested that it is final.
// A node that has missed a change would still take such signatures, and entries, from the thief of a retired key. So it
// believes them only while other nodes confirm its keys: see Admit.
type KeyState struct {
	// Final holds the changes of the final chain. A broker has them from other nodes, and the others from their ledger.
	Final *chain.Verifier
	// Links checks what gateways relay. On a broker it is Final. On a producer it follows the sealer's ledger.
	Links *chain.Verifier
	// known holds the final changes and those that gateways have proven. On a broker it is Final.
	known   *chain.Verifier
	node    wire.NodeID
	genesis *chain.Genesis
	keyring chain.Keyring

	mu struct {
		sync.Mutex
		// ledger is the argument of the last FollowLedger.
		ledger LedgerState
		// attestedBlock is the newest block in a proof of the changes of known.
		attestedBlock uint64
		// lostAt is the newest block whose attestations have made a broker drop a change, and lostFrom the number of changes that it kept.
		lostAt      uint64
		lostFrom    int
		attestation *wire.KeyAttestation
		witnesses   witnesses
	}
}

// LedgerState is what a sealer knows of the changes after a step.
type LedgerState struct {
	// Changes are those of the ledger, of which the blocks up to FinalBlock record the first FinalCount.
	Changes    []chain.ConfigChange
	FinalCount int
	FinalBlock uint64
	// IsQuorumLeader is set for a producer that has every change, and so ignores announcements.
	IsQuorumLeader bool
	// ConfirmedAt is the newest time at which a quorum leader or a majority of the brokers knew no other key change, or 0.
	ConfirmedAt monotime.Time
}

// NewKeyState returns the state of a node that knows no change. Only a producer needs keyring.
func NewKeyState(genesis *chain.Genesis, node wire.NodeID, keyring chain.Keyring) (_ *KeyState, err error) {
	state := &KeyState{node: node, genesis: genesis, keyring: keyring}
	for _, verifier := range []**chain.Verifier{&state.Final, &state.Links, &state.known} {
		if *verifier, err = chain.NewVerifier(genesis); err != nil {
			return nil, err
		}
	}
	if node.Role == wire.RoleBroker {
		state.Links, state.known = state.Final, state.Final
	}
	state.mu.witnesses = newWitnesses(genesis)
	return state, nil
}

// LearnAnnouncement verifies and keeps the changes that a gateway has sent. A broker stores them, so it takes
// them only while its keys are confirmed. A producer drops them once its own final changes conflict with them.
func (s *KeyState) LearnAnnouncement(now monotime.Time, announcement *wire.KeyChanges) error {
	if s.node.Role == wire.RoleBroker && !s.IsConfirmed(now) {
		return errUnconfirmedKeys
	}
	known := s.known.GetSchedule()
	if announced := (chain.Schedule{Changes: announcement.Changes}); s.node.Role == wire.RoleBroker && !announced.StartsWith(known.Changes) {
		return s.dropLostChanges(known, announcement)
	}
	merged, err := mergeChanges(known, announcement.Changes)
	if err != nil {
		return err
	}
	block, err := s.verifyAttestations(announcement, func(attestation *chain.KeyAttestation) bool {
		return merged.VerifyAttestation(attestation, s.known.GetLiveBlock(attestation.Block))
	})
	if err != nil {
		return err
	}
	s.storeChanges(merged, block)
	return nil
}

// mergeChanges returns the longer of known and the unverified changes, if the other is a prefix of it.
func mergeChanges(known chain.Schedule, changes []chain.ConfigChange) (merged chain.Schedule, err error) {
	sharedCount := min(len(known.Changes), len(changes))
	if !known.StartsWith(changes[:sharedCount]) {
		return known, errConflictingChanges
	}
	merged = known
	for index := sharedCount; index < len(changes); index++ {
		if merged, err = merged.Extend(&changes[index]); err != nil {
			return known, fmt.Errorf("changes[%d]: %w", index, err)
		}
	}
	return merged, nil
}

// verifyAttestations returns the newest block that two producers have attested together with the changes of announcement.
func (s *KeyState) verifyAttestations(announcement *wire.KeyChanges, isSigned func(*chain.KeyAttestation) bool) (block uint64, _ error) {
	headHash := chain.Schedule{Genesis: s.genesis, Changes: announcement.Changes}.ComputeHeadHash()
	blocks := map[uint8]uint64{}
	for _, attestation := range announcement.Attestations[:min(len(announcement.Attestations), chain.ProducerCount)] {
		if attestation.HeadHash == headHash && isSigned(&attestation) {
			blocks[attestation.Producer] = attestation.Block
		}
	}
	if len(blocks) < chain.FinalityQuorum {
		return 0, errUnprovenChanges
	}
	return slices.Sorted(maps.Values(blocks))[len(blocks)-chain.FinalityQuorum], nil
}

// dropLostChanges replaces a broker's changes by those of announcement, which lacks some. A chain that has lost two disks can
// lose a final change. The attestations must be of a block after the last that could record it, so that old ones
// prove nothing, and must have the newest keys of known, so that retired ones cannot undo their own retirement.
func (s *KeyState) dropLostChanges(known chain.Schedule, announcement *wire.KeyChanges) error {
	sharedCount := 0
	for sharedCount < len(announcement.Changes) && known.StartsWith(announcement.Changes[:sharedCount+1]) {
		sharedCount++
	}
	block, err := s.verifyAttestations(announcement, func(attestation *chain.KeyAttestation) bool {
		return known.VerifyAttestation(attestation, chain.NewestBlock)
	})
	if err != nil {
		return err
	} else if !isLost(known.Changes[sharedCount:], block) {
		return errOutdatedChanges
	}
	replacement, err := mergeChanges(chain.Schedule{Genesis: s.genesis, Changes: known.Changes[:sharedCount]}, announcement.Changes)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.lostAt, s.mu.lostFrom = block, len(replacement.Changes)
	s.known.SetChain(replacement.Changes, block)
	return nil
}

// isLost reports whether the first key change in changes is too late for any block after block.
func isLost(changes []chain.ConfigChange, block uint64) bool {
	index := slices.IndexFunc(changes, func(change chain.ConfigChange) bool { return change.Setting.IsKey() })
	return index >= 0 && changes[index].CheckNotice(block+1) != nil
}

// storeChanges keeps schedule, which is final on a chain that has reached block, unless known has since taken other changes.
func (s *KeyState) storeChanges(schedule chain.Schedule, block uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Another broker may still hold a lost change.
	if schedule.StartsWith(s.known.GetSchedule().Changes) && (s.mu.lostAt == 0 || !isLost(schedule.Changes[s.mu.lostFrom:], s.mu.lostAt)) {
		s.mu.attestedBlock = max(s.mu.attestedBlock, block)
		s.known.SetChanges(schedule.Changes)
		s.known.ObserveBlock(block)
		s.updateLinksLocked()
	}
}

// FollowLedger records the state of a sealer's ledger.
func (s *KeyState) FollowLedger(ledger LedgerState) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.ledger = ledger
	if final := s.getFinalScheduleLocked(); ledger.IsQuorumLeader || !s.known.GetSchedule().StartsWith(final.Changes) {
		s.mu.attestedBlock = 0
		s.known.SetChain(final.Changes, ledger.FinalBlock)
	}
	s.known.ObserveBlock(ledger.FinalBlock)
	s.updateLinksLocked()
	s.mu.witnesses.confirm(ledger.ConfirmedAt)
}

func (s *KeyState) getFinalScheduleLocked() chain.Schedule {
	return chain.Schedule{Genesis: s.genesis, Changes: s.mu.ledger.Changes[:s.mu.ledger.FinalCount]}
}

// updateLinksLocked gives a producer's Links the changes of its ledger, unless that lacks a final one.
func (s *KeyState) updateLinksLocked() {
	if s.node.Role != wire.RoleProducer {
		return
	}
	ledger, known := &s.mu.ledger, s.known.GetSchedule().Changes
	switch block := max(ledger.FinalBlock, s.mu.attestedBlock); {
	case ledger.IsQuorumLeader:
		s.Links.SetChain(ledger.Changes, ledger.FinalBlock)
	case chain.Schedule{Genesis: s.genesis, Changes: ledger.Changes}.StartsWith(known):
		s.Links.SetChain(ledger.Changes, block)
	default:
		s.Links.SetChain(known, block)
	}
}

// AttestChanges returns a producer's answer to an announcement. It is nil on a broker, and without the key to sign it.
func (s *KeyState) AttestChanges() *wire.KeyAttestation {
	s.mu.Lock()
	final, block, answer := s.getFinalScheduleLocked().SelectKeyChanges(), s.mu.ledger.FinalBlock, s.mu.attestation
	s.mu.Unlock()
	if s.node.Role != wire.RoleProducer || answer != nil && answer.Block == block {
		return answer
	}
	signer := s.keyring.FindSigner(final.GetKey(chain.SettingProducerKey, uint8(s.node.Index), block))
	if signer == nil {
		return nil
	}
	answer = &wire.KeyAttestation{KeyAttestation: chain.KeyAttestation{Producer: uint8(s.node.Index), HeadHash: final.ComputeHeadHash(), Block: block}}
	answer.Signature = signer.Sign(chain.DomainKeyAttestation, block, answer.Statement())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.attestation = answer
	return answer
}
