package producer

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// storedFinalityBlockCount bounds the finality certificates of the state record while the archive is stalled.
const storedFinalityBlockCount = 64

// finalityCertifier turns finality votes into complete certificates, which the tree keeps and heartbeats carry.
//
// A majority can vote for a seal that is then replaced. So a certificate is built only for a seal that is known to be
// final, and no single vote ever reaches a gateway or a broker.
type finalityCertifier struct {
	// peerVotes holds the newest list of each peer that was not empty.
	peerVotes [membership.IndexLimit][]wire.FinalityVote
	// hasNewVotes is set if peerVotes has changed since final was examined.
	hasNewVotes bool
	final       *chain.Entry
	// broadcastHeight is the final height in this producer's last broadcast, or while it follows.
	broadcastHeight uint64
}

func (f *finalityCertifier) recordVotes(sender uint8, votes []wire.FinalityVote) {
	if len(votes) > 0 {
		f.peerVotes[sender] = votes
		f.hasNewVotes = true
	}
}

// certifyFinalBlocks builds the missing certificates of the newest final blocks, as far as the votes reach.
func (m *Machine) certifyFinalBlocks() {
	f := &m.finalityCertifier
	final := m.tree.Get(m.rotation.Finality.Final().Hash)
	if final == nil || final.Kind != chain.KindSeal || (final == f.final && !f.hasNewVotes) {
		return
	}
	f.final = final
	f.hasNewVotes = false
	seal := final
	for count := 0; seal != nil && count < wire.MaxFinalityVoteCount; count++ {
		block := chain.SummarizeBlock(seal)
		if held, _ := m.tree.GetFinalityCertificate(block.Number); held.Block == block {
			return
		}
		certificate, isComplete := m.buildFinalityCertificate(block)
		if !isComplete {
			return
		}
		m.tree.AddFinalityCertificates(certificate)
		seal = m.getPreviousSeal(seal)
	}
}

func (m *Machine) buildFinalityCertificate(block chain.BlockSummary) (_ chain.FinalityCertificate, isComplete bool) {
	members := m.genesis.Members()
	certificate := chain.FinalityCertificate{Block: block}
	for index := range members.Members().All() {
		votes := m.finalityCertifier.peerVotes[index]
		if index == m.index {
			votes = m.finalityVotes.list
		}
		position := slices.IndexFunc(votes, func(vote wire.FinalityVote) bool { return vote.Block == block })
		if position < 0 || votes[position].Signature == (chain.Signature{}) {
			continue
		}
		signature := chain.FinalitySignature{Producer: index, Signature: votes[position].Signature}
		certificate.Signatures = append(certificate.Signatures, signature)
		if len(certificate.Signatures) == members.QuorumSize() {
			return certificate, true
		}
	}
	return certificate, false
}

// receiveFinalityCertificates passes the certificates that another node has supplied to the tree and to the archive.
func (m *Machine) receiveFinalityCertificates(certificates []chain.FinalityCertificate) {
	for _, certificate := range certificates {
		if held, _ := m.tree.GetFinalityCertificate(certificate.Block.Number); held.Block == certificate.Block {
			continue
		}
		m.tree.AddFinalityCertificates(certificate)
		for _, signature := range certificate.Signatures {
			vote := wire.FinalityVote{Block: certificate.Block, Signature: signature.Signature}
			m.environment.AddFinalityVotes(signature.Producer, []wire.FinalityVote{vote})
		}
	}
}

// listFinalityCertificates returns the certificates of the newest of the blocks from first to last, at most maxCount.
func (m *Machine) listFinalityCertificates(first, last, maxCount uint64) (certificates []chain.FinalityCertificate) {
	// The loop counts the previous block, because last may be the greatest integer.
	for previous := max(max(first, 1)-1, last-min(last, maxCount)); previous < last; previous++ {
		if certificate, isHeld := m.tree.GetFinalityCertificate(previous + 1); isHeld {
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}

// listAnnouncedFinality returns the certificates for a signed heartbeat with that final height: the one of that block,
// and those that no broadcast has carried.
func (m *Machine) listAnnouncedFinality(finalHeight uint64) []chain.FinalityCertificate {
	first := min(m.finalityCertifier.broadcastHeight+1, finalHeight)
	return m.listFinalityCertificates(first, finalHeight, wire.MaxFinalityVoteCount)
}

// listStoredFinality returns the certificates for a state record with that final height. The archive may get a
// certificate just after its block, so only the next block shows that it is on disk.
func (m *Machine) listStoredFinality(finalHeight uint64) []chain.FinalityCertificate {
	first := min(m.environment.GetArchivedHeight(), finalHeight)
	return m.listFinalityCertificates(first, finalHeight, storedFinalityBlockCount)
}

// ListFinalityCertificates returns the certificates that were stored with the final position. They are not verified.
func (s *Stored) ListFinalityCertificates() ([]chain.FinalityCertificate, error) {
	state, err := s.decodeState()
	return state.FinalityCertificates, err
}
