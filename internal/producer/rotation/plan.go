package rotation

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Between distant sites, a payment that reaches a leader just after its handover loses another trip on its way to the
// successor. So the leader announces the handover, the gateways send such payments to the successor, and that keeps
// them until it leads. A plan that fails costs those payments a trip, and nothing else.

// getCutoffTime returns the time from which this leader leaves new payments to its next block.
func (m *Machine) getCutoffTime(now monotime.Time) monotime.Time {
	if !m.Ranker.HasDistantQuorum(now) {
		return m.SealTimer.GetSealTime()
	}
	return m.SealTimer.GetSealTime() - m.timeouts.SealCutoff
}

// IsPastCutoff reports whether this quorum leader should sequence no new payment before its seal.
func (m *Machine) IsPastCutoff(now monotime.Time) bool {
	// Payments do not wait for a seal that is late, and may be waiting for a commit itself.
	isSealNear := (m.SealTimer.GetSealTime() - now).Abs() <= m.timeouts.SealCutoff
	return m.Role() == RoleLeader && isSealNear && m.getCutoffTime(now) < m.SealTimer.GetSealTime()
}

// PlanHandover returns the handover to a distant peer that handOverAtTurnEnd would make after the next seal.
func (m *Machine) PlanHandover(now monotime.Time) wire.PlannedHandover {
	if m.Role() != RoleLeader || m.SealTimer.IsNewHeightOverdue(now) {
		return wire.PlannedHandover{}
	}
	turnOwner := m.members.GetTurnOwner(m.head.LastSeal().Block+2, m.genesis.TurnLength)
	successor := m.Ranker.FindSuccessor(now, m.getLeaderTip(), turnOwner)
	if successor == nil || successor.Link.GetNetRoundTrip() < m.timeouts.DistantRoundTrip {
		return wire.PlannedHandover{}
	}
	timeLeft := max(m.getCutoffTime(now)-now, time.Microsecond)
	return wire.PlannedHandover{Successor: successor.Index, TimeLeft: monotime.ToMicroseconds(timeLeft)}
}

// IsAboutToLead reports whether a payment that this follower passed on now would reach the leader after its planned
// handover to this follower, and so come back.
func (m *Machine) IsAboutToLead(now monotime.Time) bool {
	leader := m.election.FindLiveLeader(now)
	if leader == nil {
		return false
	}
	plan := leader.Status.NextHandover
	timeLeft := leader.GetStatusTime() + monotime.FromMicroseconds(plan.TimeLeft) - now
	return plan.TimeLeft != 0 && plan.Successor == m.index && timeLeft < leader.Link.GetNetRoundTrip()
}
