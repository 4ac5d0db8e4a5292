// Package bench is the load generator. It drives a cluster through the public API only, in open
// loop, and records everything that its clients see as a checker.History.
package bench

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/network/fdtable"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/floor"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/pipeline"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

const (
	// The load starts connectTime, and connectTimePerStream for each reader and merchant, after they begin to connect.
	connectTime          = 300 * time.Millisecond
	connectTimePerStream = time.Millisecond
	// subscribeTime is added for each subscription of a merchant.
	subscribeTime = 10 * time.Microsecond
	// wakeMargin is how early the coarse sleep before the load ends.
	wakeMargin = 5 * time.Millisecond
	// catchUpTimeout bounds the wait for readers and merchants after the load.
	catchUpTimeout = 30 * time.Second

	ballastBytesPerStream = 512 << 10
	maxBallastBytes       = 1536 << 20
)

// Options are the settings of a run that are not traffic.
type Options struct {
	// Log receives progress lines. It may be nil.
	Log io.Writer
	// StartAt, if set, is the start of the load, which several processes can share.
	StartAt time.Time
	// FundingKey, if set, pays the senders before the load.
	FundingKey *ecdsa.PrivateKey
	// FloorDirectory, if set, is where a bare quorum write is timed before the load.
	FloorDirectory string
	// OwnsProcess permits the run to lower GOMAXPROCS during the load.
	OwnsProcess bool
	// Script, if set, runs beside the load, which ends when it returns.
	Script func(context.Context, *Session) error
}

// run is the state that the parts of one run share.
type run struct {
	clock
	cluster  *Cluster
	workload *Workload
	options  Options
	history  *checker.History
	clients  *rpcClients
	// token is empty if the run has none.
	token string
	// sendNodes and readNodes index cluster.Nodes.
	sendNodes, readNodes []uint8

	plan *plan
	// addresses is indexed by account.
	addresses []common.Address

	generator *generator
	flood     flood
	// wallets is nil without Workload.HasWalletCalls.
	wallets   *walletDriver
	heads     *headWatcher
	voids     voidSightings
	blocks    *blockFetcher
	readers   []*reader
	merchants []*merchant

	lastAuditError atomic.Pointer[error]
	logMutex       sync.Mutex
}

// Run generates the workload and returns the history. Cancelling ctx during the load ends the load
// early, and still returns its history. If options.Script fails, Run returns both its error and the history.
func Run(ctx context.Context, cluster *Cluster, workload Workload, options Options) (*checker.History, error) {
	if err := workload.Validate(); err != nil {
		return nil, err
	}
	fdtable.Reserve()
	if workload.Seed == 0 {
		workload.Seed = 1 + rand.Uint64N(1<<53-1)
	}
	r := &run{cluster: cluster, workload: &workload, options: options, history: &checker.History{Seed: workload.Seed}}
	var err error
	r.token, err = cluster.fetchToken(ctx, r.estimateLoadEnd())
	if err != nil {
		return nil, err
	}
	if r.clients, err = newRPCClients(cluster, r.token); err != nil {
		return nil, err
	}
	defer r.clients.httpClient.CloseIdleConnections()
	if r.sendNodes, err = cluster.selectEndpoints(workload.SendTo); err != nil {
		return nil, fmt.Errorf("--send-to: %w", err)
	}
	if r.readNodes, err = cluster.selectEndpoints(workload.ReadFrom); err != nil {
		return nil, fmt.Errorf("--read-from: %w", err)
	}
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	for _, node := range cluster.Nodes {
		r.history.Nodes = append(r.history.Nodes, node.Node)
	}
	r.history.Description = []string{fmt.Sprintf("%s, on %d CPUs (%s)", workload.describe(), runtime.NumCPU(), describeHardware())}
	r.history.Description = append(r.history.Description, workload.describeTransfers()...)
	if options.FloorDirectory != "" {
		r.logf("timing a bare quorum write in %s", options.FloorDirectory)
		if r.history.Floor, err = floor.Measure(ctx, options.FloorDirectory); err != nil {
			return nil, fmt.Errorf("measure the floor: %w", err)
		}
	}
	r.heads, r.blocks = newHeadWatcher(r), newBlockFetcher(r)
	return r.execute(ctx)
}

func (r *run) logf(format string, arguments ...any) {
	if r.options.Log != nil {
		r.logMutex.Lock()
		defer r.logMutex.Unlock()
		fmt.Fprintf(r.options.Log, format+"\n", arguments...)
	}
}

// recordAuditError keeps the newest failure of a call that is retried, to explain missing evidence.
func (r *run) recordAuditError(err error) {
	if !errors.Is(err, context.Canceled) {
		r.lastAuditError.Store(&err)
	}
}

func (r *run) connect(nodes []uint8, path string, options pipeline.Options) []pipeline.Connection {
	connections := make([]pipeline.Connection, len(nodes))
	var dials sync.WaitGroup
	for index, node := range nodes {
		options := options
		options.Token = r.token
		options.Timeout = r.workload.ConfirmationWait + answerSlack
		if r.workload.Transport == "http" {
			options.URL = r.cluster.Nodes[node].RPCURL + path
			connections[index] = pipeline.NewHTTP(options)
		} else {
			options.URL = r.cluster.Nodes[node].WebSocketURL + path
			dials.Go(func() { connections[index] = pipeline.NewWebSocket(options) })
		}
	}
	dials.Wait()
	return connections
}

func closeConnections(connections []pipeline.Connection) {
	for _, connection := range connections {
		connection.Close()
	}
}

// setOrigin fixes the start of the load, and returns shortly before it.
func (r *run) setOrigin(ctx context.Context) error {
	leadTime := connectTime + time.Duration(r.workload.getStreamCount())*connectTimePerStream +
		time.Duration(r.workload.MerchantCount*r.workload.SubscriptionsPerMerchant)*subscribeTime
	r.origin = time.Now().Add(leadTime)
	r.history.Origin = r.origin.Round(0)
	if startAt := r.options.StartAt; !startAt.IsZero() {
		if startAt.Before(r.origin) {
			return fmt.Errorf("the payments were signed %s too late for --start-at", r.origin.Sub(startAt).Round(time.Millisecond))
		}
		r.origin, r.history.Origin = time.Now().Add(time.Until(startAt)), startAt
		r.logf("the load starts in %s", time.Until(startAt).Round(time.Second))
		_ = ctxtime.Sleep(ctx, time.Until(r.origin)-leadTime)
	}
	return ctx.Err()
}

// execute runs the load, and then observes until every payment has an outcome.
func (r *run) execute(ctx context.Context) (*checker.History, error) {
	var err error
	r.generator, err = newGenerator(r)
	if err != nil {
		return nil, err
	}
	reads := newReadGenerator(r)
	defer closeConnections(slices.Concat(r.generator.connections, reads.connections))
	// A collection beside thousands of busy streams stops the sends for tens of milliseconds. The
	// ballast is never touched, and postpones it. See journal/reader-scale.md.
	defer runtime.KeepAlive(make([]byte, min(r.workload.getStreamCount()*ballastBytesPerStream, maxBallastBytes)))
	runtime.GC()
	restoreThreads := r.limitThreads()
	defer restoreThreads()
	observer, err := startObserver()
	if err != nil {
		return nil, fmt.Errorf("start the process that times the blocks: %w", err)
	}
	defer func() { _ = observer.stop() }()
	if err := r.setOrigin(ctx); err != nil {
		return nil, err
	}
	if err := r.blocks.fetchFirstBlock(ctx); err != nil {
		return nil, fmt.Errorf("fetch the newest block: %w", err)
	}
	firstBlock := r.blocks.getFetchedHeight()

	// Observation outlives ctx, so that an interrupted run is still checked. If the observer fails, the run ends.
	auditContext := context.WithoutCancel(ctx)
	observedContext, endObservation := context.WithCancel(auditContext)
	defer endObservation()
	ctx, endRun := context.WithCancel(ctx)
	defer endRun()
	context.AfterFunc(observedContext, endRun)
	if r.history.Genesis != nil {
		if err := r.startObserving(observer, endObservation); err != nil {
			return nil, err
		}
	}
	loadContext, endLoad := context.WithCancel(ctx)
	defer endLoad()
	observers, pollers := newTaskGroup(auditContext), newTaskGroup(auditContext)
	proofs := &proofCollector{run: r}
	outcomes := &outcomeAuditor{run: r, statuses: map[common.Hash]checker.Status{}}
	r.startBlockFetchers(observers)
	r.startStreams(observers, loadContext, firstBlock+1)
	pollers.start(proofs.collect)
	pollers.start(outcomes.watch)
	pollers.start(r.logProgress)

	var scriptErr error
	var load sync.WaitGroup
	_ = ctxtime.Sleep(ctx, -r.getTime()-wakeMargin)
	load.Go(func() { r.history.Usage = r.measureUsage(loadContext) })
	load.Go(func() {
		sentCount := reads.sendReads(loadContext, r.workload.getCoalesceInterval(r.workload.ReadRate+r.workload.OldReadRate))
		r.history.Reads = reads.reads[:sentCount]
	})
	load.Go(func() { r.sendFlood(loadContext) })
	if r.options.Script != nil {
		load.Go(func() {
			defer endLoad()
			scriptErr = r.options.Script(ctx, &Session{r})
		})
	}
	r.generator.sendPayments(loadContext, func() {
		r.history.Duration = min(r.getTime(), r.workload.Duration)
		endLoad()
	})
	load.Wait()
	pollers.stop()
	closeConnections(r.generator.connections)
	restoreThreads()

	r.logf("checking the final chain")
	sealedHeight, _ := r.heads.getHeights()
	if r.history.Genesis != nil {
		// The open block may hold payments whose outcome the client does not know.
		sealedHeight++
	}
	outcomes.waitForOutcomes(observedContext, sealedHeight)
	r.waitForStreams(observedContext, r.blocks.getFetchedHeight())
	r.history.End = r.getTime()
	observers.stop()
	if err := observer.stop(); err != nil {
		return nil, err
	}
	closeConnections(reads.connections)
	if response := reads.firstError.Load(); response != nil {
		r.logf("the first refused read: %s", *response)
	}
	if r.history.Genesis != nil {
		if err := r.fetchFinalVoids(auditContext, firstBlock); err != nil {
			r.logf("fetch the void marks: %v", err)
		}
		r.history.Voids, r.history.Proofs = r.voids, proofs.fetchMissing(auditContext)
		r.history.Statuses = outcomes.finish(auditContext)
		r.updateBoundChanges(auditContext, r.clients.final[r.heads.pickCurrentNode()])
	}
	r.collectHistory()
	return r.history, scriptErr
}

func (r *run) startBlockFetchers(observers *taskGroup) {
	if r.history.Genesis == nil {
		observers.start(r.blocks.followReceipts)
		return
	}
	observers.start(r.blocks.followFinalBlocks)
	observers.start(r.blocks.followProvisionalBlocks)
}

func (r *run) startStreams(observers *taskGroup, loadContext context.Context, firstBlock uint64) {
	getURLs := func(streamIndex int) []string {
		urls := make([]string, len(r.readNodes))
		for offset := range urls {
			urls[offset] = r.cluster.Nodes[r.readNodes[(streamIndex+offset)%len(urls)]].WebSocketURL
		}
		return urls
	}
	batches := new(batchCache)
	for index := range r.workload.ReaderCount + r.workload.StallingReaderCount {
		reader := newReader(&r.clock, batches, firstBlock)
		reader.record.HasHashDigests, reader.record.IsStalling = index == 0, index >= r.workload.ReaderCount
		reader.record.IsBinary = r.workload.ReaderProtocol == "binary"
		r.readers = append(r.readers, reader)
		observers.start(func(ctx context.Context) { reader.followSequence(ctx, loadContext, getURLs(index), r.token) })
	}
	for index, accounts := range r.plan.merchantAccounts {
		var addresses []common.Address
		for _, account := range accounts {
			addresses = append(addresses, r.addresses[account])
		}
		merchant := newMerchant(&r.clock, addresses, r.workload.SubscriptionsPerMerchant, firstBlock)
		r.merchants = append(r.merchants, merchant)
		observers.start(func(ctx context.Context) { merchant.followPayments(ctx, getURLs(index), r.token) })
	}
}

// waitForStreams waits until every reader and merchant has received the chain through height.
func (r *run) waitForStreams(ctx context.Context, height uint64) {
	deadline := r.getTime() + catchUpTimeout
	for slices.ContainsFunc(r.readers, func(reader *reader) bool { return reader.sealedHeight.Load() < height }) ||
		slices.ContainsFunc(r.merchants, func(merchant *merchant) bool { return !merchant.hasReceived(height) }) {
		if r.getTime() > deadline {
			r.logf("after %s, some readers or merchants have not received block %d", catchUpTimeout, height)
			return
		}
		if ctxtime.Sleep(ctx, pipeline.ReconnectDelay) != nil {
			return
		}
	}
}

// collectHistory copies the records of the stopped observers into the history.
func (r *run) collectHistory() {
	history := r.history
	history.Payments = r.plan.payments[:r.generator.mu.dueCount]
	history.Reads = slices.DeleteFunc(history.Reads, func(read checker.Read) bool { return int(read.Payment) >= len(history.Payments) })
	history.Heads, history.Blocks, history.ProvisionalBlocks = r.heads.mu.heads, r.blocks.mu.final, r.blocks.mu.provisional
	if r.wallets != nil {
		r.wallets.collectCalls()
	}
	for _, reader := range r.readers {
		history.Readers = append(history.Readers, reader.record)
	}
	for _, merchant := range r.merchants {
		history.Merchants = append(history.Merchants, merchant.record)
	}
	if index := slices.IndexFunc(r.merchants, func(merchant *merchant) bool { return merchant.lastError != nil }); index >= 0 {
		r.logf("merchant %d lost its connection: %v", index, r.merchants[index].lastError)
	}
	if answer := r.generator.firstInvalidAnswer.Load(); answer != nil {
		r.logf("the first validation error for a valid payment: %s", *answer)
	}
	isEvidenceMissing := r.blocks.getFetchedHeight()+1 < r.heads.mu.finalHeight ||
		slices.ContainsFunc(history.Proofs, r.isProofMissing)
	if err := r.lastAuditError.Load(); err != nil && isEvidenceMissing {
		r.logf("the last failed lookup: %v", *err)
	}
}

func (r *run) logProgress(ctx context.Context) {
	for second := 1; ctxtime.Sleep(ctx, time.Duration(second)*time.Second-r.getTime()) == nil; second++ {
		interval, openCount := r.generator.takeInterval(), r.generator.countOpenPayments()
		sealedHeight, finalHeight := r.heads.getHeights()
		r.logf("%4d s  preconfirmed %6d  final %6d  failed %6d  waiting %6d  p50 %7.1f ms  p99 %7.1f ms  block %d (final %d)",
			second, interval.preconfirmedCount, interval.finalCount, interval.failedCount, openCount,
			float64(interval.latencies.ValueAtQuantile(50))/1000, float64(interval.latencies.ValueAtQuantile(99))/1000, sealedHeight, finalHeight)
	}
}

// taskGroup runs goroutines until stop cancels their context.
type taskGroup struct {
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

func newTaskGroup(parent context.Context) *taskGroup {
	group := new(taskGroup)
	group.ctx, group.cancel = context.WithCancel(parent)
	return group
}

func (g *taskGroup) start(task func(context.Context)) { g.tasks.Go(func() { task(g.ctx) }) }

func (g *taskGroup) stop() {
	g.cancel()
	g.tasks.Wait()
}
