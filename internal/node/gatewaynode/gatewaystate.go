package gatewaynode

import (
	"context"
	"errors"
	"math"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/node/gatewayloop"
	"github.com/zamora-pay/zanzibar/internal/node/shell"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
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

// stateSource is a *statefiles.GatewayState, which describes the methods, or a lightState.
type stateSource interface {
	Restore(ctx context.Context) (*ledger.Ledger, *chain.Entry, error)
	DownloadSnapshot(ctx context.Context) (*ledger.Ledger, *chain.Entry, error)
	Append(block *chain.Block)
	Run(ctx context.Context, source archiveapi.SnapshotSource)
}

var _ statefiles.DeltaSource = (*gatewayloop.Loop)(nil)

// gatewayState gives a gateway's follower its first state, and the blocks or snapshots with which it catches up.
type gatewayState struct {
	follower  *gatewayloop.Loop
	stored    stateSource
	downloads *archiveclient.CatchUp
	// maxLagBlockCount is the lag from which it installs a snapshot.
	maxLagBlockCount uint64
	// maxReplayPaymentCount is set before the follower runs.
	maxReplayPaymentCount uint64
}

func openGatewayState(f *gatewayloop.Loop, directory *datadir.Directory) (*gatewayState, error) {
	state := &gatewayState{
		follower: f, downloads: f.Producers.NewCatchUp(f.Context), maxLagBlockCount: maxReplayBlockCount,
	}
	if f.IsLightGateway() {
		state.stored, state.maxLagBlockCount = lightState{f}, maxLightReplayBlockCount
		return state, nil
	}
	minAccountCount := minStoredAccountCount
	if f.StoresState != nil && *f.StoresState {
		minAccountCount = 0
	} else if f.StoresState != nil {
		minAccountCount = math.MaxInt
	}
	stored, err := statefiles.OpenGatewayState(statefiles.Options{
		Directory: directory.StatePath(), Genesis: f.Genesis, Logger: f.Logger, Remote: f.Producers, Verifier: f.Keys.Final,
	}, minAccountCount)
	state.stored = stored
	return state, err
}

// runFollower restores the state, and runs the follower until the process ends.
func (g *gatewayState) runFollower(archiver replica.Archiver) {
	f := g.follower
	state, final, err := g.stored.Restore(f.Context)
	if err != nil {
		f.StopIfUnsupported(err)
		return
	}
	f.Logger.Info("state restored", "height", final.Block, "account_count", state.AccountCount())
	g.maxReplayPaymentCount = uint64(max(minSkippedPaymentCount, state.AccountCount()/accountsPerReplayedPayment))
	f.Initialize(state, final, nil, stateRecorder{archiver, f.Process, g.stored})
	f.RunTask(func() { g.stored.Run(f.Context, f) })
	f.RunTask(f.WatchGenerations)
	f.Run()
}

// stateRecorder is an archiver that also records the key changes of each final block, and stores it on a gateway's
// disk.
type stateRecorder struct {
	replica.Archiver
	process *shell.Process
	stored  stateSource
}

func (r stateRecorder) Append(block *chain.Block) {
	r.process.RecordFinalChanges(block)
	r.stored.Append(block)
	r.Archiver.Append(block)
}

// downloadBlockOrSnapshot returns the block with that number. If that block is pruned, or the replay from it to the head
// would be too long, it installs a snapshot instead and returns nil, after which the state machine requests a later block.
func (g *gatewayState) downloadBlockOrSnapshot(ctx context.Context, number uint64) (*chain.Block, error) {
	lagBlockCount := uint64(0)
	if status := g.follower.Monitor.Gateway.Load(); status != nil && status.KnownFinalHeight > number {
		lagBlockCount = status.KnownFinalHeight - number
	}
	if lagBlockCount >= g.maxLagBlockCount {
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
	state, final, err := g.stored.DownloadSnapshot(f.Context)
	if err != nil {
		return err
	}
	if view, _ := f.View.Get(); chain.GetGeneration(final.Epoch) > chain.GetGeneration(view.Final.Epoch) {
		// Nothing links the snapshot to the blocks that the gateway has served.
		state.Close()
		f.RequestRestart(shell.ErrChainReplaced)
		return shell.ErrChainReplaced
	}
	f.Loop.Schedule(func(now monotime.Time) {
		f.Machine.InstallSnapshot(now, state, final)
		f.Keys.Final.SetChanges(f.Machine.Replica().View().GetFinalSchedule(f.Genesis).Changes)
	})
	return nil
}
