package chain

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/base/textfile"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// The versions of the genesis file. The first lacks ProtocolVersion.
const (
	firstGenesisFormatVersion = 1
	GenesisFormatVersion      = 2
)

// Bounds of the genesis parameters.
const (
	// MinRecordByteLimit leaves room for a batch that holds one payment of the greatest size.
	MinRecordByteLimit = 256 << 10
	MaxRecordByteLimit = 4 << 20
	MaxBlockByteLimit  = 256 << 20
	// MinBlockGasLimit leaves room for one payment of the greatest size.
	MinBlockGasLimit = 30_000_000
	MaxBrokerCount   = 15

	maxExactJSONInteger = 1<<53 - 1
)

// PublicKey is an Ed25519 public key.
type PublicKey = common.Hash

// Genesis holds the initial parameters of a chain. The hash of block 0 commits to all of them.
// A ConfigChange can replace the fee, the block limits, the protocol version and the keys,
// so read those through a Schedule.
type Genesis struct {
	FormatVersion uint64 `json:"formatVersion"`
	ChainID       uint64 `json:"chainId"`
	// Timestamp is the Unix time of block 0.
	Timestamp                 uint64 `json:"timestamp"`
	BlockIntervalMilliseconds uint64 `json:"blockIntervalMilliseconds"`
	// TurnLength is the number of consecutive blocks in one producer's turn.
	TurnLength uint64 `json:"turnLength"`
	// BaseFee is the whole price of one unit of gas.
	BaseFee       uint64         `json:"baseFee"`
	FeeAccount    common.Address `json:"feeAccount"`
	BlockGasLimit uint64         `json:"blockGasLimit"`
	// BlockByteLimit bounds the sum of GetBatchRecordBytes over a block.
	BlockByteLimit uint64 `json:"blockByteLimit"`
	// RecordByteLimit bounds one encoded entry. Every broker accepts entries of this size.
	RecordByteLimit uint64      `json:"recordByteLimit"`
	ProducerKeys    []PublicKey `json:"producerKeys"`
	BrokerKeys      []PublicKey `json:"brokerKeys"`
	// TotalSupply is the sum of the opening balances.
	TotalSupply *uint256.Int `json:"totalSupply"`
	// State is the Lattice of the opening balances.
	State hexutil.Bytes `json:"state"`
	// ProtocolVersion is 0 in the first format, whose chains start at ProtocolVersion1.
	ProtocolVersion ProtocolVersion `json:"protocolVersion,omitempty" rlp:"optional"`
	// Authority may freeze accounts and create assets. It is zero if the chain has none.
	Authority common.Address `json:"authority,omitzero" rlp:"optional"`
	// HasExactBlooms is described at SettingExactBlooms.
	HasExactBlooms bool `json:"exactBlooms,omitempty" rlp:"optional"`
	// MinimumBalance is described at SettingMinimumBalance. It is nil or at least 1.
	MinimumBalance *uint256.Int `json:"minimumBalance,omitempty" rlp:"optional"`
	// MaxRoundTripMilliseconds is described at SettingMaxRoundTrip.
	MaxRoundTripMilliseconds uint64 `json:"maxRoundTripMilliseconds,omitempty" rlp:"optional"`
	// LeaderPriorities is described at SettingLeaderPriority. It is nil if all are 0.
	LeaderPriorities []uint64 `json:"leaderPriorities,omitempty" rlp:"optional"`
}

// NewDefaultGenesis returns the default parameters, with no keys and no accounts.
func NewDefaultGenesis() *Genesis {
	return &Genesis{
		FormatVersion: GenesisFormatVersion, ProtocolVersion: MaxProtocolVersion, ChainID: 1234,
		BlockIntervalMilliseconds: 1000, TurnLength: 4,
		BaseFee: 1_000_000_000, FeeAccount: common.HexToAddress("0xfee0000000000000000000000000000000000fee"),
		BlockGasLimit: 25_000_000_000, BlockByteLimit: 160 << 20, RecordByteLimit: 1 << 20,
		TotalSupply: new(uint256.Int), State: make([]byte, LatticeBytes),
	}
}

// SetProtocolVersion makes the chain start at version, in the genesis format that goes with it.
func (g *Genesis) SetProtocolVersion(version ProtocolVersion) {
	g.FormatVersion, g.ProtocolVersion = GenesisFormatVersion, version
	if version == ProtocolVersion1 {
		g.FormatVersion, g.ProtocolVersion = firstGenesisFormatVersion, 0
	}
}

// ParseGenesis decodes and validates the contents of a genesis file.
func ParseGenesis(contents []byte) (*Genesis, error) {
	contents, err := textfile.ConvertToUTF8(contents)
	if err != nil {
		return nil, fmt.Errorf("parse genesis: %w", err)
	}
	decoder := json.NewDecoder(bytes.NewReader(contents))
	decoder.DisallowUnknownFields()
	genesis := new(Genesis)
	if err := decoder.Decode(genesis); err != nil {
		return nil, fmt.Errorf("parse genesis: %w", err)
	}
	if offset := decoder.InputOffset(); len(bytes.TrimSpace(contents[offset:])) != 0 {
		return nil, fmt.Errorf("parse genesis: data follows the JSON object at offset %d", offset)
	}
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	return genesis, nil
}

// Validate returns an error that names the first field with a value out of range.
func (g *Genesis) Validate() error {
	minVersion, maxVersion := ProtocolVersion2, MaxProtocolVersion
	if g.FormatVersion == firstGenesisFormatVersion {
		minVersion, maxVersion = 0, 0
	}
	for _, field := range []struct {
		name                    string
		value, minimum, maximum uint64
	}{
		{"formatVersion", g.FormatVersion, firstGenesisFormatVersion, GenesisFormatVersion},
		{"protocolVersion", uint64(g.ProtocolVersion), uint64(minVersion), uint64(maxVersion)},
		{"chainId", g.ChainID, 1, maxExactJSONInteger},
		{"blockIntervalMilliseconds", g.BlockIntervalMilliseconds, 100, 10_000},
		{"turnLength", g.TurnLength, 1, maxExactJSONInteger},
		{"baseFee", g.BaseFee, 0, maxExactJSONInteger},
		{"blockGasLimit", g.BlockGasLimit, MinBlockGasLimit, maxExactJSONInteger},
		{"blockByteLimit", g.BlockByteLimit, MinRecordByteLimit, MaxBlockByteLimit},
		{"recordByteLimit", g.RecordByteLimit, MinRecordByteLimit, MaxRecordByteLimit},
		{"brokerKeys (length)", uint64(len(g.BrokerKeys)), 1, MaxBrokerCount},
		{"state (length)", uint64(len(g.State)), LatticeBytes, LatticeBytes},
	} {
		if field.value < field.minimum || field.value > field.maximum {
			return fmt.Errorf("genesis field %s is %d, expected %d to %d", field.name, field.value, field.minimum, field.maximum)
		}
	}
	if err := membership.CheckOfferedSize(len(g.ProducerKeys)); err != nil {
		return fmt.Errorf("genesis field producerKeys (length) %w", err)
	}
	if g.FormatVersion == firstGenesisFormatVersion && g.Members() != version1Members {
		return fmt.Errorf("genesis field producerKeys (length) is %d, expected %d with formatVersion %d",
			len(g.ProducerKeys), version1Members.Size(), g.FormatVersion)
	}
	if g.TotalSupply == nil {
		return fmt.Errorf("genesis field totalSupply is missing")
	}
	return cmp.Or(g.validatePaymentFields(), g.validateDistanceFields())
}

// Interval returns the target time between seals.
func (g *Genesis) Interval() time.Duration {
	return time.Duration(g.BlockIntervalMilliseconds) * time.Millisecond
}

// Scale converts a duration that is stated for a 1 s interval to this chain's interval.
func (g *Genesis) Scale(duration time.Duration) time.Duration {
	return duration * time.Duration(g.BlockIntervalMilliseconds) / 1000
}

// Members returns the producers of block 0.
func (g *Genesis) Members() membership.Configuration { return membership.MustNew(len(g.ProducerKeys)) }

// BrokerQuorum returns the number of brokers that form a majority.
func (g *Genesis) BrokerQuorum() int { return len(g.BrokerKeys)/2 + 1 }

// BuildSeal returns the seal entry of block 0, the root of the stream.
func (g *Genesis) BuildSeal() *Entry {
	roots := Roots{Transactions: types.EmptyTxsHash, Receipts: types.EmptyReceiptsHash, State: Lattice(g.State)}
	header := newBlockHeader(Schedule{Genesis: g}, 0, &roots)
	header.Time = g.Timestamp
	parametersHash := sha256.Sum256(MustEncodeRLP(g))
	header.Extra = parametersHash[:]
	return newRLPEntry(EntryHeader{Kind: KindSeal}, sectionSeal, &Seal{Header: header, State: roots.State}, NullSigner{})
}

// ComputeHash returns the hash of block 0, which identifies the chain.
func (g *Genesis) ComputeHash() common.Hash { return g.BuildSeal().Seal().BlockHash }
