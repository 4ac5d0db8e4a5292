package proof

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// BlockCertificate is the result of zanzibar_getFinalityCertificate. Its fields are those of a Finality.
type BlockCertificate struct {
	BlockNumber      hexutil.Uint64      `json:"blockNumber"`
	BlockHash        common.Hash         `json:"blockHash"`
	TransactionCount hexutil.Uint64      `json:"transactionCount"`
	Members          hexutil.Uint64      `json:"members,omitempty"`
	Signatures       []ProducerSignature `json:"signatures"`
}

// NewBlockCertificate returns the JSON form of certificate.
func NewBlockCertificate(certificate chain.FinalityCertificate) *BlockCertificate {
	block := certificate.Block
	return &BlockCertificate{
		BlockNumber: hexutil.Uint64(block.Number), BlockHash: block.Hash,
		TransactionCount: hexutil.Uint64(block.PaymentCount), Members: hexutil.Uint64(block.Members),
		Signatures: convertSignatures(certificate.Signatures),
	}
}

func convertSignatures(signatures []chain.FinalitySignature) (converted []ProducerSignature) {
	for _, signed := range signatures {
		converted = append(converted,
			ProducerSignature{Producer: hexutil.Uint64(signed.Producer), Signature: signed.Signature[:]})
	}
	return converted
}

// ProvesFinal reports whether c holds a quorum's signatures of block. It reads no other field of c.
func (c *BlockCertificate) ProvesFinal(block chain.BlockSummary, verifier *chain.Verifier) bool {
	if len(c.Signatures) > membership.IndexLimit {
		return false
	}
	var signatures []chain.FinalitySignature
	for _, signed := range c.Signatures {
		if signed.Producer >= membership.IndexLimit || len(signed.Signature) != len(chain.Signature{}) {
			return false
		}
		signatures = append(signatures,
			chain.FinalitySignature{Producer: uint8(signed.Producer), Signature: chain.Signature(signed.Signature)})
	}
	return chain.FinalityCertificate{Block: block}.Merge(signatures, verifier).IsComplete()
}
