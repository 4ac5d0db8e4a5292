package producer

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// finalityVotes holds this producer's finality signatures of the seals that it has accepted. They travel in its statuses, so a peer
// has one no later than the ack or the report that makes the block final there, and can prove the block if both others then stop.
//
// A signature of a block that is not final yet goes only to producers, which use it only once they hold that block as final.
type finalityVotes struct {
	// list ascends by block, and is immutable.
	list []wire.FinalityVote
	// seal is the last argument of signAcceptedSeals.
	seal *chain.Entry
	// peerFinalHeights holds the final height in each peer's last status. The peer asks for the signatures up to it by itself.
	peerFinalHeights [membership.IndexLimit]uint64
}

// stepFinality signs the newly accepted seals, and certifies the newly final ones.
func (m *Machine) stepFinality() {
	if tip := m.tree.Get(m.rotation.State().Accepted.Hash); tip != nil {
		if seal := m.tree.GetLastSeal(tip); seal != nil && seal != m.finalityVotes.seal {
			m.signAcceptedSeals(seal)
		}
	}
	m.certifyFinalBlocks()
}

// sendStatuses sends the statuses that are due, with the finality votes.
func (m *Machine) sendStatuses(now monotime.Time) {
	m.rotation.SendStatuses(now, (*statusSender)(m))
}

// signAcceptedSeals makes the list hold the newest seals in the chain of newest, back to the final one.
func (m *Machine) signAcceptedSeals(newest *chain.Entry) {
	v := &m.finalityVotes
	var list []wire.FinalityVote
	for seal := newest; seal != nil && seal.Block >= max(1, m.tree.Final().Block) && len(list) < wire.MaxFinalityVoteCount; {
		block := chain.SummarizeBlock(seal)
		if index := slices.IndexFunc(v.list, func(vote wire.FinalityVote) bool { return vote.Block == block }); index >= 0 {
			list = append(list, v.list[index])
		} else {
			list = append(list, wire.FinalityVote{Block: block, Signature: m.environment.SignFinality(block)})
		}
		seal = m.getPreviousSeal(seal)
	}
	slices.Reverse(list)
	v.list, v.seal = list, newest
}

// getPreviousSeal returns the seal of the block before that of seal, or nil if the tree lacks it.
func (m *Machine) getPreviousSeal(seal *chain.Entry) *chain.Entry {
	entries := m.tree.GetBlockEntries(seal)
	if len(entries) == 0 {
		return nil
	}
	return m.tree.Get(entries[0].Parent)
}

// statusSender adds to each status the finality votes that its receiver may need.
type statusSender Machine

func (s *statusSender) Send(to wire.Address, message wire.Message) {
	votes := s.finalityVotes.list
	for len(votes) > 0 && votes[0].Block.Number <= s.finalityVotes.peerFinalHeights[to.Node.Index] {
		votes = votes[1:]
	}
	status := message.(*wire.PeerStatus)
	status.FinalityVotes = votes
	status.MaxProtocolVersion = chain.MaxProtocolVersion
	s.environment.Send(to, message)
}

// handleStatus passes on the finality votes of status first, because it may make their blocks final.
func (m *Machine) handleStatus(now monotime.Time, sender uint8, status *wire.PeerStatus) {
	if m.genesis.Members().Contains(sender) {
		m.finalityVotes.peerFinalHeights[sender] = status.Final.Block
		m.peerMaxVersions[sender] = status.MaxProtocolVersion
		m.finalityCertifier.recordVotes(sender, status.FinalityVotes)
		m.environment.AddFinalityVotes(sender, status.FinalityVotes)
		m.rotation.HandleStatus(now, sender, status)
		m.replication.peerHeads[sender], m.replication.statusTimes[sender] = status.Head, now
		m.observeEcho(now, sender, status)
	}
}
