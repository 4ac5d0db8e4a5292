package node

import (
	"context"
	"errors"
	"math"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/statefiles"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
)

const (
	// maxReplayBlockCount is the lag from which a gateway downloads a snapshot instead of blocks, however small they are.
	maxReplayBlockCount = 600
	// A snapshot is also quicker than blocks with one payment per accountsPerReplayedPayment accounts. It empties the
	// window of recent blocks, so up to minSkippedPaymentCount payments are replayed anyway.
	accountsPerReplayedPayment = 4
	minSkippedPaymentCount     = 2_000_000
	// minStoredAccountCount is the default size from which a gateway stores its state. A smaller snapshot, of up to
	// 250 MB, reaches twelve gateways within two seconds.
	minStoredAccountCount = 1 << 22
)

// gatewayState gives a gateway's follower its first state, and the blocks or snapshots with which it catches up.
type gatewayState struct {
	follower  *follower
	stored    *statefiles.GatewayState
	downloads *archiveclient.CatchUp
	// maxReplayPaymentCount is set before the follower runs.
	maxReplayPaymentCount uint64
}

func openGatewayState(f *follower, directory *datadir.Directory) (*gatewayState, error) {
	minAccountCount := minStoredAccountCount
	if f.StoresState != nil && *f.StoresState {
		minAccountCount = 0
	} else if f.StoresState != nil {
		minAccountCount = math.MaxInt
	}
	stored, err := statefiles.OpenGatewayState(statefiles.Options{
		Directory: directory.StatePath(), Genesis: f.Genesis, Logger: f.logger, Remote: f.producers, Verifier: f.keys.Final,
	}, minAccountCount)
	return &gatewayState{follower: f, stored: stored, downloads: f.producers.NewCatchUp(f.ctx)}, err
}

// runFollower restores the state, and runs the follower until the process ends.
func (g *gatewayState) runFollower(archiver replica.Archiver) {
	f := g.follower
	state, final, err := g.stored.Restore(f.ctx)
	if err != nil {
		return
	}
	f.logger.Info("state restored", "height", final.Block, "account_count", state.AccountCount())
	g.maxReplayPaymentCount = uint64(max(minSkippedPaymentCount, state.AccountCount()/accountsPerReplayedPayment))
	f.initialize(state, final, stateRecorder{archiver, g.stored})
	f.runTask(func() { g.stored.Run(f.ctx, f) })
	f.runTask(f.watchGenerations)
	f.run()
}

// stateRecorder is an archiver that also stores each final block on a gateway's disk.
type stateRecorder struct {
	replica.Archiver
	stored *statefiles.GatewayState
}

func (r stateRecorder) Append(block *chain.Block) {
	r.stored.Append(block)
	r.Archiver.Append(block)
}

// downloadBlockOrSnapshot returns the block with that number. If that block is pruned, or the replay from it to the head
// would be too long, it installs a snapshot instead and returns nil, after which the state machine requests a later block.
func (g *gatewayState) downloadBlockOrSnapshot(ctx context.Context, number uint64) (*chain.Block, error) {
	lagBlockCount := uint64(0)
	if status := g.follower.monitor.gateway.Load(); status != nil && status.KnownFinalHeight > number {
		lagBlockCount = status.KnownFinalHeight - number
	}
	if lagBlockCount >= maxReplayBlockCount {
		return nil, g.installSnapshot()
	}
	block, err := g.downloads.GetBlock(ctx, number)
	if errors.Is(err, chainview.ErrPruned) {
		return nil, g.installSnapshot()
	} else if err != nil {
		return nil, err
	}
	// Without a snapshot, a long replay still makes progress.
	if isReplayLong := lagBlockCount*uint64(block.SealEntry().Count) >= g.maxReplayPaymentCount; isReplayLong && g.installSnapshot() == nil {
		return nil, nil
	}
	return block, nil
}

// installSnapshot downloads a producer's snapshot, and schedules it as the state of the follower.
func (g *gatewayState) installSnapshot() error {
	f := g.follower
	state, final, err := g.stored.DownloadSnapshot(f.ctx)
	if err != nil {
		return err
	}
	if view, _ := f.view.get(); chain.GetGeneration(final.Epoch) > chain.GetGeneration(view.Final.Epoch) {
		// Nothing links the snapshot to the blocks that the gateway has served.
		state.Close()
		f.requestRestart(errChainReplaced)
		return errChainReplaced
	}
	f.loop.schedule(func(now monotime.Time) {
		f.machine.InstallSnapshot(now, state, final)
		f.keys.Final.SetChanges(f.machine.Replica().View().GetFinalSchedule(f.Genesis).Changes)
	})
	return nil
}
