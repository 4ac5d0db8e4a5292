// Package proof verifies both kinds of payment proof, by the steps in docs/verification.md.
package proof

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

// Tags of the signed messages.
const (
	ackTag      = 2
	promiseTag  = 3
	finalityTag = 7
	approvalTag = 8
)

const (
	// statementVersion starts each statement in a proof of version 3.
	statementVersion = 2
	// unnamedMemberCount is the number of producers of a proof without members.
	unnamedMemberCount = 3
)

func hashChildren(left, right common.Hash) common.Hash {
	var children [2 * common.HashLength]byte
	copy(children[copy(children[:], left[:]):], right[:])
	return sha256.Sum256(children[:])
}

// getLeftLeafCount returns the greatest power of two below leafCount, which is at least 2.
func getLeftLeafCount(leafCount uint64) uint64 { return 1 << (bits.Len64(leafCount-1) - 1) }

// ComputeRoot returns the root of the tree of RFC 9162 over the transaction hashes, or zero if there are none.
func ComputeRoot(leaves []common.Hash) common.Hash {
	switch len(leaves) {
	case 0:
		return common.Hash{}
	case 1:
		return leaves[0]
	}
	leftCount := getLeftLeafCount(uint64(len(leaves)))
	return hashChildren(ComputeRoot(leaves[:leftCount]), ComputeRoot(leaves[leftCount:]))
}

// foldPath returns the root, if siblings has exactly the depth of the leaf at index.
func foldPath(leaf common.Hash, index, leafCount uint64, siblings []common.Hash) (common.Hash, error) {
	if index >= leafCount || leafCount > math.MaxUint32 || (leafCount == 1) != (len(siblings) == 0) {
		return common.Hash{}, errors.New("the path does not have the depth of its leaf")
	} else if leafCount == 1 {
		return leaf, nil
	}
	leftCount, sibling, lowerSiblings := getLeftLeafCount(leafCount), siblings[len(siblings)-1], siblings[:len(siblings)-1]
	if index < leftCount {
		left, err := foldPath(leaf, index, leftCount, lowerSiblings)
		return hashChildren(left, sibling), err
	}
	right, err := foldPath(leaf, index-leftCount, leafCount-leftCount, lowerSiblings)
	return hashChildren(sibling, right), err
}

// Verifier has all that a proof is verified against.
type Verifier struct {
	Genesis     record.Genesis
	GenesisHash common.Hash
}

func (v Verifier) verifySignature(keys []hexutil.Bytes, signer uint64, signature []byte, tag byte, fields ...any) error {
	if signer >= uint64(len(keys)) || len(keys[signer]) != ed25519.PublicKeySize {
		return fmt.Errorf("there is no key for signer %d", signer)
	}
	message := append(v.GenesisHash.Bytes(), tag)
	for _, field := range fields {
		var err error
		if message, err = binary.Append(message, binary.BigEndian, field); err != nil {
			return err
		}
	}
	if !ed25519.Verify(ed25519.PublicKey(keys[signer]), message, signature) {
		return fmt.Errorf("the signature of signer %d with tag %d is invalid", signer, tag)
	}
	return nil
}

func (v Verifier) verifyProducerSignatures(
	keys Keys, c claim, signatures []record.Signature, tag byte, fields ...any,
) (err error) {
	if majority := len(keys.Producers)/2 + 1; len(signatures) != majority {
		return fmt.Errorf("%d signatures of producers, expected %d", len(signatures), majority)
	}
	for index, s := range signatures {
		if index > 0 && s.Producer <= signatures[index-1].Producer {
			return errors.New("the producers are not distinct and ascending")
		}
		statement := append([]any{c.getStatementStart(s.Producer)}, fields...)
		err = errors.Join(err, v.verifySignature(keys.Producers, uint64(s.Producer), s.Signature, tag, statement...))
	}
	return err
}

type claim struct {
	Version, BlockNumber, TransactionIndex hexutil.Uint64
	Members                                hexutil.Uint64
	TransactionHash                        common.Hash
	ConfigChanges                          []record.Change
	Transfers                              *transfers
}

// decodeProof refuses an unknown field, as merchants' verifiers do.
func decodeProof(document []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(document))
	decoder.DisallowUnknownFields()
	return decoder.Decode(target)
}

// getStatementStart returns the bytes that precede each statement of signer.
func (c claim) getStatementStart(signer hexutil.Uint64) []byte {
	if c.Members == 0 {
		return nil
	}
	return []byte{statementVersion, byte(c.Members >> 8), byte(c.Members), byte(signer)}
}

type path struct {
	TransactionCount hexutil.Uint64
	Siblings         []common.Hash
}

type statement struct {
	Broker, Epoch, Sequence, TransactionCount hexutil.Uint64
	EntryHash                                 common.Hash
	Signature                                 hexutil.Bytes
}

// VerifyPreconfirmation returns nil if a producer and a majority of the brokers signed the position in the JSON document.
func (v Verifier) VerifyPreconfirmation(document []byte) error {
	var p struct {
		claim
		Producer   *hexutil.Uint64
		Promise    statement
		BrokerAcks []statement
		Paths      []path
	}
	if err := decodeProof(document, &p); err != nil {
		return err
	} else if 2*len(p.BrokerAcks) <= len(v.Genesis.BrokerKeys) {
		return fmt.Errorf("%d acks, expected a majority of %d", len(p.BrokerAcks), len(v.Genesis.BrokerKeys))
	}
	blockKeys, err := v.verifyClaim(p.claim)
	if err != nil {
		return err
	}
	owner := p.Promise.Epoch % hexutil.Uint64(len(blockKeys.Producers))
	if (p.Members != 0) != (p.Producer != nil) || p.Producer != nil && *p.Producer != owner {
		return fmt.Errorf("expected the owner of epoch %d as the producer, exactly in version 3", p.Promise.Epoch)
	}
	compareCounts := func(a, b path) int { return cmp.Compare(a.TransactionCount, b.TransactionCount) }
	if !slices.IsSortedFunc(p.Paths, compareCounts) {
		return errors.New("the transaction counts of paths do not ascend")
	}
	leaf, err := p.computeLeaf()
	if err != nil {
		return err
	}
	isPathUsed := make([]bool, len(p.Paths))
	verifyStatement := func(s statement, keys []hexutil.Bytes, signer hexutil.Uint64, tag byte) error {
		index := slices.IndexFunc(p.Paths, func(candidate path) bool { return candidate.TransactionCount == s.TransactionCount })
		if index < 0 {
			return fmt.Errorf("no path has the transactionCount %d", s.TransactionCount)
		}
		isPathUsed[index] = true
		root, err := foldPath(leaf, uint64(p.TransactionIndex), uint64(s.TransactionCount), p.Paths[index].Siblings)
		return errors.Join(err, v.verifySignature(keys, uint64(signer), s.Signature, tag,
			p.getStatementStart(signer), s.EntryHash, s.Epoch, s.Sequence, p.BlockNumber, uint32(s.TransactionCount), root))
	}
	err = verifyStatement(p.Promise, blockKeys.Producers, owner, promiseTag)
	for index, ack := range p.BrokerAcks {
		if index > 0 && ack.Broker <= p.BrokerAcks[index-1].Broker {
			return errors.New("the brokers are not distinct and ascending")
		}
		err = errors.Join(err, verifyStatement(ack, blockKeys.Brokers, ack.Broker, ackTag))
	}
	if err == nil && slices.Contains(isPathUsed, false) {
		return errors.New("a path is not used by any statement")
	}
	return err
}

// VerifyFinality returns nil if a majority signed that a block with the position in the JSON document is final.
func (v Verifier) VerifyFinality(document []byte) error {
	var p struct {
		claim
		path
		Type       string
		BlockHash  common.Hash
		Header     hexutil.Bytes
		Signatures []record.Signature
	}
	var header types.Header
	if err := decodeProof(document, &p); err != nil {
		return err
	} else if err := rlp.DecodeBytes(p.Header, &header); err != nil {
		return err
	} else if p.Type != "finality" {
		return fmt.Errorf("type is %q, expected finality", p.Type)
	}
	leaf, err := p.computeLeaf()
	if err != nil {
		return err
	}
	root, err := foldPath(leaf, uint64(p.TransactionIndex), uint64(p.TransactionCount), p.Siblings)
	blockKeys, claimError := v.verifyClaim(p.claim)
	if err := errors.Join(err, claimError); err != nil {
		return err
	} else if root != header.MixDigest || crypto.Keccak256Hash(p.Header) != p.BlockHash || header.Number.Uint64() != uint64(p.BlockNumber) {
		return errors.New("the path, header, blockHash and blockNumber do not agree")
	}
	return v.verifyProducerSignatures(
		blockKeys, p.claim, p.Signatures, finalityTag, p.BlockNumber, p.BlockHash, uint32(p.TransactionCount),
	)
}
