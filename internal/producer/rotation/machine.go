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
//	election    who proposes, and who is promised
//	leadership  what a quorum has committed, confirmed and heard
//	finality    which seal may be finalized
//	forkchoice  the head, and the chain that a new epoch builds on
//	tracker     each peer's status, and whether its votes count
//	catchup     whether entries are still arriving
//	startup     the wait for the peers after a start or a pause
//	ranking     who is fit to lead, and who succeeds a leader
//	sealtimer   when a seal is due, and the deadline that forces one when any other part is wrong
//	loggate     whether the log shows a leader to yield to
//	wallclock   block timestamps
//
// The package has no goroutine, clock, socket or file.
package rotation

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/acceptor"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/catchup"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/election"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/finality"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/forkchoice"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/leadership"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/loggate"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/ranking"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/recovery"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/sealtimer"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/startup"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/timing"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/wallclock"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

// The types of the parts that the owner stores, supplies or reports.
type (
	Role        = election.Role
	State       = acceptor.State
	Votes       = acceptor.Votes
	Checkpoint  = acceptor.Checkpoint
	VoteNote    = recovery.VoteNote
	LogEvidence = loggate.Evidence
)

// The roles.
const (
	RoleFollower = election.RoleFollower
	RoleLeader   = election.RoleLeader
	RoleSolo     = election.RoleSolo
)

// Reasons why Disk.ConfirmDisk refuses.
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
	// VoteNote is the last result of Disk.GetVoteNote in an earlier process, or nil.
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
	// The owner uses these parts directly. None of their methods votes.
	SealTimer *sealtimer.Timer
	Ranker    *ranking.Ranker
	Gate      *loggate.Gate
	Clocks    wallclock.Clocks
	// These are finality, peers and recovery.
	Finality Finality
	Links    Links
	Disk     Disk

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
	head     *forkchoice.Head
	catchUp  catchup.Monitor
	startup  startup.Wait

	// hadRecoveryFlag is the recovery flag as it was loaded.
	hadRecoveryFlag bool
	diskLatency     time.Duration
	// stepDuration is the argument of RecordStepDuration, until the next Step.
	stepDuration time.Duration
	// wasPauseLong is set if the last pause exceeded an interval.
	wasPauseLong bool
}

// New returns the machine of a starting producer.
func New(now monotime.Time, options Options) *Machine {
	members, timeouts := options.Genesis.Members(), timing.New(options.Genesis)
	m := &Machine{
		genesis: options.Genesis, members: members, timeouts: timeouts, index: options.Index,
		tree: options.Tree, ledger: options.Ledger, random: options.Random, logger: options.Logger,
		incarnation: options.Random.Uint64(), hadRecoveryFlag: options.State.NeedsRecovery,

		Gate:     loggate.New(members, options.Index, timeouts),
		acceptor: acceptor.New(options.State),
		commits:  leadership.NewCommits(members, options.Index),
		barrier:  leadership.NewBarrier(members, options.Index),
		lease:    leadership.NewLease(members, options.Index),
		finality: finality.New(options.Tree, options.StoredFinal, options.State.Promised),
	}
	m.peers = tracker.New(members, m.index, timeouts, m.random)
	m.Finality = &m.finality
	m.Links = m.peers
	m.Ranker = ranking.New(now, m.peers, timeouts, m.logger)
	m.startup = startup.New(now, m.peers, timeouts, options.LoadDuration)
	m.election = election.New(now, m.peers, m.acceptor, timeouts, m.logRole)
	m.catchUp = catchup.New(m.tree, m.peers, timeouts)
	m.recovery = recovery.New(now, recovery.Options{
		Members: members, Index: m.index, Acceptor: m.acceptor, Tree: m.tree, VoteNote: options.VoteNote,
		RequiredFinalBlock: options.RequiredFinalBlock, Timeout: timeouts.Interval, Logger: m.logger,
	})
	m.Disk = m.recovery
	m.restoreChain(now, &options)
	return m
}

func (m *Machine) restoreChain(now monotime.Time, options *Options) {
	adoptSeal := func(now monotime.Time, height uint64) { m.SealTimer.AdoptSeal(now, height) }
	m.head = forkchoice.NewHead(m.tree, options.Entries, m.index, &m.Clocks, adoptSeal)
	m.Clocks = wallclock.New(m.members, m.startup.GetStartTime(), m.head.LastSeal().Seal().Header.Time)
	m.SealTimer = sealtimer.New(now, sealtimer.Options{
		Genesis: m.genesis, Peers: m.peers, Timeouts: m.timeouts, IsBehind: m.finality.IsBehind,
		HasPendingChange: func() bool { return m.ledger.HasPendingChange() },
		Height:           m.head.LastSeal().Block, DueAt: m.startup.GetEndTime(), GreatestHeight: options.GreatestHeight,
	})
	if m.tree.Final().Block == 0 && options.State == (State{DiskVersions: options.State.DiskVersions}) {
		m.startup.BeginNewChain(now)
	}
}

func (m *Machine) logRole(role Role, reason string) {
	m.logger.Info("role changed",
		"role", role, "reason", reason, "promised", m.acceptor.Promised(), "head", m.head.Tip().Position())
}
