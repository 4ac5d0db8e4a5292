package linkauth

import (
	"errors"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// The durations scale with the interval.
const (
	// ConfirmationLease is how long a confirmation lasts. A key that was not due to retire then signs for chain.MinNoticeBlockCount more blocks.
	ConfirmationLease = chain.MinNoticeBlockCount / 2 * time.Second
	// leaseRenewalAge is the age of a leader's confirmation from which a broker checks the TLS signature of another heartbeat.
	leaseRenewalAge = 500 * time.Millisecond
	// A gateway is a witness once its probes have agreed for minAgreementDuration, with no gap of maxProbeGap. The
	// first that a node reads after a pause or a partition are old.
	minAgreementDuration = 40 * time.Millisecond
	maxProbeGap          = 500 * time.Millisecond
)

var errUnconfirmedKeys = errors.New("no other nodes have confirmed the known keys recently")

// witnesses tracks the evidence that a node has missed no key change. Any of these suffices:
//
//   - A quorum leader: LedgerState.ConfirmedAt on a producer, and a heartbeat with the node's key digest on a broker.
//   - A majority of the brokers: LedgerState.LogConfirmedAt on a producer, and the changes in the answers to its probes on a broker.
//   - Two gateways whose probes have the node's key digest, as one faulty gateway cannot be both.
//
// Only the first is proof. A key change needs no broker, so all of them can miss one, and two gateways can be faulty.
type witnesses struct {
	genesis *chain.Genesis
	// confirmedAt is the time of the newest confirmation, and trustedAt that of the newest one by a quorum leader.
	confirmedAt, trustedAt monotime.Time
	// brokerProbedAt holds the time of the newest probe that each broker has answered.
	brokerProbedAt []monotime.Time
	// gateways holds the run of agreeing probes of each gateway with a certificate, which bounds it.
	gateways map[wire.NodeID]agreement
	// lastGateway is the witness that probed last, if gateways holds it.
	lastGateway wire.NodeID
}

type agreement struct{ firstAt, lastAt monotime.Time }

func newWitnesses(genesis *chain.Genesis) witnesses {
	return witnesses{genesis: genesis, brokerProbedAt: make([]monotime.Time, len(genesis.BrokerKeys)), gateways: map[wire.NodeID]agreement{}}
}

func (w *witnesses) confirm(at monotime.Time) { w.confirmedAt = max(w.confirmedAt, at) }

func (w *witnesses) observeLeader(at monotime.Time) {
	w.confirm(at)
	w.trustedAt = max(w.trustedAt, at)
}

func (w *witnesses) observeGateway(now monotime.Time, gateway wire.NodeID, isAgreeing bool) {
	if !isAgreeing {
		delete(w.gateways, gateway)
		return
	}
	current, maxGap := w.gateways[gateway], w.genesis.Scale(maxProbeGap)
	if now-current.lastAt >= maxGap {
		current.firstAt = now
	}
	current.lastAt = now
	if w.gateways[gateway] = current; !w.isWitness(now, current) {
		return
	}
	if gateway != w.lastGateway && w.isWitness(now, w.gateways[w.lastGateway]) {
		w.confirm(now)
	}
	w.lastGateway = gateway
}

func (w *witnesses) isWitness(now monotime.Time, run agreement) bool {
	return now-run.lastAt < w.genesis.Scale(maxProbeGap) && run.lastAt-run.firstAt >= w.genesis.Scale(minAgreementDuration)
}

func (w *witnesses) observeBroker(broker uint16, probedAt monotime.Time) {
	w.brokerProbedAt[broker] = max(w.brokerProbedAt[broker], probedAt)
	times := slices.Sorted(slices.Values(w.brokerProbedAt))
	w.confirm(times[len(times)-(w.genesis.BrokerQuorum()-1)])
}

// IsConfirmed reports whether other nodes have confirmed the known keys within ConfirmationLease before now.
func (s *KeyState) IsConfirmed(now monotime.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isOnlyBroker() || s.isWithinLease(now, s.mu.witnesses.confirmedAt)
}

func (s *KeyState) isOnlyBroker() bool {
	return s.node.Role == wire.RoleBroker && s.genesis.BrokerQuorum() == 1
}

// mayHoldRetiredKey reports whether no quorum leader has confirmed the known keys within ConfirmationLease before now.
func (s *KeyState) mayHoldRetiredKey(now monotime.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.isWithinLease(now, s.mu.witnesses.trustedAt)
}

// learnFromHeartbeat confirms a broker's keys if heartbeat is from a quorum leader with the same keys. The confirmation has the
// time of the broker's clock reading in heartbeat, so a replay extends no lease.
func (s *KeyState) learnFromHeartbeat(now monotime.Time, heartbeat *wire.Heartbeat) {
	reading := heartbeat.GetBrokerClock(uint8(s.node.Index), now)
	s.mu.Lock()
	isRenewal := s.isWithinLease(now, reading) && reading-s.mu.witnesses.trustedAt >= s.genesis.Scale(leaseRenewalAge)
	s.mu.Unlock()
	if isRenewal && heartbeat.Live && heartbeat.KeyDigest == s.known.GetKeyDigest() && s.hasTLSSignature(heartbeat) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.mu.witnesses.observeLeader(reading)
	}
}

func (s *KeyState) hasTLSSignature(heartbeat *wire.Heartbeat) bool {
	return s.tls.VerifyStatement(wire.Producer(heartbeat.Producer), heartbeat.GetTLSStatement(), heartbeat.TLSSignature)
}

// isSignedByBroker reports whether a broker holds the last entry of result. A broker stores no entry of a retired key.
func (s *KeyState) isSignedByBroker(result *wire.FetchResult) bool {
	return len(result.Entries) > 0 && s.tls.VerifyStatement(wire.Broker(result.Broker), result.GetTLSStatement(), result.TLSSignature)
}

// getHeartbeatFilter returns a function that reports whether the node must not believe a relayed heartbeat, even with a valid signature.
func (s *KeyState) getHeartbeatFilter(now monotime.Time) func(*wire.Heartbeat) bool {
	isConfirmed, needsTLSSignature := s.IsConfirmed(now), s.mayHoldRetiredKey(now)
	return func(heartbeat *wire.Heartbeat) bool {
		return !isConfirmed || needsTLSSignature && !s.hasTLSSignature(heartbeat)
	}
}

func (s *KeyState) isWithinLease(now, confirmedAt monotime.Time) bool {
	return confirmedAt != 0 && now-confirmedAt < s.genesis.Scale(ConfirmationLease)
}

// Admit returns what the state machine may see of message, or nil. authenticate is Authenticator.Admit for Links.
// While the node's keys are not confirmed, it removes all that a gateway relays in the name of a producer.
// While no quorum leader confirms them, it marks the entries that no broker has signed as unconfirmed, and
// removes the heartbeats without a valid TLS signature.
func (s *KeyState) Admit(now monotime.Time, from wire.Address, message wire.Message, authenticate func(wire.Address, wire.Message) bool) wire.Message {
	if from.Node.Role != wire.RoleGateway {
		if report, isReport := message.(*wire.BrokerReport); isReport && from.Node.Role == wire.RoleBroker {
			s.learnFromBroker(now, from.Node, report)
		}
		return selectIf(message, authenticate(from, message))
	}
	// The confirmation is read before any signature is checked, so it is one of the keys that check it, or of older ones.
	switch message := message.(type) {
	case *wire.Append:
		appended := *message
		appended.IsUnconfirmed = s.mayHoldRetiredKey(now)
		return selectIf(&appended, s.IsConfirmed(now) && authenticate(from, &appended))
	case *wire.Heartbeat:
		if s.getHeartbeatFilter(now)(message) || !authenticate(from, message) {
			return nil
		} else if s.node.Role == wire.RoleBroker {
			s.learnFromHeartbeat(now, message)
		}
		return message
	case *wire.FetchResult:
		return s.admitFetchResult(now, from, *message, authenticate)
	case *wire.Probe:
		probe := *message
		s.mu.Lock()
		s.mu.witnesses.observeGateway(now, from.Node, probe.KeyDigest == s.known.GetKeyDigest())
		s.mu.Unlock()
		if probe.RemoveHeartbeats(s.getHeartbeatFilter(now)); !s.IsConfirmed(now) {
			probe.Certificates = nil
		}
		return selectIf(&probe, authenticate(from, &probe))
	case *wire.LogView:
		if view, isUntrusted := *message, s.getHeartbeatFilter(now); authenticate(from, &view) {
			return s.filterView(view, isUntrusted)
		}
		return nil
	default:
		return selectIf(message, authenticate(from, message))
	}
}

// admitFetchResult is Admit for a result that a gateway has relayed.
func (s *KeyState) admitFetchResult(
	now monotime.Time, from wire.Address, result wire.FetchResult, authenticate func(wire.Address, wire.Message) bool,
) wire.Message {
	result.IsUnconfirmed = s.mayHoldRetiredKey(now) && !s.isSignedByBroker(&result)
	result.VerifiedChanges = s.Links.GetSchedule().Changes
	return selectIf(&result, s.IsConfirmed(now) && authenticate(from, &result))
}

func selectIf(message wire.Message, isAdmitted bool) wire.Message {
	if isAdmitted {
		return message
	}
	return nil
}

// learnFromBroker takes the changes in another broker's answer. Brokers do not lie, so they need no attestation.
func (s *KeyState) learnFromBroker(now monotime.Time, broker wire.NodeID, report *wire.BrokerReport) {
	probedAt := monotime.Time(report.Nonce)
	if probedAt > now || int(broker.Index) >= len(s.genesis.BrokerKeys) || s.genesis.BrokerQuorum() == 1 {
		return
	}
	s.followGeneration(report)
	merged, err := mergeChanges(s.known.GetSchedule(), report.Changes)
	// A list of an earlier generation may hold lost changes, and confirms nothing.
	if err == nil && s.storeChanges(merged, report.Tip.Block, report.ChangesGeneration) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.mu.witnesses.observeBroker(broker.Index, probedAt)
	}
}

// filterView sets HasOtherKeys of a validly signed view, and removes the heartbeats that the producer cannot believe.
func (s *KeyState) filterView(view wire.LogView, isUntrusted func(*wire.Heartbeat) bool) *wire.LogView {
	s.mu.Lock()
	final := s.getFinalScheduleLocked()
	s.mu.Unlock()
	// An announcement must not supply the keys of the brokers that confirm it.
	block := s.Links.GetLiveBlock(view.GetKeyBlock())
	isKeyFinal := final.GetKey(chain.SettingBrokerKey, view.Broker, block) == s.Links.GetSchedule().GetKey(chain.SettingBrokerKey, view.Broker, block)
	view.HasOtherKeys = !isKeyFinal || view.KeyDigest != s.known.GetKeyDigest()
	view.Heartbeats = slices.DeleteFunc(slices.Clone(view.Heartbeats), func(aged wire.AgedHeartbeat) bool {
		heartbeat := aged.Heartbeat
		return isUntrusted(heartbeat) || view.HasOtherKeys &&
			!s.Links.VerifyProducer(heartbeat.Producer, chain.DomainHeartbeat, s.Links.GetLiveBlock(heartbeat.Tip.Block), heartbeat.Statement(), heartbeat.Signature)
	})
	return &view
}
