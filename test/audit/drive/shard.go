package drive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	maxWorkerCount = 64
	// workerRate is the load of one worker in payments per second, for which it needs about half a core.
	workerRate       = 3000
	minWorkerWallets = 100
	nonceReaderCount = 256
	// drainTimeout bounds the wait for outcomes after the load. It exceeds the 30 s of promise 4.
	drainTimeout = 45 * time.Second

	herdInterval     = 4 * time.Minute
	herdBlocksBehind = 90
	// The payments reader follows followedWalletCount wallets, starting at this Zipf rank.
	firstFollowedWallet = 20
	followedWalletCount = 8
)

// Options selects what one shard does.
type Options struct {
	Shard int
	// ExtraReaderCount is the number of sequence readers beside the one that every shard has.
	ExtraReaderCount int
	// HerdSize is the number of readers that start herdBlocksBehind blocks behind, once in each herdInterval.
	HerdSize int
}

// shard is one process of a run. Each sends its part of the load and follows the chain. Shard 0 also observes all nodes.
type shard struct {
	plan    record.Plan
	options Options
	writer  *record.Writer
	workers []*worker
	// Sends and reads use separate connections, as the wallet API recommends.
	sendConnections, readConnections []*connection
	// provisionalConnections has the nodes of sendConnections, at /provisional.
	provisionalConnections        []*connection
	nonceReads                    chan nonceRead
	skippedCount, activeCallCount atomic.Int64
	firstReader                   *reader
	// endHeight is the block that every reader must reach. It is set before they are stopped.
	endHeight uint32
	// Only shard 0 has these, and each only if the plan has that feature. The worker of intents is the last of workers.
	intents         *intentWorker
	accessProber    *accessProber
	storageObserver *storageObserver
}

// RunShard sends and records one shard of the plan in directory. If ctx ends early, the record so far is kept.
func RunShard(ctx context.Context, directory string, options Options) error {
	plan, err := record.ReadJSON[record.Plan](filepath.Join(directory, record.PlanFile))
	if err != nil {
		return err
	}
	shardRate := plan.Rate / float64(plan.ShardCount)
	workerCount := min(maxWorkerCount, int(math.Ceil(shardRate/workerRate)))
	switch {
	case options.Shard < 0 || options.Shard >= plan.ShardCount:
		return fmt.Errorf("shard is %d, expected 0 to %d", options.Shard, plan.ShardCount-1)
	case plan.WalletCount/plan.ShardCount/workerCount < minWorkerWallets:
		return fmt.Errorf("the plan has %d wallets, expected at least %d", plan.WalletCount, minWorkerWallets*workerCount*plan.ShardCount)
	case record.Now() > plan.StartAt:
		return fmt.Errorf("the start time of the plan passed %v ago", time.Duration(record.Now()-plan.StartAt))
	}
	shardDirectory := filepath.Join(directory, fmt.Sprintf("shard-%d", options.Shard))
	writer, err := record.CreateWriter(shardDirectory)
	if err != nil {
		return err
	}
	s := &shard{plan: plan, options: options, writer: writer, nonceReads: make(chan nonceRead, plan.WalletCount/plan.ShardCount)}
	for index := range workerCount {
		s.workers = append(s.workers, newWorker(s, index, workerCount))
	}
	if err := s.addFeatures(); err != nil {
		return errors.Join(err, writer.Close())
	}
	s.driveCluster(ctx, shardRate/float64(workerCount))
	if err := writer.Close(); err != nil || ctx.Err() != nil {
		return fmt.Errorf("the record in %s is incomplete: %w", shardDirectory, cmp.Or(err, ctx.Err()))
	}
	summary := record.Summary{Shard: options.Shard, SkippedCount: s.skippedCount.Load(), EndedAt: record.Now()}
	return record.WriteJSON(filepath.Join(shardDirectory, record.SummaryFile), summary)
}

// addFeatures prepares the intents, the access probes and the observer of the storage.
func (s *shard) addFeatures() (err error) {
	if s.options.Shard != 0 {
		return nil
	}
	if s.plan.IntentRate > 0 {
		s.intents = &intentWorker{worker: &worker{shard: s, openPayments: map[record.PaymentID]*openPayment{}}}
		s.workers = append(s.workers, s.intents.worker)
	}
	if s.plan.Access != nil {
		s.accessProber, err = newAccessProber(s)
	}
	if s.plan.HistoryURL != "" && err == nil {
		s.storageObserver, err = newStorageObserver(s.plan.HistoryURL)
	}
	return err
}

// isDuringLoad reports whether the load still runs after delay.
func (s *shard) isDuringLoad(delay time.Duration) bool {
	return record.Now()+int64(delay) < s.plan.StartAt+int64(s.plan.Duration)
}

func (s *shard) driveCluster(ctx context.Context, ratePerWorker float64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := s.plan.Cluster.ListIndexes(record.Gateway, record.Producer)
	s.sendConnections = openConnections(ctx, s.plan.Cluster, nodes, "")
	s.provisionalConnections = openConnections(ctx, s.plan.Cluster, nodes, "/provisional")
	s.readConnections = openConnections(ctx, s.plan.Cluster, nodes, "")
	for range nonceReaderCount {
		go s.readNonces(ctx)
	}
	go s.pollOverduePayments(ctx)
	if s.options.Shard == 0 {
		go s.recordStalls(ctx)
		for _, node := range nodes {
			s.startObserver(ctx, node)
		}
	}
	if s.storageObserver != nil {
		go s.storageObserver.pollHeight(ctx, s.writer)
	}
	if anonymous := s.plan.Cluster; s.accessProber != nil {
		go s.accessProber.probeExpiringTokens(ctx)
		anonymous.Token = ""
		s.intents.anonymousConnections = [][]*connection{
			openConnections(ctx, anonymous, nodes, ""), openConnections(ctx, anonymous, nodes, "/provisional"),
		}
	}
	readerContext, stopReaders := context.WithCancel(ctx)
	defer stopReaders()
	var readerGroup, workerGroup sync.WaitGroup
	readers := s.startReaders(readerContext, &readerGroup)
	intentReaders := s.startIntentReaders(readerContext, &readerGroup)
	for index, w := range s.workers {
		if s.intents != nil && w == s.intents.worker {
			workerGroup.Go(func() { s.intents.generateIntents(ctx) })
		} else {
			workerGroup.Go(func() { w.generateLoad(ctx, ratePerWorker, s.options.Shard == 0 && index == 0) })
		}
	}
	workerGroup.Wait()

	drainContext, stopDrain := context.WithTimeout(ctx, drainTimeout)
	defer stopDrain()
	waitUntil(drainContext, s.isDrained)
	s.endHeight = readers[0].height.Load()
	for _, r := range slices.Concat(readers, intentReaders) {
		waitUntil(drainContext, func() bool { return r.height.Load() > s.endHeight })
	}
	stopReaders()
	readerGroup.Wait()
	end := record.Position{Block: s.endHeight}
	for _, r := range readers {
		r.recordEvent(0, record.ReaderEvent{At: record.Now(), Type: "end", Position: end})
	}
	// Every call ends by its timeout, and the record needs each of them.
	waitUntil(ctx, func() bool { return s.activeCallCount.Load() == 0 })
}

func waitUntil(ctx context.Context, condition func() bool) {
	for !condition() {
		if !sleepFor(ctx, 100*time.Millisecond) {
			return
		}
	}
}

func (s *shard) isDrained() bool {
	if s.activeCallCount.Load() > 0 {
		return false
	}
	for _, w := range s.workers {
		if len(w.listOpenPayments(math.MaxInt64, 1)) > 0 {
			return false
		}
	}
	return true
}

func (s *shard) newReader(kind string, index int) *reader {
	return &reader{shard: s, name: fmt.Sprintf("shard-%d/%s-%d", s.options.Shard, kind, index)}
}

// startIntentReaders follows a sponsor, a customer, a wallet that gets frozen and a passkey's. The token covers them.
func (s *shard) startIntentReaders(ctx context.Context, group *sync.WaitGroup) (readers []*reader) {
	if s.intents == nil {
		return nil
	}
	for _, index := range []int{assetCount + 1, IntentWalletCount / 2, IntentWalletCount - 1, IntentWalletCount} {
		r := s.newReader("intents", index)
		address := getWalletAddress(getIntentWallet(s.plan, index-index%coveredWalletStride))
		readers = append(readers, r)
		group.Go(func() { r.readIntentStream(ctx, address) })
	}
	return readers
}

// startReaders returns the readers that run to the end. The first one closes the shard's final payments.
func (s *shard) startReaders(ctx context.Context, group *sync.WaitGroup) []*reader {
	readers := []*reader{s.newReader("sequence", 0)}
	first := readers[0]
	s.firstReader = first
	group.Go(func() { first.readSequence(ctx, 1, math.MaxUint32, s.closePayment) })
	for index := range s.options.ExtraReaderCount {
		r := s.newReader("sequence", index+1)
		readers = append(readers, r)
		group.Go(func() { r.readSequence(ctx, 1, math.MaxUint32, nil) })
	}
	if s.options.Shard == 0 {
		var wallets []uint32
		for offset := range uint32(followedWalletCount) {
			wallets = append(wallets, firstFollowedWallet+offset)
		}
		r := s.newReader("payments", 0)
		readers = append(readers, r)
		group.Go(func() { r.readPayments(ctx, wallets) })
	}
	group.Go(func() {
		for readerCount := 0; sleepFor(ctx, min(herdInterval, s.plan.Duration*2/3)); {
			toBlock := max(first.height.Load(), 1)
			for range s.options.HerdSize {
				r := s.newReader("herd", readerCount)
				readerCount++
				group.Go(func() { r.readSequence(ctx, max(toBlock, herdBlocksBehind+1)-herdBlocksBehind, toBlock, nil) })
			}
		}
	})
	return readers
}
