// Package producer is the state machine of a producer. It joins the rotation, the sequencer and the log
// client around one entry tree and one ledger.
//
// The machine is deterministic, and has no goroutine, clock, socket or file. Every call that it makes
// to its environment returns at once, so nothing outside it can delay a seal.
package producer

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/logclient"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/producer/sequencer"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
	"github.com/zamora-pay/zanzibar/internal/state/groupcommit"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

const (
	// stepPeriod is the greatest time between steps. It scales with the interval.
	stepPeriod = 10 * time.Millisecond
	// maxActionsPerStep allows a solo open, a seal, and a quorum open in one step.
	maxActionsPerStep = 3
	// maxFollowerSealCount bounds the empty blocks of one action that passes an obsolete height.
	maxFollowerSealCount = 64
	// hashingPollPeriod is the time between steps while a follower waits for the hashing of its open block.
	hashingPollPeriod = time.Millisecond
)

// Environment is the rest of the producer's process. No method blocks.
type Environment interface {
	// Send reaches the embedded gateway at this producer's own ID on wire.LaneClient.
	wire.Sender
	// FlushMessages lets the messages of the step so far leave before its end.
	FlushMessages()
	// GetSendQueueBytes returns the size of the messages to an address that its machine has not acknowledged yet.
	GetSendQueueBytes(to wire.Address) int
	// RunInBackground starts task beside the machine, and arranges a step after it. The machine may do the task's work
	// itself first.
	RunInBackground(task func())
	groupcommit.Disk
	entrytree.BlockSource
	// Resubmit hands abandoned batches to the embedded gateway, which submits their payments again.
	// Their chains hold every final block below firstBlock.
	Resubmit(batches []*chain.Entry, firstBlock uint64)
	// GetResubmittedCount returns the greatest n for which all payments of the first n of those batches are final or rejected.
	GetResubmittedCount() uint64
	// RequestArchivedBlock starts a read of a final block from the history. HandleArchivedBlock is then called exactly once.
	RequestArchivedBlock(number uint64)
	// PublishBlock serves this producer's newest block to its clients, without the embedded gateway. nil withdraws it.
	PublishBlock(block *chain.Block)
	// ArchiveBlocks passes the next final blocks to the archive, before the machine's execution.Reader shows them as
	// final.
	ArchiveBlocks(blocks []*chain.Block)
	// GetShownFinalHeight returns the final height in the view of the embedded gateway, which has passed the
	// certificates up to it to the archive.
	GetShownFinalHeight() uint64
	// GetArchivedHeight returns the height up to which final blocks survive without the entry store.
	GetArchivedHeight() uint64
	// IsArchiveFull reports whether the final blocks that wait for the archive's disk have used up their memory budget.
	IsArchiveFull() bool
	// IsVerifierOverloaded reports whether payments arrive faster than their signatures are checked, so that those of source wait.
	IsVerifierOverloaded(source wire.NodeID) bool
	// GetVerifierStallDuration returns for how long the oldest unfinished signature check has made no progress.
	GetVerifierStallDuration() time.Duration
	// StoreVoteNote keeps note for the next process, outside the disk. It may lose the note, but must not keep an older one.
	StoreVoteNote(note rotation.VoteNote)
	// SignFinality returns this producer's finality signature of block, or the zero signature if it lacks the key.
	SignFinality(block chain.BlockSummary) chain.Signature
	// SignWithTLSKey signs statement with the key of the producer's links.
	SignWithTLSKey(statement []byte) wire.TLSSignature
	// AddFinalityVotes keeps the signatures of the producer with that index until their blocks are final.
	AddFinalityVotes(producer uint8, votes []wire.FinalityVote)
	// GetUnixTime returns the wall clock in seconds. It affects only block timestamps.
	GetUnixTime() uint64
}

// Options are the inputs of New.
type Options struct {
	Genesis     *chain.Genesis
	Index       uint8
	Signer      chain.Signer
	Environment Environment
	Roots       sequencer.RootBuilder
	Random      *rand.Rand
	Logger      *slog.Logger
	// Ledger is the state after Final, the seal of the newest archived block.
	Ledger *ledger.Ledger
	Final  *chain.Entry
	Stored Stored
	// LoadDuration is the time from the start of the process until New.
	LoadDuration time.Duration
	// StepPaymentCount bounds the payments that one part of a step executes, reverts or passes on for hashing.
	StepPaymentCount int
}

// Machine is one producer. The owner passes in all pending input, and then calls Step.
type Machine struct {
	genesis     *chain.Genesis
	index       uint8
	signer      chain.Signer
	environment Environment
	logger      *slog.Logger
	// stepPaymentCount keeps a producer that catches up sending its acks and statuses.
	stepPaymentCount int
	// orphanBudget is the number of orphans that the current step may still connect.
	orphanBudget int

	tree      *entrytree.Tree
	chain     *execution.Chain
	rotation  *rotation.Machine
	sequencer *sequencer.Sequencer
	log       *logclient.Client

	storage      storage
	fetchers     fetchers
	fetchBudget  entrytree.FetchBudget
	clients      clients
	publisher    publisher
	forwarding   forwarding
	replication  replication
	voidReports  voidReports
	pendingWork  pendingWork
	recentBlocks recentBlocks

	certificates      certificates
	finalityVotes     finalityVotes
	finalityCertifier finalityCertifier
	relayedKeys       relayedKeys
	// isSequencing is set from an open until the sequencer has been told that the producer follows.
	isSequencing bool
	// publishedSeal ends the argument of the last PublishBlock.
	publishedSeal *chain.Entry
	// settingsBlock is the block whose settings applyDistanceSettings has applied.
	settingsBlock uint64
	// cutAt is when the last batch was cut.
	cutAt monotime.Time
	// executedCount is the number of payments that this process has executed as a leader.
	executedCount uint64
	// peerMaxVersions holds the MaxProtocolVersion of each peer's newest status, or 0.
	peerMaxVersions [membership.IndexLimit]chain.ProtocolVersion
	// stepTime is the argument of the current Step.
	stepTime monotime.Time
	// quorumConnectedAt is the last time at which statuses passed to and from enough peers for a quorum.
	quorumConnectedAt monotime.Time
	counters          Counters
}

// New returns the machine of a starting producer.
func New(now monotime.Time, options Options) (*Machine, error) {
	state, err := options.Stored.decodeState()
	if err != nil {
		return nil, err
	}
	m := &Machine{
		genesis: options.Genesis, index: options.Index, signer: options.Signer, environment: options.Environment, logger: options.Logger,
		stepPaymentCount: options.StepPaymentCount,
		orphanBudget:     maxStepEntryCount,
		tree:             entrytree.NewRooted(options.Final), chain: execution.NewChain(options.Ledger, options.Final),
		storage:     storage{queue: groupcommit.NewQueue(options.Environment)},
		fetchers:    fetchers{gateway: entrytree.NewUrgentFetcher(), catchUp: entrytree.CatchUp{Source: options.Environment}},
		fetchBudget: entrytree.FetchBudget{},
	}
	m.sequencer = sequencer.New(m.genesis, m.index, m.signer, m.chain, options.Roots, m.selectBlockTime)
	m.log = logclient.New(logclient.Options{
		Genesis: m.genesis, Index: m.index, Tree: m.tree, Signer: m.signer, Sender: m.environment, Random: options.Random, Logger: m.logger,
	})
	connected := m.restoreEntries(&options.Stored, &state)
	m.recordKeyChanges(connected)
	m.rotation = rotation.New(now, rotation.Options{
		Genesis: m.genesis, Index: m.index, Tree: m.tree, Entries: connected, Ledger: (*preparation)(m), State: state.Rotation,
		RequiredFinalBlock: m.storage.detachedFinal.Block, GreatestHeight: max(options.Final.Block, chain.GetGreatestHeight(options.Stored.Entries)),
		StoredFinal: state.Final,
		VoteNote:    options.Stored.VoteNote, LoadDuration: options.LoadDuration, Random: options.Random, Logger: m.logger,
	})
	return m, nil
}

// HandleMessage records a message that has passed linkauth.Authenticate. In a Submit, every payment
// has its Payment and its sender set.
func (m *Machine) HandleMessage(now monotime.Time, from wire.Address, message wire.Message) {
	isFromPeer := from.Lane == wire.LanePeer
	switch message := message.(type) {
	case *wire.PeerStatus:
		if isFromPeer {
			m.handleStatus(now, uint8(from.Node.Index), message)
		}
	case *wire.RootCheckpoint:
		if isFromPeer {
			m.sequencer.AddCheckpoint(message)
		}
	case *wire.VoidNotices:
		if isFromPeer {
			m.sequencer.AdoptVoids(message.Notices)
		}
	case *wire.Append:
		m.replication.window.RecordReceived(now, len(message.Entry.Encoded))
		m.receiveEntry(now, from, message.Entry)
	case *wire.Heartbeat:
		m.receiveFinalityCertificates(message.FinalityCertificates)
		m.rotation.ObserveHeartbeat(now, message)
		m.relay(now, from, message)
	case *wire.Fetch:
		m.answerFetch(from, message)
	case *wire.FetchResult:
		m.handleFetchResult(now, from, message)
	case *wire.AppendAck:
		m.log.HandleAck(from.Node, &message.Ack)
	case *wire.AppendRefusal:
		m.log.HandleRefusal(message)
	case *wire.LogView:
		m.log.HandleView(now, from.Node, message)
	case *wire.Probe:
		m.handleProbe(now, from, message)
	case *wire.Submit:
		m.HandleCheckedSubmit(now, NewCheckedSubmit(from, message))
	case *wire.ConfigProposal:
		m.handleProposal(&message.Change)
	case *wire.ProducerReport:
		if isFromPeer {
			m.relayAnswer(now, from, message.Origin, message)
		}
	case *wire.Refusals:
		if isFromPeer {
			m.relayAnswer(now, from, message.Origin, message)
		}
	}
}

// Resign starts a graceful stop: the producer hands over if it leads.
func (m *Machine) Resign() { m.rotation.Ranker.Resign() }

// Step does all that is due at now, and returns the latest time for the next call.
func (m *Machine) Step(now monotime.Time) monotime.Time {
	m.stepTime = now
	clear(m.fetchBudget)
	m.rotation.Clocks.Observe(m.environment.GetUnixTime(), m.log.EstimateUnixTime(now))
	evidence := m.log.GetEvidence(now)
	for _, heartbeat := range evidence.Heartbeats {
		if heartbeat != nil {
			m.observeRelayedHeartbeat(now, heartbeat)
		}
	}
	m.stepQuarantine(now)
	m.rotation.ObserveDelay(now, m.measureDelay(now), m.isLinkFull(now))
	m.recentBlocks.expire(now, m.genesis.Scale(recentBlockPeriod))
	m.connectOrphans(now)
	m.finalize(now)
	m.applyDistanceSettings()
	m.connectDetached(now)
	m.pruneArchived()
	m.updateReplication(now)
	for range maxActionsPerStep {
		action := m.rotation.Step(now, m.getDiskLatency(now), evidence)
		if action.Kind == rotation.ActionNone {
			break
		}
		m.performAction(now, &action)
	}

	wakeAt := min(now+m.genesis.Scale(stepPeriod), m.rotation.SealTimer.GetDeadline())
	var ownTip *chain.Entry
	if m.rotation.Role() != rotation.RoleFollower {
		m.stepSequencer(now)
		if m.isFullBatchDue() && m.cutAt == now {
			wakeAt = now
		}
		if checkpoint := m.sequencer.CutCheckpoint(m.stepPaymentCount); checkpoint != nil {
			m.sendToPeers(checkpoint)
		}
		if batchAt := m.getBatchTime(now); batchAt > now && m.sequencer.CountQueued() > 0 {
			wakeAt = min(wakeAt, batchAt)
		}
		if ownTip = m.rotation.Head(); m.rotation.SealTimer.GetSealTime() > now {
			wakeAt = min(wakeAt, m.rotation.SealTimer.GetSealTime())
		}
	}
	m.publishProgress(now)
	if ownTip == nil {
		wakeAt = min(wakeAt, m.follow(now))
	}
	m.observePeers(now)
	m.detectForwardingLoss(now)
	m.reportVoids(now)
	m.sendRefusals(now)
	m.answerProbes(now)
	m.answerRouteProbes(now)
	m.log.SetDistant(m.rotation.Ranker.HasDistantQuorum(now))
	m.log.SetPeersLate(m.rotation.Role() == rotation.RoleLeader && m.replication.window.IsLate(now))
	m.log.Step(now, ownTip, m.rotation.NeedsLog(now))
	m.fetchMissing(now)

	if pacedAt, isPaced := m.sequencer.GetWakeTime(now); isPaced {
		wakeAt = min(wakeAt, pacedAt)
	}
	if m.publisher.isBroadcastPending {
		wakeAt = min(wakeAt, m.getBroadcastTime(now))
	}
	if m.rotation.CanPipelineSeal(now) {
		wakeAt = min(wakeAt, m.rotation.SealTimer.GetRepeatTime())
	}
	if m.canFinalize(now) || m.tree.HasConnectableOrphans() {
		wakeAt = now
	}
	m.pendingWork.recordStep(max(wakeAt, now+time.Microsecond), m.storage.queue.GetWriteStartTime(), m.executedCount)
	return m.pendingWork.wakeAt
}

// RecordStepDuration records for how long the last step has run, unless the process was paused during it.
func (m *Machine) RecordStepDuration(duration time.Duration) { m.rotation.RecordStepDuration(duration) }

// IsSealOverdue reports whether the step at now must seal, unless its messages hold a proof. The owner then passes in
// no payments.
func (m *Machine) IsSealOverdue(now monotime.Time) bool { return m.rotation.SealTimer.IsExpired(now) }

// publishProgress starts the next write, and tells the other nodes what is durable, committed and certified.
func (m *Machine) publishProgress(now monotime.Time) {
	m.observeRecovery(now)
	m.issueCertificates()
	m.stepFinality()
	m.startWrite(now)
	m.publishHeartbeat(now)
	m.sendStatuses(now)
}

func (m *Machine) performAction(now monotime.Time, action *rotation.Action) {
	if action.Kind == rotation.ActionSeal {
		m.finishBlock(now, action.IsForced)
		m.emitSeal(now, m.sealOpenBlock())
		return
	}
	m.sequencer.DropDrafts()
	if action.Kind == rotation.ActionFollowerSeal && m.canSkipRevert(action.Parent) {
		open, blocks := m.sequencer.OpenEmptyBlocks(action.Parent)
		m.emitEntry(now, open)
		m.sealAsFollower(now, action.MinHeight, blocks.Seal)
		return
	}
	m.chain.MoveTo(m.tree, action.Parent)
	m.isSequencing = true
	if action.ContestedBlock != 0 {
		m.log.WithholdCertificates(action.ContestedBlock)
	}
	m.emitEntry(now, m.sequencer.Open(action.Epoch, action.IsSolo, action.Voided))
	if action.Kind == rotation.ActionFollowerSeal {
		m.sealAsFollower(now, action.MinHeight, m.sealOpenBlock)
		return
	}
	for entry := m.sequencer.CutNotices(); entry != nil; entry = m.sequencer.CutNotices() {
		m.emitEntry(now, entry)
	}
}

// sealAsFollower seals empty blocks until one of at least minHeight is published.
func (m *Machine) sealAsFollower(now monotime.Time, minHeight uint64, sealBlock func() *chain.Entry) {
	for range maxFollowerSealCount {
		if m.emitSeal(now, sealBlock()) && m.rotation.GetSealedHeight() >= minHeight {
			return
		}
	}
}

// getObsoleteHeight returns the greatest height that this producer's clients have seen and that is final. Another seal of it is no
// progress to them, and its chain cannot win by any parent rule.
func (m *Machine) getObsoleteHeight() uint64 {
	if m.publishedSeal == nil {
		return 0
	}
	return min(m.publishedSeal.Block, m.rotation.Finality.Final().Block)
}

// selectBlockTime returns the timestamp for a block at the time of the current step.
func (m *Machine) selectBlockTime() uint64 {
	hasPayments := m.executedCount > 0 || m.sequencer.CountQueued() > 0
	return m.rotation.SelectBlockTime(m.stepTime, hasPayments)
}

func (m *Machine) sealOpenBlock() *chain.Entry {
	return m.sequencer.Seal(m.rotation.Finality.Committed())
}

// emitSeal writes a seal, and publishes it unless its height is obsolete. Only a publication satisfies the watchdog.
func (m *Machine) emitSeal(now monotime.Time, seal *chain.Entry) (isPublished bool) {
	m.emitEntry(now, seal)
	m.counters.SealCount++
	if seal.Block <= m.getObsoleteHeight() {
		return false
	}
	m.publishedSeal = seal
	m.environment.PublishBlock(&chain.Block{Entries: m.tree.GetBlockEntries(seal)})
	m.rotation.SealTimer.HandlePublished(now, seal.Block)
	return true
}

// emitEntry stores an entry of this leader and sends it to everybody, before its own write is durable.
func (m *Machine) emitEntry(now monotime.Time, entry *chain.Entry) {
	message := &wire.Append{Entry: entry, Origins: m.listWaitingGateways()}
	m.log.Append(now, message)
	m.replicateEntry(now, message)
	m.sendToSubscribers(now, message)
	connected := m.insertEntry(entry)
	m.storage.queue.Add(entry)
	m.rotation.HandleOwnEntry(now, entry)
	// After a rollback of the disk, a solo entry can equal a lost one whose descendants have already arrived.
	m.storeReceived(now, wire.Address{}, connected[min(1, len(connected)):])
	m.counters.EntryCount++
}

func (m *Machine) sendToPeers(message wire.Message) {
	for peer := range m.genesis.Members().Peers(m.index) {
		m.environment.Send(getPeerAddress(peer), message)
	}
}

func getPeerAddress(index uint8) wire.Address {
	return wire.Address{Node: wire.Producer(index), Lane: wire.LanePeer}
}
