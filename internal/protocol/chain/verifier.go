package chain

import (
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// keyGraceBlockCount is the number of blocks after a key change for which messages about earlier blocks may still be in transit.
const keyGraceBlockCount = 2

// Verifier checks each signature against the key that its schedule gives for the signed block. It is safe for concurrent use.
//
// A retired key stays valid for the blocks before its change. That must not let its thief pose as a running node, so the
// Verifier also tracks the newest key change that the chain has passed, for GetLiveBlock and IsLiveKey.
type Verifier struct {
	genesisHash common.Hash
	// mutex serializes the replacements of state.
	mutex sync.Mutex
	state atomic.Pointer[verifierState]
}

type verifierState struct {
	Schedule
	keys map[PublicKey]*ed25519.ExpandedPublicKey
	// passedHeight is the Height of the newest key change that the chain has passed, or 0.
	// nextPassedBlock is the block at which it rises next.
	passedHeight, nextPassedBlock uint64
	revision                      uint64
	keyDigest                     common.Hash
}

// NewVerifier returns the Verifier for genesis, with no changes.
func NewVerifier(genesis *Genesis) (*Verifier, error) {
	keys := map[PublicKey]*ed25519.ExpandedPublicKey{}
	for _, setting := range []Setting{SettingProducerKey, SettingBrokerKey} {
		for index, key := range (Schedule{Genesis: genesis}).getGenesisKeys(setting) {
			var err error
			if keys[key], err = ed25519.NewExpandedPublicKey(key[:]); err != nil {
				return nil, fmt.Errorf("genesis field %ss[%d]: %w", setting, index, err)
			}
		}
	}
	verifier := &Verifier{genesisHash: genesis.ComputeHash()}
	verifier.state.Store(&verifierState{Schedule: Schedule{Genesis: genesis}, keys: keys, nextPassedBlock: NewestBlock})
	return verifier, nil
}

// GetSchedule returns the changes that the Verifier knows.
func (v *Verifier) GetSchedule() Schedule { return v.state.Load().Schedule }

// GetMembers returns the producers of block.
func (v *Verifier) GetMembers(block uint64) membership.Configuration {
	return v.GetSchedule().GetMembers(block)
}

// GetRevision returns a number that rises whenever a verdict may change.
func (v *Verifier) GetRevision() uint64 { return v.state.Load().revision }

// SetChanges replaces the known changes by those of a ledger. It costs nothing if they are the same slice as before.
func (v *Verifier) SetChanges(changes []ConfigChange) {
	if !isSameSlice(v.GetSchedule().Changes, changes) {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.storeChanges(changes, v.getObservedBlock())
	}
}

// SetChain is SetChanges for a chain that has reached block, whatever ObserveBlock has recorded.
func (v *Verifier) SetChain(changes []ConfigChange, block uint64) {
	state := v.state.Load()
	if !isSameSlice(state.Changes, changes) || block >= state.nextPassedBlock || state.passedHeight != 0 && block < v.getObservedBlock() {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.storeChanges(changes, block)
	}
}

// getObservedBlock returns the least block at which a chain has passed the same key changes.
func (v *Verifier) getObservedBlock() uint64 { return v.state.Load().passedHeight + keyGraceBlockCount }

// GetKeyDigest returns Schedule.ComputeKeyDigest for the newest block that the chain is known to have reached.
func (v *Verifier) GetKeyDigest() common.Hash { return v.state.Load().keyDigest }

func isSameSlice(a, b []ConfigChange) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0])
}

// LearnChanges verifies a list from an untrusted source with Schedule.Merge, keeps the result, and reports whether it is new.
func (v *Verifier) LearnChanges(changes []ConfigChange) (isNew bool, _ error) {
	if len(changes) == 0 {
		return false, nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	known := v.GetSchedule()
	merged, err := known.Merge(changes)
	if isNew = !isSameSlice(known.Changes, merged.Changes); isNew {
		v.storeChanges(merged.Changes, v.getObservedBlock())
	}
	return isNew, err
}

func (v *Verifier) storeChanges(changes []ConfigChange, block uint64) {
	state := *v.state.Load()
	state.Changes, state.keys = changes, maps.Clone(state.keys)
	for _, change := range changes {
		if change.Setting.IsKey() && state.keys[PublicKey(change.Value)] == nil {
			// Schedule.Extend has checked the key.
			state.keys[PublicKey(change.Value)], _ = ed25519.NewExpandedPublicKey([]byte(change.Value))
		}
	}
	v.storeState(state, block)
}

// storeState stores state for a chain that has reached block.
func (v *Verifier) storeState(state verifierState, block uint64) {
	state.passedHeight, state.nextPassedBlock = state.findPassedHeight(block)
	state.keyDigest = state.ComputeKeyDigest(block)
	state.revision++
	v.state.Store(&state)
}

// ObserveBlock records that the chain has reached block. The caller has that from its own chain or from a producer's valid signature.
func (v *Verifier) ObserveBlock(block uint64) {
	if block < v.state.Load().nextPassedBlock {
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if state := v.state.Load(); block >= state.nextPassedBlock {
		v.storeState(*state, block)
	}
}

// GetLiveBlock returns the block whose keys must have signed a report of a node's present state, in which the node claims to be at block.
func (v *Verifier) GetLiveBlock(block uint64) uint64 { return max(block, v.state.Load().passedHeight) }

// IsLiveKey reports whether the key of producer for block is one that it has not retired.
func (v *Verifier) IsLiveKey(producer uint8, block uint64) bool {
	state := v.state.Load()
	return block >= state.passedHeight ||
		state.GetKey(SettingProducerKey, producer, block) == state.GetKey(SettingProducerKey, producer, state.passedHeight)
}

// BrokerQuorum returns the number of acks in a Certificate.
func (v *Verifier) BrokerQuorum() int { return v.state.Load().Genesis.BrokerQuorum() }

func (v *Verifier) verify(setting Setting, index uint8, domain Domain, block uint64, statement []byte, signature Signature) bool {
	state := v.state.Load()
	key := state.keys[state.GetKey(setting, index, block)]
	return key != nil && ed25519.VerifyExpanded(key, buildSignedMessage(v.genesisHash, domain, statement), signature[:])
}

// VerifyProducer reports whether the producer with that index signed statement with its key for block.
func (v *Verifier) VerifyProducer(index uint8, domain Domain, block uint64, statement []byte, signature Signature) bool {
	return v.verify(SettingProducerKey, index, domain, block, statement, signature)
}

// VerifyBroker reports whether the broker with that index signed statement with its key for block.
func (v *Verifier) VerifyBroker(index uint8, domain Domain, block uint64, statement []byte, signature Signature) bool {
	return v.verify(SettingBrokerKey, index, domain, block, statement, signature)
}

// VerifyEntry reports whether the producer that entry names signed it.
func (v *Verifier) VerifyEntry(entry *Entry) bool {
	return v.VerifyProducer(entry.Producer, DomainEntry, entry.Block, entry.Hash[:], entry.Signature())
}
