package chain

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

func mustCreateVerifier(t *testing.T, genesis *Genesis) *Verifier {
	verifier, err := NewVerifier(genesis)
	require.NoError(t, err)
	return verifier
}

func TestSignatureBindsChainKeyDomainAndStatement(t *testing.T) {
	genesis, otherGenesis, statement := newTestGenesis(), newTestGenesis(), []byte("statement")
	otherGenesis.Timestamp++
	verifier, signature := mustCreateVerifier(t, genesis), NewSigner(genesis, getProducerSeed(1)).Sign(DomainHeartbeat, 0, statement)
	require.True(t, verifier.VerifyProducer(1, DomainHeartbeat, 0, statement, signature))
	message := slices.Concat(genesis.ComputeHash().Bytes(), []byte{byte(DomainHeartbeat)}, statement)
	require.True(t, ed25519.Verify(genesis.ProducerKeys[1][:], message, signature[:]))

	require.False(t, mustCreateVerifier(t, otherGenesis).VerifyProducer(1, DomainHeartbeat, 0, statement, signature))
	require.False(t, verifier.VerifyProducer(0, DomainHeartbeat, 0, statement, signature))
	require.False(t, verifier.VerifyProducer(membership.DefaultSize, DomainHeartbeat, 0, statement, signature))
	require.False(t, verifier.VerifyBroker(1, DomainHeartbeat, 0, statement, signature))
	require.False(t, verifier.VerifyProducer(1, DomainEntry, 0, statement, signature))
	require.False(t, verifier.VerifyProducer(1, DomainHeartbeat, 0, statement[1:], signature))
	require.False(t, verifier.VerifyProducer(1, DomainHeartbeat, 0, statement, Signature{}))
}

func TestEntrySignatureCoversEveryByte(t *testing.T) {
	block := newTestBlock(t)
	verifier, original := mustCreateVerifier(t, block.genesis), block.Entries[1]
	require.True(t, verifier.VerifyEntry(original))
	for offset := range original.Encoded {
		encoded := slices.Clone(original.Encoded)
		encoded[offset] ^= 1
		entry, err := DecodeEntry(encoded)
		require.False(t, err == nil && verifier.VerifyEntry(entry), "bit flipped at offset %d", offset)
	}
}

func TestAckAndPromiseCoverEveryPrefixField(t *testing.T) {
	block := newTestBlock(t)
	verifier, prefix := mustCreateVerifier(t, block.genesis), block.Entries[1].Prefix()
	ack := BrokerAck{Broker: 4, Prefix: prefix, Signature: NewSigner(block.genesis, getBrokerSeed(4)).Sign(DomainBrokerAck, 0, prefix.Statement(4))}
	promise := NewSigner(block.genesis, getProducerSeed(1)).Sign(DomainCertificate, 0, prefix.Statement(1))
	require.True(t, verifier.VerifyBrokerAck(&ack))
	require.True(t, verifier.VerifyPromise(prefix, promise))
	require.False(t, verifier.VerifyPromise(prefix, NewSigner(block.genesis, getProducerSeed(2)).Sign(DomainCertificate, 0, prefix.Statement(2))))
	for field, modify := range map[string]func(*Prefix){
		"Hash":         func(p *Prefix) { p.Position.Hash[0]++ },
		"Epoch":        func(p *Prefix) { p.Position.Epoch += membership.DefaultSize },
		"Sequence":     func(p *Prefix) { p.Position.Sequence++ },
		"Block":        func(p *Prefix) { p.Position.Block++ },
		"Count":        func(p *Prefix) { p.Position.Count++ },
		"PaymentsRoot": func(p *Prefix) { p.PaymentsRoot[0]++ },
	} {
		modified := ack
		modify(&modified.Prefix)
		require.False(t, verifier.VerifyBrokerAck(&modified), field)
		require.False(t, verifier.VerifyPromise(modified.Prefix, promise), field)
	}
}

func TestNewVerifierNamesInvalidKey(t *testing.T) {
	genesis := newTestGenesis()
	genesis.BrokerKeys[2] = PublicKey{2}
	_, err := NewVerifier(genesis)
	require.ErrorContains(t, err, "brokerKeys[2]")
}
