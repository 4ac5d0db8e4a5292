package node

import (
	"context"
	"errors"
	"time"

	"github.com/zamora-pay/zanzibar/internal/archive"
	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainview"
	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/monotime"
	"github.com/zamora-pay/zanzibar/internal/transport"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

const (
	// maxReplayBlockCount is the lag from which a gateway downloads a snapshot instead of blocks.
	maxReplayBlockCount = 600
	snapshotRetryDelay  = 100 * time.Millisecond
	// snapshotLogPeriod is the number of failed downloads per log line.
	snapshotLogPeriod = 100
)

func (p *process) startGateway() error {
	if _, err := p.openDataDirectory(); err != nil {
		return err
	}
	follower := newFollower(p)
	remote := p.newArchiveClient(follower.getLeader)
	var relayed *transport.Outbox
	var relay *gateway.Relay
	mesh := p.newMesh(p.registry, func(from wire.Address, message wire.Message) {
		if from.Lane == wire.LaneLog {
			relay.HandleMessage(from, message)
		} else {
			follower.receive(from, message)
		}
	}, func(from wire.Address) {
		if from.Lane == wire.LaneLog {
			relayed.Flush()
		} else {
			follower.stepAfterReceive()
		}
	})
	relayed, follower.outbox, follower.history = mesh.NewOutbox(), mesh.NewOutbox(), remote
	follower.producers = remote
	relay = gateway.NewRelay(p.Genesis, relayed)
	follower.downloadBlock = func(ctx context.Context, number uint64) (*chain.Block, error) {
		return follower.downloadBlockOrSnapshot(ctx, remote, number)
	}
	dialAll(mesh, wire.RoleProducer, p.Producers, wire.LaneLog, wire.LaneClient)
	dialAll(mesh, wire.RoleBroker, p.Brokers, wire.LaneLog, wire.LaneClient)
	for verifier, endpoint := range p.Verifiers {
		mesh.Dial(wire.Address{Node: verifier, Lane: wire.LaneClient}, endpoint)
	}

	uploader := archive.NewUploader(remote)
	p.runTask(func() { uploader.Run(p.ctx) })
	p.runTask(func() {
		for attempt := 1; p.ctx.Err() == nil; attempt++ {
			state, final, err := remote.DownloadSnapshot(p.ctx)
			if err == nil {
				p.logger.Info("snapshot loaded", "height", final.Block, "account_count", state.AccountCount())
				follower.initialize(state, final, archive.NewUploadFilter(p.Genesis, uploader.PutCertificates))
				follower.run()
				return
			}
			if attempt%snapshotLogPeriod == 0 {
				p.logger.Warn("no producer has served a snapshot yet", "error", err)
			}
			time.Sleep(snapshotRetryDelay)
		}
	})
	return p.serveAPI(newBackend(follower))
}

// downloadBlockOrSnapshot returns a block, or installs a snapshot if the block is pruned or far from the head.
func (f *follower) downloadBlockOrSnapshot(ctx context.Context, remote *archive.Client, number uint64) (*chain.Block, error) {
	if status := f.monitor.gateway.Load(); status == nil || status.KnownFinalHeight < number+maxReplayBlockCount {
		if block, err := remote.GetBlock(ctx, number); !errors.Is(err, chainview.ErrPruned) {
			return block, err
		}
	}
	state, final, err := remote.DownloadSnapshot(f.ctx)
	if err == nil {
		f.logger.Info("snapshot loaded", "height", final.Block, "previous_height", number-1)
		f.loop.schedule(func(now monotime.Time) {
			f.machine.InstallSnapshot(now, state, final)
			f.keys.final.SetChanges(f.machine.Replica().View().GetFinalSchedule(f.Genesis).Changes)
		})
	}
	return nil, err
}
