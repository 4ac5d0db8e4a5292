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
	final, state := m.chain.Final(), m.chain.Ledger()
	finalVersion, _ := m.chain.GetVersion(final.Position())
	result := linkauth.LedgerState{
		Changes: state.GetSchedule().Changes, FinalCount: len(state.GetScheduleAt(finalVersion).Changes), FinalBlock: final.Block,
		Generation:     chain.GetGeneration(final.Epoch),
		IsQuorumLeader: m.rotation.Role() == rotation.RoleLeader, ConfirmedAt: m.log.GetKeyConfirmationTime(),
	}
	leader, _ := m.rotation.GetLeader(now)
	if leader != wire.NoProducer && m.rotation.IsVoter() && !m.rotation.NeedsLog(now) && m.rotation.KnownFinal().Block <= final.Block+1 {
		result.ConfirmedAt = now
	}
	return result
}
