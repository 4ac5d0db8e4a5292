package producer

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// GetLedgerState returns the argument of linkauth.KeyState.FollowLedger after a step at now.
func (m *Machine) GetLedgerState(now monotime.Time) linkauth.LedgerState {
	final := m.chain.Final()
	result := linkauth.LedgerState{
		Changes: m.chain.Ledger().GetSchedule().Changes, FinalCount: len(m.getFinalSchedule().Changes), FinalBlock: final.Block,
		Generation:     chain.GetGeneration(final.Epoch),
		IsQuorumLeader: m.rotation.Role() == rotation.RoleLeader, LogConfirmedAt: m.log.GetKeyConfirmationTime(),
	}
	leader, _ := m.rotation.GetLeader(now)
	if leader != wire.NoProducer && m.rotation.IsVoter() && !m.rotation.NeedsLog(now) && m.rotation.Finality.Final().Block <= final.Block+1 {
		result.ConfirmedAt = now
	}
	return result
}

func (m *Machine) getFinalSchedule() chain.Schedule {
	finalVersion, _ := m.chain.GetVersion(m.chain.Final().Position())
	return m.chain.Ledger().GetScheduleAt(finalVersion)
}
