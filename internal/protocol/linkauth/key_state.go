package linkauth

import (
	"errors"
	"fmt"
	"sync"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

var (
	errConflictingChanges = fmt.Errorf("%w: the list conflicts with the final changes", chain.ErrInvalidConfigChange)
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
		attestation   *wire.KeyAttestation
		witnesses     witnesses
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

// LearnAnnouncement verifies and keeps the changes that a gateway has sent. A broker keeps them for good, so it takes
// them only while its keys are confirmed. A producer drops them once its own final changes conflict with them.
func (s *KeyState) LearnAnnouncement(now monotime.Time, announcement *wire.KeyChanges) error {
	if s.node.Role == wire.RoleBroker && !s.isConfirmed(now) {
		return errUnconfirmedKeys
	}
	known := s.known.GetSchedule()
	merged, err := mergeChanges(known, announcement.Changes)
	if err != nil {
		return err
	}
	block, err := s.verifyAttestations(merged, announcement)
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

// verifyAttestations returns a block that two producers have attested together with the changes of announcement.
func (s *KeyState) verifyAttestations(merged chain.Schedule, announcement *wire.KeyChanges) (block uint64, _ error) {
	attestations := announcement.Attestations
	if len(attestations) != chain.FinalityQuorum || attestations[0].Producer == attestations[1].Producer {
		return 0, errUnprovenChanges
	}
	headHash := chain.Schedule{Genesis: s.genesis, Changes: announcement.Changes}.ComputeHeadHash()
	for index := range attestations {
		attestation := &attestations[index]
		if attestation.HeadHash != headHash || !merged.VerifyAttestation(attestation, s.known.GetLiveBlock(attestation.Block)) {
			return 0, errUnprovenChanges
		}
	}
	return min(attestations[0].Block, attestations[1].Block), nil
}

// storeChanges keeps schedule, which is final on a chain that has reached block, unless known has since taken other changes.
func (s *KeyState) storeChanges(schedule chain.Schedule, block uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if schedule.StartsWith(s.known.GetSchedule().Changes) {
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

// AttestChanges returns a producer's answer to an announcement. It is nil without a final key change, and without the key to sign it.
func (s *KeyState) AttestChanges() *wire.KeyAttestation {
	s.mu.Lock()
	final, block, answer := s.getFinalScheduleLocked().SelectKeyChanges(), s.mu.ledger.FinalBlock, s.mu.attestation
	s.mu.Unlock()
	if len(final.Changes) == 0 || answer != nil && answer.Block == block {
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
