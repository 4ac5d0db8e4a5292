package chain

import (
	"fmt"
	"slices"
)

// SelectPayments returns copies of the payments with the given indexes in their block, which must ascend and lie in the encoded
// batch. It hashes only those payments and keeps no other, so it is several times faster than DecodeBody.
func SelectPayments(encoded []byte, indexes []uint32) ([]Payment, error) {
	var entry Entry
	if err := entry.decodeHeader(encoded); err != nil {
		return nil, err
	}
	_, body, err := entry.getSection()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformedEntry, err)
	}
	selected := make([]Payment, 0, len(indexes))
	// gasUsed counts from the start of the batch. The header tells only the block's gas at its end.
	var gasUsed uint64
	for index := entry.FirstIndex; index < entry.Count; index++ {
		var record batchRecord
		rest, err := record.decode(&entry.EntryHeader, body)
		if err != nil {
			return nil, fmt.Errorf("%w: payment %d of block %d: %w", ErrMalformedEntry, index, entry.Block, err)
		}
		body, gasUsed = rest, gasUsed+record.getGasUsed()
		if len(selected) < len(indexes) && indexes[len(selected)] == index {
			var payment Payment
			record.raw = slices.Clone(record.raw)
			record.fillPayment(&payment)
			payment.CumulativeGasUsed = gasUsed
			selected = append(selected, payment)
		}
	}
	if len(selected) < len(indexes) {
		return nil, fmt.Errorf("index is %d, expected ascending indexes from %d to below %d", indexes[len(selected)], entry.FirstIndex, entry.Count)
	}
	next := 0
	for run := range entry.Runs() {
		for ; next < len(selected) && indexes[next] < run.FirstIndex+run.Count; next++ {
			selected[next].Origin = run.Origin
		}
	}
	for index := range selected {
		selected[index].CumulativeGasUsed += entry.GasUsed - gasUsed
	}
	setHashes(selected)
	return selected, nil
}
