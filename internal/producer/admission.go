package producer

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/producer/sequencer"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

const (
	// maxUnfinalizedBytes bounds the memory of the entries after the final seal. A solo leader that
	// reaches it refuses payments and seals empty blocks.
	maxUnfinalizedBytes = 1 << 30
	// A leader refuses payments while its history lags by more than maxArchiveLagBlocks, or by so many
	// that the entries in memory reach maxArchiveLagBytes, as 15 blocks of 400,000 payments do.
	maxArchiveLagBlocks = 30
	maxArchiveLagBytes  = 2 << 30
	// maxRefusalsPerMessage keeps a Refusals message small.
	maxRefusalsPerMessage = 1024
)

// CheckedSubmit is a Submit with a request for each of its payments.
type CheckedSubmit struct {
	origin   wire.NodeID
	requests []sequencer.Request
	// probe is the Submit if it is a route probe.
	probe *wire.Submit
}

// NewCheckedSubmit does the work on a Submit that needs no Machine, so any goroutine may call it.
func NewCheckedSubmit(from wire.Address, submit *wire.Submit) CheckedSubmit {
	origin := from.Node
	if from.Lane == wire.LanePeer || from.Node.Role == wire.RoleVerifier {
		origin = submit.Origin
	}
	if submit.RouteProbe != nil {
		return CheckedSubmit{origin: origin, probe: submit}
	}
	requests := make([]sequencer.Request, len(submit.Payments))
	for index := range requests {
		request := &requests[index]
		request.Submission = submit.Payments[index]
		request.Origin = origin
		request.Incarnation = submit.Incarnation
		request.ReplyTo = from
		request.ForwardCount = submit.ForwardCount
		request.Payment.Origin = origin.NewOrigin(submit.Incarnation)
		if request.FirstOrigin != nil {
			request.Payment.Origin = *request.FirstOrigin
		}
		if from.Node.Role != wire.RoleProducer {
			// A rejection is permanent, and the leader cannot check that the payment was ever abandoned.
			request.RejectIf, request.MergedCount = 0, 0
			request.ExecutedHash = common.Hash{}
		}
	}
	return CheckedSubmit{origin: origin, requests: requests}
}

// HandleCheckedSubmit is HandleMessage for the argument of NewCheckedSubmit.
func (m *Machine) HandleCheckedSubmit(now monotime.Time, checked CheckedSubmit) {
	if checked.probe != nil {
		m.handleRouteProbe(now, checked.origin, checked.probe)
		return
	}
	overloadReason := m.getOverloadReason()
	for index := range checked.requests {
		request := &checked.requests[index]
		request.ArrivedAt = now
		if overloadReason != "" {
			m.sequencer.RefuseUnavailable(request, overloadReason)
		} else {
			m.sequencer.Add(request)
		}
	}
}

// getOverloadReason returns why the leader admits no payment now, or "".
func (m *Machine) getOverloadReason() string {
	switch {
	case m.rotation.Role() == rotation.RoleFollower:
		return ""
	case m.rotation.Finality.IsBehind():
		return "the producer lacks a final block"
	case m.chain.TailBytes() >= maxUnfinalizedBytes:
		return "too many payments wait for finality"
	case m.isArchiveBehind() || len(m.certificates.stored) >= maxStoredCertificateCount:
		return "the history index is behind"
	default:
		return ""
	}
}

func (m *Machine) isArchiveBehind() bool {
	return m.isArchiveLagAbove(maxArchiveLagBlocks) || m.isArchiveFull()
}

// isArchiveFull reports whether the unarchived blocks have used up their memory budget, in the archive's queue or in the tree.
func (m *Machine) isArchiveFull() bool {
	// The tree keeps RetainedFinalBlockCount blocks whether or not they are archived.
	return m.environment.IsArchiveFull() ||
		m.tree.ByteCount() >= maxArchiveLagBytes && m.tree.Final().Block > m.environment.GetArchivedHeight()+entrytree.RetainedFinalBlockCount
}

func countAnswers(message *wire.Refusals) int {
	return len(message.Refusals) + len(message.Dequeued) + len(message.Parked)
}

func (m *Machine) sendRefusals(now monotime.Time) {
	refused := m.sequencer.TakeRefused(now)
	m.counters.RefusalCount += uint64(len(refused))
	var messages []*wire.Refusals
	var addresses []wire.Address
	byOrigin := map[wire.NodeID]*wire.Refusals{}
	getMessage := func(request *sequencer.Request) *wire.Refusals {
		message := byOrigin[request.Origin]
		if message == nil || countAnswers(message) == maxRefusalsPerMessage {
			address := request.ReplyTo
			if origin := m.clients.get(request.Origin); origin.isReachable(now, m.genesis) {
				address = origin.address
			}
			message = &wire.Refusals{Origin: request.Origin, Leader: m.index}
			byOrigin[message.Origin], messages, addresses = message, append(messages, message), append(addresses, address)
		}
		return message
	}
	for _, item := range refused {
		message := getMessage(item.Request)
		message.Refusals = append(message.Refusals, item.Refusal)
		m.clients.get(message.Origin).await(item.Refusal.At.Sequence, true)
	}
	for _, request := range m.sequencer.TakeDequeued() {
		message := getMessage(request)
		message.Dequeued = append(message.Dequeued, request.Payment.Hash)
	}
	for _, request := range m.sequencer.TakeParkingReport() {
		message := getMessage(request)
		message.Parked = append(message.Parked, wire.ParkedPayment{Hash: request.Payment.Hash, Sender: request.Sender})
	}
	for index, message := range messages {
		m.environment.Send(addresses[index], message)
	}
}
