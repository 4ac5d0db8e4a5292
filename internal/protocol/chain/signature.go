package chain

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Signature is an Ed25519 signature of: genesis block hash, domain byte, statement.
type Signature [ed25519.SignatureSize]byte

// Domain separates the kinds of signed statement.
type Domain uint8

// The signature domains. The values are part of the wire and proof formats.
const (
	DomainEntry Domain = 1 + iota
	DomainBrokerAck
	DomainCertificate
	DomainHeartbeat
	DomainLogView
	DomainAppendRefusal
	DomainFinality
	DomainConfigChange
	DomainKeyAttestation
)

// The domains of the digests of files in the object storage. No message or proof has them.
const (
	DomainStoredIndex Domain = 64 + iota
	DomainStoredSnapshot
)

// Signer signs the statements of one node.
type Signer interface {
	// Sign uses the key that the node has for block.
	Sign(domain Domain, block uint64, statement []byte) Signature
}

// NullSigner returns zero signatures. It signs the genesis seal, which has no author.
type NullSigner struct{}

// Sign implements Signer.
func (NullSigner) Sign(Domain, uint64, []byte) Signature { return Signature{} }

type keySigner struct {
	genesisHash common.Hash
	key         ed25519.PrivateKey
}

// NewSigner returns the Signer that uses the Ed25519 private key with the given seed for every block.
func NewSigner(genesis *Genesis, seed [ed25519.SeedSize]byte) Signer {
	return &keySigner{genesisHash: genesis.ComputeHash(), key: ed25519.NewKeyFromSeed(seed[:])}
}

func (s *keySigner) Sign(domain Domain, _ uint64, statement []byte) Signature {
	return Signature(ed25519.Sign(s.key, buildSignedMessage(s.genesisHash, domain, statement)))
}

func buildSignedMessage(genesisHash common.Hash, domain Domain, statement []byte) []byte {
	message := make([]byte, 0, len(genesisHash)+1+len(statement))
	return append(append(append(message, genesisHash[:]...), byte(domain)), statement...)
}

// Keyring holds the private keys of one node.
type Keyring interface {
	// FindSigner returns the Signer for key, or nil.
	FindSigner(key PublicKey) Signer
}

// ScheduledSigner is the Signer of a node whose key may change.
type ScheduledSigner struct {
	// Setting and Index name the node.
	Setting     Setting
	Index       uint8
	Keyring     Keyring
	GetSchedule func() Schedule
	// Fallback signs for a block whose key Keyring lacks.
	Fallback Signer
}

// Sign implements Signer.
func (s *ScheduledSigner) Sign(domain Domain, block uint64, statement []byte) Signature {
	signer := s.Keyring.FindSigner(s.GetSchedule().GetKey(s.Setting, s.Index, block))
	if signer == nil {
		signer = s.Fallback
	}
	return signer.Sign(domain, block, statement)
}
