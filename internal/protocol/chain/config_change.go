package chain

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"
)

const (
	// ConfigChangeFormatVersion is the version of the JSON and the signed form of a ConfigChange.
	ConfigChangeFormatVersion = 1
	// MinNoticeBlockCount is the least distance from the block that records a change to its Height. So the final
	// chain settles the configuration of the next blocks, and brokers and wallets learn of a change before it applies.
	MinNoticeBlockCount = 10
	// MaxConfigChangeCount bounds the changes of one chain.
	MaxConfigChangeCount = 1024
)

// ErrInvalidConfigChange reports a ConfigChange that is malformed, unauthorized or out of order.
var ErrInvalidConfigChange = errors.New("invalid configuration change")

// ConfigChange replaces one parameter of the genesis from block Height on. The changes of a chain form a
// hash-linked list that starts at the genesis, and that anybody can verify without the blocks.
type ConfigChange struct {
	Version hexutil.Uint64 `json:"version" proto:"1"`
	// PreviousHash is the hash of the previous change, or the genesis hash.
	PreviousHash common.Hash    `json:"previousHash" proto:"2"`
	Height       hexutil.Uint64 `json:"height" proto:"3"`
	Setting      Setting        `json:"setting" proto:"4"`
	// Index is that of the producer or the broker whose key changes, and otherwise 0.
	Index hexutil.Uint64 `json:"index" proto:"5"`
	Value hexutil.Bytes  `json:"value" proto:"6"`
	// Approvals come from a quorum of the producers, in ascending order. Each uses the newest key that the
	// earlier changes give its producer, whether or not that key applies to blocks yet.
	Approvals []Approval `json:"approvals" proto:"7"`
}

// Approval is one producer's signature of the hash of a ConfigChange.
type Approval struct {
	Producer  hexutil.Uint64 `json:"producer" proto:"1"`
	Signature hexutil.Bytes  `json:"signature" proto:"2"`
}

// ComputeHash returns the identity of c, which covers all fields but Approvals.
func (c *ConfigChange) ComputeHash() common.Hash {
	return sha256.Sum256(MustEncodeRLP([]any{c.Version, c.PreviousHash, c.Height, c.Setting, c.Index, c.Value}))
}

// Approve adds the approval of the producer with that index, or replaces it.
func (c *ConfigChange) Approve(producer uint8, signer Signer) {
	signature := signer.Sign(DomainConfigChange, NewestBlock, c.ComputeHash().Bytes())
	approvals := slices.DeleteFunc(slices.Clone(c.Approvals), func(other Approval) bool { return other.Producer == hexutil.Uint64(producer) })
	c.Approvals = append(approvals, Approval{Producer: hexutil.Uint64(producer), Signature: signature[:]})
	slices.SortFunc(c.Approvals, func(a, b Approval) int { return int(a.Producer) - int(b.Producer) })
}

// CheckNotice returns an error unless a record of c in the block with that number leaves MinNoticeBlockCount.
func (c *ConfigChange) CheckNotice(block uint64) error {
	if uint64(c.Height) < block+MinNoticeBlockCount {
		return fmt.Errorf("%w: height is %d, expected at least %d for a record in block %d", ErrInvalidConfigChange, uint64(c.Height), block+MinNoticeBlockCount, block)
	}
	return nil
}

// hasSameHash reports whether ComputeHash gives the same for c and other, without computing it.
func (c *ConfigChange) hasSameHash(other *ConfigChange) bool {
	return c.Version == other.Version && c.PreviousHash == other.PreviousHash && c.Height == other.Height &&
		c.Setting == other.Setting && c.Index == other.Index && bytes.Equal(c.Value, other.Value)
}

func (c *ConfigChange) isEqual(other *ConfigChange) bool {
	return bytes.Equal(MustEncodeRLP(c), MustEncodeRLP(other))
}

// String describes a change that has passed Schedule.ValidateProposal.
func (c *ConfigChange) String() string {
	subject, value := string(c.Setting), c.Value.String()
	if setting, isInteger := integerSettings[c.Setting]; isInteger {
		subject, value = setting.description, fmt.Sprint(decodeInteger(c.Value))
	}
	switch c.Setting {
	case SettingFeeAccount:
		subject, value = "the fee account", common.BytesToAddress(c.Value).Hex()
	case SettingAuthority:
		subject, value = "the authority", common.BytesToAddress(c.Value).Hex()
	case SettingMinimumBalance:
		subject, value = "the minimum balance", new(uint256.Int).SetBytes(c.Value).Dec()
	case SettingLeaderPriority:
		subject, value = "the list of leader priorities", fmt.Sprintf("%d", []byte(c.Value))
	case SettingProducerKey:
		subject = fmt.Sprintf("the signing key of producer-%d", c.Index)
	case SettingBrokerKey:
		subject = fmt.Sprintf("the signing key of broker-%d", c.Index)
	}
	return fmt.Sprintf("from block %d on, %s is %s", c.Height, subject, value)
}

// NewConfigChangeEntry returns a signed entry of KindNotice that records change.
func NewConfigChangeEntry(header EntryHeader, change *ConfigChange, signer Signer) *Entry {
	return newRLPEntry(header, sectionConfigChange, change, signer)
}

// ConfigChange returns the change that the entry records, or nil.
func (e *Entry) ConfigChange() *ConfigChange {
	if e.Kind != KindNotice {
		return nil
	}
	_ = e.DecodeBody()
	return e.configChange
}
