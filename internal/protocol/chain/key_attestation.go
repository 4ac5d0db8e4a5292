package chain

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/zamora-pay/zanzibar/internal/base/protostruct"
)

// AttestedBlock is a final block of a generation. The final changes only grow within a generation, but a later one may lack some.
type AttestedBlock struct {
	Generation uint64 `proto:"1"`
	Block      uint64 `proto:"2"`
}

// Compare orders by Generation, and then by Block.
func (a AttestedBlock) Compare(other AttestedBlock) int {
	return cmp.Or(cmp.Compare(a.Generation, other.Generation), cmp.Compare(a.Block, other.Block))
}

// KeyAttestation is one producer's statement that a list of changes is final, and holds every key change up to AttestedBlock.
// Approvals show only that a change was permitted, and not that the chain recorded it.
type KeyAttestation struct {
	Signed   protostruct.Signed `proto:"1"`
	Producer uint8              `proto:"2"`
	// HeadHash is the hash of the last change that replaces a key, or the genesis hash.
	HeadHash      common.Hash `proto:"3"`
	AttestedBlock `proto:"4"`
	// Signature is made with the producer's key for Block.
	Signature Signature `proto:"5,unsigned"`
}

// Statement returns the bytes that Signature covers.
func (a *KeyAttestation) Statement() []byte { return protostruct.AppendStatement(nil, a) }

// VerifyAttestation reports whether the key that s gives the producer of attestation for keyBlock made its signature.
func (s Schedule) VerifyAttestation(attestation *KeyAttestation, keyBlock uint64) bool {
	key := s.GetKey(SettingProducerKey, attestation.Producer, keyBlock)
	message := buildSignedMessage(s.Genesis.ComputeHash(), DomainKeyAttestation, attestation.Statement())
	return s.GetMembers(keyBlock).Contains(attestation.Producer) &&
		ed25519.Verify(key[:], message, attestation.Signature[:])
}

// SelectKeyChanges returns s without the changes after the last one that replaces a key.
func (s Schedule) SelectKeyChanges() Schedule {
	return Schedule{s.Genesis, s.GetKeyChanges(NewestBlock)}
}

// StartsWith reports whether s begins with prefix. Both have passed Extend, so the last change of prefix identifies all.
func (s Schedule) StartsWith(prefix []ConfigChange) bool {
	count := len(prefix)
	return count == 0 || count <= len(s.Changes) && (&s.Changes[count-1] == &prefix[count-1] || s.Changes[count-1].hasSameHash(&prefix[count-1]))
}

// HasSameChanges reports whether s and other hold the same changes, whatever their approvals.
func (s Schedule) HasSameChanges(other Schedule) bool {
	return len(s.Changes) == len(other.Changes) && s.StartsWith(other.Changes)
}

// findPassedHeight returns the Height of the newest key change that a chain at block has passed, or 0, and the block at which that rises.
func (s Schedule) findPassedHeight(block uint64) (passedHeight, nextPassedBlock uint64) {
	nextPassedBlock = NewestBlock
	for index := range s.Changes {
		switch height := uint64(s.Changes[index].Height); {
		case !s.Changes[index].Setting.IsKey() || height > NewestBlock-keyGraceBlockCount:
		case height+keyGraceBlockCount <= block:
			passedHeight = max(passedHeight, height)
		default:
			nextPassedBlock = min(nextPassedBlock, height+keyGraceBlockCount)
		}
	}
	return passedHeight, nextPassedBlock
}

// ComputeKeyDigest identifies the key changes of s, and which keys a chain at block has retired. It is zero without a key change.
func (s Schedule) ComputeKeyDigest(block uint64) common.Hash {
	keyChanges := s.SelectKeyChanges()
	if len(keyChanges.Changes) == 0 {
		return common.Hash{}
	}
	passedHeight, _ := s.findPassedHeight(block)
	return sha256.Sum256(binary.BigEndian.AppendUint64(keyChanges.ComputeHeadHash().Bytes(), passedHeight))
}
