// Package recovery decides when a starting producer may vote.
//
// A disk cannot tell that it is old, so every start compares it with what the peers hold and with what they have seen
// from this producer. One peer, or the log, can expose a rollback, but never rule one out. The steps:
//
//  1. The producer collects answers, which are statuses that echo the token of this start.
//  2. With enough answers, a disk that is not known to be current takes a new version. From then on only the
//     answers of peers that have stored it count, and those must be enough again.
//  3. The producer copies the greatest accepted tip in the answers, and adopts it with their greatest promise.
package recovery

import (
	"log/slog"
	"math"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/acceptor"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// Tree is the producer's set of entries.
type Tree interface {
	// Lacks reports whether position names an entry that the tree does not hold and could still use.
	Lacks(position chain.Position) bool
	// Final returns the newest final seal.
	Final() *chain.Entry
}

// Options are the inputs of New.
type Options struct {
	Members  membership.Configuration
	Index    uint8
	Acceptor *acceptor.Acceptor
	Tree     Tree
	// VoteNote is the last result of GetVoteNote in an earlier process, or nil.
	VoteNote *VoteNote
	// RequiredFinalBlock is the final block that Tree must reach before the producer votes.
	RequiredFinalBlock uint64
	// Timeout is the wait for a missing answer, and for a tip whose copy does not finish.
	Timeout time.Duration
	Logger  *slog.Logger
}

// Answer is what the newest status of a peer says, if that echoes the token of this start.
type Answer struct {
	Peer      uint8
	ArrivedAt monotime.Time
	// Promised is the greatest epoch that the peer has promised, proposed, or seen this producer promise.
	Promised      uint64
	Accepted      chain.Position
	NeedsRecovery bool
	// IsProven is set if the peer's own recovery has ended, and its result is on disk. A disk without the recovery flag
	// may still be old.
	IsProven bool
	// StoredDiskVersion is the version of this producer on the peer's disk.
	StoredDiskVersion uint64
}

// Recovery is the state of a producer that may not vote yet.
type Recovery struct {
	options Options
	// isDiskCurrent is set if the durable checkpoint holds every vote that the producer has sent.
	isDiskCurrent bool
	// hasLostVote is set once anybody has shown a vote of this producer that its disk lacks.
	hasLostVote bool
	// answerDeadline ends the wait for the last answers, which may expose a rollback. A slow load does not shorten it.
	// An answer that is lost again, as when its peer restarts, is awaited for as long.
	answerDeadline monotime.Time
	// isAnswerOverdue is set while a peer has not answered by that deadline, or is late in storing the disk version.
	isAnswerOverdue bool
	version         diskVersion
	// target is a past value of the answers, kept so that catching up does not chase a moving tip. It may be nil.
	target *target
}

type target struct {
	acceptor.Votes
	setAt monotime.Time
}

// New returns the recovery of a producer that starts at now.
func New(now monotime.Time, options Options) *Recovery {
	r := &Recovery{options: options, answerDeadline: now + options.Timeout}
	r.compareWithNote()
	return r
}

// ObserveSentVotes takes votes that anybody has seen from this producer. A vote was on disk before it was sent,
// so the evidence may have any age.
func (r *Recovery) ObserveSentVotes(sent acceptor.Votes) {
	if current := r.options.Acceptor.Current(); !current.IsVoter && current.LacksVotes(sent) {
		r.recordLostVote()
	}
}

func (r *Recovery) recordLostVote() {
	r.hasLostVote = true
	r.options.Acceptor.SetRecoveryFlag()
}

// tally summarizes the answers.
type tally struct {
	// greatest holds the greatest promise and tip.
	greatest acceptor.Votes
	// answered includes this producer. flagged and proven hold the peers in it with NeedsRecovery and with IsProven.
	answered, flagged, proven membership.Set
	oldestArrival             monotime.Time
}

func (r *Recovery) tallyAnswers(now monotime.Time, answers []Answer) tally {
	t := tally{answered: membership.NewSet(r.options.Index), oldestArrival: math.MaxInt64}
	for _, answer := range answers {
		t.greatest.Promised = max(t.greatest.Promised, answer.Promised)
		if now-answer.ArrivedAt > r.options.Timeout && r.options.Tree.Lacks(answer.Accepted) {
			// The peer fell silent before its tip was copied, so its answer counts as lost.
			continue
		}
		t.answered = t.answered.With(answer.Peer)
		if answer.NeedsRecovery {
			t.flagged = t.flagged.With(answer.Peer)
		} else if answer.IsProven {
			t.proven = t.proven.With(answer.Peer)
		}
		t.greatest.Accepted = chain.MaxPosition(t.greatest.Accepted, answer.Accepted)
		t.oldestArrival = min(t.oldestArrival, answer.ArrivedAt)
	}
	return t
}

// Step returns the votes to adopt, and true, once the producer may vote. isListening is set during the wait for the
// peers that follows a start or a long pause.
func (r *Recovery) Step(now monotime.Time, answers []Answer, isListening bool) (adopted acceptor.Votes, isDone bool) {
	t := r.tallyAnswers(now, answers)
	hasAllAnswers := r.options.Members.HasAll(t.answered)
	if hasAllAnswers {
		r.answerDeadline = t.oldestArrival + r.options.Timeout
	}
	isPeerSilent := !hasAllAnswers && now >= r.answerDeadline
	r.isAnswerOverdue = isPeerSilent || r.isVersionOverdue(now, answers)

	isReady := r.hasEnoughAnswers(&t, isListening) && r.options.Tree.Final().Block >= r.options.RequiredFinalBlock
	if isReady && r.needsNewVersion(t.greatest.Promised) {
		r.takeNewVersion(now, t.greatest.Promised)
		fenced := r.tallyAnswers(now, r.selectAnswersWithOwnVersion(answers))
		isReady = r.hasEnoughAnswers(&fenced, isListening)
	}
	if !isReady {
		r.target = nil
		return acceptor.Votes{}, false
	}
	r.updateTarget(now, t.greatest)
	return r.target.Votes, !r.options.Tree.Lacks(r.target.Accepted)
}

// hasEnoughAnswers reports whether the answers and this disk together hold every vote that a quorum has counted.
func (r *Recovery) hasEnoughAnswers(t *tally, isListening bool) bool {
	members := r.options.Members
	hasAllAnswers := members.HasAll(t.answered)
	// Every quorum has a peer whose disk is intact, even if this one is not.
	isCoveredByAll := hasAllAnswers && members.ToleratesFailureOf(t.flagged.With(r.options.Index))
	// Every quorum has one of these peers, whose disks are known to be current.
	isCoveredByProven := members.IntersectsEveryQuorum(t.proven)

	// Nobody who could be heard has shown that this disk is old.
	isUnchallenged := !r.options.Acceptor.Current().NeedsRecovery && !r.hasLostVote && !isListening
	// Every peer had the chance to show that. One of three producers also votes as the survivor of two flagged disks.
	isVerifiable := r.isDiskCurrent || members.ToleratesFailureOf(t.flagged) || !members.ToleratesSeveralFailures()
	isUnchallengedByAll := isUnchallenged && hasAllAnswers && isVerifiable
	// The disk is known to be current. The answers of a quorum would show that another machine has replaced this one.
	isCurrentAndNotReplaced := isUnchallenged && r.isDiskCurrent && r.isAnswerOverdue && members.HasQuorum(t.answered)

	return isCoveredByAll || isCoveredByProven || isUnchallengedByAll || isCurrentAndNotReplaced
}

func (r *Recovery) updateTarget(now monotime.Time, greatest acceptor.Votes) {
	tree := r.options.Tree
	if own := r.options.Acceptor.Accepted(); !tree.Lacks(own) {
		// A lesser tip would not change Accepted, and nobody can supply it if a final block has abandoned it.
		greatest.Accepted = chain.MaxPosition(greatest.Accepted, own)
	}
	isStalled := r.target != nil && tree.Lacks(r.target.Accepted) && now-r.target.setAt > r.options.Timeout
	if r.target == nil || isStalled || !tree.Lacks(greatest.Accepted) {
		r.target = &target{Votes: greatest, setAt: now}
	}
}
