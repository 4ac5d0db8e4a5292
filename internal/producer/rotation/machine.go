// Package rotation decides which producer leads, when it seals, and what is committed.
//
// It is a Paxos variant over hash-linked entries. Quorum epoch e belongs to producer e mod 3. A
// producer accepts an entry of an epoch at or above its promise. An entry is committed once its leader
// and one peer have it on disk. A producer that reaches no peer leads a solo epoch, which changes neither
// its promise nor its accepted tip, and whose blocks become final when a later quorum epoch builds on them.
//
// Safety depends on no clock and not on the log: the acceptor holds the votes and the commit rule. Three packages that do
// depend on time surround that protocol: detector says who is reachable, pacer says when a seal is due, and watchdog
// forces a seal when either is wrong. Machine connects them, and runs the election and the recovery.
//
// The package has no goroutine, clock, socket or file.
package rotation

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/detector"
	"github.com/zamora-pay/zanzibar/internal/producer/fitness"
	"github.com/zamora-pay/zanzibar/internal/producer/gate"
	"github.com/zamora-pay/zanzibar/internal/producer/pacer"
	"github.com/zamora-pay/zanzibar/internal/producer/watchdog"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

// Role is what a producer is doing.
type Role uint8

// The roles. A candidate is a follower or a solo leader with a proposal.
const (
	RoleFollower Role = iota
	RoleLeader
	RoleSolo
)

func (r Role) String() string { return [...]string{"follower", "leader", "solo"}[r] }

// Ledger is what the machine asks about the owner's execution of the tree, so that no action is a long step.
type Ledger interface {
	// IsPrepared reports whether an open on parent and a seal after it are little work. If not, the owner is moving toward Head.
	IsPrepared(parent *chain.Entry) bool
	// GetAppliedSeal returns the newest seal that the owner has executed.
	GetAppliedSeal() *chain.Entry
	// HasPendingChange reports whether the executed chain has a configuration change whose height is not final.
	HasPendingChange() bool
}

// Options are the inputs of New.
type Options struct {
	Genesis *chain.Genesis
	Index   uint8
	// Tree holds the producer's entries. The owner inserts and finalizes; the machine only reads.
	Tree *entrytree.Tree
	// Entries are those of Tree after its final seal, parents first.
	Entries []*chain.Entry
	// GreatestHeight is that of the seals on disk, with those of abandoned chains.
	GreatestHeight uint64
	Ledger         Ledger
	State          State
	// StoredFinal is the newest seal that the producer knew to be final. Tree may lack it.
	StoredFinal chain.Position
	// VoteNote is the last result of GetVoteNote in an earlier process, or nil.
	VoteNote *VoteNote
	// RequiredFinalBlock is the final block that Tree must reach before the producer votes. It is 0 unless the stored entries do not connect to Tree.
	RequiredFinalBlock uint64
	// LoadDuration is the time from the start of the process until New. It counts toward the wait for the peers.
	LoadDuration time.Duration
	Random       *rand.Rand
	Logger       *slog.Logger
}

// Machine is one producer's part in the rotation.
type Machine struct {
	genesis *chain.Genesis
	timing  Timing
	index   uint8
	tree    *entrytree.Tree
	ledger  Ledger
	random  *rand.Rand
	logger  *slog.Logger

	incarnation uint64
	peers       [chain.ProducerCount - 1]peer
	acceptor    acceptor
	diskLatency time.Duration

	role         Role
	isResigned   bool
	recovery     recovery
	election     election
	detector     detector.Detector
	pacer        pacer.Pacer
	watchdog     *watchdog.Watchdog
	reachability reachability
	barrier      barrier

	fitness        fitness.Monitor
	replicationLag replicationLag

	// head is the tip that the producer writes or follows, and lastSeal the newest seal in its chain.
	head, lastSeal *chain.Entry
	// lastSealDeadline is the watchdog's deadline just before this producer wrote lastSeal, or 0 if it adopted that seal.
	lastSealDeadline monotime.Time
	// soloTips holds the newest entry of each solo chain in the tree.
	soloTips []*chain.Entry
	known    chain.KnownPositions
	// downloadedFinal is the seal of the newest block that came from an archive or the embedded gateway, or nil.
	downloadedFinal *chain.Entry
	// receivedAt is when an entry of another producer was last connected.
	receivedAt monotime.Time
	// checkProgressAt is when the owner last reported that it is collecting entries from a gateway, which it cannot authenticate yet.
	checkProgressAt monotime.Time
	// quorumEntryAt is the same for the entries that are not solo, or the time of the start.
	quorumEntryAt monotime.Time
	steppedAt     monotime.Time
	// startedAt is the start of the process, before the state was loaded.
	startedAt monotime.Time
	// unixTime and logUnixTime are the last arguments of ObserveWallClocks.
	unixTime, logUnixTime uint64
	// startSeal is lastSeal at the start.
	startSeal *chain.Entry
	// logGapAt is since when the log has had a tip that the tree lacks, or 0.
	logGapAt monotime.Time

	verdictCounts [gate.VerdictCount]uint64
}

// New returns the machine of a starting producer.
func New(now monotime.Time, options Options) *Machine {
	final := options.Tree.Final()
	m := &Machine{
		genesis: options.Genesis, timing: NewTiming(options.Genesis), index: options.Index,
		tree: options.Tree, ledger: options.Ledger, watchdog: watchdog.New(now, options.Genesis, options.Index), random: options.Random, logger: options.Logger,
		incarnation: options.Random.Uint64(), known: chain.KnownPositions{Final: final.Position()}, steppedAt: now, startedAt: now - options.LoadDuration, quorumEntryAt: now,
	}
	m.known.Observe(chain.Position{}, options.StoredFinal)
	if !options.State.Cleared {
		// What earlier generations finalized beyond this producer's disk is either in the present one, or given up.
		m.known.EnterGeneration(options.State.Promised, m.known.Final)
	}
	for _, entry := range options.Entries {
		m.recordSoloTip(entry)
	}
	m.head = SelectParent(m.tree, m.tree.Best(), m.soloTips)
	m.lastSeal = m.tree.GetLastSeal(m.head)
	m.startSeal = m.lastSeal
	m.acceptor.current.State = options.State
	m.acceptor.durable = m.acceptor.current
	for offset := range m.peers {
		m.peers[offset] = peer{index: (m.index + 1 + uint8(offset)) % chain.ProducerCount, token: m.random.Uint64()}
	}
	m.election = election{leaderSeenAt: now, lastLeader: wire.NoProducer}
	m.fitness = fitness.New(now, m.timing.Interval)
	m.detector = detector.New(m.timing.getDetectorConfig())
	m.reachability = reachability{reachedAt: now, relayedAt: map[wire.NodeID]monotime.Time{}}
	m.recovery = recovery{listenUntil: now + max(m.timing.Interval-options.LoadDuration, m.timing.MinListenDuration), oneAnswerAt: now + m.timing.Interval}
	m.recovery.neededRecoveryAtStart, m.recovery.disk = options.State.NeedsRecovery, compareWithNote(&options.State, options.VoteNote)
	m.recovery.requiredFinalBlock = options.RequiredFinalBlock
	if m.recovery.disk.isOld {
		m.logger.Error("the disk lacks a vote that this machine has sent", "accepted", options.State.Accepted, "noted", options.VoteNote.Durable.Accepted)
		m.recordLostVote()
	}
	// Unless a peer knows better, the first seal is due when the wait for the peers ends.
	m.pacer = pacer.New(m.timing.getPacerConfig(), m.lastSeal.Block, m.recovery.listenUntil-m.timing.Interval)
	m.pacer.RecordHeight(options.GreatestHeight, now)
	m.watchdog.RecordStoredHeight(options.GreatestHeight)
	if final.Block == 0 && options.State == (State{DiskVersions: options.State.DiskVersions}) {
		m.recovery.isNewChain, m.recovery.listenUntil = true, now+firstStartIntervalCount*m.timing.Interval
	}
	return m
}

// recordSoloTip must get every entry that the tree connects.
func (m *Machine) recordSoloTip(entry *chain.Entry) {
	if !entry.Solo {
		return
	}
	m.soloTips = slices.DeleteFunc(m.soloTips, func(tip *chain.Entry) bool { return tip.Hash == entry.Parent })
	m.soloTips = append(m.soloTips, entry)
}

// HandleReceivedEntry records an entry from the network that was connected in the tree and queued for the disk.
func (m *Machine) HandleReceivedEntry(now monotime.Time, entry *chain.Entry) {
	if m.receivedAt = now; !entry.Solo {
		m.quorumEntryAt = now
	}
	if entry.Kind == chain.KindSeal {
		m.pacer.RecordHeight(entry.Block, now)
	}
	m.recordSoloTip(entry)
	m.accept(entry)
}

// HandleOwnEntry records an entry that this leader wrote, connected and queued for the disk.
func (m *Machine) HandleOwnEntry(now monotime.Time, entry *chain.Entry) {
	if m.head = entry; entry.Kind == chain.KindOpen {
		m.setHead(now, entry)
	}
	m.recordSoloTip(entry)
	if !entry.Solo {
		m.acceptor.current.ownTip = entry.Position()
		m.accept(entry)
	}
	if entry.Kind == chain.KindSeal {
		m.lastSeal, m.lastSealDeadline = entry, m.watchdog.GetDeadline()
		m.pacer.RecordOwnSeal(now, entry.Block)
		m.handOverAtTurnEnd(now)
	}
}

// accept is the Accept rule. The tree holds all ancestors of entry.
func (m *Machine) accept(entry *chain.Entry) {
	if !m.recovery.isVoter || !m.acceptor.canAccept(entry) {
		return
	}
	m.leaveEpochsBelow(entry.Epoch)
	m.acceptor.acceptEntry(entry)
	// A lost final block of an earlier generation that turned up now would conflict with this vote.
	m.known.EnterGeneration(entry.Epoch, m.tree.Final().Position())
}

// leaveEpochsBelow raises the promise to epoch, and ends the leadership or the proposal of a lower one.
func (m *Machine) leaveEpochsBelow(epoch uint64) {
	if epoch <= m.acceptor.current.Promised {
		return
	}
	m.acceptor.raisePromised(epoch)
	if m.role == RoleLeader {
		m.setRole(RoleFollower, "a higher epoch began")
		m.election.leaderSeenAt, m.election.lastLeader = m.steppedAt, chain.GetEpochOwner(epoch)
	}
	if m.election.proposal < epoch {
		m.election.proposal = 0
	}
}

func (m *Machine) setRole(role Role, reason string) {
	if role != m.role {
		m.role = role
		m.logger.Info("role changed", "role", role, "reason", reason, "promised", m.acceptor.current.Promised, "head", m.head.Position())
	}
}

// ObservePositions records a committed and a final position that a producer has vouched for.
func (m *Machine) ObservePositions(committed, final chain.Position) {
	m.known.Observe(committed, final)
	// An entry commits only once it is on the disk of its epoch's owner.
	if !m.recovery.isVoter && !committed.IsZero() && chain.GetEpochOwner(committed.Epoch) == m.index && m.acceptor.current.lacksVotes(Votes{Accepted: committed}) {
		m.recordLostVote()
	}
}

// GetNewFinal returns the newest final seal that the tree holds and has not finalized, or nil.
func (m *Machine) GetNewFinal() *chain.Entry {
	if committed := m.tree.Get(m.known.Committed.Hash); committed != nil {
		if seal := m.tree.GetLastSeal(committed); seal != nil {
			m.ObservePositions(m.known.Committed, seal.Position())
		}
	}
	for _, seal := range [...]*chain.Entry{m.tree.Get(m.known.Final.Hash), m.downloadedFinal} {
		if seal != nil && seal.Block > m.tree.Final().Block {
			return seal
		}
	}
	return nil
}

// ObserveFinalSeal records a seal of the tree that came from an archive, which holds only final blocks.
func (m *Machine) ObserveFinalSeal(seal *chain.Entry) {
	m.downloadedFinal = seal
	m.ObservePositions(chain.Position{}, seal.Position())
}

// ObserveGatewayFinal records the final seal of the embedded gateway, which shows no chain without it. A head that lacks
// that seal moves to it, even if KnownFinal is a later one that no node in reach supplies.
func (m *Machine) ObserveGatewayFinal(final chain.Position) {
	m.ObservePositions(chain.Position{}, final)
	seal := m.tree.Get(final.Hash)
	// A final block of an earlier generation may be lost, and so conflict with a vote in the newest one.
	if seal != nil && seal.Block > m.tree.Final().Block && !m.tree.Contains(m.head, final) && chain.GetGeneration(seal.Epoch) == m.known.GetGeneration() {
		m.ObserveFinalSeal(seal)
	}
}

// updateCommitted applies the commit rule to the epoch that this producer opened last.
func (m *Machine) updateCommitted() {
	for index := range m.peers {
		m.known.Observe(m.acceptor.findCommitted(m.peers[index].ownEpochAck), chain.Position{})
	}
}

// TakeCheckpoint returns the state for a write that includes every entry handled so far.
func (m *Machine) TakeCheckpoint() Checkpoint {
	m.acceptor.current.isVoter = m.recovery.isVoter
	m.acceptor.current.head, m.acceptor.current.solo = m.head.Position(), chain.Position{}
	if m.head.Solo && m.head != m.tree.Final() {
		m.acceptor.current.solo = m.acceptor.current.head
	}
	return m.acceptor.current
}

// NeedsWrite reports whether a vote or a change of State waits for the disk.
func (m *Machine) NeedsWrite() bool { return m.acceptor.needsWrite() }

// HandleDurable records that checkpoint is on disk.
func (m *Machine) HandleDurable(checkpoint Checkpoint) {
	m.acceptor.durable = checkpoint
	m.recovery.disk.isCurrent = m.recovery.disk.isCurrent || checkpoint.isVoter && m.recovery.isVoter
	m.updateCommitted()
}

// Resign makes the producer hand over, and never lead again unless it is alone.
func (m *Machine) Resign() { m.isResigned = true }
