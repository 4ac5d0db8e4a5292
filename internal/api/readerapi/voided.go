package readerapi

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// A producer that holds abandoned entries publishes their notices and submits their payments
	// within noticeQuorumBlocks blocks of the end of the solo epoch.
	noticeQuorumBlocks = 3
	// maxNoticeSearchBlocks bounds the search through a long solo epoch.
	maxNoticeSearchBlocks = 600
)

// voidedPayment is a payment with the slot that a void mark cancelled.
type voidedPayment struct {
	payment *chain.Payment
	slot    chain.Slot
}

// findVoidedPayments returns, in order, the payments that void notices name for block and that
// the chain has sequenced again by lastBlock. A notice has no addresses, so other payments cannot
// be matched with a filter.
func findVoidedPayments(getEntries entrySource, block, lastBlock uint64) ([]voidedPayment, error) {
	slots := map[common.Hash]chain.Slot{}
	lastBlock = min(lastBlock, block+maxNoticeSearchBlocks)
	for number := block; number <= lastBlock; number++ {
		entries, err := getEntries(number)
		if err != nil {
			return nil, err
		}
		if number > block && len(entries) > 0 && !entries[len(entries)-1].Solo {
			lastBlock = min(lastBlock, number+noticeQuorumBlocks)
		}
		for _, entry := range entries {
			for _, notice := range entry.Notices() {
				if notice.Rejection == "" && notice.Voided.Block == block {
					slots[notice.Hash] = notice.Voided
				}
			}
		}
	}
	var voided []voidedPayment
	for number := block; number <= lastBlock && len(voided) < len(slots); number++ {
		entries, err := getEntries(number)
		if err != nil {
			return nil, err
		}
		for _, payment := range chain.IteratePayments(entries) {
			if slot, isVoided := slots[payment.Hash]; isVoided {
				voided = append(voided, voidedPayment{payment: payment, slot: slot})
			}
		}
	}
	slices.SortFunc(voided, func(a, b voidedPayment) int { return cmp.Compare(a.slot.Index, b.slot.Index) })
	return voided, nil
}
