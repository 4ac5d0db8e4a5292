package chain

import (
	"fmt"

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
)

// Signer signs the statements of one node.
type Signer interface {
	Sign(domain Domain, statement []byte) Signature
}

// NullSigner returns zero signatures. It signs the genesis seal, which has no author.
type NullSigner struct{}

// Sign implements Signer.
func (NullSigner) Sign(Domain, []byte) Signature { return Signature{} }

type keySigner struct {
	genesisHash common.Hash
	key         ed25519.PrivateKey
}

// NewSigner returns the Signer for the Ed25519 private key with the given seed.
func NewSigner(genesis *Genesis, seed [ed25519.SeedSize]byte) Signer {
	return &keySigner{genesisHash: genesis.ComputeHash(), key: ed25519.NewKeyFromSeed(seed[:])}
}

func (s *keySigner) Sign(domain Domain, statement []byte) Signature {
	return Signature(ed25519.Sign(s.key, buildSignedMessage(s.genesisHash, domain, statement)))
}

func buildSignedMessage(genesisHash common.Hash, domain Domain, statement []byte) []byte {
	message := make([]byte, 0, len(genesisHash)+1+len(statement))
	return append(append(append(message, genesisHash[:]...), byte(domain)), statement...)
}

// Verifier checks signatures against the keys in a genesis. It is safe for concurrent use.
type Verifier struct {
	genesisHash  common.Hash
	producers    []*ed25519.ExpandedPublicKey
	brokers      []*ed25519.ExpandedPublicKey
	brokerQuorum int
}

// NewVerifier returns the Verifier for genesis.
func NewVerifier(genesis *Genesis) (*Verifier, error) {
	producers, err := expandKeys("producerKeys", genesis.ProducerKeys)
	if err != nil {
		return nil, err
	}
	brokers, err := expandKeys("brokerKeys", genesis.BrokerKeys)
	if err != nil {
		return nil, err
	}
	return &Verifier{genesisHash: genesis.ComputeHash(), producers: producers, brokers: brokers, brokerQuorum: genesis.BrokerQuorum()}, nil
}

// BrokerQuorum returns the number of acks in a Certificate.
func (v *Verifier) BrokerQuorum() int { return v.brokerQuorum }

func expandKeys(field string, keys []PublicKey) ([]*ed25519.ExpandedPublicKey, error) {
	expanded := make([]*ed25519.ExpandedPublicKey, len(keys))
	for index, key := range keys {
		var err error
		if expanded[index], err = ed25519.NewExpandedPublicKey(key[:]); err != nil {
			return nil, fmt.Errorf("genesis field %s[%d]: %w", field, index, err)
		}
	}
	return expanded, nil
}

func (v *Verifier) verify(keys []*ed25519.ExpandedPublicKey, index uint8, domain Domain, statement []byte, signature Signature) bool {
	return int(index) < len(keys) &&
		ed25519.VerifyExpanded(keys[index], buildSignedMessage(v.genesisHash, domain, statement), signature[:])
}

// VerifyProducer reports whether the producer with that index signed statement.
func (v *Verifier) VerifyProducer(index uint8, domain Domain, statement []byte, signature Signature) bool {
	return v.verify(v.producers, index, domain, statement, signature)
}

// VerifyBroker reports whether the broker with that index signed statement.
func (v *Verifier) VerifyBroker(index uint8, domain Domain, statement []byte, signature Signature) bool {
	return v.verify(v.brokers, index, domain, statement, signature)
}

// VerifyEntry reports whether the producer that entry names signed it.
func (v *Verifier) VerifyEntry(entry *Entry) bool {
	return v.VerifyProducer(entry.Producer, DomainEntry, entry.Hash[:], entry.Signature())
}
