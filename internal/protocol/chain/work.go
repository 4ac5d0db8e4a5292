package chain

import "github.com/ethereum/go-ethereum/params"

// Work is measured in plain transfers. A bound on the steps of an event loop that counted payments would let envelopes
// of hundreds of calls each delay a seal by seconds. The two estimates below use what a header or an entry alone shows.

// bytesPerWorkUnit is above the record of a plain transfer, and about that of one call with its effects.
const bytesPerWorkUnit = 192

// EstimateBlockWork returns the work of the payments of the block up to and including the entry.
func (h *EntryHeader) EstimateBlockWork() int { return max(int(h.Count), int(h.GasUsed/params.TxGas)) }

// EstimateWork returns the work of the payments of the entry.
func (e *Entry) EstimateWork() int {
	if e.Kind != KindBatch {
		return 0
	}
	return max(int(e.Count-e.FirstIndex), (len(e.Encoded)-BatchOverheadBytes)/bytesPerWorkUnit)
}
