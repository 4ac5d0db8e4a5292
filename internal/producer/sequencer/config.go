package sequencer

import "github.com/zamora-pay/zanzibar/internal/protocol/chain"

// ProposeConfigChange keeps change, in place of any earlier one, for the next CutNotices of a quorum epoch.
// Its submitter repeats it until it is final, which covers a lost message and an abandoned entry.
func (s *Sequencer) ProposeConfigChange(change *chain.ConfigChange) { s.proposedChange = change }

// cutConfigChange returns the entry that records the proposed change, or nil if there is none or the chain does not permit it.
// A solo leader records none: its chain may lose, after the nodes that follow it have switched keys.
func (s *Sequencer) cutConfigChange() *chain.Entry {
	change := s.proposedChange
	if change == nil || s.block.isSolo {
		return nil
	}
	s.proposedChange = nil
	entry := chain.NewConfigChangeEntry(s.newHeader(chain.KindNotice), change, s.signer)
	if _, err := s.chain.Ledger().ApplyEntry(entry); err != nil {
		return nil
	}
	s.chain.Extend(entry)
	return entry
}
