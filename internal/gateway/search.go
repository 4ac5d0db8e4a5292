package gateway

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// maxSearchBlockCount bounds the blocks that are being read or wait to be matched.
	maxSearchBlockCount = 4
	// maxMatchedPerStep bounds the final payments that one step compares with the nonces of a search.
	maxMatchedPerStep = 65536
	// minNoncesPerBlockRead is the number of missing nonces per unread block below which lookups cost less than the reads.
	minNoncesPerBlockRead = 16
)

type nonceKey struct {
	sender common.Address
	nonce  uint64
}

// nonceSearch finds the final payments that used the nonces of abandoned ones, in one pass over the
// final blocks. It concludes nothing from a nonce that it does not find, so it may skip any block.
type nonceSearch struct {
	batches []abandonedBatch
	// winners holds the hash of the final payment for each nonce. missingCount of them are still zero.
	winners      map[nonceKey]common.Hash
	missingCount int
	// The blocks from nextBlock up to, but not including, endBlock have not been requested.
	nextBlock, endBlock uint64
	readCount           int
	// unmatched holds the remaining entries of each block that has been read.
	unmatched [][]*chain.Entry
}

// add takes payments whose nonces are used in the state after block finalHeight.
func (s *nonceSearch) add(batch abandonedBatch, finalHeight uint64) {
	if len(batch.payments) == 0 {
		return
	}
	if len(s.batches) == 0 {
		s.winners, s.nextBlock = map[nonceKey]common.Hash{}, batch.firstBlock
	}
	for _, content := range batch.payments {
		s.winners[nonceKey{content.Sender, content.Nonce}] = common.Hash{}
	}
	s.batches, s.missingCount = append(s.batches, batch), len(s.winners)
	s.nextBlock, s.endBlock = min(s.nextBlock, batch.firstBlock), finalHeight+1
}

// getWinner returns the hash of the final payment with the sender and the nonce of content, if the search found it.
func (s *nonceSearch) getWinner(content *chain.Payment) (common.Hash, bool) {
	winner := s.winners[nonceKey{content.Sender, content.Nonce}]
	return winner, winner != common.Hash{}
}

func (s *nonceSearch) isComplete() bool {
	return s.readCount == 0 && len(s.unmatched) == 0 && (s.missingCount == 0 || s.nextBlock >= s.endBlock)
}

func (s *nonceSearch) matchEntries() {
	for matchedCount := 0; len(s.unmatched) > 0 && matchedCount < maxMatchedPerStep; {
		entries := s.unmatched[0]
		for _, final := range chain.IteratePayments(entries[:1]) {
			key := nonceKey{final.Sender, final.Nonce}
			if _, isSearched := s.winners[key]; isSearched && final.UsesAccountNonce() {
				s.winners[key] = final.Hash
				s.missingCount--
			}
			matchedCount++
		}
		if s.unmatched[0] = entries[1:]; len(entries) == 1 {
			takeFirst(&s.unmatched)
		}
	}
}

func (q *abandonedQueue) stepSearch() {
	s := &q.search
	// A search waits for the classification, so that all batches share one pass.
	if len(s.batches) == 0 && len(q.unclassified) == 0 {
		q.search, q.nextSearch = q.nextSearch, nonceSearch{}
	}
	s.matchEntries()
	for s.missingCount > 0 && s.nextBlock < s.endBlock && s.readCount+len(s.unmatched) < maxSearchBlockCount {
		archivedEnd := min(q.replica.GetUnindexedHeight()+1, s.endBlock)
		switch {
		case s.nextBlock >= archivedEnd:
			s.unmatched = append(s.unmatched, q.replica.View().GetFinalBlock(s.nextBlock).Entries)
			s.nextBlock++
		case uint64(s.missingCount) < minNoncesPerBlockRead*(archivedEnd-s.nextBlock):
			s.nextBlock = archivedEnd
		default:
			q.environment.RequestFinalBlock(s.nextBlock)
			s.nextBlock, s.readCount = s.nextBlock+1, s.readCount+1
		}
	}
}

// HandleFinalBlock records the answer to Environment.RequestFinalBlock, which is nil on failure.
func (m *Machine) HandleFinalBlock(_ monotime.Time, block *chain.Block) {
	s := &m.tracker.abandoned.search
	if s.readCount--; block != nil {
		s.unmatched = append(s.unmatched, block.Entries)
	}
}
