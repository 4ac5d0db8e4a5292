package proof

import (
	"errors"
	"fmt"
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// FinalityType is the value of Finality.Type. A Preconfirmation has no such field.
const FinalityType = "finality"

// Finality proves the position of one payment in a final block to anyone who has the genesis.
type Finality struct {
	Type             string         `json:"type"`
	Version          hexutil.Uint64 `json:"version"`
	TransactionHash  common.Hash    `json:"transactionHash"`
	BlockNumber      hexutil.Uint64 `json:"blockNumber"`
	TransactionIndex hexutil.Uint64 `json:"transactionIndex"`
	BlockHash        common.Hash    `json:"blockHash"`
	// Members and Transfers are described at Preconfirmation.
	Members   hexutil.Uint64 `json:"members,omitempty"`
	Transfers *Transfers     `json:"transfers,omitempty"`
	// Header is the RLP of the block header. Path leads to its mixHash.
	Header hexutil.Bytes `json:"header"`
	Path
	// Signatures come from a quorum of the producers, in ascending order of Producer.
	Signatures []ProducerSignature `json:"signatures"`
	// ConfigChanges lead from the keys of the genesis to those of the block. See AttachConfigChanges.
	ConfigChanges []chain.ConfigChange `json:"configChanges,omitempty"`
}

// ProducerSignature is the statement that the block is final, by the producer with that index in the genesis.
type ProducerSignature struct {
	Producer  hexutil.Uint64 `json:"producer"`
	Signature hexutil.Bytes  `json:"signature"`
}

// BuildFinality returns the proof for the payment at index of the block that seal ends. It calls loadEntries, which
// returns the entries of that block, only if the block's tree is not cached. Concurrent calls share that load.
func (c *Cache) BuildFinality(seal *chain.Entry, signatures []chain.FinalitySignature, index uint32, loadEntries func() ([]*chain.Entry, error)) (*Finality, error) {
	if index >= seal.Count {
		return nil, fmt.Errorf("%w: index %d of %d payments", ErrNotCovered, index, seal.Count)
	}
	cached := c.getTree(treeKey{block: seal.Block})
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	if !cached.tree.hasPrefix(seal.Prefix()) {
		entries, err := loadEntries()
		if err != nil {
			return nil, err
		}
		if cached.tree.update(entries, seal.Prefix()); !cached.tree.hasPrefix(seal.Prefix()) {
			return nil, fmt.Errorf("%w: the entries are not those of block %d", ErrNotCovered, seal.Block)
		}
	}
	return assembleFinality(&cached.tree, seal, signatures, index), nil
}

// BuildHeldFinality is BuildFinality for a block in memory, of which it hashes only a few payments.
func (c *Cache) BuildHeldFinality(
	block *chain.Block, signatures []chain.FinalitySignature, index uint32,
) (*Finality, error) {
	seal := block.SealEntry()
	payments, release := c.lockSparseTree(block.Entries)
	defer release()
	if index >= seal.Count || !payments.hasPrefix(seal.Prefix()) {
		return nil, fmt.Errorf("%w: index %d of the %d payments of block %d",
			ErrNotCovered, index, seal.Count, seal.Block)
	}
	return assembleFinality(payments, seal, signatures, index), nil
}

func assembleFinality(
	payments pathSource, seal *chain.Entry, signatures []chain.FinalitySignature, index uint32,
) *Finality {
	finality := &Finality{
		Type: FinalityType, Version: selectVersion(hexutil.Uint64(seal.Members), nil, nil),
		Members:         hexutil.Uint64(seal.Members),
		TransactionHash: payments.getLeaf(index), BlockNumber: hexutil.Uint64(seal.Block),
		TransactionIndex: hexutil.Uint64(index),
		BlockHash:        seal.Seal().BlockHash, Header: chain.MustEncodeRLP(seal.Seal().Header),
		Path:       Path{TransactionCount: hexutil.Uint64(seal.Count), Siblings: payments.buildPath(index, seal.Count)},
		Signatures: convertSignatures(signatures),
	}
	return finality
}

func (v *Verifier) verifyFinality(f *Finality) error {
	if f.Type != FinalityType {
		return fmt.Errorf("type is %q, expected %q", f.Type, FinalityType)
	}
	members, err := v.checkVersion(versionedFields{f.Version, f.BlockNumber, f.Members, f.ConfigChanges, f.Transfers})
	if err != nil {
		return err
	}
	if err := verifyInclusion(f); err != nil {
		return err
	}
	if len(f.Signatures) != members.QuorumSize() {
		return fmt.Errorf("%d signatures, expected %d", len(f.Signatures), members.QuorumSize())
	}
	block := chain.BlockSummary{
		Number: uint64(f.BlockNumber), Hash: f.BlockHash, PaymentCount: uint32(f.TransactionCount),
		Members: membership.ID(f.Members),
	}
	for index, signed := range f.Signatures {
		isMember := signed.Producer < membership.IndexLimit && members.Contains(uint8(signed.Producer))
		if !isMember || (index > 0 && signed.Producer <= f.Signatures[index-1].Producer) {
			return fmt.Errorf("signatures[%d] names producer %d, expected ascending indexes of the members %s",
				index, signed.Producer, members.Members())
		}
		if len(signed.Signature) != len(chain.Signature{}) ||
			!v.signatures.VerifyFinality(block, chain.FinalitySignature{Producer: uint8(signed.Producer), Signature: chain.Signature(signed.Signature)}) {
			return fmt.Errorf("producer %d of this genesis did not sign signatures[%d]", signed.Producer, index)
		}
	}
	return nil
}

// verifyInclusion checks the links from TransactionHash through the path and the header to BlockHash.
func verifyInclusion(f *Finality) error {
	if f.TransactionCount <= f.TransactionIndex || f.TransactionCount > math.MaxUint32 {
		return fmt.Errorf("transactionCount is %d, expected a 32-bit count above transactionIndex %d", f.TransactionCount, f.TransactionIndex)
	}
	leaf, err := computeLeaf(f.TransactionHash, f.Transfers)
	if err != nil {
		return err
	}
	root, isValid := foldPath(leaf, uint32(f.TransactionIndex), 0, uint32(f.TransactionCount), f.Siblings)
	if !isValid {
		return fmt.Errorf("%d siblings are not the depth of index %d among %d transactions", len(f.Siblings), f.TransactionIndex, f.TransactionCount)
	}
	if crypto.Keccak256Hash(f.Header) != f.BlockHash {
		return errors.New("blockHash is not the hash of header")
	}
	var header types.Header
	if err := rlp.DecodeBytes(f.Header, &header); err != nil {
		return fmt.Errorf("header: %w", err)
	}
	if header.MixDigest != root {
		return fmt.Errorf("the path leads to %s, expected the header's mixHash %s", root, header.MixDigest)
	}
	return nil
}
