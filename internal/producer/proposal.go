package producer

import "github.com/zamora-pay/zanzibar/internal/protocol/chain"

// handleProposal passes change to the sequencer, unless it activates a protocol version for which some producer has
// not reported support. Its submitter repeats it.
func (m *Machine) handleProposal(change *chain.ConfigChange) {
	required := change.GetRequiredVersion()
	if required > chain.MaxProtocolVersion {
		return
	}
	members := m.chain.Ledger().GetSchedule().GetMembers(chain.NewestBlock)
	for peer := range members.Peers(m.index) {
		if required > max(m.peerMaxVersions[peer], chain.MinProtocolVersion) {
			return
		}
	}
	m.sequencer.ProposeConfigChange(change)
}
