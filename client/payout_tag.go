package client

// A payment says which journal and which payout it belongs to, in two fields that are not charged:
//
//   - The low tagBits of the tip are the journal's random tag. The bits above them count the payout's replaced
//     payments, so that a replacement differs from a rejected payment with the same nonce.
//   - The low tagBits of the fee cap are a digest of the tag and the payout's ID.
//   - A payment that reserves later nonces has a longer tip: reservationMarker, their number, and random bytes,
//     so that no two batches start with the same payment.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/core/types"
)

const (
	tagBits = 24
	tagMask = 1<<tagBits - 1
	// A reserving tip is reservationMarker, the count and a random number of 4 bytes each, and the usual tip. It
	// has 16 bytes, because Ethereum libraries such as alloy hold a fee in 128 bits.
	reservationMarker = "r"
	usualTipBytes     = 7
	reservingTipBytes = len(reservationMarker) + 4 + 4 + usualTipBytes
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

func getTagBits(fee *big.Int) uint64 { return new(big.Int).And(fee, big.NewInt(tagMask)).Uint64() }

func getJournalTag(transaction *types.Transaction) uint64 { return getTagBits(transaction.GasTipCap()) }

func getIDDigest(transaction *types.Transaction) uint64 { return getTagBits(transaction.GasFeeCap()) }

// getReservedCount returns how many nonces after its own transaction reserves.
func getReservedCount(transaction *types.Transaction) uint64 {
	tip := transaction.GasTipCap().Bytes()
	if fields, hasMarker := bytes.CutPrefix(tip, []byte(reservationMarker)); hasMarker && len(tip) == reservingTipBytes {
		return uint64(binary.BigEndian.Uint32(fields))
	}
	return 0
}

// computeIDDigest is equal for payouts that may exchange their IDs.
func (r *payoutRun) computeIDDigest(payout *payoutState) uint64 {
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, r.tag), newDebtKey(payout.ID, payout.transfer).id...))
	return binary.BigEndian.Uint64(digest[:]) & tagMask
}

// signPayout returns a new payment for payout that reserves the next reservedCount nonces, and leaves payout unchanged.
func (r *payoutRun) signPayout(payout *payoutState, gasPrice, nonce, reservedCount uint64) (*types.Transaction, error) {
	if r.tag == 0 && reservedCount == 0 {
		return signTransfer(r.key, r.genesis, gasPrice, nonce, payout.transfer)
	}
	replacedCount := uint64(len(payout.Replaced))
	if payout.Transaction != nil {
		replacedCount++
	}
	usualTip := replacedCount<<tagBits | r.tag
	minFeeCap := max(gasPrice, usualTip)
	tip, feeCap := new(big.Int).SetUint64(usualTip), new(big.Int).SetUint64(minFeeCap+(r.computeIDDigest(payout)-minFeeCap)&tagMask)
	if reservedCount > 0 {
		// The fee cap must cover the tip. It then permits any base fee, as a run does by signing again after a raise.
		prefix := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte(reservationMarker), uint32(reservedCount)), rand.Uint32())
		reservation := new(big.Int).Lsh(new(big.Int).SetBytes(prefix), 8*usualTipBytes)
		tip.Add(tip, reservation)
		feeCap.Add(feeCap, reservation)
	}
	return signWithFees(r.key, r.genesis, tip, feeCap, nonce, payout.transfer)
}
