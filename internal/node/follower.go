package node

import (
	"context"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
)

const (
	submissionMailboxBytes = 128 << 20
	// maxInlineCompletionCount is the number of answers whose encoding costs the loop about as much as waking another thread.
	maxInlineCompletionCount = 32
	blockDownloadTimeout     = 30 * time.Second
	lookupTimeout            = 2 * time.Second
	// maxInlineStepBytes is about 200 transfers, whose execution takes several times as long as the wake-up of a thread.
	maxInlineStepBytes = 32 << 10
)

// published is an immutable value with a channel that is closed when a newer value replaces it.
type published[T comparable] struct {
	value    T
	replaced chan struct{}
}

// publication hands values from one goroutine to many.
type publication[T comparable] struct {
	current atomic.Pointer[published[T]]
}

func (p *publication[T]) publish(value T) {
	if previous := p.current.Load(); previous == nil || previous.value != value {
		p.current.Store(&published[T]{value, make(chan struct{})})
		if previous != nil {
			close(previous.replaced)
		}
	}
}

func (p *publication[T]) get() (T, <-chan struct{}) {
	current := p.current.Load()
	return current.value, current.replaced
}

// follower is the event loop of a gateway.Machine, and that machine's environment.
type follower struct {
	*process
	outbox  *transport.Outbox
	flusher outboxFlusher
	// local is the producer that embeds the follower, or nil.
	local         *sealer
	history       archiveapi.Reader
	producers     *archiveclient.Client
	voids         *voidCache
	downloadBlock func(ctx context.Context, number uint64) (*chain.Block, error)

	// newerGeneration feeds watchGenerations, or stopOnReplacedChain in a producer.
	newerGeneration chan chain.KnownPositions

	loop        *eventLoop
	messages    *mailbox[envelope]
	submissions *mailbox[[]*chainview.Submission]
	// receivedBytes counts the messages since the last stepAfterReceive.
	receivedBytes atomic.Int64
	// barrierAt and reportsAt are the newest times for which a reader needs a barrier, and the reports of all producers.
	barrierAt, reportsAt atomic.Int64
	// soloSince is the time of the last step after which the view was stale or had a quorum leader.
	soloSince atomic.Int64

	// mutex guards machine, which is nil until isRunning is set. The loop holds it for one step at a time.
	mutex     sync.RWMutex
	machine   *gateway.Machine
	isRunning atomic.Bool

	view             publication[*chainview.View]
	proofs           publication[gateway.Proofs]
	resubmittedCount atomic.Uint64
	statusAt         monotime.Time
}

func newFollower(p *process) *follower {
	loop := newEventLoop(p.clock, p.logger.With("loop", "gateway"))
	f := &follower{
		newerGeneration: make(chan chain.KnownPositions, 1),
		process:         p, voids: newVoidCache(), loop: loop, messages: newMailbox[envelope](loop, messageMailboxBytes),
		submissions: newMailbox[[]*chainview.Submission](loop, submissionMailboxBytes),
	}
	f.view.publish(&chainview.View{Final: p.Genesis.BuildSeal(), IsPlaceholder: true})
	f.proofs.publish(gateway.Proofs{})
	return f
}

func (f *follower) initialize(state *ledger.Ledger, final *chain.Entry, archiver replica.Archiver) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.keys.Final.SetChanges(state.GetSchedule().Changes)
	f.machine = gateway.New(gateway.Options{
		Genesis: f.Genesis, ID: f.ID, Environment: f, Logger: f.logger,
		Verifiers: slices.Collect(maps.Keys(f.Verifiers)),
		Ledger:    state, Final: final, Limits: replica.DefaultLimits, Archiver: voidRecorder{configRecorder{archiver, f.keys.Final}, f.voids},
	})
	f.view.publish(f.machine.Replica().View())
	f.isRunning.Store(true)
}

// receive queues a message from a link.
func (f *follower) receive(from wire.Address, message wire.Message) {
	if f.isRunning.Load() && decodeBodies(message) {
		byteCount := wire.EstimateBytes(message)
		f.messages.put(f.ctx, envelope{from, message}, byteCount)
		f.receivedBytes.Add(int64(byteCount))
	}
}

// stepAfterReceive arranges a step for the queued messages. A link's reader leaves a long step to the loop's own
// goroutine, so that it decodes the next batch meanwhile. Doing both would limit a gateway to one core.
func (f *follower) stepAfterReceive() {
	if f.receivedBytes.Swap(0) > maxInlineStepBytes {
		f.loop.notify()
	} else {
		f.loop.poll()
	}
}

func (f *follower) handleLinkUp(remote wire.Address) {
	if remote.Lane == wire.LaneClient && remote.Node.Role != wire.RoleBroker {
		f.loop.schedule(func(monotime.Time) { f.machine.HandleLinkUp(remote.Node) })
	}
}

// endCalls answers the sends that still wait.
func (f *follower) endCalls() {
	if f.isRunning.Load() {
		f.loop.schedule(func(now monotime.Time) { f.machine.EndCalls(now) })
	}
}

// archiveTailCertificates queues the certificates of the blocks that are not final for the disk, as every other node may be stopping too.
func (f *follower) archiveTailCertificates() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.machine.Replica().ArchiveTailCertificates()
}

func (f *follower) run() { f.loop.run(f.ctx, f.step) }

func (f *follower) step() monotime.Time {
	finished, received, submitted := f.loop.events.take(), f.messages.take(), f.submissions.take()
	f.mutex.Lock()
	f.machine.RequestBarrier(monotime.Time(f.barrierAt.Load()))
	f.machine.RequestReports(monotime.Time(f.reportsAt.Load()))
	now := f.clock.now()
	for _, handle := range finished {
		handle(now)
	}
	for _, item := range received {
		f.machine.HandleMessage(now, item.from, item.message)
	}
	for _, submissions := range submitted {
		f.machine.Submit(now, submissions...)
	}
	wakeAt := f.machine.Step(now)
	// The view goes first, so that a reader who has seen a proof also sees the view that it proves.
	f.view.publish(f.machine.Replica().View())
	proofs := f.machine.GetProofs()
	if freshness := proofs.Evaluate(now); freshness.Final || !freshness.Provisional {
		f.soloSince.Store(int64(now))
	}
	f.proofs.publish(proofs)
	f.reportNewerGeneration()
	f.mutex.Unlock()
	f.flusher.flushOutbox(f.outbox, now, f.clock.now())

	completions := f.machine.TakeCompletions()
	if len(completions) > maxInlineCompletionCount {
		go runCompletions(slices.Clone(completions))
	} else {
		runCompletions(completions)
	}
	clear(completions)
	f.resubmittedCount.Store(f.machine.GetResubmittedCount())
	if now-f.statusAt >= statusPeriod {
		f.statusAt = now
		f.monitor.gateway.Store(new(f.machine.GetStatus(now)))
	}
	return wakeAt
}

func runCompletions(completions []gateway.Completion) {
	for index := range completions {
		completions[index].Submission.Done(completions[index].Record, completions[index].Error)
	}
}

func (f *follower) getLeader() (wire.NodeID, bool) {
	status := f.monitor.gateway.Load()
	if status == nil || status.Leader == wire.NoProducer {
		return wire.NodeID{}, false
	}
	return wire.Producer(status.Leader), true
}

// Send implements gateway.Environment.
func (f *follower) Send(to wire.Address, message wire.Message) {
	if to.Node != f.ID {
		// While the archive is full, an embedded gateway gets entries only from its own sealer, which takes none.
		if _, isFetch := message.(*wire.Fetch); !isFetch || f.local == nil || !f.local.archive.IsFull() {
			f.outbox.Send(to, message)
		}
		return
	}
	f.local.receive(to, message)
	f.local.loop.notify()
}

// RequestBlock implements gateway.Environment.
func (f *follower) RequestBlock(number uint64) {
	go func() {
		block := f.tryDownloadBlock(f.downloadBlock, number)
		f.loop.schedule(func(now monotime.Time) { f.machine.HandleBlock(now, block) })
	}()
}

// tryDownloadBlock returns nil on failure, after which the state machine asks again.
func (p *process) tryDownloadBlock(download func(context.Context, uint64) (*chain.Block, error), number uint64) *chain.Block {
	ctx, cancel := context.WithTimeout(p.ctx, blockDownloadTimeout)
	defer cancel()
	block, err := download(ctx, number)
	if err != nil {
		p.logger.Debug("block download failed", "block", number, "error", err)
		return nil
	}
	return block
}

// RequestLookup implements gateway.Environment.
func (f *follower) RequestLookup(hash common.Hash, through uint64) {
	go func() {
		record, err := f.findFinalPayment(f.ctx, hash, through)
		f.loop.schedule(func(now monotime.Time) { f.machine.HandleLookup(now, hash, record, err) })
	}()
}

// RequestFinalBlock implements gateway.Environment.
func (f *follower) RequestFinalBlock(number uint64) {
	go func() {
		block := f.tryDownloadBlock(f.history.GetBlock, number)
		f.loop.schedule(func(now monotime.Time) { f.machine.HandleFinalBlock(now, block) })
	}()
}

// GetOldestHeight implements gateway.Environment.
func (f *follower) GetOldestHeight() uint64 { return f.local.archive.GetCompleteFloor() }

// findFinalPayment searches the history up to height through. It returns nil if the payment is not there.
func (f *follower) findFinalPayment(ctx context.Context, hash common.Hash, through uint64) (*chainview.PaymentRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	location, err := f.history.FindPayment(ctx, hash, through)
	if err != nil || location == nil {
		return nil, err
	}
	return new(newFinalRecord(location)), nil
}

func newFinalRecord(location *archiveapi.PaymentLocation) chainview.PaymentRecord {
	return chainview.PaymentRecord{
		Status: chainview.StatusFinal, Payment: location.Payment, Slot: location.Slot, BlockHash: location.BlockHash, BlockTime: location.BlockTime,
	}
}

// WriteSnapshot implements archiveapi.SnapshotSource.
func (f *follower) WriteSnapshot(writer io.Writer) (*chain.Entry, error) {
	f.mutex.Lock()
	source := f.machine.Replica()
	seal, state, version := source.Pin()
	f.mutex.Unlock()
	defer func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		source.Unpin(seal)
	}()
	return seal, state.WriteSnapshot(writer, seal, version, f.mutex.RLocker())
}
