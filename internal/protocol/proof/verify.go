package proof

import (
	"errors"
	"fmt"
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// ErrInvalid reports a Preconfirmation that proves nothing.
var ErrInvalid = errors.New("invalid preconfirmation")

// Verify checks preconfirmation against the keys in genesis. Use a Verifier for more than one.
func Verify(genesis *chain.Genesis, preconfirmation *Preconfirmation) error {
	verifier, err := NewVerifier(genesis)
	if err != nil {
		return err
	}
	return verifier.Verify(preconfirmation)
}

// Verifier checks the proofs of one chain. It is safe for concurrent use.
type Verifier struct {
	signatures  *chain.Verifier
	quorum      int
	brokerCount int
}

// NewVerifier returns the Verifier for genesis.
func NewVerifier(genesis *chain.Genesis) (*Verifier, error) {
	signatures, err := chain.NewVerifier(genesis)
	if err != nil {
		return nil, err
	}
	return &Verifier{signatures: signatures, quorum: genesis.BrokerQuorum(), brokerCount: len(genesis.BrokerKeys)}, nil
}

// Verify returns nil if a producer and a majority of the brokers signed that the payment
// TransactionHash is at TransactionIndex of BlockNumber. Every other result wraps ErrInvalid.
func (v *Verifier) Verify(preconfirmation *Preconfirmation) error {
	if err := v.verify(preconfirmation); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

func (v *Verifier) verify(p *Preconfirmation) error {
	if p == nil {
		return errors.New("it is null")
	}
	members, err := v.checkVersion(versionedFields{p.Version, p.BlockNumber, p.Members, p.ConfigChanges, p.Transfers})
	if err != nil {
		return err
	}
	owner := members.GetEpochOwner(uint64(p.Promise.Epoch))
	if p.Producer.IsSet != (p.Members != 0) {
		return fmt.Errorf("version is %d, expected producer exactly in version %d", p.Version, MembersFormatVersion)
	}
	if p.Producer.IsSet && p.Producer.Index != hexutil.Uint64(owner) {
		return fmt.Errorf("producer is %d, expected %d, which owns epoch %d", p.Producer.Index, owner, p.Promise.Epoch)
	}
	if len(p.BrokerAcks) < v.quorum || len(p.BrokerAcks) > v.brokerCount {
		return fmt.Errorf("%d broker acks, expected %d to %d", len(p.BrokerAcks), v.quorum, v.brokerCount)
	}
	roots, err := computeRoots(p)
	if err != nil {
		return err
	}
	prefix, signature, err := p.Promise.decode(p, roots)
	if err != nil {
		return fmt.Errorf("promise: %w", err)
	}
	if !v.signatures.VerifyPromise(prefix, signature) {
		return fmt.Errorf("producer %d of this genesis did not sign the promise", owner)
	}
	for index, ack := range p.BrokerAcks {
		if ack.Broker >= hexutil.Uint64(v.brokerCount) || index > 0 && ack.Broker <= p.BrokerAcks[index-1].Broker {
			return fmt.Errorf("brokerAcks[%d] names broker %d, expected ascending indexes below %d", index, ack.Broker, v.brokerCount)
		}
		if prefix, signature, err = ack.decode(p, roots); err != nil {
			return fmt.Errorf("brokerAcks[%d]: %w", index, err)
		}
		if !v.signatures.VerifyBrokerAck(&chain.BrokerAck{Broker: uint8(ack.Broker), Prefix: prefix, Signature: signature}) {
			return fmt.Errorf("broker %d of this genesis did not sign brokerAcks[%d]", ack.Broker, index)
		}
	}
	return nil
}

// computeRoots returns the Merkle root that each path gives, by transaction count. It refuses a path
// that no statement uses, so that no part of a valid proof is unchecked.
func computeRoots(p *Preconfirmation) (map[hexutil.Uint64]common.Hash, error) {
	leaf, err := computeLeaf(p.TransactionHash, p.Transfers)
	if err != nil {
		return nil, err
	}
	isSigned := map[hexutil.Uint64]bool{p.Promise.TransactionCount: true}
	for _, ack := range p.BrokerAcks {
		isSigned[ack.TransactionCount] = true
	}
	roots := make(map[hexutil.Uint64]common.Hash, len(isSigned))
	// The first count exceeds the index, and each later count exceeds the one before it.
	lowerBound := p.TransactionIndex
	for index, path := range p.Paths {
		count := path.TransactionCount
		if count <= lowerBound || count > math.MaxUint32 || !isSigned[count] {
			return nil, fmt.Errorf("paths[%d] has transactionCount %d, expected a signed count above %d", index, count, lowerBound)
		}
		root, isValid := foldPath(leaf, uint32(p.TransactionIndex), 0, uint32(count), path.Siblings)
		if !isValid {
			return nil, fmt.Errorf("paths[%d] has %d siblings, which is not the depth of index %d among %d transactions",
				index, len(path.Siblings), p.TransactionIndex, count)
		}
		roots[count], lowerBound = root, count
	}
	return roots, nil
}

// decode returns the prefix that s signs, and the signature.
func (s *Statement) decode(
	p *Preconfirmation, roots map[hexutil.Uint64]common.Hash,
) (chain.Prefix, chain.Signature, error) {
	var signature chain.Signature
	root, hasPath := roots[s.TransactionCount]
	if !hasPath {
		return chain.Prefix{}, signature, fmt.Errorf("no path has transactionCount %d", s.TransactionCount)
	}
	if len(s.Signature) != len(signature) {
		return chain.Prefix{}, signature, fmt.Errorf("signature has %d bytes, expected %d", len(s.Signature), len(signature))
	}
	position := chain.Position{
		Hash: s.EntryHash, Epoch: uint64(s.Epoch), Sequence: uint64(s.Sequence),
		Block: uint64(p.BlockNumber), Count: uint32(s.TransactionCount),
	}
	prefix := chain.Prefix{Position: position, PaymentsRoot: root, Members: membership.ID(p.Members)}
	return prefix, chain.Signature(s.Signature), nil
}
