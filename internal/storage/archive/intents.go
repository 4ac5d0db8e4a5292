package archive

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// IsForeignIntent implements archiveapi.Lookups.
func (s *Store) IsForeignIntent(key common.Hash, block uint64, senders []common.Address) (bool, error) {
	// A run moves from the main index to the pruned one, so this order misses none.
	for _, index := range []*history.Index{s.index, s.prunedIndex.Index} {
		isForeign, err := index.IsForeignIntent(key, block, senders)
		if isForeign || err != nil {
			return isForeign, err
		}
	}
	return false, nil
}

func (r coldReader) IsForeignIntent(key common.Hash, block uint64, senders []common.Address) (bool, error) {
	return r.cold.IsForeignIntent(key, block, senders)
}
