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
	errOutdatedChanges    = errors.New("the known changes may be newer than the attestations")
	errUnprovenChanges    = errors.New("the changes lack the attestations of a quorum of the producers")
)

// TLSKeys signs with the TLS key of one node, and checks signatures against the cluster's CA and its revocations.
type TLSKeys interface {
	SignStatement(statement []byte) wire.TLSSignature
	// VerifyStatement reports whether the node signer has signed statement with a TLS key that is not revoked.
	VerifyStatement(signer wire.NodeID, statement []byte, signature wire.TLSSignature) bool
}

// KeyState is what a node knows of the configuration changes. It is safe for concurrent use.
//
// A list from a gateway counts only if it extends the known one, and if a quorum has attested that it is final.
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
	tls     TLSKeys

	mu struct {
		sync.Mutex
		// ledger is the argument of the last FollowLedger.
		ledger LedgerState
		// attestedBlock is the newest block in a proof of the changes of known, and announcedGeneration the generation of the proof that added the last.
		attestedBlock, announcedGeneration uint64
		// installedGeneration is the second result of GetInstalledChanges.
		installedGeneration uint64
		attestation         *wire.KeyAttestation
		witnesses           witnesses
	}
}

// LedgerState is what a sealer knows of the changes after a step.
type LedgerState struct {
	// Changes are those of the ledger, of which the blocks up to FinalBlock record the first FinalCount.
	Changes    []chain.ConfigChange
	FinalCount int
	FinalBlock uint64
	// Generation is that of the seal of FinalBlock.
	Generation uint64
	// IsQuorumLeader is set for a producer that has every change, and so ignores announcements.
	IsQuorumLeader bool
	// ConfirmedAt is the newest time at which a quorum leader knew no other key change, or 0. LogConfirmedAt is the same for a majority of the brokers.
	ConfirmedAt, LogConfirmedAt monotime.Time
}

// NewKeyState returns the state of a node that knows no change. Only a producer needs keyring.
func NewKeyState(
	genesis *chain.Genesis, node wire.NodeID, keyring chain.Keyring, tls TLSKeys,
) (_ *KeyState, err error) {
	state := &KeyState{node: node, genesis: genesis, keyring: keyring, tls: tls}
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
	if s.node.Role == wire.RoleBroker {
		if s.mayHoldRetiredKey(now) {
			announcement = s.filterAttestations(*announcement)
		}
		if !s.IsConfirmed(now) {
			return errUnconfirmedKeys
		}
	}
	merged, err := mergeChanges(s.known.GetSchedule(), announcement.Changes)
	if err != nil {
		return err
	}
	attested, err := s.verifyAttestations(merged, announcement)
	if err != nil {
		return err
	}
	if !s.storeChanges(merged, attested.Block, attested.Generation) {
		return errOutdatedChanges
	}
	return nil
}

// filterAttestations removes the attestations that lack a valid TLS signature, which two retired keys may have made.
func (s *KeyState) filterAttestations(announcement wire.KeyChanges) *wire.KeyChanges {
	attestations := slices.Clone(
		announcement.Attestations[:min(len(announcement.Attestations), s.genesis.Members().Size())],
	)
	announcement.Attestations = slices.DeleteFunc(attestations, func(attestation wire.KeyAttestation) bool {
		return !s.tls.VerifyStatement(wire.Producer(attestation.Producer), attestation.GetTLSStatement(), attestation.TLSSignature)
	})
	return &announcement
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

// verifyAttestations returns the newest block that a quorum has attested together with the changes of announcement.
// Each must have signed with the key that keys gives it for the attested block, unless that key has retired.
func (s *KeyState) verifyAttestations(keys chain.Schedule, announcement *wire.KeyChanges) (chain.AttestedBlock, error) {
	headHash := chain.Schedule{Genesis: keys.Genesis, Changes: announcement.Changes}.ComputeHeadHash()
	byProducer := map[uint8]chain.AttestedBlock{}
	for _, attestation := range announcement.Attestations[:min(len(announcement.Attestations), s.genesis.Members().Size())] {
		if attestation.HeadHash == headHash &&
			keys.VerifyAttestation(&attestation.KeyAttestation, s.known.GetLiveBlock(attestation.Block)) {
			byProducer[attestation.Producer] = attestation.AttestedBlock
		}
	}
	// The blocks of two generations have no order, so one stolen key could choose the lesser of such a pair freely.
	sorted := slices.SortedFunc(maps.Values(byProducer), chain.AttestedBlock.Compare)
	quorumSize := s.genesis.Members().QuorumSize()
	for index := len(sorted) - quorumSize; index >= 0; index-- {
		if sorted[index].Generation == sorted[index+quorumSize-1].Generation {
			return sorted[index], nil
		}
	}
	return chain.AttestedBlock{}, errUnprovenChanges
}

// storeChanges keeps schedule, which is final on a chain of generation that has reached block, and reports whether it did.
// It does not if known has since taken other changes, or if a later generation has begun.
func (s *KeyState) storeChanges(schedule chain.Schedule, block, generation uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	known := s.known.GetSchedule().Changes
	if !schedule.StartsWith(known) || generation < max(s.mu.installedGeneration, s.mu.ledger.Generation) {
		return false
	}
	if len(schedule.Changes) > len(known) {
		s.mu.announcedGeneration = generation
	}
	s.mu.attestedBlock = max(s.mu.attestedBlock, block)
	s.known.SetChanges(schedule.Changes)
	s.known.ObserveBlock(block)
	s.updateLinksLocked()
	return true
}

// FollowLedger records the state of a sealer's ledger.
func (s *KeyState) FollowLedger(ledger LedgerState) {
	s.mu.Lock()
	defer s.mu.Unlock()
	isGenerationPassed := ledger.Generation > s.mu.ledger.Generation && ledger.Generation > s.mu.announcedGeneration
	s.mu.ledger = ledger
	if final := s.getFinalScheduleLocked(); ledger.IsQuorumLeader || isGenerationPassed || !s.known.GetSchedule().StartsWith(final.Changes) {
		s.mu.attestedBlock = 0
		s.known.SetChain(final.Changes, ledger.FinalBlock)
	}
	s.known.ObserveBlock(ledger.FinalBlock)
	s.updateLinksLocked()
	s.mu.witnesses.observeLeader(ledger.ConfirmedAt)
	s.mu.witnesses.confirm(ledger.LogConfirmedAt)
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
	final, answer := s.getFinalScheduleLocked().SelectKeyChanges(), s.mu.attestation
	attested := chain.AttestedBlock{Generation: s.mu.ledger.Generation, Block: s.mu.ledger.FinalBlock}
	s.mu.Unlock()
	if s.node.Role != wire.RoleProducer || answer != nil && answer.AttestedBlock == attested {
		return answer
	}
	signer := s.keyring.FindSigner(final.GetKey(chain.SettingProducerKey, uint8(s.node.Index), attested.Block))
	if signer == nil {
		return nil
	}
	answer = &wire.KeyAttestation{KeyAttestation: chain.KeyAttestation{
		Producer: uint8(s.node.Index), HeadHash: final.ComputeHeadHash(), AttestedBlock: attested,
	}}
	answer.Signature = signer.Sign(chain.DomainKeyAttestation, attested.Block, answer.Statement())
	answer.TLSSignature = s.tls.SignStatement(answer.GetTLSStatement())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.attestation = answer
	return answer
}
