package coldstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// Whoever can write the storage can give any object valid checksums. So a state is taken from it only if a producer has
// signed it as final.

// maxFinalityDistance bounds the blocks after a snapshot that are searched for a finality signature.
const maxFinalityDistance = 64

// ErrForgedState reports a snapshot whose contents contradict its seal or the genesis.
var ErrForgedState = errors.New("the snapshot is not the state of its block")

// CheckSnapshotState loads the snapshot at path, and checks its accounts against its seal, and its configuration
// changes against the genesis. It returns that seal, whose signature it does not check, and those changes.
func CheckSnapshotState(path string, genesis *chain.Genesis) (*chain.Entry, chain.Schedule, error) {
	file, err := diskio.OpenSequential(path)
	if err != nil {
		return nil, chain.Schedule{}, err
	}
	defer file.Close()
	return checkState(file, genesis)
}

func checkState(snapshot io.Reader, genesis *chain.Genesis) (*chain.Entry, chain.Schedule, error) {
	reader := &diskio.TrackedReader{Reader: snapshot}
	accounts, seal, err := ledger.ReadSnapshot(reader, genesis)
	if reader.Failure != nil && err != nil {
		return nil, chain.Schedule{}, reader.Failure
	} else if err != nil {
		return nil, chain.Schedule{}, fmt.Errorf("%w: %w", ErrForgedState, err)
	}
	defer accounts.Close()
	schedule, err := chain.Schedule{Genesis: genesis}.Merge(accounts.GetSchedule().Changes)
	if err != nil {
		return nil, schedule, fmt.Errorf("%w: %w", ErrForgedState, err)
	}
	if commitment.ComputeLattice(accounts) != seal.Seal().State {
		return nil, schedule, fmt.Errorf("%w: its accounts lack the state root of block %d", ErrForgedState, seal.Block)
	}
	return seal, schedule, nil
}

// SnapshotSummary describes a stored snapshot whose accounts give the state root of its seal.
type SnapshotSummary struct {
	Seal     *chain.Entry
	Schedule chain.Schedule
}

// ReadSnapshotSummaries checks the snapshots up to lastBlock that are of its generation, except the opening balances,
// and returns them oldest first. It needs the memory of one ledger.
func (s *Store) ReadSnapshotSummaries(ctx context.Context, lastBlock uint64) (summaries []SnapshotSummary, _ error) {
	last, err := s.ReadBlock(ctx, lastBlock, nil)
	if errors.Is(err, ErrAbsent) || errors.Is(err, ErrCorrupt) {
		// The replay names the first bad block.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	ids, err := s.ListSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	for _, id := range slices.Backward(ids) {
		if id.Height == 0 || id.Height > lastBlock || id.Generation != chain.GetGeneration(last.Seal.Epoch) {
			continue
		}
		var summary SnapshotSummary
		err := s.ReadSnapshot(ctx, id, func(stored io.Reader) (err error) {
			summary.Seal, summary.Schedule, err = checkState(stored, s.genesis)
			if err == nil && summary.Seal.Block != id.Height {
				err = fmt.Errorf("it is at %s", summary.Seal.Position())
			}
			return err
		})
		if errors.Is(err, ErrAbsent) {
			continue
		} else if err != nil {
			return nil, err
		}
		summaries = append(summaries, summary)
	}
	return summaries, nil
}

// keyFollower verifies the seals of consecutive blocks, and learns the key changes that they record.
type keyFollower struct{ verifier *chain.Verifier }

func newKeyFollower(schedule chain.Schedule) (keyFollower, error) {
	verifier, err := chain.NewVerifier(schedule.Genesis)
	if err == nil {
		verifier.SetChanges(schedule.Changes)
	}
	return keyFollower{verifier}, err
}

// listFinalitySignatures returns the valid ones of block.
func (f keyFollower) listFinalitySignatures(block *history.SingleBlock) chain.FinalityCertificate {
	unsigned := chain.FinalityCertificate{Block: chain.SummarizeBlock(block.Seal)}
	return unsigned.Merge(block.Proofs.Finality.Signatures, f.verifier)
}

func (f keyFollower) checkBlock(block *history.SingleBlock) error {
	if !f.verifier.VerifyEntry(block.Seal) && !f.listFinalitySignatures(block).IsComplete() {
		return fmt.Errorf("block %d has no valid signature", block.Seal.Block)
	}
	split, err := chain.SplitBlock(block.GetEncodedBlock())
	if err != nil {
		return err
	}
	for _, entry := range split.Entries {
		if entry.Kind != chain.KindNotice || entry.DecodeBody() != nil || entry.ConfigChange() == nil {
			continue
		}
		extended, err := f.verifier.GetSchedule().Extend(entry.ConfigChange())
		if err != nil {
			return fmt.Errorf("block %d: %w", block.Seal.Block, err)
		}
		f.verifier.SetChanges(extended.Changes)
	}
	return nil
}

// authenticateSnapshot returns the seal and the changes of the extracted snapshot at path. It wraps ErrCorrupt unless
// that is a final state of the chain.
func (s *Store) authenticateSnapshot(ctx context.Context, path string) (*chain.Entry, chain.Schedule, error) {
	seal, schedule, err := CheckSnapshotState(path, s.genesis)
	if errors.Is(err, ErrForgedState) {
		return nil, schedule, s.ReportCorruption(err)
	} else if err != nil || seal.Hash == s.genesis.BuildSeal().Hash {
		return seal, schedule, err
	}
	isFinal, err := s.isSignedAsFinal(ctx, seal, schedule)
	if err == nil && !isFinal {
		err = s.ReportCorruption(fmt.Errorf("no stored block shows the snapshot of block %d to be final", seal.Block))
	}
	return seal, schedule, err
}

// isSignedAsFinal reports whether the block of seal, or one that follows it, has a valid finality signature. One is
// enough, because a producer signs only a final block.
func (s *Store) isSignedAsFinal(ctx context.Context, seal *chain.Entry, schedule chain.Schedule) (bool, error) {
	keys, err := newKeyFollower(schedule)
	if err != nil || !keys.verifier.VerifyEntry(seal) {
		return false, err
	}
	parent := seal
	for number := seal.Block; number <= seal.Block+maxFinalityDistance; number++ {
		block, err := s.ReadBlock(ctx, number, nil)
		if err != nil && !errors.Is(err, ErrAbsent) && !errors.Is(err, ErrCorrupt) {
			return false, err
		}
		isLinked := err == nil && (block.Seal.Hash == seal.Hash || block.Parent == parent.Hash)
		if isLinked && number > seal.Block {
			isLinked, parent = keys.checkBlock(block) == nil, block.Seal
		}
		if isLinked && len(keys.listFinalitySignatures(block).Signatures) > 0 {
			// A finality signature covers the block's hash, and only the signature of a seal covers its parent entry.
			return keys.verifier.VerifyEntry(block.Seal), nil
		} else if !isLinked && number > seal.Block {
			break
		}
	}
	return false, nil
}

// checkNotReplaced fails with ErrCorrupt if a later generation has replaced a block up to that of a snapshot. Until the
// recovered chain has reached that block, the objects from there on still agree with the snapshot.
func (s *Store) checkNotReplaced(ctx context.Context, id SnapshotID, schedule chain.Schedule) error {
	var newest uint64
	_, err := s.list(ctx, replacedDirectory, "", maxListedCount, func(key string) bool {
		var number uint64
		if _, err := fmt.Sscanf(path.Base(key), "%d-", &number); err == nil && number <= id.Height {
			newest = max(newest, number)
		}
		return true
	})
	if err != nil || newest == 0 {
		return err
	}
	keys, err := newKeyFollower(schedule)
	if err != nil {
		return err
	}
	block, err := s.ReadBlock(ctx, newest, keys.verifier)
	if errors.Is(err, ErrAbsent) || errors.Is(err, ErrCorrupt) {
		return nil
	} else if err != nil || chain.GetGeneration(block.Seal.Epoch) <= id.Generation {
		return err
	}
	return fmt.Errorf("%w: the snapshot of block %d is of a chain that a recovery has replaced", ErrCorrupt, id.Height)
}
