// Package rotation decides which producer leads, when it seals, and what is committed.
//
// It is a Paxos variant over hash-linked entries. Each quorum epoch belongs to one member. A producer accepts an entry
// of an epoch at or above its promise. An entry is committed once a quorum that includes its leader has it on disk.
// A producer that reaches no quorum leads a solo epoch, which changes neither its promise nor its accepted tip, and
// whose blocks become final when a later quorum epoch builds on them.
//
// Machine connects parts that each hold their own state and are tested alone. Safety rests on the first six, and
// depends on no clock and not on the log:
//
//	acceptor    the votes, and which of them are on disk
//	recovery    when a starting producer may vote
//	election    who proposes, who is promised, and who succeeds a leader
//	leadership  what a quorum has committed, confirmed and heard
//	finality    which seal may be finalized
//	forkchoice  the chain that a new epoch builds on
//	tracker     each peer's status, and whether its votes count
//	catchup     whether entries are still arriving
//	wallclock   block timestamps
//
// Beside them, pacer says when a seal is due, and watchdog forces a seal when any other part is wrong.
// The package has no goroutine, clock, socket or file.
package rotation

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/fitness"
	"github.com/zamora-pay/zanzibar/internal/producer/gate"
	"github.com/zamora-pay/zanzibar/internal/producer/pacer"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/acceptor"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/catchup"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/election"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/finality"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/forkchoice"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/leadership"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/recovery"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/timing"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/wallclock"
	"github.com/zamora-pay/zanzibar/internal/producer/watchdog"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

// The types of the parts that the owner stores or reports.
type (
	Role       = election.Role
	State      = acceptor.State
	Votes      = acceptor.Votes
	Checkpoint = acceptor.Checkpoint
	VoteNote   = recovery.VoteNote
)

// The roles.
const (
	RoleFollower = election.RoleFollower
	RoleLeader   = election.RoleLeader
	RoleSolo     = election.RoleSolo
)

// Reasons why ConfirmDisk refuses.
var (
	ErrAlreadyVoter = recovery.ErrAlreadyVoter
	ErrFlaggedDisk  = recovery.ErrFlaggedDisk
	ErrNeverVoted   = recovery.ErrNeverVoted
)

// Ledger is what the machine asks about the owner's execution of the tree, so that no action is a long step.
type Ledger interface {
	// IsPrepared reports whether an open on parent and a seal after it are little work.
	// If not, the owner is moving toward Head.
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
	// RequiredFinalBlock is the final block that Tree must reach before the producer votes.
	// It is 0 unless the stored entries do not connect to Tree.
	RequiredFinalBlock uint64
	// LoadDuration is the time from the start of the process until New. It counts toward the wait for the peers.
	LoadDuration time.Duration
	Random       *rand.Rand
	Logger       *slog.Logger
}

// Machine is one producer's part in the rotation.
type Machine struct {
	genesis     *chain.Genesis
	members     membership.Configuration
	timeouts    *timing.Timeouts
	index       uint8
	incarnation uint64
	tree        *entrytree.Tree
	ledger      Ledger
	random      *rand.Rand
	logger      *slog.Logger

	acceptor *acceptor.Acceptor
	recovery *recovery.Recovery
	peers    *tracker.Tracker
	election *election.Election
	commits  leadership.Commits
	barrier  leadership.Barrier
	lease    leadership.Lease
	finality finality.Tracker
	soloTips forkchoice.SoloTips
	catchUp  catchup.Monitor
	clocks   wallclock.Clocks
	pacer    pacer.Pacer
	watchdog *watchdog.Watchdog
	fitness  fitness.Monitor
	lag      replicationLag
	relays   relayDetector
	startup  startup

	// head is the tip that the producer writes or follows, and lastSeal the newest seal in its chain.
	head, lastSeal *chain.Entry
	// lastSealDeadline is the watchdog's deadline just before this producer wrote lastSeal, or 0 if it adopted it.
	lastSealDeadline monotime.Time
	// contestedBlock is the greatest result of findContestedBlock.
	contestedBlock uint64
	// nearQuorumAt is when the round trip to a quorum was last below DistantRoundTrip, or unknown.
	nearQuorumAt monotime.Time
	// yieldedAt is when the gate last returned gate.Yield.
	yieldedAt      monotime.Time
	steppedAt      monotime.Time
	diskLatency    time.Duration
	isResigned     bool
	leaderPriority uint8
	verdictCounts  [gate.VerdictCount]uint64
}

// New returns the machine of a starting producer.
func New(now monotime.Time, options Options) *Machine {
	members, timeouts := options.Genesis.Members(), timing.New(options.Genesis)
	m := &Machine{
		genesis: options.Genesis, members: members, timeouts: timeouts, index: options.Index,
		tree: options.Tree, ledger: options.Ledger, random: options.Random, logger: options.Logger,
		incarnation: options.Random.Uint64(), steppedAt: now, nearQuorumAt: now,

		acceptor: acceptor.New(options.State),
		commits:  leadership.NewCommits(members, options.Index),
		barrier:  leadership.NewBarrier(members, options.Index),
		lease:    leadership.NewLease(members, options.Index),
		finality: finality.New(options.Tree, options.StoredFinal, options.State.Promised),
		soloTips: forkchoice.NewSoloTips(options.Tree),
		watchdog: watchdog.New(now, options.Genesis, members.GetRank(options.Index)),
		fitness:  fitness.New(now, timeouts.Interval),
		relays:   newRelayDetector(now, timeouts),
		startup:  newStartup(now, timeouts, options.LoadDuration, options.State.NeedsRecovery),
	}
	m.peers = tracker.New(members, m.index, timeouts, m.random)
	m.election = election.New(now, m.peers, m.acceptor, timeouts, m.logRole)
	m.catchUp = catchup.New(m.tree, m.peers, timeouts)
	m.recovery = recovery.New(now, recovery.Options{
		Members: members, Index: m.index, Acceptor: m.acceptor, Tree: m.tree, VoteNote: options.VoteNote,
		RequiredFinalBlock: options.RequiredFinalBlock, Timeout: timeouts.Interval, Logger: m.logger,
	})
	m.restoreChain(now, &options)
	return m
}

func (m *Machine) restoreChain(now monotime.Time, options *Options) {
	for _, entry := range options.Entries {
		m.soloTips.Record(entry)
	}
	// No second clock is known yet, so no solo chain is judged by its date.
	m.head = m.soloTips.SelectParent(m.tree.Best(), math.MaxUint64)
	m.lastSeal = m.tree.GetLastSeal(m.head)
	m.clocks = wallclock.New(m.members, m.startup.startedAt, m.lastSeal.Seal().Header.Time)

	// Unless a peer knows better, the first seal is due when the wait for the peers ends.
	pacerConfig := pacer.Config{Interval: m.timeouts.Interval, MaxScheduleSlip: m.timeouts.MaxScheduleSlip}
	m.pacer = pacer.New(pacerConfig, m.lastSeal.Block, m.startup.listenUntil-m.timeouts.Interval)
	m.pacer.RecordHeight(options.GreatestHeight, now)
	m.watchdog.RecordStoredHeight(options.GreatestHeight)
	if m.tree.Final().Block == 0 && options.State == (State{DiskVersions: options.State.DiskVersions}) {
		m.startup.beginNewChain(now)
	}
}

func (m *Machine) logRole(role Role, reason string) {
	m.logger.Info("role changed",
		"role", role, "reason", reason, "promised", m.acceptor.Promised(), "head", m.head.Position())
}

// Resign makes the producer hand over, and never lead again unless it is alone.
func (m *Machine) Resign() { m.isResigned = true }
