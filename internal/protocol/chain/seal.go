package chain

import (
	"encoding/binary"
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/base/sha256fast"
)

// LatticeBytes is the size of a Lattice: 1,024 little-endian 16-bit lanes.
const LatticeBytes = 2048

// Lattice is the homomorphic hash (LtHash) of all accounts. Package commitment computes it.
type Lattice [LatticeBytes]byte

// StateRoot returns the value of the header's stateRoot field.
func (l *Lattice) StateRoot() common.Hash { return sha256fast.Sum256(l[:]) }

// Roots are the commitments of one block.
type Roots struct {
	Transactions common.Hash
	Receipts     common.Hash
	// Bloom is the union of the blooms of the receipts.
	Bloom types.Bloom
	// State covers all accounts after the block.
	State Lattice
}

// Seal is the body of a seal entry. It carries the whole lattice so that any producer can compute
// the next state root from the next block's account changes alone.
type Seal struct {
	Header    *types.Header
	State     Lattice
	BlockHash common.Hash `rlp:"-"`
}

// VoidMark cancels every preconfirmation from its slot on that the chain does not honor.
type VoidMark = Slot

// The extraData of a block after the genesis is: version, producer, and optionally the index of the void mark.
// The version is 2 if the mark starts before the result of FindVoidIndex.
const (
	extraDataVersion          = 1
	earlyMarkExtraDataVersion = 2
	markedExtraDataSize       = 6
)

// SealParameters are the inputs of NewSeal that the entry header does not give.
type SealParameters struct {
	Genesis *Genesis
	// ConfigChanges are those that the chain has recorded.
	ConfigChanges []ConfigChange
	// Parent is the seal of the previous block.
	Parent *Seal
	Roots  Roots
	// UnixTime dates a block of ProtocolVersion1, and is raised to the parent's timestamp if it is lower.
	// A later block has EntryHeader.Timestamp.
	UnixTime uint64
	// VoidIndex is the result of FindVoidIndex.
	VoidIndex *uint32
	// UncommittedIndex, unless it is nil, is the first index of a solo seal's block that is not known to be committed. The other two
	// producers may have preconfirmed other payments from there on, so the mark starts no later.
	UncommittedIndex *uint32
}

// NewSeal returns a signed seal entry. header comes from NewChildHeader.
func NewSeal(header EntryHeader, parameters *SealParameters, signer Signer) *Entry {
	blockHeader := newBlockHeader(Schedule{parameters.Genesis, parameters.ConfigChanges}, header.Block, &parameters.Roots)
	blockHeader.ParentHash = parameters.Parent.BlockHash
	blockHeader.GasUsed = header.GasUsed
	blockHeader.Time = header.Timestamp
	if header.GetProtocolVersion() == ProtocolVersion1 {
		blockHeader.Time = max(parameters.UnixTime, parameters.Parent.Header.Time)
	}
	blockHeader.MixDigest = header.PaymentsRoot
	blockHeader.Extra = []byte{extraDataVersion, header.Producer}
	if index := parameters.VoidIndex; index != nil {
		if early := parameters.UncommittedIndex; header.Solo && early != nil && *early < *index {
			blockHeader.Extra[0], index = earlyMarkExtraDataVersion, early
		}
		blockHeader.Extra = binary.BigEndian.AppendUint32(blockHeader.Extra, *index)
	}
	return newRLPEntry(header, sectionSeal, &Seal{Header: blockHeader, State: parameters.Roots.State}, signer)
}

func newBlockHeader(schedule Schedule, number uint64, roots *Roots) *types.Header {
	receiptsRoot, bloom := schedule.selectLogCommitments(number, roots)
	return &types.Header{
		UncleHash: types.EmptyUncleHash, Coinbase: schedule.GetFeeAccount(number),
		Root: roots.State.StateRoot(), TxHash: roots.Transactions, ReceiptHash: receiptsRoot, Bloom: bloom,
		Difficulty: new(big.Int), Number: new(big.Int).SetUint64(number),
		GasLimit: schedule.GetBlockGasLimit(number), BaseFee: new(big.Int).SetUint64(schedule.GetBaseFee(number)),
	}
}

func decodeSeal(body []byte) (*Seal, error) {
	seal := new(Seal)
	if err := rlp.DecodeBytes(body, seal); err != nil {
		return nil, err
	}
	if seal.Header.BaseFee == nil {
		return nil, errors.New("block header has no base fee")
	}
	seal.BlockHash = seal.Header.Hash()
	return seal, nil
}

// FindVoidIndex returns the index of the void mark that a seal must carry, or nil. entries precede it in its block.
//
// A producer that goes solo cannot know what was preconfirmed after its open. It may be several blocks behind, so
// each later block that it begins and seals alone is marked from its start.
func FindVoidIndex(entries []*Entry, isSoloSeal bool) *uint32 {
	if isSoloSeal && (len(entries) == 0 || entries[0].Solo) {
		return new(uint32(0))
	}
	for _, entry := range entries {
		if entry.Kind == KindOpen && entry.Solo {
			return new(entry.Count)
		}
	}
	return nil
}

// GetVoidMark returns the void mark of a block header, if it has one.
func GetVoidMark(header *types.Header) (VoidMark, bool) {
	if len(header.Extra) != markedExtraDataSize {
		return VoidMark{}, false
	}
	return VoidMark{Block: header.Number.Uint64(), Index: binary.BigEndian.Uint32(header.Extra[2:])}, true
}
