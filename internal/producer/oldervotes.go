package producer

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// maxSoloSignaturesPerStep takes a few milliseconds.
	maxSoloSignaturesPerStep = 128
	// maxOlderEmptyVoteCount leaves the other older votes to the blocks with payments.
	maxOlderEmptyVoteCount = wire.MaxOlderFinalityVoteCount / 2
)

// olderVotes holds the finality votes of an accepted chain that precede the newest wire.MaxFinalityVoteCount. A solo
// chain becomes final at once, so they too must reach a peer no later than the ack. They are too many for every status,
// and for one step's signatures.
type olderVotes struct {
	// list ascends by block, and is immutable.
	list []wire.FinalityVote
	// resendClocks holds, for each peer, the Clock of a status from which list is due.
	resendClocks [membership.IndexLimit]uint64
	// unsigned holds the solo seals that signSoloSeals has yet to sign.
	unsigned []*chain.Entry
}

// signSoloSeals signs the solo seals of the head's chain ahead of their acceptance. No signature is sent before that.
func (m *Machine) signSoloSeals() {
	v := &m.finalityVotes
	for seal := m.tree.GetLastSeal(m.rotation.Head()); m.isVotable(seal) && seal.Solo; seal = m.getPreviousSeal(seal) {
		if _, isKnown := v.signed[seal]; isKnown {
			break
		}
		v.recordVote(seal, wire.FinalityVote{})
		v.older.unsigned = append(v.older.unsigned, seal)
	}
	count := min(len(v.older.unsigned), maxSoloSignaturesPerStep)
	for _, seal := range v.older.unsigned[:count] {
		if m.isVotable(seal) {
			m.getVote(seal)
		}
	}
	v.older.unsigned = slices.Delete(v.older.unsigned, 0, count)
}

// listOlderVotes makes the list hold the seals in the chain of newest, which may be nil, back to the final one.
func (m *Machine) listOlderVotes(newest *chain.Entry) {
	v := &m.finalityVotes
	var list []wire.FinalityVote
	for seal := newest; m.isVotable(seal) && len(list) < wire.MaxOlderFinalityVoteCount; seal = m.getPreviousSeal(seal) {
		if seal.Count > 0 || len(list) < maxOlderEmptyVoteCount {
			list = append(list, m.getVote(seal))
		}
	}
	slices.Reverse(list)
	if len(list) > 0 && !slices.Contains(v.list, list[len(list)-1]) && !slices.Contains(v.older.list, list[len(list)-1]) {
		v.older.resendClocks = [membership.IndexLimit]uint64{}
	}
	v.older.list = list
}

// takeOlderVotes returns those for status, which goes to peer.
func (m *Machine) takeOlderVotes(peer uint8, status *wire.PeerStatus) []wire.FinalityVote {
	older := &m.finalityVotes.older
	if !status.HearsReceiver || status.Clock < older.resendClocks[peer] {
		return nil
	}
	votes := selectVotesAfter(older.list, m.finalityVotes.peerFinalHeights[peer])
	if len(votes) > 0 {
		older.resendClocks[peer] = status.Clock + uint64(m.genesis.Scale(time.Second))
	}
	return votes
}
