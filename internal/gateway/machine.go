// Package gateway is the state machine behind the public APIs. It follows the stream into a replica,
// proves that the replica is fresh, and sees each payment through to its outcome. Every gateway runs
// one, and so does every producer, beside its own state machine and with no lock in common.
//
// The machine is deterministic, and has no goroutine, clock, socket or file.
package gateway

import (
	"log/slog"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// stepPeriod is the greatest time between steps of a gateway that is not idle. It scales with the interval.
const stepPeriod = 10 * time.Millisecond

// accountReaderPollPeriod is the time between steps while the view waits for Options.Accounts.
const accountReaderPollPeriod = time.Millisecond

// Environment is the rest of the process. No method blocks.
type Environment interface {
	wire.Sender
	entrytree.BlockSource
	// RequestLookup starts a search for a payment in the final blocks up to height through.
	// HandleLookup is then called exactly once.
	RequestLookup(hash common.Hash, through uint64)
	// RequestFinalBlock starts a read of a block from the history. HandleFinalBlock is then called exactly once.
	RequestFinalBlock(number uint64)
	// GetOldestHeight returns the oldest block that a lookup covers. Only an embedded machine calls it.
	GetOldestHeight() uint64
}

// Options are the inputs of New.
type Options struct {
	Genesis *chain.Genesis
	// ID is a gateway, or the producer that embeds the machine. An embedded machine has no link to the brokers.
	ID wire.NodeID
	// Incarnation is drawn at random at each start of the process.
	Incarnation uint32
	Environment Environment
	Logger      *slog.Logger
	// Ledger is the state after the seal Final.
	Ledger *ledger.Ledger
	Final  *chain.Entry
	// Accounts may be set if Ledger has no accounts. Its final seal is Final. With neither, the gateway is light.
	Accounts replica.AccountReader
	Limits   replica.Limits
	// Archiver may be nil.
	Archiver replica.Archiver
	// Verifiers lists the verifiers to which the gateway has links.
	Verifiers []wire.NodeID
}

// localNode is what all parts of a Machine share. Only InstallSnapshot changes a field: it replaces replica.
type localNode struct {
	genesis     *chain.Genesis
	id          wire.NodeID
	origin      chain.Origin
	environment Environment
	logger      *slog.Logger
	replica     *replica.Replica
}

// Machine is one gateway. The owner passes in all pending input, calls Step, and then runs TakeCompletions.
//
// It dispatches the input to its parts and orders their steps. Each part refers only to parts that are listed before it.
// The events of the upstream reach the later parts through upstreamOwner.
type Machine struct {
	localNode
	archiver replica.Archiver
	limits   replica.Limits

	upstream  *upstream
	stream    *stream
	tracker   *tracker
	router    *router
	admission *admissionControl
	announcer announcer
}

// New returns the machine of a starting gateway.
func New(options Options) *Machine {
	m := &Machine{archiver: options.Archiver, limits: options.Limits, localNode: localNode{
		genesis: options.Genesis, id: options.ID, environment: options.Environment, logger: options.Logger,
		origin: options.ID.NewOrigin(options.Incarnation),
	}}
	if options.Accounts != nil {
		m.replica = replica.NewWithAccountReader(options.Ledger, options.Accounts, options.Limits, options.Archiver)
	} else {
		m.replica = replica.New(options.Ledger, options.Final, options.Limits, options.Archiver)
	}
	node := &m.localNode
	m.upstream = newUpstream(node, m)
	m.stream = &stream{localNode: node, upstream: m.upstream, catchUp: entrytree.CatchUp{Source: options.Environment}}
	m.tracker = newTracker(node, m.upstream)
	m.router = &router{
		localNode: node,
		upstream:  m.upstream,
		tracker:   m.tracker,
		routes:    newRouteTable(options.Genesis.Members(), options.Verifiers),
	}
	m.admission = newAdmissionControl(m.tracker, &m.router.routes)
	return m
}

// Replica returns the copy of the chain. Readers must exclude the methods of the Machine.
func (m *Machine) Replica() *replica.Replica { return m.replica }

// InstallSnapshot replaces the state of a gateway that is too far behind to catch up block by block.
func (m *Machine) InstallSnapshot(now monotime.Time, state *ledger.Ledger, final *chain.Entry) {
	if final.Block <= m.replica.View().Final.Block {
		return
	}
	previous := m.replica
	previous.ArchiveTailCertificates()
	m.replica = replica.New(state, final, m.limits, m.archiver)
	m.replica.ObservePositions(previous.Committed(), previous.KnownFinal())
	m.tracker.requeueDisplaced(now)
}

// HandleMessage records a message from a producer or a broker on wire.LaneClient. The bodies of its entries are valid.
func (m *Machine) HandleMessage(now monotime.Time, from wire.Address, message wire.Message) {
	switch message := message.(type) {
	case *wire.Append:
		m.stream.handleAppend(now, from, message.Entry)
	case *wire.Heartbeat:
		m.upstream.handleHeartbeat(now, from, message)
	case *wire.ProducerReport:
		m.upstream.handleProducerReport(now, from, message)
	case *wire.BrokerReport:
		m.upstream.handleBrokerReport(now, from, message)
	case *wire.Submit:
		m.handleDelegated(now, message)
	case *wire.Refusals:
		for index := range message.Refusals {
			m.tracker.handleRefusal(now, &message.Refusals[index])
		}
		for _, hash := range message.Dequeued {
			m.tracker.handleDequeued(now, hash)
		}
		for _, parked := range message.Parked {
			if m.tracker.handleParked(now, message.Leader, parked) {
				m.admission.load.parking.count++
			}
		}
	case *wire.KeyAttestation:
		m.announcer.handleAttestation(message)
	case *wire.RouteProbe:
		m.router.routes.observeAnswer(now, message)
	case *wire.Fetch:
		if !m.isLight() {
			m.environment.Send(from, m.replica.Tree().AnswerFetch(message))
		}
	case *wire.FetchResult:
		m.stream.handleFetchResult(now, from, message)
	}
}

// Step does all that is due at now, and returns the latest time for the next call.
func (m *Machine) Step(now monotime.Time) monotime.Time {
	update := m.advance(now, nil)
	m.upstream.applyProofs(now)
	m.admission.releaseHeld(now)
	m.tracker.step(now)
	m.router.probeRoutes(now)
	m.router.sendQueued(now)
	m.stream.selectSource(now)
	m.announceKeyChanges(now)
	wakeAt := min(m.upstream.sendProbes(now, m.stream.source), m.stream.fillGap(now))
	if !m.isIdle() || !m.upstream.liveLeader.IsClosed(now) {
		wakeAt = min(wakeAt, now+m.genesis.Scale(stepPeriod))
	}
	if m.router.isSubmitDeferred(now) {
		wakeAt = min(wakeAt, m.router.routes.nextSubmitAt)
	}
	if update.IsWaiting {
		wakeAt = min(wakeAt, now+accountReaderPollPeriod)
	}
	if update.IsPartial {
		wakeAt = now
	}
	return max(wakeAt, now+time.Microsecond)
}

func (m *Machine) advance(now monotime.Time, finalSeal *chain.Entry) replica.Update {
	update := m.replica.Advance(finalSeal)
	m.tracker.isConfirmDue = m.tracker.isConfirmDue || update.IsStoredChanged
	if update.IsChanged {
		m.tracker.trackUpdate(now, &update)
	}
	return update
}

// Status is a snapshot of a gateway, for metrics and checks.
type Status struct {
	Counters
	Freshness chainview.Freshness
	// Leader is the index of the producer that leads or is about to, or wire.NoProducer.
	Leader uint8
	// Source is the node whose stream the gateway follows.
	Source                    wire.NodeID
	SealedHeight, FinalHeight uint64
	// KnownFinalHeight is ahead of FinalHeight while the gateway catches up.
	KnownFinalHeight uint64
	// LeaderProgressAge and BrokerProgressAges are the ages of the newest proofs, from the time of the probe.
	LeaderProgressAge  time.Duration
	BrokerProgressAges []time.Duration
	// TrackedCount is the number of payments that are not yet released, final or refused.
	TrackedCount int
	Routes       []RouteStatus
	// IsLight is set if the view has no accounts, and only this node's payments.
	IsLight bool
}

// GetStatus returns the status after the last Step.
func (m *Machine) GetStatus(now monotime.Time) Status {
	view := m.replica.View()
	leader, _ := m.upstream.findRoutingLeader(now)
	status := Status{
		Counters: m.tracker.counters, Freshness: m.GetProofs().Evaluate(now), Leader: leader, Source: m.stream.source,
		SealedHeight: view.Sealed().Block, FinalHeight: view.Final.Block, KnownFinalHeight: max(m.replica.KnownFinal().Block, view.Final.Block),
		LeaderProgressAge: m.upstream.anyLeader.GetProgressAge(now), TrackedCount: len(m.tracker.byHash), Routes: m.router.routes.listStatuses(),
		IsLight: m.isLight(),
	}
	for index := range m.upstream.brokers {
		status.BrokerProgressAges = append(status.BrokerProgressAges, m.upstream.brokers[index].breaker.GetProgressAge(now))
	}
	return status
}
