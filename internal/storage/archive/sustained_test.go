package archive

import (
	"context"
	"encoding/binary"
	"flag"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveserver"
)

var sustainedBlockCount = flag.Int("sustained-blocks", 60, "`number` of blocks of BenchmarkSustainedPeak, 100 MB each")

const (
	peakPaymentsPerBlock = 500_000
	// peakBatchCount gives entries of 100 payments, one of which a lookup decodes.
	peakBatchCount = 5000
)

// buildPeakBatches returns the payments of templates with new signatures, and so with new hashes.
func buildPeakBatches(templates []*chain.Payment, number uint64) [][]*chain.Payment {
	batches := slices.Collect(slices.Chunk(slices.Clone(templates), peakPaymentsPerBlock/peakBatchCount))
	var group errgroup.Group
	group.SetLimit(4)
	for _, batch := range batches {
		group.Go(func() error {
			for index, template := range batch {
				payment := *template
				payment.Raw = slices.Clone(template.Raw)
				binary.BigEndian.PutUint64(payment.Raw[len(payment.Raw)-8:], number)
				payment.Hash = chain.ComputeKeccak(payment.Raw)
				batch[index] = &payment
			}
			return nil
		})
	}
	_ = group.Wait() // No task fails.
	return batches
}

// sendPeakBlocks builds blocks ahead of their schedule, and closes blocks.
func (c *syntheticChain) sendPeakBlocks(templates []*chain.Payment, blocks chan<- *chain.Block) {
	defer close(blocks)
	prepared := make(chan [][]*chain.Payment)
	go func() {
		defer close(prepared)
		for number := range *sustainedBlockCount {
			prepared <- buildPeakBatches(templates, uint64(number))
		}
	}()
	for batches := range prepared {
		blocks <- c.buildPeakBlock(batches)
	}
}

func (c *syntheticChain) buildPeakBlock(batches [][]*chain.Payment) *chain.Block {
	block, parameters := new(chain.Block), &chain.SealParameters{Genesis: c.genesis, Parent: c.head.Seal()}
	var accumulator chain.Accumulator
	for _, batch := range batches {
		c.head = chain.NewBatch(chain.NewChildHeader(c.head, chain.KindBatch), batch, &accumulator, chain.NullSigner{})
		block.Entries = append(block.Entries, c.head)
	}
	c.head = chain.NewSeal(chain.NewChildHeader(c.head, chain.KindSeal), parameters, chain.NullSigner{})
	block.Entries = append(block.Entries, c.head)
	return block
}

// floodLookups asks for hashes through TLS until ctx ends, as 12 gateways would, and returns the number of hits.
func floodLookups(ctx context.Context, store *Store, source *syntheticChain, hashes []common.Hash) int64 {
	const gatewayCount, callsPerGateway = 12, 8
	server := httptest.NewTLSServer(archiveserver.NewHandler(store, source))
	defer server.Close()
	server.Client().Transport.(*http.Transport).MaxIdleConnsPerHost = gatewayCount * callsPerGateway
	endpoints := []archiveapi.Endpoint{{Client: server.Client(), BaseURL: server.URL}}
	var requestCount, hitCount atomic.Int64
	var group sync.WaitGroup
	for range gatewayCount {
		client := archiveclient.New(archiveclient.Options{Genesis: source.genesis, Producers: endpoints})
		for range callsPerGateway {
			group.Go(func() {
				for ctx.Err() == nil {
					hash := hashes[requestCount.Add(1)%int64(len(hashes))]
					if location, _ := client.FindPayment(ctx, hash, store.state.Height.Load()); location != nil {
						hitCount.Add(1)
					}
				}
			})
		}
	}
	group.Wait()
	return hitCount.Load()
}

// BenchmarkSustainedPeak runs all tasks of an archive at 500,000 payments a second. In its second half, a scrub runs
// without a pause, and lookups flood the handler. Run it with -benchtime 1x.
func BenchmarkSustainedPeak(b *testing.B) {
	synthetic := newSyntheticChain(b)
	synthetic.options.scrubPause = time.Hour
	store, err := Open(synthetic.options)
	require.NoError(b, err)
	defer store.Close()
	templates := make([]*chain.Payment, peakPaymentsPerBlock)
	for index := range templates {
		templates[index] = synthetic.buildPayment(b)
	}
	blocks := make(chan *chain.Block, 2)
	go synthetic.sendPeakBlocks(templates, blocks)
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	var tasks errgroup.Group
	tasks.Go(func() error { return store.Run(ctx, synthetic) })

	var hashes []common.Hash
	var hitCount, scrubbedBytes int64
	var start, halfTime time.Time
	var maxQueuedCount uint64
	var maxPageCount int
	pace := store.load.NewScrubPacer(scrubDutyCycle)
	countAndPace := func(ctx context.Context, byteCount int, duration time.Duration) error {
		scrubbedBytes += int64(byteCount)
		return pace(ctx, byteCount, duration)
	}
	for block := range blocks {
		if start.IsZero() {
			start = time.Now()
		}
		time.Sleep(time.Until(start.Add(time.Duration(block.Number()) * time.Second)))
		maxQueuedCount = max(maxQueuedCount, block.Number()-1-store.state.Height.Load())
		maxPageCount = max(maxPageCount, store.CountLookupPages())
		store.Append(block)
		switch half := uint64(*sustainedBlockCount / 2); {
		case block.Number() < half:
			for _, entry := range block.Entries[:peakBatchCount/10] {
				hashes = append(hashes, entry.Payments()[0].Hash)
			}
		case block.Number() == half:
			halfTime = time.Now()
			tasks.Go(func() error {
				hitCount = floodLookups(ctx, store, synthetic, hashes)
				return nil
			})
			tasks.Go(func() error {
				for ctx.Err() == nil {
					_ = store.scrubber.RunPass(ctx, countAndPace, store.blocks.Scrub, store.index.Scrub) // It ends with ctx.
				}
				return nil
			})
		}
	}
	seconds, halfSeconds := time.Since(start).Seconds(), time.Since(halfTime).Seconds()
	cancel()
	require.NoError(b, tasks.Wait())
	require.Zero(b, store.GetScrubStatus().CorruptFileCount)
	b.ReportMetric(float64(*sustainedBlockCount)*peakPaymentsPerBlock/seconds, "payments/s")
	b.ReportMetric(float64(maxQueuedCount), "max-queued-blocks")
	b.ReportMetric(float64(maxPageCount), "max-lookup-pages")
	b.ReportMetric(getDirectoryBytes(b, synthetic.options.Directory)/seconds/1e6, "stored-MB/s")
	b.ReportMetric(float64(scrubbedBytes)/halfSeconds/1e6, "scrubbed-MB/s")
	b.ReportMetric(float64(hitCount)/halfSeconds, "lookups/s")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkPeakLookup finds payments in one block of the peak, without the network and the other tasks.
func BenchmarkPeakLookup(b *testing.B) {
	synthetic := newSyntheticChain(b)
	store, err := Open(synthetic.options)
	require.NoError(b, err)
	defer store.Close()
	templates := make([]*chain.Payment, peakPaymentsPerBlock)
	for index := range templates {
		templates[index] = synthetic.buildPayment(b)
	}
	batches := buildPeakBatches(templates, 0)
	writer := store.blocks.NewWriter()
	defer writer.Close()
	require.NoError(b, store.storeBlocks(b.Context(), writer, []*chain.Block{synthetic.buildPeakBlock(batches)}))
	require.NoError(b, store.index.FlushAll(b.Context()))
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		location, err := store.FindLocalPayment(batches[index%len(batches)][0].Hash, 1)
		if location == nil {
			b.Fatalf("lookup %d found no payment: %v", index, err)
		}
	}
}
