package chain

import (
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// NewestBlock selects, in place of a block number, the configuration that results from all changes.
const NewestBlock = math.MaxUint64

// blocksPerRecord bounds the blocks that pass until a change is final and the next one is recorded.
const blocksPerRecord = 3

// Schedule gives the configuration of every block. It is immutable.
//
// A setting has the value of the last change in Changes whose Height the block has reached, or else that of the genesis.
// Heights need not ascend, so a distant change delays no urgent one, and a later change overrides a pending one.
type Schedule struct {
	Genesis *Genesis
	// Changes are in the order of their records. Each has passed Extend.
	Changes []ConfigChange
}

func (s Schedule) findValue(setting Setting, index uint8, block uint64) []byte {
	for position := len(s.Changes) - 1; position >= 0; position-- {
		if change := &s.Changes[position]; uint64(change.Height) <= block && change.Setting == setting && change.Index == hexutil.Uint64(index) {
			return change.Value
		}
	}
	return nil
}

// GetBaseFee returns the price of one unit of gas in block.
func (s Schedule) GetBaseFee(block uint64) uint64 {
	return s.getInteger(SettingBaseFee, block, s.Genesis.BaseFee)
}

// GetBaseFeeRange returns the least and the greatest base fee of firstBlock and all later blocks.
func (s Schedule) GetBaseFeeRange(firstBlock uint64) (least, greatest uint64) {
	least = s.GetBaseFee(firstBlock)
	greatest = least
	for index := range s.Changes {
		if change := &s.Changes[index]; uint64(change.Height) > firstBlock && change.Setting == SettingBaseFee {
			baseFee := s.GetBaseFee(uint64(change.Height))
			least, greatest = min(least, baseFee), max(greatest, baseFee)
		}
	}
	return least, greatest
}

// GetFeeAccount returns the receiver of the fees of block.
func (s Schedule) GetFeeAccount(block uint64) common.Address {
	if value := s.findValue(SettingFeeAccount, 0, block); value != nil {
		return common.Address(value)
	}
	return s.Genesis.FeeAccount
}

// GetMembers returns the producers of a block. No setting changes them yet.
func (s Schedule) GetMembers(uint64) membership.Configuration { return s.Genesis.Members() }

// GetKey returns the key with which a producer or a broker signs for block, or the zero key if there is no such node.
func (s Schedule) GetKey(setting Setting, index uint8, block uint64) PublicKey {
	if value := s.findValue(setting, index, block); value != nil {
		return PublicKey(value)
	}
	if keys := s.getGenesisKeys(setting); int(index) < len(keys) {
		return keys[index]
	}
	return PublicKey{}
}

func (s Schedule) getGenesisKeys(setting Setting) []PublicKey {
	if setting == SettingProducerKey {
		return s.Genesis.ProducerKeys
	}
	return s.Genesis.BrokerKeys
}

// GetKeyChanges returns the shortest prefix of Changes that gives the keys of block and of all earlier blocks.
func (s Schedule) GetKeyChanges(block uint64) []ConfigChange {
	for position := len(s.Changes) - 1; position >= 0; position-- {
		if change := &s.Changes[position]; change.Setting.IsKey() && uint64(change.Height) <= block {
			return s.Changes[:position+1]
		}
	}
	return nil
}

// ComputeHeadHash returns the PreviousHash of the next change.
func (s Schedule) ComputeHeadHash() common.Hash {
	if len(s.Changes) == 0 {
		return s.Genesis.ComputeHash()
	}
	return s.Changes[len(s.Changes)-1].ComputeHash()
}

// NewChange returns the next change of s, without approvals. It checks nothing.
func (s Schedule) NewChange(height uint64, setting Setting, index uint8, value []byte) *ConfigChange {
	return &ConfigChange{
		Version: ConfigChangeFormatVersion, PreviousHash: s.ComputeHeadHash(), Height: hexutil.Uint64(height),
		Setting: setting, Index: hexutil.Uint64(index), Value: value, Approvals: []Approval{},
	}
}

// Contains reports whether Changes holds the change with that hash.
func (s Schedule) Contains(hash common.Hash) bool {
	return len(s.Changes) > 0 &&
		(s.ComputeHeadHash() == hash || slices.ContainsFunc(s.Changes[1:], func(change ConfigChange) bool { return change.PreviousHash == hash }))
}

// CheckCancellation returns an error if a later change cancels Changes[index], and could not follow a record of it in block.
// A chain that has lost both must then record neither, or the cancelled one would apply. The changes up to that cancellation need their own too.
func (s Schedule) CheckCancellation(index int, block uint64) error {
	cancellation := s.findCancellation(index)
	for position, last := index+1, cancellation; position <= last; position++ {
		if err := s.Changes[position].CheckNotice(block + uint64(position-index)*blocksPerRecord); err != nil {
			return fmt.Errorf("change %d (%s) was cancelled by change %d, and change %d cannot follow it in time: %w", index+1, &s.Changes[index], cancellation+1, position+1, err)
		}
		last = max(last, s.findCancellation(position))
	}
	return nil
}

// findCancellation returns the index of the first later change that keeps Changes[index] from ever applying, or index if there is none.
func (s Schedule) findCancellation(index int) int {
	change := &s.Changes[index]
	return index + 1 + slices.IndexFunc(s.Changes[index+1:], func(other ConfigChange) bool {
		return other.Setting == change.Setting && other.Index == change.Index && other.Height <= change.Height
	})
}

// Extend returns s with change, if a quorum of the producers has approved it as the next one. It accepts most settings
// of later releases: see validateUnknownSetting. Its errors wrap ErrInvalidConfigChange.
func (s Schedule) Extend(change *ConfigChange) (Schedule, error) {
	if err := s.validateFields(change); err != nil {
		return s, fmt.Errorf("%w: %w", ErrInvalidConfigChange, err)
	}
	if quorum := s.GetMembers(NewestBlock).QuorumSize(); len(change.Approvals) != quorum {
		return s, fmt.Errorf("%w: it has %d approvals, expected those of %d producers", ErrInvalidConfigChange, len(change.Approvals), quorum)
	}
	if err := s.verifyApprovals(change); err != nil {
		return s, err
	}
	return Schedule{s.Genesis, append(slices.Clip(s.Changes), *change)}, nil
}

// ValidateProposal makes the checks of Extend that do not concern Approvals. It also refuses an unknown setting,
// and a key that could never sign.
// Extend accepts such a key, because a chain that has recorded one must stay valid. The Verifier accepts no signature of a small-order key.
func (s Schedule) ValidateProposal(change *ConfigChange) error {
	if err := s.validateFields(change); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidConfigChange, err)
	}
	if !change.Setting.isKnown() {
		return fmt.Errorf("%w: setting %.40q is unknown", ErrInvalidConfigChange, change.Setting)
	}
	if change.Setting.IsKey() && !isPrimeOrderKey(PublicKey(change.Value)) {
		return fmt.Errorf("%w: no Ed25519 private key has the public key %s, expected a canonical point of prime order", ErrInvalidConfigChange, change.Value)
	}
	return nil
}

// isPrimeOrderKey reports whether key is the canonical encoding of a point of prime order, as every generated key is.
func isPrimeOrderKey(key PublicKey) bool {
	encoded := curve.CompressedEdwardsY(key)
	point, err := curve.NewEdwardsPoint().SetCompressedY(&encoded)
	return err == nil && encoded.IsCanonicalVartime() && !point.IsSmallOrder() && point.IsTorsionFree()
}

func (s Schedule) validateFields(change *ConfigChange) error {
	switch headHash := s.ComputeHeadHash(); {
	case change.Version != ConfigChangeFormatVersion:
		return fmt.Errorf("version is %d, expected %d", change.Version, ConfigChangeFormatVersion)
	case change.PreviousHash != headHash:
		return fmt.Errorf("previousHash is %s, expected %s after %d changes", change.PreviousHash, headHash, len(s.Changes))
	case len(s.Changes) >= MaxConfigChangeCount:
		return fmt.Errorf("the chain has reached the limit of %d changes", MaxConfigChangeCount)
	case !change.Setting.isKnown():
		return validateUnknownSetting(change)
	}
	valueBytes, indexCount := integerValueBytes, 1
	if change.Setting.IsAddress() {
		valueBytes = common.AddressLength
	} else if change.Setting == SettingMinimumBalance {
		valueBytes = maxIntegerBytes
	} else if change.Setting == SettingLeaderPriority {
		valueBytes = len(s.Genesis.ProducerKeys)
	} else if change.Setting.IsKey() {
		valueBytes, indexCount = len(PublicKey{}), len(s.getGenesisKeys(change.Setting))
	}
	switch {
	case change.Index >= hexutil.Uint64(indexCount):
		return fmt.Errorf("index is %d, expected less than %d for %s", change.Index, indexCount, change.Setting)
	case len(change.Value) != valueBytes:
		return fmt.Errorf("value has %d bytes, expected %d for %s", len(change.Value), valueBytes, change.Setting)
	}
	return s.validateValue(change)
}

func (s Schedule) validateValue(change *ConfigChange) error {
	switch change.Setting {
	case SettingFeeAccount:
		return ValidateReceiver(common.Address(change.Value))
	case SettingAuthority, SettingLeaderPriority:
		return nil
	case SettingMinimumBalance:
		return validateMinimumBalance(new(uint256.Int).SetBytes(change.Value))
	}
	if setting, isInteger := integerSettings[change.Setting]; isInteger {
		return s.validateInteger(change, setting)
	}
	// One key must never count as two signers, and a retired key may have been stolen.
	key := PublicKey(change.Value)
	if slices.Contains(s.Genesis.ProducerKeys, key) || slices.Contains(s.Genesis.BrokerKeys, key) ||
		slices.ContainsFunc(s.Changes, func(other ConfigChange) bool { return other.Setting.IsKey() && PublicKey(other.Value) == key }) {
		return fmt.Errorf("key %s has been used on this chain before", key)
	}
	_, err := ed25519.NewExpandedPublicKey([]byte(change.Value))
	return err
}

// verifyApprovals checks each approval of change against the newest keys of s.
func (s Schedule) verifyApprovals(change *ConfigChange) error {
	message := buildSignedMessage(s.Genesis.ComputeHash(), DomainConfigChange, change.ComputeHash().Bytes())
	members := s.GetMembers(NewestBlock)
	for index, approval := range change.Approvals {
		isMember := approval.Producer < membership.IndexLimit && members.Contains(uint8(approval.Producer))
		if !isMember || index > 0 && approval.Producer <= change.Approvals[index-1].Producer {
			return fmt.Errorf("%w: approvals[%d] names producer %d, expected ascending indexes below %d",
				ErrInvalidConfigChange, index, approval.Producer, members.Size())
		}
		if key := s.GetKey(SettingProducerKey, uint8(approval.Producer), NewestBlock); !ed25519.Verify(key[:], message, approval.Signature) {
			return fmt.Errorf("%w: the current key of producer %d did not sign approvals[%d]", ErrInvalidConfigChange, approval.Producer, index)
		}
	}
	return nil
}

// Merge verifies changes, a list from an untrusted source that starts at the genesis, and returns the longer of it and s.
//
// Two valid lists differ only if a change was approved but never recorded, or if two retired keys were stolen. changes
// then replaces s only if keys that s holds as current approved its last change, and if it is longer or ends at a greater
// Height. A retry of a change that missed its Height meets both conditions, and no list of retired keys meets the first.
func (s Schedule) Merge(changes []ConfigChange) (Schedule, error) {
	sharedCount := 0
	for sharedCount < min(len(s.Changes), len(changes)) && s.Changes[sharedCount].isEqual(&changes[sharedCount]) {
		sharedCount++
	}
	merged := Schedule{s.Genesis, s.Changes[:sharedCount]}
	for index := sharedCount; index < len(changes); index++ {
		var err error
		if merged, err = merged.Extend(&changes[index]); err != nil {
			return s, fmt.Errorf("changes[%d]: %w", index, err)
		}
	}
	if len(changes) == sharedCount || s.Contains(merged.ComputeHeadHash()) {
		return s, nil
	}
	if len(s.Changes) == 0 || merged.Contains(s.ComputeHeadHash()) {
		return merged, nil
	}
	last := &changes[len(changes)-1]
	isLater := len(changes) > len(s.Changes) || len(changes) == len(s.Changes) && last.Height > s.Changes[len(s.Changes)-1].Height
	if !isLater || s.verifyApprovals(last) != nil {
		return s, fmt.Errorf("%w: the list conflicts with the %d known changes", ErrInvalidConfigChange, len(s.Changes))
	}
	return merged, nil
}
