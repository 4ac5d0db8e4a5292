package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/storage/objectstore"
)

const (
	// proofWaitTimeout bounds the wait of an upload for the proofs of its block.
	proofWaitTimeout = 2 * time.Second
	// standInDelay is the time that a producer leaves to the one whose turn a block is.
	standInDelay = 3 * time.Second
	// A round handles maxRoundBlocks, and maxConcurrentUploads of them at a time.
	maxRoundBlocks       = 64
	maxConcurrentUploads = 8
	// maxComparedBytes bounds the memory of the objects that are read back at one time, and that of new objects.
	maxComparedBytes = 256 << 20
	// maxUploadAttempts lets each producer win once against this one.
	maxUploadAttempts = 5
	// uploadSavePeriod is the least time between two writes of the progress to the manifest.
	uploadSavePeriod = 10 * time.Second
)

// isOwnTurn reports whether this producer is the first to upload a block.
func (c *coldHistory) isOwnTurn(number uint64) bool {
	members := slices.Collect(c.verifier.GetMembers(number).All())
	return members[number%uint64(len(members))] == c.options.ProducerIndex
}

// listFirstBlocks returns the first maxRoundBlocks of blocks.
func listFirstBlocks(blocks history.Coverage) (numbers []uint64) {
	for _, next := range blocks {
		for number := next.First; number <= next.Last && len(numbers) < maxRoundBlocks; number++ {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// runRound calls ensureStored for each of numbers, and adds those that succeed to done. It starts no more once the
// storage is unreachable.
func (c *coldHistory) runRound(
	ctx context.Context,
	numbers []uint64,
	readsBack func(uint64) bool,
	done *blockSet,
) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentUploads)
	var isUnreachable atomic.Bool
	for _, number := range numbers {
		group.Go(func() error {
			if isUnreachable.Load() {
				return nil
			}
			err := c.ensureStored(ctx, number, readsBack(number))
			switch {
			case err == nil:
				done.add(history.Coverage{{First: number, Last: number}})
			case errors.Is(err, history.ErrUnreachable):
				isUnreachable.Store(true)
			}
			return err
		})
	}
	return group.Wait()
}

// getWindowFloor returns the oldest block of the upload window.
func (c *coldHistory) getWindowFloor() uint64 {
	height := c.state.Height.Load()
	return height - min(height, c.storage.CountWindowBlocks()) + 1
}

// listPendingBlocks returns the stored blocks that are not known to be uploaded with their certificates.
func (c *coldHistory) listPendingBlocks() history.Coverage {
	return c.blocks.GetCoverage().Subtract(c.uploaded.get().Merge(c.checked.get()).Subtract(c.amended.list()))
}

// uploadNewBlocks takes the newest blocks first, so that a backlog does not delay them.
func (c *coldHistory) uploadNewBlocks(ctx context.Context) error {
	floor, pending := c.getWindowFloor(), c.listPendingBlocks()
	storedAt := map[uint64]time.Time{}
	var due []uint64
	for number := pending.GetHeight(); number >= floor; number-- {
		if !pending.Covers(number, number) {
			continue
		}
		storedAt[number] = cmp.Or(c.storedAt[number], time.Now())
		delay := proofWaitTimeout
		switch {
		case number < c.getRetentionFloor():
			// A new disk copies no proof of an expired block from this one.
			delay = 0
		case !c.isOwnTurn(number):
			delay += standInDelay
		case c.tail.Read(number).IsComplete():
			delay = 0
		}
		if time.Since(storedAt[number]) >= delay && len(due) < maxRoundBlocks {
			due = append(due, number)
		}
	}
	c.storedAt = storedAt
	return c.runRound(ctx, due, func(uint64) bool { return false }, &c.uploaded)
}

func (c *coldHistory) checkOlderBlocks(ctx context.Context) error {
	for {
		older := c.blocks.GetCoverage().Intersect(history.Coverage{{Last: c.getWindowFloor() - 1}})
		numbers := listFirstBlocks(older.Subtract(c.checked.get().Subtract(c.amended.list())))
		if len(numbers) == 0 {
			return nil
		}
		err := c.runRound(ctx, numbers, c.isOwnTurn, &c.checked)
		if time.Since(c.savedAt) >= uploadSavePeriod {
			c.savedAt = time.Now()
			err = errors.Join(err, c.saveProgress())
		}
		if err != nil {
			return err
		}
	}
}

func (c *coldHistory) listUnverifiedBlocks(floor uint64) history.Coverage {
	verified := c.verified.get().Subtract(c.amended.list())
	// An unreadable block may be intact, and the only copy.
	return c.blocks.GetKeptCoverage().Intersect(history.Coverage{{Last: floor - 1}}).Subtract(verified)
}

func (c *coldHistory) verifyExpiredBlocks(ctx context.Context) error {
	for {
		numbers := listFirstBlocks(c.listUnverifiedBlocks(c.getDeletionFloor()))
		if len(numbers) == 0 {
			c.verifyingSince.Store(nil)
			return nil
		}
		c.verifyingSince.CompareAndSwap(nil, new(time.Now()))
		err := c.runRound(ctx, numbers, func(uint64) bool { return true }, &c.verified)
		c.checked.add(c.verified.get())
		if err != nil {
			return err
		}
	}
}

// limitToVerified lowers floor to the oldest stored block that has not been read back. c may be nil.
func (c *coldHistory) limitToVerified(floor uint64) uint64 {
	if c == nil {
		return floor
	}
	if unverified := c.listUnverifiedBlocks(floor); len(unverified) > 0 {
		return unverified[0].First
	}
	return floor
}

// ensureStored makes the storage hold a stored block with all proofs that this producer has. If readsBack is set, it
// succeeds only after a read of the whole object. Otherwise a read of its proofs or an upload suffices.
func (c *coldHistory) ensureStored(ctx context.Context, number uint64, readsBack bool) (err error) {
	revision := c.amended.getRevision(number)
	if readsBack && c.blocks.GetUnreadableCoverage().Covers(number, number) {
		// Its file may go once the storage has the block from an earlier upload or from a peer.
		if _, err := c.scrubObject(ctx, number); err != nil {
			return err
		}
		c.amended.remove(number, revision)
		return nil
	}
	for range maxUploadAttempts {
		err = c.compareAndUpload(ctx, number, readsBack)
		if !errors.Is(err, coldstore.ErrChanged) {
			break
		}
	}
	switch {
	case err == nil && readsBack:
		c.corrupt.remove(selectBlock(number))
		c.amended.remove(number, revision)
	case err == nil:
		c.amended.remove(number, revision)
	case errors.Is(err, coldstore.ErrCorrupt):
		c.corrupt.add(selectBlock(number))
	}
	return err
}

// compareAndUpload is one attempt of ensureStored. Each upload is conditional, so it overwrites no proof of a peer.
func (c *coldHistory) compareAndUpload(ctx context.Context, number uint64, readsBack bool) error {
	hash, err := c.blocks.ReadBlockHash(number)
	if err != nil {
		return err
	}
	own, err := c.planSegment(history.Range{First: number, Last: number}, nil)
	if err != nil {
		return err
	}
	weight := min(own.ByteCount, maxComparedBytes)
	if !readsBack {
		stored, err := c.storage.ReadProofs(ctx, own)
		if errors.Is(err, coldstore.ErrAbsent) {
			if err := c.uploadMemory.Acquire(ctx, weight); err != nil {
				return err
			}
			defer c.uploadMemory.Release(weight)
			return c.storage.PutBlock(ctx, own, objectstore.AbsentVersion)
		}
		if err != nil {
			return err
		}
		if stored.Finality.Block.Hash == hash && c.includesProofs(stored, own) {
			c.adoptCertificates(ctx, stored.Certificates, own)
			return nil
		}
	}
	if err := c.comparedMemory.Acquire(ctx, weight); err != nil {
		return err
	}
	defer c.comparedMemory.Release(weight)
	// The version is read first, so the upload fails if the object is no longer the one that was compared.
	version, err := c.storage.GetBlockVersion(ctx, number)
	if err != nil {
		return err
	}
	replacement, err := c.planReplacement(ctx, own, hash)
	if replacement == nil {
		return err
	}
	if err := c.storage.PutBlock(ctx, replacement, version); err != nil {
		return err
	}
	replacement, err = c.planReplacement(ctx, own, hash)
	if replacement != nil {
		return fmt.Errorf("%w: the object of block %d differs from what was just uploaded", coldstore.ErrCorrupt, number)
	}
	return err
}

// includesProofs reports whether stored has each proof of own that a reader would accept.
func (c *coldHistory) includesProofs(stored history.BlockProofs, own *history.SegmentCopy) bool {
	required := own.Proofs[0]
	if !required.Finality.IsComplete() {
		// The signatures of producers that have not reached each other add up in the object.
		merged := stored.Finality.Merge(required.Finality.Signatures, c.verifier)
		if len(merged.Signatures) > len(stored.Finality.Signatures) {
			return false
		}
		required.Finality = chain.FinalityCertificate{}
	}
	required.Certificates = required.Certificates.Subtract(stored.Certificates)
	required.Certificates = coldstore.OmitForgedCertificates(required.Certificates, c.verifier)
	return stored.Includes(required)
}

// planReplacement reads the object of own, and returns what must replace it, or nil.
func (c *coldHistory) planReplacement(
	ctx context.Context, own *history.SegmentCopy, hash common.Hash,
) (*history.SegmentCopy, error) {
	number := own.Blocks.First
	// Another task may upload the block during the read, so this is read first.
	wasUploaded := c.checked.get().Merge(c.uploaded.get()).Covers(number, number)
	stored, err := c.storage.ReadBlock(ctx, number, c.verifier)
	switch {
	case errors.Is(err, coldstore.ErrAbsent) && wasUploaded:
		c.options.Logger.Error("uploading a block again", "error", c.storage.ReportCorruption(err))
		return own, nil
	case errors.Is(err, coldstore.ErrAbsent):
		return own, nil
	case errors.Is(err, coldstore.ErrCorrupt):
		c.options.Logger.Error("uploading a block again", "error", err)
		c.corrupt.add(selectBlock(number))
		return own, nil
	case err != nil:
		return nil, err
	case stored.Seal.Seal().BlockHash != hash:
		if err := c.keepReplacedBlock(ctx, stored); err != nil {
			return nil, err
		}
		return own, nil
	}
	c.adoptCertificates(ctx, stored.Proofs.Certificates, own)
	if c.includesProofs(stored.Proofs, own) {
		return nil, nil
	}
	return c.planSegment(own.Blocks, &stored.Proofs)
}

// keepReplacedBlock fails unless a recovery has replaced stored, which contradicts this producer's final block. So a
// producer on a replaced chain overwrites nothing.
func (c *coldHistory) keepReplacedBlock(ctx context.Context, stored *history.SingleBlock) error {
	if generation := chain.GetGeneration(stored.Seal.Epoch); generation >= c.GetGeneration() {
		return c.storage.ReportCorruption(
			fmt.Errorf("it has another block %d, of generation %d", stored.Seal.Block, generation),
		)
	}
	c.options.Logger.Warn(
		"replacing a block of an earlier generation in the object storage",
		"block",
		stored.Seal.Block,
	)
	return c.storage.KeepReplaced(ctx, stored)
}
