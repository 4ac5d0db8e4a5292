package history

import (
	"crypto/ed25519"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// maxPlainSignatureCount is the number of signatures up to which a slot holds the RLP of the certificate itself.
const maxPlainSignatureCount = 2

// packedFinality is a certificate without the framing of each signature, so that a slot holds three of them.
type packedFinality struct {
	Block   chain.BlockSummary
	Signers membership.Set
	// Signatures is the concatenation of the signatures, in ascending order of Signers.
	Signatures []byte
}

func encodeFinalitySlot(certificate chain.FinalityCertificate) ([]byte, error) {
	if len(certificate.Signatures) <= maxPlainSignatureCount {
		return encodeSlot(chain.MustEncodeRLP(&certificate), finalitySlotBytes)
	}
	packed := packedFinality{Block: certificate.Block}
	for _, signature := range certificate.Signatures {
		packed.Signers = packed.Signers.With(signature.Producer)
		packed.Signatures = append(packed.Signatures, signature.Signature[:]...)
	}
	return encodeSlot(chain.MustEncodeRLP(&packed), finalitySlotBytes)
}

func decodeFinalitySlot(slot []byte) (certificate chain.FinalityCertificate, isValid bool) {
	if decodeSlot(slot, &certificate) {
		return certificate, true
	}
	var packed packedFinality
	if !decodeSlot(slot, &packed) || len(packed.Signatures) != packed.Signers.Len()*ed25519.SignatureSize {
		return chain.FinalityCertificate{}, false
	}
	certificate = chain.FinalityCertificate{Block: packed.Block}
	for producer := range packed.Signers.All() {
		signature := chain.FinalitySignature{Producer: producer, Signature: chain.Signature(packed.Signatures)}
		certificate.Signatures = append(certificate.Signatures, signature)
		packed.Signatures = packed.Signatures[ed25519.SignatureSize:]
	}
	return certificate, true
}
