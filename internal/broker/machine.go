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
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
	"github.com/zamora-pay/zanzibar/internal/state/groupcommit"
)

// The durations scale with the interval.
const (
	// stepPeriod is the greatest time between steps during a recovery or a repair. At other times only the status needs a timer.
	stepPeriod     = 20 * time.Millisecond
	idleStepPeriod = 250 * time.Millisecond
	// minRetainedBlockCount is the number of blocks that are kept whatever their size.
	minRetainedBlockCount = 3
	// maxSparedBlockCount bounds the blocks beyond the retention that are kept for a leader whose chain is behind
	// another's. A gateway can imitate such a leader for ever, by replaying old appends.
	maxSparedBlockCount = 8
)

// Environment is the rest of the broker's process. No method blocks.
type Environment interface {
	wire.Sender
	groupcommit.Disk
}

// Options are the inputs of New.
type Options struct {
	Genesis *chain.Genesis
	Index   uint8
	// Signer returns a zero signature for a block whose key it lacks.
	Signer chain.Signer
	// Keys holds the final configuration changes.
	Keys        *chain.Verifier
	Environment Environment
	Logger      *slog.Logger
	// RecordByteLimit is the size above which an entry is refused for good.
	RecordByteLimit int
	// RetentionBytes bounds the estimated memory of the entries that the broker keeps. The disk holds the same entries.
	RetentionBytes int
	// Entries is what the entry store held at the start.
	Entries []*chain.Entry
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
	tree        *entrytree.Tree
	queue       *groupcommit.Queue
	stream      stream
	authors     [chain.ProducerCount]author
	repair      repair
	loading     loading
	fetchBudget entrytree.FetchBudget
	// isRecovering is set until the broker has caught up from the others or holds a leader's whole open block.
	isRecovering bool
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
		fetchBudget: entrytree.FetchBudget{}, isRecovering: true, isPruneDue: true,
	}
	m.repair.reportedTips = make([]*chain.Position, len(options.Genesis.BrokerKeys))
	for _, entry := range options.Entries {
		if m.tree.Insert(entry); options.IsPartial {
			m.loading = loading{newest: options.Entries, greatestBlock: max(m.loading.greatestBlock, entry.Block)}
		}
	}
	m.Entries = nil
	m.Keys.ObserveBlock(m.getTip().Block)
	return m
}

// HandleMessage records a message that has passed linkauth.Authenticate.
func (m *Machine) HandleMessage(now monotime.Time, from wire.Address, message wire.Message) {
	switch message := message.(type) {
	case *wire.Append:
		m.handleAppend(now, from, message.Entry)
		m.sendHeld(message.Origins)
	case *wire.Heartbeat:
		m.handleHeartbeat(now, message)
	case *wire.LogRead:
		if !m.isRecovering {
			m.Environment.Send(from, m.buildView(now, message))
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
		if from.Lane == wire.LanePeer && m.isRecovering {
			m.handlePeerReport(now, from.Node, message)
		}
	}
}

func (m *Machine) handleAppend(now monotime.Time, from wire.Address, entry *chain.Entry) {
	source := &m.authors[entry.Producer]
	source.paths.renew(from, now+m.Genesis.Interval())
	source.appendedBlock, source.appendedAt = entry.Block, now
	if len(entry.Encoded) > m.RecordByteLimit {
		m.counters.RefusalCount++
		refusal := &wire.AppendRefusal{Producer: entry.Producer, Broker: m.Index, Position: entry.Position()}
		refusal.Signature = m.Signer.Sign(chain.DomainAppendRefusal, entry.Block, refusal.Statement())
		m.Environment.Send(from, refusal)
		return
	}
	m.insert(now, entry)
	if held := m.tree.Get(entry.Hash); held != nil {
		if m.isRecovering && m.isPlausibleOpenBlock(now, held.Block) {
			m.finishRecovery("holds the leader's open block")
		}
		source.requestAck(m.tree, held)
		m.repeatAck(now, source)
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
		m.queue.Add(connected)
		m.counters.EntryCount++
		if connected.Offset == 0 {
			m.isPruneDue = true
			m.repair.add(now+m.Genesis.Scale(gapDelay), getParentPosition(connected))
		}
		if source := &m.authors[connected.Producer]; connected.Block+1 >= source.appendedBlock && m.isAppending(now, source) {
			source.requestAck(m.tree, connected)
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
		m.flushStream(now, heartbeat)
		if m.tree.Get(heartbeat.Tip.Hash) == nil {
			m.repair.add(now+m.Genesis.Scale(gapDelay), heartbeat.Tip)
		}
	}
}

func (m *Machine) handleProbe(now monotime.Time, from wire.Address, probe *wire.Probe) {
	m.updateSubscription(now, from, probe.Subscribe)
	report := &wire.BrokerReport{Nonce: probe.Nonce, Recovering: m.isRecovering, Tip: m.getTip()}
	if from.Lane == wire.LanePeer {
		report.Changes = m.Keys.GetSchedule().Changes
	}
	m.Environment.Send(from, report)
}

func (m *Machine) getTip() chain.Position {
	if best := m.tree.Best(); best != nil {
		return best.Position()
	}
	return chain.Position{}
}

func (m *Machine) buildView(now monotime.Time, read *wire.LogRead) *wire.LogView {
	view := &wire.LogView{Producer: read.Producer, Broker: m.Index, Nonce: read.Nonce, ReadBlock: read.Block, Clock: uint64(now), Tip: m.getTip(), KeyDigest: m.Keys.GetKeyDigest()}
	for index := range m.authors {
		if source := &m.authors[index]; source.heartbeat != nil {
			view.Heartbeats = append(view.Heartbeats, wire.AgedHeartbeat{Heartbeat: source.heartbeat, Age: monotime.ToMicroseconds(now - source.heartbeatAt)})
		}
	}
	view.Signature = m.Signer.Sign(chain.DomainLogView, view.GetKeyBlock(), view.Statement())
	return view
}

func (m *Machine) finishRecovery(reason string) {
	m.isRecovering = false
	m.Logger.Info("recovery finished", "reason", reason, "tip", m.getTip())
}

// Step does all that is due at now, and returns the latest time for the next call.
func (m *Machine) Step(now monotime.Time) monotime.Time {
	clear(m.fetchBudget)
	m.startWrite(now)
	m.stepRepair(now)
	if m.isPruneDue {
		m.isPruneDue = false
		m.prune(now)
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

// prune drops the oldest blocks beyond the retention. It spares the blocks that any leader is appending to,
// up to twice the retention or maxSparedBlockCount blocks, whichever is more.
func (m *Machine) prune(now monotime.Time) {
	blocks := m.tree.ListBlocks()
	for ; m.tree.ByteCount() > m.RetentionBytes && len(blocks) > minRetainedBlockCount; blocks = blocks[1:] {
		maySpare := m.tree.ByteCount() <= 2*m.RetentionBytes || len(blocks) <= maxSparedBlockCount
		for index := range m.authors {
			if source := &m.authors[index]; maySpare && m.isAppending(now, source) && blocks[0]+1 >= source.appendedBlock {
				return
			}
		}
		m.retainedFrom, m.loading.trimmedBelow = blocks[1], max(m.loading.trimmedBelow, blocks[1])
		m.tree.Prune(m.retainedFrom)
		m.Environment.Trim(m.retainedFrom)
	}
}

// Counters count what this broker has done since its start.
type Counters struct {
	EntryCount, AckCount, RefusalCount, RepairedEntryCount uint64
}

// Status is a snapshot of a broker, for metrics and checks.
type Status struct {
	Counters
	IsRecovering bool
	Tip          chain.Position
	// ProgressAge is the time since a new heartbeat arrived.
	ProgressAge   time.Duration
	DiskLatency   time.Duration
	RetainedBytes int
}

// GetStatus returns the status after the last Step.
func (m *Machine) GetStatus(now monotime.Time) Status {
	status := Status{
		Counters: m.counters, IsRecovering: m.isRecovering, Tip: m.getTip(), ProgressAge: now,
		DiskLatency: m.queue.GetLatency(now), RetainedBytes: m.tree.ByteCount(),
	}
	for index := range m.authors {
		status.ProgressAge = min(status.ProgressAge, now-m.authors[index].heartbeatAt)
	}
	return status
}
