package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"time"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/diskio"
	"github.com/zamora-pay/zanzibar/internal/history"
	"github.com/zamora-pay/zanzibar/internal/ledger"
)

const (
	// peerStatusTimeout bounds the wait for a peer's height at the start of Restore.
	peerStatusTimeout = 300 * time.Millisecond
	// minDownloadCost is the replay cost of the missing blocks above which a download is quicker.
	minDownloadCost = 500_000
	// blockFetchCost is the cost of the request for one block, counted in payments.
	blockFetchCost = 1000
	// maxReplayReaders bounds the blocks that are decoded ahead of the replay.
	maxReplayReaders = 8
	// restoreRetryInterval is the pause when neither the disk nor a peer has a state.
	restoreRetryInterval = 500 * time.Millisecond
)

// state is a ledger and the seal that it follows.
type state struct {
	ledger *ledger.Ledger
	seal   *chain.Entry
}

// Restore returns the newest state that the archive has, and the seal of its block. It downloads a
// peer's snapshot instead if the peer is far ahead, or no longer has the next block. If the disk has no
// readable state, it asks the peers until ctx ends. It may be called again while Run is running.
func (s *Store) Restore(ctx context.Context) (*ledger.Ledger, *chain.Entry, error) {
	for attempt := 0; ; attempt++ {
		restored, err := s.restoreOnce(ctx)
		if err == nil {
			s.mu.Lock()
			s.height.Store(restored.seal.Block)
			s.mu.Unlock()
			s.progress.Notify()
			return restored.ledger, restored.seal, nil
		}
		if s.options.Remote == nil || ctx.Err() != nil {
			return nil, nil, fmt.Errorf("restore archive %s: %w", s.options.Directory, err)
		}
		if attempt == 0 {
			s.options.Logger.Error("no state is readable; waiting for a peer's snapshot", "error", err)
		}
		if err := diskio.Sleep(ctx, restoreRetryInterval); err != nil {
			return nil, nil, err
		}
	}
}

func (s *Store) restoreOnce(ctx context.Context) (state, error) {
	peer, expectedHeight := s.getPeerStatus(ctx), s.DurableHeight()
	if s.isDownloadBetter(peer, expectedHeight) {
		downloaded, err := s.downloadState(ctx, expectedHeight)
		if err == nil {
			return downloaded, nil
		}
		s.options.Logger.Warn("snapshot download failed; starting from the local disk", "error", err)
	}
	local, err := s.loadState(ctx)
	if err != nil && s.options.Remote != nil {
		downloaded, downloadErr := s.downloadState(ctx, 0)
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
func (s *Store) getPeerStatus(ctx context.Context) status {
	if s.options.Remote == nil {
		return status{}
	}
	ctx, cancel := context.WithTimeout(ctx, peerStatusTimeout)
	defer cancel()
	peer, _ := s.options.Remote.getBestStatus(ctx)
	return peer
}

func (s *Store) isDownloadBetter(peer status, height uint64) bool {
	if peer.Height <= height {
		return false
	}
	dueCost := max(minDownloadCost, uint64(s.snapshots.getNewest().byteCount/snapshotBytesPerCost/2))
	return peer.Floor > height+1 || (peer.Height-height)*(peer.BlockCost+blockFetchCost) > dueCost
}

// downloadState stores and returns a peer's snapshot, which must be at minHeight or above.
func (s *Store) downloadState(ctx context.Context, minHeight uint64) (downloaded state, err error) {
	start := time.Now()
	err = s.options.Remote.readSnapshot(ctx, minHeight, func(body io.Reader) error {
		file, fileErr := diskio.CreatePendingFile(s.snapshots.directory)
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
		if downloaded, err = readState(body, s.options.Genesis); err != nil {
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
		s.replayCost.Store(0)
		s.options.Logger.Info("downloaded snapshot", "block", downloaded.seal.Block, "duration", time.Since(start))
		if err := s.copyVoids(ctx, downloaded.seal.Block); err != nil {
			s.options.Logger.Warn("void marks before the snapshot are not copied yet", "error", err)
		}
	}
	return downloaded, err
}

func readState(reader io.Reader, genesis *chain.Genesis) (state, error) {
	accounts, seal, err := ledger.ReadSnapshot(reader, genesis)
	return state{accounts, seal}, err
}

// loadState replays the stored blocks onto the newest base that works.
func (s *Store) loadState(ctx context.Context) (state, error) {
	var failures error
	for _, base := range s.snapshots.listBases() {
		start, path := time.Now(), s.snapshots.getPath(base.height)
		if base.height == 0 {
			path = s.options.GenesisAccountsFile
		}
		loaded, err := s.loadBase(path, base.height)
		if err == nil {
			if err = s.replayBlocks(ctx, &loaded); err == nil {
				s.options.Logger.Info("restored state", "snapshot", base.height, "block", loaded.seal.Block, "duration", time.Since(start))
				return loaded, nil
			}
			loaded.ledger.Close()
		}
		if ctx.Err() != nil {
			return state{}, ctx.Err()
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", path, err))
		if base.height != 0 {
			s.options.Logger.Error("snapshot is unusable; renaming it", "path", path+unusableSuffix, "error", err)
			failures = errors.Join(failures, s.snapshots.setAside(base.height))
		}
	}
	return state{}, failures
}

func (s *Store) loadBase(path string, height uint64) (state, error) {
	file, err := os.Open(path)
	if err != nil {
		return state{}, err
	}
	defer file.Close()
	loaded, err := readState(file, s.options.Genesis)
	if err == nil && loaded.seal.Block != height {
		loaded.ledger.Close()
		return state{}, fmt.Errorf("snapshot is at block %d, expected %d", loaded.seal.Block, height)
	}
	return loaded, err
}

// replayBlocks applies the stored blocks after current.seal, up to the first that cannot be read. It
// decodes several blocks at a time, because that takes longer than applying them.
func (s *Store) replayBlocks(ctx context.Context, current *state) error {
	gap, _ := s.blocks.GetCoverage().FindGap(current.seal.Block+1, math.MaxUint64)
	readerCount := min(maxReplayReaders, runtime.GOMAXPROCS(0))
	var pending []chan *chain.Block
	s.replayCost.Store(0)
	for next := current.seal.Block + 1; next < gap.First || len(pending) > 0; pending = pending[1:] {
		for ; next < gap.First && len(pending) < readerCount; next++ {
			result, number := make(chan *chain.Block, 1), next
			pending = append(pending, result)
			go func() { result <- s.readForReplay(ctx, number) }()
		}
		block := <-pending[0]
		if block == nil || ctx.Err() != nil {
			break
		}
		if block.Entries[0].Parent != current.seal.Hash {
			return fmt.Errorf("block %d does not follow %s", block.Number(), current.seal.Position())
		}
		for _, entry := range block.Entries {
			version, err := current.ledger.ApplyEntry(entry)
			if err != nil {
				return fmt.Errorf("replay %s: %w", entry.Position(), err)
			}
			current.ledger.Release(version)
		}
		current.seal = block.SealEntry()
		s.countReplayCost(block)
	}
	return ctx.Err()
}

// readForReplay returns nil if neither the disk nor a peer has the block.
func (s *Store) readForReplay(ctx context.Context, number uint64) *chain.Block {
	block, err := s.blocks.ReadBlock(number)
	if errors.Is(err, history.ErrMissing) && s.options.Remote != nil {
		block, err = s.options.Remote.fetchBlock(ctx, number)
	}
	if err != nil {
		s.options.Logger.Error("replay stops before an unreadable block", "block", number, "error", err)
		return nil
	}
	return block
}
