package checker

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// Merge adds other, the history of another client process in the same run, to h. Both must have
// the same start time and nodes, and disjoint senders.
func (h *History) Merge(other *History) error {
	switch {
	case !h.Origin.Equal(other.Origin):
		return fmt.Errorf("the histories start at %s and %s: give every process the same --start-at", h.Origin, other.Origin)
	case !slices.Equal(h.Nodes, other.Nodes):
		return errors.New("the histories name different nodes: give every process the same URLs in the same order")
	case len(h.Payments) > 0 && len(other.Payments) > 0 && h.Payments[0].Hash == other.Payments[0].Hash:
		return errors.New("the same history is given twice")
	}
	paymentOffset, merchantOffset := len(h.Payments), len(h.Merchants)
	for _, payment := range other.Payments {
		if payment.Merchant != 0 {
			payment.Merchant += uint32(merchantOffset)
		}
		h.Payments = append(h.Payments, payment)
	}
	for _, read := range other.Reads {
		read.Payment += uint32(paymentOffset)
		h.Reads = append(h.Reads, read)
	}
	for _, calls := range other.WalletCalls {
		calls.Payment += uint32(paymentOffset)
		h.WalletCalls = append(h.WalletCalls, calls)
	}
	for _, proof := range other.Proofs {
		proof.Payment += paymentOffset
		h.Proofs = append(h.Proofs, proof)
	}
	h.Duration, h.End = max(h.Duration, other.Duration), max(h.End, other.End)
	h.Description = append(h.Description, other.Description...)
	h.Statuses = append(h.Statuses, other.Statuses...)
	h.ProvisionalBlocks = append(h.ProvisionalBlocks, other.ProvisionalBlocks...)
	h.Voids = append(h.Voids, other.Voids...)
	h.Readers = append(h.Readers, other.Readers...)
	h.Merchants = append(h.Merchants, other.Merchants...)
	h.Findings = append(h.Findings, other.Findings...)
	h.Floor = cmp.Or(h.Floor, other.Floor)
	if len(other.BoundChanges) > len(h.BoundChanges) {
		h.BoundChanges = other.BoundChanges
	}

	h.Heads = append(h.Heads, other.Heads...)
	slices.SortStableFunc(h.Heads, func(a, b Head) int { return cmp.Compare(a.SeenAt, b.SeenAt) })
	h.Faults = append(h.Faults, other.Faults...)
	slices.SortStableFunc(h.Faults, func(a, b Fault) int { return cmp.Compare(a.BeganAt, b.BeganAt) })

	// Blocks that differ at one height are both kept, so that the chain check reports them.
	knownBlocks := make(map[common.Hash]bool)
	for _, block := range h.Blocks {
		knownBlocks[block.Hash] = true
	}
	for _, block := range other.Blocks {
		if !knownBlocks[block.Hash] {
			h.Blocks = append(h.Blocks, block)
		}
	}
	slices.SortStableFunc(h.Blocks, func(a, b Block) int { return cmp.Compare(a.Number, b.Number) })

	for _, usage := range other.Usage {
		isKnown := slices.ContainsFunc(h.Usage, func(known Usage) bool { return known.Node == usage.Node })
		if !isKnown {
			h.Usage = append(h.Usage, usage)
		}
	}
	return nil
}
