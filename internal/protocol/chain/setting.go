package chain

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"
)

// Setting names the parameter that a ConfigChange replaces. The values are part of the signed form.
type Setting string

// The settings.
const (
	SettingBaseFee         Setting = "baseFee"
	SettingFeeAccount      Setting = "feeAccount"
	SettingProducerKey     Setting = "producerKey"
	SettingBrokerKey       Setting = "brokerKey"
	SettingProtocolVersion Setting = "protocolVersion"
	SettingBlockGasLimit   Setting = "blockGasLimit"
	SettingBlockByteLimit  Setting = "blockByteLimit"
	// SettingAuthority is an address, or zero for none.
	SettingAuthority Setting = "authority"
	// SettingMinimumBalance is what the payer of a fee must have while the base fee is 0, as 32 big-endian bytes.
	SettingMinimumBalance Setting = "minimumBalance"
	// SettingExactBlooms is 1 if a header's bloom is the union of those of its receipts. With 0 it has all bits or none,
	// and the receipts root of a block with logs is salted, so that neither shows an address's activity.
	SettingExactBlooms Setting = "exactBlooms"
	// SettingMaxRoundTrip is the greatest round trip between two nodes in milliseconds, or 0 for the default.
	SettingMaxRoundTrip Setting = "maxRoundTrip"
	// SettingLeaderPriority has one byte for each producer. Turns rotate among the fit producers with the greatest.
	SettingLeaderPriority Setting = "leaderPriority"
)

const (
	integerValueBytes = 8
	// The bounds of a setting that only a later release knows.
	maxSettingNameBytes  = 32
	maxSettingValueBytes = 1024
)

// integerSetting describes a setting whose value is a result of EncodeInteger.
type integerSetting struct {
	description      string
	minimum, maximum uint64
	// firstVersion must be active in the block that records a change.
	firstVersion ProtocolVersion
}

var integerSettings = map[Setting]integerSetting{
	SettingBaseFee:         {"the base fee", 0, maxExactJSONInteger, ProtocolVersion1},
	SettingProtocolVersion: {"the protocol version", uint64(ProtocolVersion1), math.MaxUint16, ProtocolVersion1},
	SettingBlockGasLimit:   {"the block gas limit", MinBlockGasLimit, maxExactJSONInteger, ProtocolVersion2},
	SettingBlockByteLimit:  {"the block byte limit", MinRecordByteLimit, MaxBlockByteLimit, ProtocolVersion2},
	SettingExactBlooms:     {"the flag for exact blooms", 0, 1, ProtocolVersion1},
	SettingMaxRoundTrip:    {"the maximum round trip in milliseconds", 0, maxExactJSONInteger, ProtocolVersion2},
}

// EncodeInteger returns the Value of a change of the base fee, the protocol version or a limit.
func EncodeInteger(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

func decodeInteger(value []byte) uint64 { return binary.BigEndian.Uint64(value) }

// IsKey reports whether s is the signing key of a node.
func (s Setting) IsKey() bool { return s == SettingProducerKey || s == SettingBrokerKey }

// IsAddress reports whether the value of s is an address.
func (s Setting) IsAddress() bool { return s == SettingFeeAccount || s == SettingAuthority }

func (s Setting) isKnown() bool {
	_, isInteger := integerSettings[s]
	return isInteger || s.IsKey() || s.IsAddress() || s == SettingMinimumBalance || s == SettingLeaderPriority
}

// validateUnknownSetting accepts a change of a later release unless it may alter who signs, which its name shows.
// So a merchant's verifier needs no upgrade for a new setting that is irrelevant to proofs.
func validateUnknownSetting(change *ConfigChange) error {
	name := string(change.Setting)
	if strings.HasPrefix(name, "producer") || strings.HasPrefix(name, "broker") {
		return fmt.Errorf("setting %.40q is unknown, and concerns the signers; upgrade this program", name)
	}
	if len(name) == 0 || len(name) > maxSettingNameBytes || len(change.Value) > maxSettingValueBytes {
		return fmt.Errorf("setting %.40q has a value of %d bytes, "+
			"expected a name of 1 to %d bytes and a value of at most %d",
			name, len(change.Value), maxSettingNameBytes, maxSettingValueBytes)
	}
	return nil
}

func (s Schedule) getInteger(setting Setting, block, initial uint64) uint64 {
	if value := s.findValue(setting, 0, block); value != nil {
		return decodeInteger(value)
	}
	return initial
}

// GetBlockGasLimit returns the greatest gas of the payments of block.
func (s Schedule) GetBlockGasLimit(block uint64) uint64 {
	return s.getInteger(SettingBlockGasLimit, block, s.Genesis.BlockGasLimit)
}

// GetGreatestBlockGasLimit returns the greatest limit of any past or future block.
func (s Schedule) GetGreatestBlockGasLimit() uint64 {
	greatest := s.Genesis.BlockGasLimit
	for index := range s.Changes {
		if change := &s.Changes[index]; change.Setting == SettingBlockGasLimit {
			greatest = max(greatest, s.GetBlockGasLimit(uint64(change.Height)))
		}
	}
	return greatest
}

// GetBlockByteLimit returns the greatest sum of GetBatchRecordBytes over block.
func (s Schedule) GetBlockByteLimit(block uint64) uint64 {
	return s.getInteger(SettingBlockByteLimit, block, s.Genesis.BlockByteLimit)
}

func (s Schedule) validateInteger(change *ConfigChange, setting integerSetting) error {
	value := decodeInteger(change.Value)
	if value < setting.minimum || value > setting.maximum {
		return fmt.Errorf("%s is %d, expected %d to %d", setting.description, value, setting.minimum, setting.maximum)
	}
	if change.Setting == SettingBaseFee && value == 0 {
		return s.checkFreePayments(uint64(change.Height))
	}
	if change.Setting == SettingMaxRoundTrip {
		if err := s.Genesis.CheckMaxRoundTrip(value); err != nil {
			return fmt.Errorf("the maximum round trip %w", err)
		}
	}
	if change.Setting != SettingProtocolVersion {
		return nil
	}
	// A change at or before the height of a pending one cancels it, but the version of consecutive blocks never falls.
	previousBlock := max(uint64(change.Height), 1) - 1
	if previous := s.GetProtocolVersion(previousBlock); ProtocolVersion(value) < previous {
		return fmt.Errorf("the protocol version is %d, expected at least %d, that of block %d", value, previous,
			previousBlock)
	}
	return nil
}

// CheckRecord returns an error unless the block with that number may record change. Unlike Extend, which every verifier
// applies to a list, it refuses a setting that the block's protocol version lacks.
func (s Schedule) CheckRecord(change *ConfigChange, block uint64) error {
	if !change.Setting.isKnown() {
		return fmt.Errorf("%w: setting %.40q is unknown", ErrInvalidConfigChange, change.Setting)
	}
	required, active := integerSettings[change.Setting].firstVersion, s.GetProtocolVersion(block)
	if change.Setting == SettingLeaderPriority {
		required = ProtocolVersion2
	}
	if active < required {
		return fmt.Errorf("%w: setting %s needs protocol version %d, and block %d has version %d",
			ErrInvalidConfigChange, change.Setting, required, block, active)
	}
	return change.CheckNotice(block)
}
