package entrytree

import "github.com/zamora-pay/zanzibar/internal/protocol/chain"

const (
	// FinalitySlotCount bounds the finality certificates of a tree. It exceeds a gateway's window of blocks.
	FinalitySlotCount = 4096
	// finalitySignatureBytes is at least the encoded size of a certificate, for each of its signatures.
	finalitySignatureBytes = 128
)

// AddFinalityCertificates keeps complete certificates, each until that of a block FinalitySlotCount later replaces it.
// The tree does not verify them, and may lack their blocks. A FetchResult has those of its seals.
func (t *Tree) AddFinalityCertificates(certificates ...chain.FinalityCertificate) {
	for _, certificate := range certificates {
		t.finality[certificate.Block.Number%FinalitySlotCount] = certificate
	}
}

// GetFinalityCertificate returns the certificate of the final block with that number, if the tree has it.
func (t *Tree) GetFinalityCertificate(number uint64) (_ chain.FinalityCertificate, isHeld bool) {
	certificate, isHeld := t.finality[number%FinalitySlotCount]
	if !isHeld || certificate.Block.Number != number {
		return chain.FinalityCertificate{}, false
	}
	return certificate, true
}
