package client

// A payment says which journal and which payout it belongs to, in two fields that are not charged:
//
//   - The low tagBits of the tip are the journal's random tag. The bits above them count the payout's replaced
//     payments, so that a replacement differs from a rejected payment with the same nonce.
//   - The low tagBits of the fee cap are a digest of the tag and the payout's ID.

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/core/types"
)

const (
	tagBits = 24
	tagMask = 1<<tagBits - 1
)

// selectJournalTag returns the tag of the stored payments, 0 unless all have the same, or a new tag if there are none.
func selectJournalTag(stored *journalContents) uint64 {
	if stored == nil || len(stored.Records) == 0 {
		return 1 + rand.Uint64N(tagMask)
	}
	tag := getJournalTag(stored.Records[0].Transaction)
	if slices.ContainsFunc(stored.Records, func(record *journalRecord) bool { return getJournalTag(record.Transaction) != tag }) {
		return 0
	}
	return tag
}

func getJournalTag(transaction *types.Transaction) uint64 {
	return transaction.GasTipCap().Uint64() & tagMask
}

func getIDDigest(transaction *types.Transaction) uint64 {
	return transaction.GasFeeCap().Uint64() & tagMask
}

// computeIDDigest is equal for payouts that may exchange their IDs.
func (r *payoutRun) computeIDDigest(payout *payoutState) uint64 {
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, r.tag), newDebtKey(payout.ID, payout.transfer).id...))
	return binary.BigEndian.Uint64(digest[:]) & tagMask
}

// signPayout returns a new payment for payout, and leaves payout unchanged.
func (r *payoutRun) signPayout(payout *payoutState, gasPrice, nonce uint64) (*types.Transaction, error) {
	if r.tag == 0 {
		return signTransfer(r.key, r.genesis, gasPrice, nonce, payout.transfer)
	}
	replacedCount := uint64(len(payout.Replaced))
	if payout.Transaction != nil {
		replacedCount++
	}
	tip := replacedCount<<tagBits | r.tag
	minFeeCap := max(gasPrice, tip)
	return signWithFees(r.key, r.genesis, tip, minFeeCap+(r.computeIDDigest(payout)-minFeeCap)&tagMask, nonce, payout.transfer)
}
