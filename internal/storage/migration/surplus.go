package migration

import (
	"context"
	"errors"
	"math"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/statefiles"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/entrystore"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// surplusCheck removes the data of a replaced chain. A restore by a release before 872b478 kept the index and the
// certificates of blocks that its backup lacked, and a chain that restarted from that backup has other blocks at those
// heights. The methods of a nil check remove nothing.
type surplusCheck struct {
	*conversion
	// archivedHeight is the newest block of the block files and the snapshots.
	archivedHeight uint64
	// laterEntries holds the entries after that block, and entriesHeight is the block of the last.
	laterEntries  map[common.Hash]bool
	entriesHeight uint64
}

// newSurplusCheck returns nil for an archive without a block or a snapshot. That has lost files, and keeps the others.
func newSurplusCheck(c *conversion) (*surplusCheck, error) {
	check := &surplusCheck{
		conversion: c, archivedHeight: c.blocks.GetCoverage().GetHeight(), laterEntries: map[common.Hash]bool{},
	}
	for _, path := range statefiles.ListSnapshotPaths(c.Directory) {
		seal, err := statefiles.InspectSnapshotSeal(c.Disk, path, c.Genesis)
		if err != nil {
			return nil, err
		}
		check.archivedHeight = max(check.archivedHeight, seal.Block)
	}
	if check.archivedHeight == 0 {
		return nil, nil
	}
	if c.EntriesDirectory == "" {
		return check, nil
	}
	contents, err := entrystore.Visit(c.EntriesDirectory, c.Logger, func(entry *chain.Entry) {
		if entry.Block > check.archivedHeight {
			check.laterEntries[entry.Hash] = true
			check.entriesHeight = max(check.entriesHeight, entry.Block)
		}
	})
	if err != nil {
		return nil, err
	}
	return check, contents.ReadFailure
}

// removeForeignIndex deletes the items of the blocks that do not exist yet, that differ from the stored block, or that
// are missing between stored ones and so cannot be compared. The running store indexes them once it has them.
func (s *surplusCheck) removeForeignIndex(ctx context.Context, name string) error {
	if s == nil {
		return nil
	}
	index, err := s.openIndex(name)
	if err != nil {
		return err
	}
	defer index.Close()
	foreign := history.Coverage{{First: s.archivedHeight + 1, Last: math.MaxUint64 - 1}}
	stored := s.blocks.GetCoverage()
	for _, blocks := range stored.Intersect(index.GetCoverage()) {
		for number := blocks.First; number <= blocks.Last && ctx.Err() == nil; number++ {
			isIndexed, err := s.isBlockIndexed(index, number)
			if err != nil && !errors.Is(err, history.ErrMissing) {
				return err
			}
			if !isIndexed {
				foreign = foreign.Merge(history.Coverage{{First: number, Last: number}})
			}
		}
	}
	// The pruned index cannot be built again, and its unverified items prove no absence.
	if len(stored) > 0 && name != datadir.PrunedIndexName {
		unverified := history.Coverage{{First: stored[0].First, Last: index.GetUnverifiedHeight()}}
		foreign = foreign.Merge(unverified.Subtract(stored))
	}
	for _, blocks := range foreign.Intersect(index.GetCoverage()) {
		s.Logger.Warn("deleting an index that may be of a replaced chain", "first", blocks.First, "last", blocks.Last)
		if err := index.RemoveBlocks(ctx, blocks); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (s *surplusCheck) isBlockIndexed(index *history.Index, number uint64) (bool, error) {
	hash, err := s.blocks.ReadBlockHash(number)
	if err != nil {
		return false, err
	}
	slots, _, err := index.Lookup(history.GetBlockKey(hash), chain.Slot{Block: number}, number, 1)
	return len(slots) > 0, err
}

// omitForeignCertificates returns proofs without the certificates that the stored blocks and entries contradict.
func (s *surplusCheck) omitForeignCertificates(proofs history.BlockProofs) (history.BlockProofs, error) {
	if s == nil {
		return proofs, nil
	}
	held := &proofs.Certificates
	if held.Block > max(s.archivedHeight, s.entriesHeight) {
		held.Detached = nil
	}
	if held.Attached == nil {
		return proofs, nil
	}
	isContained := s.laterEntries[held.Attached.Prefix.Position.Hash]
	if held.Block <= s.archivedHeight {
		var err error
		isContained, err = s.blocks.ContainsPrefixes(held.Block, []chain.Prefix{held.Attached.Prefix})
		if errors.Is(err, history.ErrMissing) {
			// A block that is not readable contradicts nothing.
			return proofs, nil
		} else if err != nil {
			return proofs, err
		}
	}
	if !isContained {
		s.Logger.Warn("deleting a certificate of a replaced chain", "block", held.Block)
		held.Attached = nil
	}
	return proofs, nil
}
