package chain

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// Prefix names the first Position.Count payments of block Position.Block by their Accumulator root.
type Prefix struct {
	Position     Position    `proto:"1"`
	PaymentsRoot common.Hash `proto:"2"`
	// Members is that of the entry.
	Members membership.ID `rlp:"optional" proto:"3"`
}

// Prefix returns the payments of the entry's block up to and including the entry.
func (e *Entry) Prefix() Prefix {
	return Prefix{Position: e.Position(), PaymentsRoot: e.PaymentsRoot, Members: e.Members}
}

// Statement returns the bytes that the broker or the producer with the index signer signs.
func (p Prefix) Statement(signer uint8) []byte {
	return append(p.Position.appendBinary(newProofStatement(p.Members, signer)), p.PaymentsRoot[:]...)
}

// BrokerAck is a broker's statement that an entry and its ancestors back to the previous seal are on its disk.
type BrokerAck struct {
	Broker    uint8     `proto:"1"`
	Prefix    Prefix    `proto:"2"`
	Signature Signature `proto:"3"`
}

// Certificate preconfirms the payments of Prefix. The owner of the prefix's epoch signs it once the
// prefix is committed and a majority of the brokers have acknowledged it. Each of Acks is for a
// committed entry of the same block, at or after Prefix. A later certificate of a block covers all
// that an earlier one of the same fork does.
type Certificate struct {
	Prefix    Prefix      `proto:"1"`
	Acks      []BrokerAck `proto:"2"`
	Signature Signature   `proto:"3"`
}

// Statement returns the bytes that Signature covers.
func (a *BrokerAck) Statement() []byte { return a.Prefix.Statement(a.Broker) }

// VerifyBrokerAck reports whether the broker that ack names signed it.
func (v *Verifier) VerifyBrokerAck(ack *BrokerAck) bool {
	block := ack.Prefix.Position.Block
	return v.HasMembers(block, ack.Prefix.Members) &&
		v.VerifyBroker(ack.Broker, DomainBrokerAck, block, ack.Statement(), ack.Signature)
}

// VerifyPromise reports whether the owner of the epoch of prefix signed it as a certificate.
func (v *Verifier) VerifyPromise(prefix Prefix, signature Signature) bool {
	block := prefix.Position.Block
	owner := v.GetMembers(block).GetEpochOwner(prefix.Position.Epoch)
	return v.HasMembers(block, prefix.Members) &&
		v.VerifyProducer(owner, DomainCertificate, block, prefix.Statement(owner), signature)
}
