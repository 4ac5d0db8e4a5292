// Package broker is the state machine of a broker of the sequence log.
//
// Brokers have no leader and no election. Each stores the entries that reach it, signs an ack after the
// fsync, streams to the gateways that follow it, and fills its gaps from the other brokers. The machine is
// deterministic, and has no goroutine, clock, socket or file.
package broker

import (
	"log/slog"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
	"github.com/zamora-pay/zanzibar/internal/state/groupcommit"
)

// The durations scale with the interval.
const (
	// stepPeriod is the greatest time between steps during a recovery or a repair. At other times only the status needs a timer.
	stepPeriod     = 20 * time.Millisecond
	idleStepPeriod = 250 * time.Millisecond
	// maxClockReadingAge is the age that a reading of the broker's clock may have when a prompt heartbeat returns it.
	maxClockReadingAge = 250 * time.Millisecond
)

// maxReadsPerStep bounds the signatures that one link's LogRead messages add to a step.
// A producer sends at most 40 in one block interval.
const maxReadsPerStep = 24

// Environment is the rest of the broker's process. No method blocks.
type Environment interface {
	wire.Sender
	groupcommit.Disk
	// GetUnixTime returns the wall clock in seconds.
	GetUnixTime() uint64
	// SignWithTLSKey is linkauth.TLSKeys.SignStatement.
	SignWithTLSKey(statement []byte) wire.TLSSignature
}

// Options are the inputs of New.
type Options struct {
	Genesis *chain.Genesis
	Index   uint8
	// Signer returns a zero signature for a block whose key it lacks.
	Signer chain.Signer
	// Keys holds the final configuration changes.
	Keys *chain.Verifier
	// AreKeysConfirmed is linkauth.KeyState.IsConfirmed. While it returns false, no append reaches the machine.
	AreKeysConfirmed func(now monotime.Time) bool
	// GetInstalledChanges is linkauth.KeyState.GetInstalledChanges.
	GetInstalledChanges func() (_ []chain.ConfigChange, generation uint64)
	Environment         Environment
	Logger              *slog.Logger
	// RecordByteLimit is the size above which an entry is refused for good.
	RecordByteLimit int
	// RetentionBytes bounds the estimated memory of the quorum entries and their ancestors. Their records take at most
	// diskPercent of it. Other entries have the budgets of soloEntries.
	RetentionBytes int
	// PageBytes is the unit of the size of a record on the disk, or 0 if the disk does not count.
	PageBytes int
	// Entries and State are what the entry store held at the start.
	Entries []*chain.Entry
	State   State
	// StoreFinality starts a write of a certificate beside the entry store. It does not block, and may be nil.
	StoreFinality func(chain.FinalityCertificate)
	// StoredFinality holds the arguments of StoreFinality in earlier processes.
	StoredFinality []chain.FinalityCertificate
	// IsDiskLost is set if the entry store is damaged, or is empty and not the first of a new chain.
	IsDiskLost bool
	// IsPartial is set if Entries are only the newest, which satisfy CanStartWith. HandleStored then supplies the rest.
	IsPartial bool
}

// lease is a link that stays in use until it expires.
type lease struct {
	address   wire.Address
	expiresAt monotime.Time
}

type leases []lease

func (l *leases) renew(address wire.Address, expiresAt monotime.Time) {
	if index := slices.IndexFunc(*l, func(other lease) bool { return other.address == address }); index >= 0 {
		(*l)[index].expiresAt = expiresAt
	} else {
		*l = append(*l, lease{address, expiresAt})
	}
}

func (l *leases) send(now monotime.Time, sender wire.Sender, message wire.Message) {
	for _, current := range *l {
		if now < current.expiresAt {
			sender.Send(current.address, message)
		}
	}
}

// Machine is one broker. The owner passes in all pending input, and then calls Step.
type Machine struct {
	Options
	tree    *entrytree.Tree
	queue   *groupcommit.Queue
	stream  stream
	authors [membership.IndexLimit]author
	// requiredDurableCount is the number of entries that were queued before the acks in author.writing were requested.
	requiredDurableCount uint64
	repair               repair
	loading              loading
	fence                fence
	solo                 soloEntries
	fetchBudget          entrytree.FetchBudget
	lightGateways        wire.LightGateways
	// readCounts has the number of each link's LogRead messages in this step.
	readCounts map[wire.Address]int
	diskUsage  diskUsage
	// state is the content of the next state record, except for its tip.
	state State
	// needsStateWrite is set while a change of state must not wait for the next entry.
	needsStateWrite bool
	// hasWritten is set once a write of this process is durable.
	hasWritten bool
	// hasHeardQuorumLeader is set once this process has received a heartbeat with Live.
	hasHeardQuorumLeader bool
	// isRecovering is set until the broker has caught up from the others. It signs no ack and no view meanwhile.
	isRecovering bool
	// lacksKey is set if the last signature failed.
	lacksKey bool
	// gatewayHeardAt is the time of the last message of a gateway, and peersHeardAt that of each other broker.
	gatewayHeardAt monotime.Time
	peersHeardAt   []monotime.Time
	// retainedFrom is the least block number that retention permits.
	retainedFrom uint64
	// isPruneDue is set when a block has begun since the last check of the retention.
	isPruneDue bool
	counters   Counters
}

// New returns the machine of a starting broker.
func New(options Options) *Machine {
	m := &Machine{
		Options: options, tree: entrytree.NewUnrooted(), queue: groupcommit.NewQueue(options.Environment),
		fetchBudget: entrytree.FetchBudget{}, readCounts: map[wire.Address]int{}, isRecovering: true, isPruneDue: true,
		diskUsage: diskUsage{pageBytes: options.PageBytes, byBlock: map[uint64]int{}},
		solo:      newSoloEntries(),
		state:     options.State,
	}
	hasPeers := len(options.Genesis.BrokerKeys) > 1
	m.state.IsFenceUnknown = hasPeers && (m.state.IsFenceUnknown || options.IsDiskLost)
	m.state.MayLackAckedEntries = m.state.MayLackAckedEntries || options.IsDiskLost
	if m.state.IsFenceUnknown {
		m.Logger.Info("the disk is new or damaged; acks wait for enough brokers that have their disks, or for all",
			"required_broker_count", len(m.Genesis.BrokerKeys)-m.Genesis.BrokerQuorum()+1)
	}
	m.peersHeardAt = make([]monotime.Time, len(options.Genesis.BrokerKeys))
	m.repair.reportedTips = make([]*chain.Position, len(options.Genesis.BrokerKeys))
	for _, entry := range options.Entries {
		for _, connected := range m.tree.Insert(entry) {
			m.retainEntry(connected, true)
		}
		if options.IsPartial {
			m.loading = loading{newest: options.Entries, greatestBlock: max(m.loading.greatestBlock, entry.Block)}
		}
	}
	m.Entries = nil
	m.tree.AddFinalityCertificates(options.StoredFinality...)
	m.StoredFinality = nil
	if m.state.Finality != nil {
		m.recordFinality([]chain.FinalityCertificate{*m.state.Finality})
	}
	m.Keys.ObserveBlock(m.getTip().Block)
	return m
}

// HandleMessage records a message that has passed linkauth.Authenticate.
func (m *Machine) HandleMessage(now monotime.Time, from wire.Address, message wire.Message) {
	m.observeSender(now, from.Node)
	switch message := message.(type) {
	case *wire.Append:
		if message.IsUnconfirmed {
			m.handleAppends(now, from, m.tree.Quarantine(message.Entry))
		} else {
			m.handleAppends(now, from, m.tree.Release(getParentPosition(message.Entry)))
			m.handleAppend(now, from, message.Entry)
		}
		m.sendHeld(message.Origins)
	case *wire.Heartbeat:
		m.handleAppends(now, from, m.tree.Release(message.ListPositions()...))
		m.handleHeartbeat(now, message)
	case *wire.LogRead:
		if m.readCounts[from]++; m.readCounts[from] <= maxReadsPerStep {
			m.answerRead(now, from, message)
		}
	case *wire.Probe:
		m.handleProbe(now, from, message)
	case *wire.Fetch:
		if m.fetchBudget.TryTake(from) {
			m.handleFetch(from, message)
		}
	case *wire.FetchResult:
		if from.Lane == wire.LanePeer {
			m.handleFetchResult(now, message)
		}
	case *wire.BrokerReport:
		if from.Lane == wire.LanePeer {
			m.handlePeerReport(now, from.Node, message)
		}
	}
}

func (m *Machine) handleAppends(now monotime.Time, from wire.Address, entries []*chain.Entry) {
	for _, entry := range entries {
		m.handleAppend(now, from, entry)
	}
}

func (m *Machine) handleAppend(now monotime.Time, from wire.Address, entry *chain.Entry) {
	source := &m.authors[entry.Producer]
	source.paths.renew(from, now+m.Genesis.Interval())
	source.appendedBlock, source.appendedAt = entry.Block, now
	if len(entry.Encoded) > m.RecordByteLimit {
		m.counters.RefusalCount++
		refusal := &wire.AppendRefusal{Producer: entry.Producer, Broker: m.Index, Position: entry.Position()}
		if m.trySign(&refusal.Signature, chain.DomainAppendRefusal, entry.Block, refusal.Statement()) {
			m.Environment.Send(from, refusal)
		}
		return
	}
	m.insert(now, entry)
	if held := m.tree.Get(entry.Hash); held != nil {
		if m.isRecovering && !m.state.IsFenceUnknown && m.isPlausibleOpenBlock(held.Block) {
			m.finishRecovery("holds the leader's open block")
		}
		if m.canAck(held) {
			source.requestAck(m.tree, held)
			m.repeatAck(now, source)
		}
	} else if !m.queue.IsFull() {
		m.repair.add(now+m.Genesis.Scale(gapDelay), getParentPosition(entry))
	}
}

func (m *Machine) insert(now monotime.Time, entry *chain.Entry) (connectedCount int) {
	if m.queue.IsFull() || len(entry.Encoded) > m.RecordByteLimit {
		return 0
	}
	connected := m.tree.Insert(entry)
	m.storeConnected(now, connected)
	return len(connected)
}

// storeConnected queues entries that joined the tree for the disk, and streams those of the newest blocks.
func (m *Machine) storeConnected(now monotime.Time, entries []*chain.Entry) {
	for _, connected := range entries {
		m.retainEntry(connected, false)
		m.counters.EntryCount++
		if connected.Offset == 0 {
			m.isPruneDue = true
			m.repair.add(now+m.Genesis.Scale(gapDelay), getParentPosition(connected))
		}
		if source := &m.authors[connected.Producer]; connected.Block+1 >= source.appendedBlock && m.isAppending(now, source) {
			if m.canAck(connected) {
				source.requestAck(m.tree, connected)
			}
			m.holdEntry(now, connected)
		}
	}
}

func (m *Machine) isAppending(now monotime.Time, source *author) bool {
	return now-source.appendedAt < 2*m.Genesis.Interval()
}

func getParentPosition(entry *chain.Entry) chain.Position {
	parent := chain.Position{Hash: entry.Parent, Sequence: entry.Sequence - 1, Block: entry.Block}
	if entry.Offset == 0 {
		parent.Block--
	}
	return parent
}

func (m *Machine) handleHeartbeat(now monotime.Time, heartbeat *wire.Heartbeat) {
	source := &m.authors[heartbeat.Producer]
	if source.recordHeartbeat(now, heartbeat) {
		source.heartbeatSentAt = m.dateHeartbeat(now, heartbeat)
		m.flushStream(now, heartbeat)
		m.hasHeardQuorumLeader = m.hasHeardQuorumLeader || heartbeat.Live
		m.recordFinality(heartbeat.FinalityCertificates)
		if m.tree.Get(heartbeat.Tip.Hash) == nil {
			m.repair.add(now+m.Genesis.Scale(gapDelay), heartbeat.Tip)
		} else if m.state.MayLackAckedEntries && heartbeat.Live && source.heartbeatSentAt != 0 {
			m.state.MayLackAckedEntries = false
			m.needsStateWrite = true
		}
	}
}

// recordFinality keeps certificates for the readers, and the newest for the next write. It causes no write of the
// entry store, which would delay acks.
func (m *Machine) recordFinality(certificates []chain.FinalityCertificate) {
	for _, certificate := range certificates {
		held, _ := m.tree.GetFinalityCertificate(certificate.Block.Number)
		if held.Block != certificate.Block && m.StoreFinality != nil {
			m.StoreFinality(certificate)
		}
		m.tree.AddFinalityCertificates(certificate)
		if m.state.Finality == nil || certificate.Block.Number > m.state.Finality.Block.Number {
			m.state.Finality = &certificate
		}
	}
}

// dateHeartbeat returns when heartbeat was sent at the latest, or 0 if it has no reading of this broker's clock. Its
// arrival says nothing, because a gateway may have withheld or replayed it.
func (m *Machine) dateHeartbeat(now monotime.Time, heartbeat *wire.Heartbeat) monotime.Time {
	reading := heartbeat.GetBrokerClock(m.Index, now)
	if reading == 0 {
		return 0
	}
	return min(now, reading+m.Genesis.Scale(maxClockReadingAge))
}

func (m *Machine) handleProbe(now monotime.Time, from wire.Address, probe *wire.Probe) {
	m.lightGateways.ObserveProbe(from, probe)
	m.updateSubscription(now, from, probe.Subscribe)
	report := &wire.BrokerReport{Nonce: probe.Nonce, Recovering: m.isRecovering, Tip: m.getTip()}
	if from.Lane == wire.LanePeer {
		report.Changes, report.ChangesGeneration = m.GetInstalledChanges()
		report.FenceGeneration = m.state.FenceGeneration
		report.IsFenceUnknown = m.state.IsFenceUnknown
	}
	m.Environment.Send(from, report)
}

func (m *Machine) getTip() chain.Position {
	if best := m.tree.Best(); best != nil {
		return best.Position()
	}
	return chain.Position{}
}

func (m *Machine) answerRead(now monotime.Time, from wire.Address, read *wire.LogRead) {
	if m.isRecovering {
		return
	}
	view := &wire.LogView{Producer: read.Producer, Broker: m.Index, Nonce: read.Nonce, ReadBlock: read.Block, Clock: uint64(now), Tip: m.getTip(), KeyDigest: m.Keys.GetKeyDigest()}
	view.UnixTime = m.Environment.GetUnixTime()
	for index := range m.Genesis.Members().All() {
		if source := &m.authors[index]; source.heartbeat != nil {
			view.Heartbeats = append(view.Heartbeats, wire.AgedHeartbeat{Heartbeat: source.heartbeat, Age: monotime.ToMicroseconds(now - source.heartbeatSentAt)})
		}
	}
	if m.trySign(&view.Signature, chain.DomainLogView, view.GetKeyBlock(), view.Statement()) {
		m.Environment.Send(from, view)
	}
}

// trySign sets signature, and reports whether the broker has the key. A gateway checks no signature, and would count an
// unsigned ack toward the majority that it waits for.
func (m *Machine) trySign(signature *chain.Signature, domain chain.Domain, block uint64, statement []byte) bool {
	*signature = m.Signer.Sign(domain, block, statement)
	isSigned := *signature != chain.Signature{}
	if block == m.getTip().Block {
		m.lacksKey = !isSigned
	}
	return isSigned
}

func (m *Machine) finishRecovery(reason string) {
	m.isRecovering = false
	m.Logger.Info("recovery finished", "reason", reason, "tip", m.getTip())
}

// Step does all that is due at now, and returns the latest time for the next call.
func (m *Machine) Step(now monotime.Time) monotime.Time {
	clear(m.fetchBudget)
	clear(m.readCounts)
	m.startWrite(now)
	m.stepRepair(now)
	if m.isPruneDue {
		m.isPruneDue = false
		m.prune(now)
		m.pruneVolatile(now)
	}
	if len(m.stream.held) > 0 && now < m.stream.flushAt {
		return m.stream.flushAt
	}
	m.flushStream(now, nil)
	if m.isRecovering || len(m.repair.gaps) > 0 {
		return now + m.Genesis.Scale(stepPeriod)
	}
	return now + m.Genesis.Scale(idleStepPeriod)
}
