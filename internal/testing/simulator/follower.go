package simulator

import (
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// gatewaySnapshotPercent is the share of a gateway's block downloads that install a snapshot instead.
const gatewaySnapshotPercent = 10

// follower is the shell and the environment of a gateway.Machine, in a gateway or in a producer.
type follower struct {
	node    *node
	machine *gateway.Machine
	process *process
	// view is the newest view that has been checked.
	view  *chainview.View
	calls []*call
	reads []barrierRead
	// statusLookups holds those that wait for a barrier.
	statusLookups []*statusLookup
	// brokerSentAt holds the send time of each broker's newest report that has arrived.
	brokerSentAt [brokerCount]time.Duration
	// preconfirmedAt is the start of the newest call that ended with a preconfirmation.
	preconfirmedAt time.Duration
	// promises holds the preconfirmations that this process has not yet shown as honored or void: its own, and on the
	// full gateway those of the light ones.
	promises []*promise
	proofs   proofArchiver
}

func (n *node) startGateway() {
	c := n.cluster
	n.logRelay, n.linkProcess = gateway.NewRelay(c.genesis, n), n.addProcess(n.relay, nil)
	var download func(monotime.Time)
	download = func(monotime.Time) {
		source, duration := c.findArchive(n, 0)
		if source == nil {
			n.linkProcess.post(duration, download)
			return
		}
		state, final := n.downloadState(source.sealer.appendedHeight)
		n.linkProcess.post(duration, func(monotime.Time) { n.startFollower(state, final, nil) })
	}
	download(0)
}

func (n *node) startFollower(state *ledger.Ledger, final *chain.Entry, accounts replica.AccountReader) {
	c, f := n.cluster, &follower{node: n}
	options := gateway.Options{Genesis: c.genesis, ID: n.id, Environment: f, Logger: n.logger, Ledger: state, Final: final, Limits: c.limits}
	f.proofs = proofArchiver{follower: f, archived: map[uint64]chain.BlockCertificates{}}
	// The clock is random already. Another draw would change the run of every seed.
	options.Incarnation = uint32(n.clockOrigin)
	options.Accounts = accounts
	options.Archiver = &f.proofs
	f.machine = gateway.New(options)
	f.view, f.process, n.follower = f.machine.Replica().View(), n.addProcess(f.handleMessage, f.step), f
}

func (f *follower) getFinalHeight() uint64 { return f.view.Final.Block }

func (f *follower) handleMessage(now monotime.Time, received *input) {
	if sender := received.from.Node; sender.Role == wire.RoleBroker {
		f.brokerSentAt[sender.Index] = max(f.brokerSentAt[sender.Index], received.sentAt)
	}
	f.machine.HandleMessage(now, received.from, f.expandExcerpts(received.message))
}

func (f *follower) step(now monotime.Time) monotime.Time {
	c, wakeAt := f.node.cluster, f.machine.Step(now)
	if view := f.machine.Replica().View(); view != f.view {
		c.checkView(f, view)
		f.view = view
		if !f.node.isLight() {
			c.checkAccounts(f, view)
		}
		c.checkPromises(f)
		c.checkProofs(f)
	}
	for _, completion := range f.machine.TakeCompletions() {
		if errors.Is(completion.Error, chainview.ErrOverloaded) {
			c.overloadRefusalCount++
		}
		completion.Run(new(chain.Payment))
	}
	if len(f.reads) > 0 {
		f.reads = slices.DeleteFunc(f.reads, func(read barrierRead) bool { return c.tryFinishRead(f, now, &read) })
	}
	f.stepStatusLookups(now)
	return wakeAt
}

// Send implements gateway.Environment.
func (f *follower) Send(to wire.Address, message wire.Message) {
	f.node.cluster.send(f.node, true, to, message)
}

// RequestBlock implements gateway.Environment.
func (f *follower) RequestBlock(number uint64) {
	n, c := f.node, f.node.cluster
	if n.id.Role == wire.RoleProducer {
		if number > n.sealer.appendedHeight {
			c.fail(CheckFinality, "%s asks its archive for block %d, which has only %d", n, number, n.sealer.appendedHeight)
			return
		}
		f.process.post(c.fsyncDuration, func(now monotime.Time) { f.machine.HandleBlock(now, c.history.blocks[number]) })
		return
	}
	if source, duration := c.findArchive(n, number); source != nil && c.drawPercent(gatewaySnapshotPercent) {
		state, final := n.downloadState(source.sealer.appendedHeight)
		f.process.post(duration, func(now monotime.Time) {
			c.trace("%s installs the snapshot of block %d", n, final.Block)
			if n.isLight() {
				// It cannot detach the certificates of the blocks that it skips.
				f.proofs.owed = slices.DeleteFunc(f.proofs.owed, func(given promise) bool {
					return given.slot.Block <= final.Block
				})
			}
			f.machine.InstallSnapshot(now, state, final)
			f.machine.HandleBlock(now, nil)
		})
		return
	}
	c.downloadBlock(f.process, number, f.machine.HandleBlock)
}

// RequestLookup implements gateway.Environment.
func (f *follower) RequestLookup(hash common.Hash, through uint64) {
	record, duration, err := f.node.cluster.findFinalPayment(f.node, hash, through)
	f.process.post(duration, func(now monotime.Time) { f.machine.HandleLookup(now, hash, record, err) })
}

// RequestFinalBlock implements gateway.Environment. Only a producer calls it, for a block of its own archive.
func (f *follower) RequestFinalBlock(number uint64) {
	c := f.node.cluster
	f.process.post(c.fsyncDuration, func(now monotime.Time) { f.machine.HandleFinalBlock(now, c.history.blocks[number]) })
}

// GetOldestHeight implements gateway.Environment. The model of the archive prunes nothing.
func (*follower) GetOldestHeight() uint64 { return 0 }
