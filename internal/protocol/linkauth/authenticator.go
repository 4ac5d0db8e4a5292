// Package linkauth decides which messages a producer or a broker may believe.
//
// TLS proves who sent a message. Producers, brokers and verifiers do not lie, so their messages need no signature.
// A gateway faces the public: it may send only the kinds of message that its role needs, and whatever
// it relays must carry the signature of its author.
package linkauth

import (
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/zamora-pay/zanzibar/internal/base/sha256fast"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// cacheSlotCount is the number of recent signatures that are remembered. Each message of the log
// arrives through two gateways, and is verified once.
const cacheSlotCount = 256

type cacheSlot struct {
	mutex    sync.Mutex
	key      [sha256.Size]byte
	revision uint64
	isValid  bool
}

// Authenticator checks the messages that one node receives. It is safe for concurrent use.
type Authenticator struct {
	role     wire.Role
	verifier *chain.Verifier
	cache    [cacheSlotCount]cacheSlot
}

// New returns the authenticator of a node with that role.
func New(role wire.Role, verifier *chain.Verifier) *Authenticator {
	return &Authenticator{role: role, verifier: verifier}
}

// Authenticate reports whether the node's state machine may see message.
func (a *Authenticator) Authenticate(from wire.Address, message wire.Message) bool {
	if _, isSubmit := message.(*wire.Submit); from.Node.Role == wire.RoleVerifier {
		return isSubmit && a.role == wire.RoleProducer
	} else if from.Node.Role != wire.RoleGateway {
		return true
	}
	isProducer, isLog := a.role == wire.RoleProducer, from.Lane == wire.LaneLog
	switch message := message.(type) {
	case *wire.Append:
		return !isProducer && isLog && len(message.Origins) <= wire.MaxOriginCount && a.verifyEntry(message.Entry) && a.verifier.IsLiveKey(message.Entry.Producer, message.Entry.Block)
	case *wire.Heartbeat:
		return !isProducer && isLog && a.verifyHeartbeat(message) && !a.isRetired(message)
	case *wire.LogRead:
		return !isProducer && isLog
	case *wire.Fetch:
		return len(message.Known) <= wire.MaxKnownCount
	case *wire.Probe:
		return !isLog && (message.Heartbeat == nil || a.verifyHeartbeat(message.Heartbeat)) &&
			(message.EarlierHeartbeat == nil || a.verifyHeartbeat(message.EarlierHeartbeat)) &&
			// A broker does not read the certificates.
			len(message.Certificates) <= wire.MaxCertificateCount && (!isProducer || !slices.ContainsFunc(message.Certificates, a.IsForged))
	case *wire.ConfigProposal:
		_, err := a.verifier.GetSchedule().Extend(&message.Change)
		return isProducer && !isLog && err == nil
	case *wire.Submit:
		return isProducer && !isLog && wire.EstimateBytes(message) <= wire.MaxSubmitBytes
	case *wire.AppendRefusal:
		return isProducer && isLog && a.verify(a.verifier.VerifyBroker, message.Broker, chain.DomainAppendRefusal, message.Position.Block, message.Statement(), message.Signature)
	case *wire.AppendAck:
		ack := &message.Ack
		return isProducer && isLog &&
			a.verify(
				a.verifier.VerifyBroker, ack.Broker, chain.DomainBrokerAck, ack.Prefix.Position.Block, ack.Statement(),
				ack.Signature,
			)
	case *wire.LogView:
		return isProducer && isLog && a.verify(a.verifier.VerifyBroker, message.Broker, chain.DomainLogView, a.verifier.GetLiveBlock(message.GetKeyBlock()), message.Statement(), message.Signature)
	case *wire.FetchResult:
		return isProducer && a.verifyFetched(message.Entries)
	default:
		return false
	}
}

// verifyFetched reports whether entries are consecutive and signed, the last with a key that has not retired. Its hash
// vouches for the earlier ones.
func (a *Authenticator) verifyFetched(entries []*chain.Entry) bool {
	if !isHashLinked(entries) || slices.ContainsFunc(entries, func(entry *chain.Entry) bool { return !a.verifyEntry(entry) }) {
		return false
	}
	return len(entries) == 0 || a.verifier.IsLiveKey(entries[len(entries)-1].Producer, entries[len(entries)-1].Block)
}

// isHashLinked reports whether each of entries is the parent of the next.
func isHashLinked(entries []*chain.Entry) bool {
	for index := 1; index < len(entries); index++ {
		if entries[index].Parent != entries[index-1].Hash {
			return false
		}
	}
	return true
}

func (a *Authenticator) verifyEntry(entry *chain.Entry) bool {
	return a.verify(a.verifier.VerifyProducer, entry.Producer, chain.DomainEntry, entry.Block, entry.Hash[:], entry.Signature())
}

func (a *Authenticator) verifyHeartbeat(heartbeat *wire.Heartbeat) bool {
	return a.verify(a.verifier.VerifyProducer, heartbeat.Producer, chain.DomainHeartbeat, heartbeat.Tip.Block, heartbeat.Statement(), heartbeat.Signature)
}

// IsForged reports whether certificate lacks its author's signature, or the acks of exactly a majority of the brokers
// at or after its prefix. The author's signature does not cover the acks.
func (a *Authenticator) IsForged(certificate *chain.Certificate) bool {
	promised := certificate.Prefix.Position
	if len(certificate.Acks) != a.verifier.BrokerQuorum() {
		return true
	}
	for index, ack := range certificate.Acks {
		isRepeated := slices.ContainsFunc(certificate.Acks[:index], func(other chain.BrokerAck) bool { return other.Broker == ack.Broker })
		if acked := ack.Prefix.Position; isRepeated || acked.Block != promised.Block || acked.Sequence < promised.Sequence ||
			!a.verify(
				a.verifier.VerifyBroker, ack.Broker, chain.DomainBrokerAck, ack.Prefix.Position.Block, ack.Statement(),
				ack.Signature,
			) {
			return true
		}
	}
	owner := a.verifier.GetMembers(promised.Block).GetEpochOwner(promised.Epoch)
	statement := certificate.Prefix.Statement(owner)
	return !a.verify(
		a.verifier.VerifyProducer, owner, chain.DomainCertificate, promised.Block, statement, certificate.Signature,
	)
}

type verifyFunction func(index uint8, domain chain.Domain, block uint64, statement []byte, signature chain.Signature) bool

func (a *Authenticator) verify(check verifyFunction, index uint8, domain chain.Domain, block uint64, statement []byte, signature chain.Signature) bool {
	var buffer [256]byte
	key := sha256fast.Sum256(append(append(append(buffer[:0], index, byte(domain)), signature[:]...), statement...))
	slot := &a.cache[key[0]]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if revision := a.verifier.GetRevision(); slot.key != key || slot.revision != revision {
		slot.key, slot.revision, slot.isValid = key, revision, check(index, domain, block, statement, signature)
	}
	return slot.isValid
}
