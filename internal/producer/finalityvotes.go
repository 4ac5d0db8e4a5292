package producer

import (
	"maps"
	"slices"
	"sort"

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
	// older holds the votes before list, after a long solo chain.
	older olderVotes
	// signed holds the votes of the seals from block droppedBelow on. That of a seal in older.unsigned is zero.
	signed       map[*chain.Entry]wire.FinalityVote
	droppedBelow uint64
	// seal is the last argument of signAcceptedSeals.
	seal *chain.Entry
	// peerFinalHeights holds the final height in each peer's last status. The peer asks for the signatures up to it by itself.
	peerFinalHeights [membership.IndexLimit]uint64
}

// stepFinality signs the newly accepted seals, and certifies the newly final ones.
func (m *Machine) stepFinality() {
	m.dropFinalVotes()
	m.signSoloSeals()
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
	seal := newest
	for ; m.isVotable(seal) && len(list) < wire.MaxFinalityVoteCount; seal = m.getPreviousSeal(seal) {
		list = append(list, m.getVote(seal))
	}
	slices.Reverse(list)
	m.listOlderVotes(seal)
	v.list, v.seal = list, newest
}

// isVotable reports whether seal, which may be nil, is the final one or a later one.
func (m *Machine) isVotable(seal *chain.Entry) bool {
	return seal != nil && seal.Block >= max(1, m.tree.Final().Block)
}

// getVote signs seal only once.
func (m *Machine) getVote(seal *chain.Entry) wire.FinalityVote {
	v := &m.finalityVotes
	vote := v.signed[seal]
	if vote.Signature == (chain.Signature{}) {
		vote.Block = chain.SummarizeBlock(seal)
		vote.Signature = m.environment.SignFinality(vote.Block)
		v.recordVote(seal, vote)
	}
	return vote
}

func (v *finalityVotes) recordVote(seal *chain.Entry, vote wire.FinalityVote) {
	if v.signed == nil {
		v.signed = map[*chain.Entry]wire.FinalityVote{}
	}
	v.signed[seal] = vote
}

// dropFinalVotes forgets the signatures of the blocks before the final one.
func (m *Machine) dropFinalVotes() {
	v, finalHeight := &m.finalityVotes, m.tree.Final().Block
	if finalHeight != v.droppedBelow {
		v.droppedBelow = finalHeight
		maps.DeleteFunc(v.signed, func(seal *chain.Entry, _ wire.FinalityVote) bool { return seal.Block < finalHeight })
	}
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
	status, v := message.(*wire.PeerStatus), &s.finalityVotes
	status.FinalityVotes = selectVotesAfter(v.list, v.peerFinalHeights[to.Node.Index])
	if older := (*Machine)(s).takeOlderVotes(uint8(to.Node.Index), status); len(older) > 0 {
		status.FinalityVotes = slices.Concat(older, status.FinalityVotes)
	}
	status.MaxProtocolVersion = chain.MaxProtocolVersion
	s.environment.Send(to, message)
}

// selectVotesAfter returns the end of votes, which ascend, above height.
func selectVotesAfter(votes []wire.FinalityVote, height uint64) []wire.FinalityVote {
	return votes[sort.Search(len(votes), func(index int) bool { return votes[index].Block.Number > height }):]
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
