// Package gatewayloop runs a gateway.Machine and serves the public API from it, in a gateway or in a producer.
package gatewayloop

import (
	"context"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/node/eventloop"
	"github.com/zamora-pay/zanzibar/internal/node/shell"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveserver"
)

const (
	submissionMailboxBytes = 128 << 20
	lookupTimeout          = 2 * time.Second
	// maxInlineStepBytes is about 200 transfers, whose execution takes several times as long as the wake-up of a thread.
	maxInlineStepBytes = 32 << 10
)

// LocalProducer is the producer that embeds a gateway's event loop.
type LocalProducer interface {
	// ReceiveFromGateway queues a message of the embedded gateway.
	ReceiveFromGateway(from wire.Address, message wire.Message)
	// GetOldestHeight returns the first block of the complete history.
	GetOldestHeight() uint64
	chainview.BlockPublisher
	FindUnresolvedPayment(hash common.Hash) chainview.HolderAnswer
}

// Loop is the event loop of a gateway.Machine, and that machine's environment.
type Loop struct {
	*shell.Process
	Outbox  *transport.Outbox
	flusher eventloop.OutboxFlusher
	// Local is the producer that embeds the follower, or nil.
	Local     LocalProducer
	History   archiveapi.Reader
	Producers *archiveclient.Client
	voids     *voidCache
	// FilterCursors is the table of Local, or nil.
	FilterCursors *archiveserver.FilterCursorTable
	DownloadBlock func(ctx context.Context, number uint64) (*chain.Block, error)

	// NewerGeneration feeds watchGenerations, or stopOnReplacedChain in a producer.
	NewerGeneration chan chain.KnownPositions

	Loop        *eventloop.Loop
	Messages    *eventloop.Mailbox[eventloop.Envelope]
	submissions *eventloop.Mailbox[[]*chainview.Submission]
	excess      *eventloop.Mailbox[excessGroup]
	// nonceFilter is Machine.GetNonceFilter after the last step, or nil.
	nonceFilter atomic.Pointer[chainview.NonceFilter]
	// nextSubmitAt is Machine.GetNextSubmitTime. A step clears it before it takes the submissions, so whoever reads another
	// value after adding some knows that a later step is due.
	nextSubmitAt atomic.Int64
	// receivedBytes counts the messages since the last stepAfterReceive.
	receivedBytes atomic.Int64
	// isBusy is that of flusher.
	isBusy atomic.Bool
	// barrierAt and reportsAt are the newest times for which a reader needs a barrier, and the reports of all producers.
	barrierAt, reportsAt atomic.Int64
	// soloSince is the time of the last step after which the view was stale or had a quorum leader.
	soloSince atomic.Int64

	// mutex guards machine, which is nil until isRunning is set. The loop holds it for one step at a time.
	mutex     sync.RWMutex
	Machine   *gateway.Machine
	isRunning atomic.Bool

	View             eventloop.Publication[*chainview.View]
	proofs           eventloop.Publication[gateway.Proofs]
	ResubmittedCount atomic.Uint64
	statusAt         monotime.Time
}

func New(p *shell.Process) *Loop {
	loop := eventloop.New(p.Clock, p.Logger.With("loop", "gateway"))
	f := &Loop{
		NewerGeneration: make(chan chain.KnownPositions, 1),
		Process:         p,
		voids:           newVoidCache(),
		Loop:            loop,
		Messages:        eventloop.NewMailbox[eventloop.Envelope](loop, eventloop.MessageMailboxBytes),
		submissions:     eventloop.NewMailbox[[]*chainview.Submission](loop, submissionMailboxBytes),
		excess:          eventloop.NewMailbox[excessGroup](loop, 1),
	}
	f.View.Publish(&chainview.View{Final: p.Genesis.BuildSeal(), IsPlaceholder: true})
	f.proofs.Publish(gateway.Proofs{})
	return f
}

// Initialize creates the machine. The arguments are described at gateway.Options.
func (f *Loop) Initialize(
	state *ledger.Ledger, final *chain.Entry, accounts replica.AccountReader, archiver replica.Archiver,
) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.Keys.Final.SetChanges(state.GetSchedule().Changes)
	limits := replica.DefaultLimits
	if f.ID.Role == wire.RoleGateway && !f.IsLightGateway() {
		limits.CacheBytes = int(f.PaymentCacheBytes - f.getFilterBytes())
	}
	f.Machine = gateway.New(gateway.Options{
		Genesis: f.Genesis, ID: f.ID, Incarnation: rand.Uint32(), Environment: f, Logger: f.Logger,
		Verifiers: slices.Collect(maps.Keys(f.Verifiers)),
		Ledger:    state, Final: final, Accounts: accounts, Limits: limits,
		Archiver: voidRecorder{archiver, f.voids},
	})
	f.View.Publish(f.Machine.Replica().View())
	f.isRunning.Store(true)
}

// getFilterBytes returns the part of PaymentCacheBytes that belongs to the filter of older payments.
func (f *Loop) getFilterBytes() uint64 { return f.PaymentCacheBytes / 4 }

// Receive queues a message from a link.
func (f *Loop) Receive(from wire.Address, message wire.Message) {
	if f.isRunning.Load() && eventloop.ScanBodies(message) {
		byteCount := wire.EstimateBytes(message)
		f.Messages.Put(f.Context, eventloop.Envelope{From: from, Message: message}, byteCount)
		f.receivedBytes.Add(int64(byteCount))
	}
}

// StepAfterReceive arranges a step for the queued messages. While the loop is busy, a link's reader leaves a long step
// to the loop's own goroutine, and decodes the next batch meanwhile. Doing both would limit a gateway to one core.
// Otherwise the step is cheapest on the core whose cache has the batch.
func (f *Loop) StepAfterReceive() {
	if f.receivedBytes.Swap(0) > maxInlineStepBytes && f.isBusy.Load() {
		f.Loop.Notify()
	} else {
		f.Loop.Poll()
	}
}

func (f *Loop) HandleLinkUp(remote wire.Address) {
	if remote.Lane == wire.LaneClient && remote.Node.Role != wire.RoleBroker {
		f.Loop.Schedule(func(monotime.Time) { f.Machine.HandleLinkUp(remote.Node) })
	}
}

// endCalls answers the sends that still wait.
func (f *Loop) endCalls() {
	if f.isRunning.Load() {
		f.Loop.Schedule(func(now monotime.Time) { f.Machine.EndCalls(now) })
	}
}

// ArchiveTailCertificates queues the certificates of the blocks that are not final for the disk,
// as every other node may be stopping too.
func (f *Loop) ArchiveTailCertificates() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.Machine.Replica().ArchiveTailCertificates()
}

func (f *Loop) Run() { f.Loop.Run(f.Context, f.step) }

func (f *Loop) step() monotime.Time {
	f.nextSubmitAt.Store(0)
	finished, received, submitted := f.Loop.Events.Take(), f.Messages.Take(), f.submissions.Take()
	// Each group of excess precedes the submissions that were screened with it.
	excess := f.excess.Take()
	f.mutex.Lock()
	f.Machine.RequestBarrier(monotime.Time(f.barrierAt.Load()))
	f.Machine.RequestReports(monotime.Time(f.reportsAt.Load()))
	now := f.Clock.Now()
	for _, handle := range finished {
		handle(now)
	}
	for _, item := range received {
		f.Machine.HandleMessage(now, item.From, item.Message)
	}
	for _, group := range excess {
		f.Machine.RefuseExcess(now, group.payments)
	}
	for _, submissions := range submitted {
		f.Machine.Submit(now, submissions...)
	}
	wakeAt := f.Machine.Step(now)
	// The view goes first, so that a reader who has seen a proof also sees the view that it proves.
	f.View.Publish(f.Machine.Replica().View())
	proofs := f.Machine.GetProofs()
	if freshness := proofs.Evaluate(now); freshness.Final || !freshness.Provisional {
		f.soloSince.Store(int64(now))
	}
	readers := f.proofs.Replace(proofs)
	f.nextSubmitAt.Store(int64(f.Machine.GetNextSubmitTime(now)))
	f.publishNonceFilter(now)
	f.reportNewerGeneration()
	f.mutex.Unlock()
	f.flusher.FlushOutbox(f.Outbox, now, f.Clock.Now())
	f.isBusy.Store(f.flusher.IsBusy())
	readers.Wake()

	f.startCompletions(f.Machine.TakeCompletions())
	startRefusals(excess)
	f.ResubmittedCount.Store(f.Machine.GetResubmittedCount())
	if now-f.statusAt >= shell.StatusPeriod {
		f.statusAt = now
		f.Monitor.Gateway.Store(new(f.Machine.GetStatus(now)))
	}
	return wakeAt
}

func (f *Loop) GetLeader() (wire.NodeID, bool) {
	status := f.Monitor.Gateway.Load()
	if status == nil || status.Leader == wire.NoProducer {
		return wire.NodeID{}, false
	}
	return wire.Producer(status.Leader), true
}

// Send implements gateway.Environment.
func (f *Loop) Send(to wire.Address, message wire.Message) {
	if to.Node != f.ID {
		f.Outbox.Send(to, message)
		return
	}
	f.Local.ReceiveFromGateway(to, message)
}

// RequestBlock implements gateway.Environment.
func (f *Loop) RequestBlock(number uint64) {
	go func() {
		block := f.TryDownloadBlock(f.DownloadBlock, number)
		f.Loop.Schedule(func(now monotime.Time) { f.Machine.HandleBlock(now, block) })
	}()
}

// RequestLookup implements gateway.Environment.
func (f *Loop) RequestLookup(hash common.Hash, through uint64) {
	go func() {
		record, err := f.findFinalPayment(f.Context, hash, through)
		f.Loop.Schedule(func(now monotime.Time) { f.Machine.HandleLookup(now, hash, record, err) })
	}()
}

// RequestFinalBlock implements gateway.Environment.
func (f *Loop) RequestFinalBlock(number uint64) {
	go func() {
		block := f.TryDownloadBlock(f.History.GetBlock, number)
		f.Loop.Schedule(func(now monotime.Time) { f.Machine.HandleFinalBlock(now, block) })
	}()
}

// GetOldestHeight implements gateway.Environment.
func (f *Loop) GetOldestHeight() uint64 { return f.Local.GetOldestHeight() }

// findFinalPayment searches the history up to height through. It returns nil if the payment is not there.
func (f *Loop) findFinalPayment(
	ctx context.Context, hash common.Hash, through uint64,
) (*chainview.PaymentRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	location, err := f.History.FindPayment(ctx, hash, through)
	if err != nil || location == nil {
		return nil, err
	}
	return new(newFinalRecord(location)), nil
}

func newFinalRecord(location *archiveapi.PaymentLocation) chainview.PaymentRecord {
	return chainview.PaymentRecord{
		Status:    chainview.StatusFinal,
		Payment:   location.Payment,
		Slot:      location.Slot,
		BlockHash: location.BlockHash,
		BlockTime: location.BlockTime,
	}
}

// WriteSnapshot implements archiveapi.SnapshotSource for a machine with accounts of its own.
func (f *Loop) WriteSnapshot(writer io.Writer) (*chain.Entry, error) {
	reader, unshare := f.shareAccounts()
	defer unshare()
	return reader.WriteSnapshot(writer)
}

// WriteDelta implements statefiles.DeltaSource for the same.
func (f *Loop) WriteDelta(writer io.Writer, previous *ledger.Delta) (*ledger.Delta, error) {
	reader, unshare := f.shareAccounts()
	defer unshare()
	return reader.WriteDelta(writer, previous)
}

func (f *Loop) shareAccounts() (_ *execution.Reader, unshare func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	source := f.Machine.Replica()
	return source.Share(), func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		source.Unshare()
	}
}
