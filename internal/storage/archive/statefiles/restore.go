package statefiles

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

const (
	// PeerStatusTimeout bounds the wait of a start for a silent peer, if the node can do without its answer.
	PeerStatusTimeout = 300 * time.Millisecond
	// requiredStatusTimeout replaces it if the disk is empty or behind the peers' retention. A first request takes three round trips.
	requiredStatusTimeout = 5 * time.Second
	// minDownloadCost is the replay cost of the missing blocks above which a download is quicker.
	minDownloadCost = 500_000
	// downloadBytesPerCost is the part of a snapshot that a busy producer serves in the time of replaying one payment.
	downloadBytesPerCost = 64
	// blockFetchCost is the cost of the request for one block, counted in payments.
	blockFetchCost = 1000
	// restoreRetryInterval is the pause when neither the disk nor a peer has a state.
	restoreRetryInterval = 500 * time.Millisecond
)

// state is a ledger and the seal that it follows.
type state struct {
	ledger *ledger.Ledger
	seal   *chain.Entry
}

// checkChild returns errOtherChain unless block follows the seal.
func (s *state) checkChild(block *chain.Block) error {
	if block.Entries[0].Parent != s.seal.Hash {
		return fmt.Errorf("block %d %w %s", block.Number(), errOtherChain, s.seal.Position())
	}
	return nil
}

// Restore returns a state near the peers' newest, and the seal of its block. It loads the archive's own state, or
// downloads a snapshot if that is quicker or a peer no longer has the next block, and then downloads the blocks after
// it. If the disk has no readable state, it asks the peers until ctx ends. The caller sets Height.
func (s *Files) Restore(ctx context.Context) (*ledger.Ledger, *chain.Entry, error) {
	for attempt := 0; ; attempt++ {
		restored, err := s.restoreOnce(ctx)
		if err == nil {
			if err = s.fastForward(ctx, &restored, true); err != nil && ctx.Err() == nil {
				s.options.Logger.Error("a peer's final block does not apply to the restored state; downloading a snapshot", "error", err)
				restored, err = s.downloadState(ctx, restored.seal.Block+1)
			}
		}
		if err == nil {
			return restored.ledger, restored.seal, nil
		}
		if s.options.Remote == nil || ctx.Err() != nil {
			return nil, nil, fmt.Errorf("restore archive %s: %w", s.options.Directory, err)
		}
		if attempt == 0 {
			s.options.Logger.Error("no state is readable; waiting for a peer's snapshot", "error", err)
		}
		if err := ctxtime.Sleep(ctx, restoreRetryInterval); err != nil {
			return nil, nil, err
		}
	}
}

func (s *Files) restoreOnce(ctx context.Context) (state, error) {
	// loadCompleteState reports what stays unreadable.
	_ = s.Blocks.Recheck(ctx)
	expectedHeight, timeout := s.DurableHeight(), PeerStatusTimeout
	if expectedHeight == 0 || s.options.NeedsSnapshot {
		timeout = requiredStatusTimeout
	}
	peer := s.getPeerStatus(ctx, timeout)
	if s.isDownloadBetter(peer, expectedHeight) {
		downloaded, err := s.downloadState(ctx, expectedHeight)
		if err == nil {
			return downloaded, nil
		}
		s.options.Logger.Warn("snapshot download failed; starting from the local disk", "error", err)
	}
	local, minHeight, err := s.loadCompleteState(ctx)
	if err != nil && s.options.Remote != nil {
		downloaded, downloadErr := s.downloadState(ctx, minHeight)
		if downloadErr == nil {
			return downloaded, nil
		}
		return state{}, errors.Join(err, downloadErr)
	}
	if err == nil && local.seal.Block < expectedHeight && s.isDownloadBetter(peer, local.seal.Block) {
		if downloaded, err := s.downloadState(ctx, local.seal.Block); err == nil {
			local.ledger.Close()
			return downloaded, nil
		}
	}
	return local, err
}

// getPeerStatus returns the zero status if no peer answers in time.
func (s *Files) getPeerStatus(ctx context.Context, timeout time.Duration) archiveapi.Status {
	if s.options.Remote == nil {
		return archiveapi.Status{}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	peer, _ := s.options.Remote.GetBestStatus(ctx)
	return peer
}

func (s *Files) isDownloadBetter(peer archiveapi.Status, height uint64) bool {
	if peer.Height <= height {
		return false
	}
	dueCost := max(minDownloadCost, uint64(s.getStateBytes()/downloadBytesPerCost))
	return peer.Floor > height+1 || (peer.Height-height)*(peer.BlockCost+blockFetchCost) > dueCost
}

// downloadState stores and returns a peer's snapshot, which must be at minHeight or above.
func (s *Files) downloadState(ctx context.Context, minHeight uint64) (downloaded state, err error) {
	start := time.Now()
	err = s.options.Remote.ReadSnapshot(ctx, minHeight, func(body io.Reader) error {
		file, fileErr := s.options.Disk.CreateUncachedPendingFile(s.snapshots.directory, diskio.BulkChunkBytes)
		if fileErr == nil {
			defer file.Discard()
		}
		// Without space the node still starts. Run saves a snapshot as soon as it can.
		body = io.TeeReader(body, diskio.WriterFunc(func(data []byte) (int, error) {
			if fileErr == nil {
				_, fileErr = file.Write(data)
			}
			return len(data), nil
		}))
		if downloaded, err = readState(body, "a producer", s.options.Genesis, s.options.Logger); err != nil {
			return err
		}
		if err := s.options.CheckSnapshot(ctx, downloaded.seal); err != nil {
			downloaded.ledger.Close()
			return err
		}
		if fileErr == nil && downloaded.seal.Block > 0 {
			fileErr = s.snapshots.commit(file, downloaded.seal.Block)
		}
		if fileErr != nil {
			s.options.Logger.Error("downloaded snapshot is not stored", "error", fileErr)
		}
		return nil
	})
	if err == nil {
		s.resetCosts()
		s.pruneDeltas(func(deltaFile) bool { return false })
		s.options.Logger.Info("downloaded snapshot", "block", downloaded.seal.Block, "duration", time.Since(start))
		s.options.HandleDownload(ctx, downloaded.seal.Block)
	}
	return downloaded, err
}

func readState(reader io.Reader, source string, genesis *chain.Genesis, logger *slog.Logger) (state, error) {
	start := time.Now()
	accounts, seal, err := ledger.ReadSnapshot(&snapshotProgress{progressLog: newProgressLog(logger), reader: reader, source: source}, genesis)
	if err == nil {
		logger.Info("snapshot loaded", "source", source, "height", seal.Block, "account_count", accounts.AccountCount(), "duration", time.Since(start))
	}
	return state{accounts, seal}, err
}

// loadCompleteState is loadState that fails if a failed read has kept it from the newest state of the disk. A producer
// that started there would take that state for all that it has. A peer's snapshot from minHeight on is an improvement.
func (s *Files) loadCompleteState(ctx context.Context) (_ state, minHeight uint64, _ error) {
	s.reinstateSnapshots(ctx)
	loaded, unreadHeight, err := s.loadState(ctx)
	if err != nil {
		return state{}, 0, err
	}
	next := loaded.seal.Block + 1
	isHidden := unreadHeight >= next || s.Blocks.GetUnreadableCoverage().Covers(next, next)
	if !isHidden || s.options.HasEntriesFrom != nil && s.options.HasEntriesFrom(loaded.seal) {
		return loaded, 0, nil
	}
	loaded.ledger.Close()
	return state{}, loaded.seal.Block, fmt.Errorf("the stored state after block %d: %w", next-1, diskio.ErrReadFailed)
}

// reinstateSnapshots takes back each intact snapshot that was set aside and that no newer one has replaced, once in a
// process. An earlier release set a snapshot aside for any error.
func (s *Files) reinstateSnapshots(ctx context.Context) {
	for _, height := range s.snapshots.listUnusableHeights() {
		if height <= s.GetSnapshotHeight() || slices.Contains(s.recheckedHeights, height) {
			continue
		}
		path := s.snapshots.getPath(height)
		damage, err := s.verifyFile(ctx, path+unusableSuffix, nil, ledger.VerifySnapshot)
		if err != nil || errors.Is(damage, diskio.ErrReadFailed) {
			continue
		}
		s.recheckedHeights = append(s.recheckedHeights, height)
		if damage == nil {
			err := s.snapshots.reinstate(height)
			s.options.Logger.Info("a snapshot is intact; using it again", "path", path, "rename_error", err)
		}
	}
}

// loadState replays the stored blocks onto the newest base that works. unreadHeight is that of the newest snapshot that
// it could not read, or 0.
func (s *Files) loadState(ctx context.Context) (_ state, unreadHeight uint64, failures error) {
	for _, base := range s.snapshots.listBases() {
		start, path := time.Now(), s.snapshots.getPath(base.height)
		if base.height == 0 {
			path = s.options.GenesisAccountsFile
		}
		loaded, err := s.restoreFromBase(ctx, path, base.height)
		if err == nil {
			s.options.Logger.Info("restored state",
				"snapshot", base.height, "block", loaded.seal.Block, "duration", time.Since(start))
			return loaded, unreadHeight, nil
		}
		if ctx.Err() != nil {
			return state{}, 0, ctx.Err()
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", path, err))
		switch {
		case base.height == 0:
		case errors.Is(err, diskio.ErrReadFailed):
			s.options.Logger.Error("snapshot is unreadable; it is kept", "path", path, "error", err)
			unreadHeight = max(unreadHeight, base.height)
		default:
			s.options.Logger.Error("snapshot is unusable; renaming it", "path", path+unusableSuffix, "error", err)
			failures = errors.Join(failures, s.snapshots.setAside(base.height))
			s.recheckedHeights = append(s.recheckedHeights, base.height)
		}
	}
	return state{}, unreadHeight, failures
}

func (s *Files) loadBase(path string, height uint64) (state, error) {
	file, err := s.options.Disk.OpenSequential(path)
	if errors.Is(err, fs.ErrNotExist) {
		return state{}, err
	} else if err != nil {
		return state{}, fmt.Errorf("%w: %w", diskio.ErrReadFailed, err)
	}
	defer file.Close()
	reader := &diskio.TrackedReader{Reader: file}
	loaded, err := readState(reader, path, s.options.Genesis, s.options.Logger)
	if err == nil && loaded.seal.Block != height {
		loaded.ledger.Close()
		return state{}, fmt.Errorf("snapshot is at block %d, expected %d", loaded.seal.Block, height)
	}
	return loaded, reader.Classify(err)
}
