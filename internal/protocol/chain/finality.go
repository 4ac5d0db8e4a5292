package chain

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// BlockSummary is what a producer signs to state that a block is final. The block header has the Merkle root
// of the payments but not their number, which a verifier needs to fix the depth of each leaf.
type BlockSummary struct {
	Number       uint64      `proto:"1"`
	Hash         common.Hash `proto:"2"`
	PaymentCount uint32      `proto:"3"`
	// Members is that of the seal.
	Members membership.ID `rlp:"optional" proto:"4"`
}

// SummarizeBlock returns the summary of the block that seal ends.
func SummarizeBlock(seal *Entry) BlockSummary {
	return BlockSummary{Number: seal.Block, Hash: seal.Seal().BlockHash, PaymentCount: seal.Count, Members: seal.Members}
}

func (b BlockSummary) encodeStatement(producer uint8) []byte {
	statement := binary.BigEndian.AppendUint64(newProofStatement(b.Members, producer), b.Number)
	return binary.BigEndian.AppendUint32(append(statement, b.Hash[:]...), b.PaymentCount)
}

// FinalitySignature is one producer's statement that a block is in its final chain.
type FinalitySignature struct {
	Producer  uint8     `proto:"1"`
	Signature Signature `proto:"2"`
}

// SignFinality returns the signature of the producer with that index. Only a producer may get it before block is final.
func SignFinality(block BlockSummary, producer uint8, signer Signer) FinalitySignature {
	signature := signer.Sign(DomainFinality, block.Number, block.encodeStatement(producer))
	return FinalitySignature{Producer: producer, Signature: signature}
}

// VerifyFinality reports whether the producer that signature names signed block as final.
func (v *Verifier) VerifyFinality(block BlockSummary, signature FinalitySignature) bool {
	statement := block.encodeStatement(signature.Producer)
	return v.HasMembers(block.Number, block.Members) && v.GetMembers(block.Number).Contains(signature.Producer) &&
		v.VerifyProducer(signature.Producer, DomainFinality, block.Number, statement, signature.Signature)
}

// FinalityCertificate collects the signatures of one final block.
type FinalityCertificate struct {
	Block BlockSummary `proto:"1"`
	// Signatures are of distinct producers, in ascending order. There are at most a quorum.
	Signatures []FinalitySignature `proto:"2"`
}

// IsComplete reports whether c proves that its block is final.
func (c FinalityCertificate) IsComplete() bool {
	members, isValid := decodeMembers(c.Block.Members)
	return isValid && len(c.Signatures) >= members.QuorumSize()
}

// Merge returns c with those of signatures that it needs and that are valid for its block. It does not modify c.
func (c FinalityCertificate) Merge(signatures []FinalitySignature, verifier *Verifier) FinalityCertificate {
	for _, signature := range signatures {
		index, isKnown := slices.BinarySearchFunc(c.Signatures, signature, func(a, b FinalitySignature) int { return cmp.Compare(a.Producer, b.Producer) })
		if !c.IsComplete() && !isKnown && verifier.VerifyFinality(c.Block, signature) {
			c.Signatures = slices.Insert(slices.Clone(c.Signatures), index, signature)
		}
	}
	return c
}
