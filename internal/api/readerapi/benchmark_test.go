package readerapi

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// The load is 3,000 payments a second in 2,000 batches.
const (
	batchesPerBlock = 2000
	batchInterval   = time.Second / batchesPerBlock
	receiverCount   = 100_000
	// The merchant whose latency is measured follows every probeStride-th receiver.
	probeStride = 20
)

// loadGenerator appends batches without executing or signing them.
type loadGenerator struct {
	branch       *chainfixture.Branch
	template     chain.Payment
	accumulator  chain.Accumulator
	paymentCount uint32
}

func newLoadGenerator() *loadGenerator {
	return &loadGenerator{branch: network.NewBranch(), template: *network.SignPayment(0, 0, common.Address{1}, 1, nil)}
}

func getReceiver(index uint32) (address common.Address) {
	binary.BigEndian.PutUint32(address[16:], index%receiverCount)
	return address
}

func (g *loadGenerator) addBatch() *chain.Entry {
	branch := g.branch
	if head := branch.Head(); head.Offset == batchesPerBlock-1 {
		parameters := &chain.SealParameters{Genesis: network.Genesis, Parent: branch.Blocks[head.Block-1].SealEntry().Seal()}
		branch.Entries = append(branch.Entries, chain.NewSeal(chain.NewChildHeader(head, chain.KindSeal), parameters, chain.NullSigner{}))
		branch.Blocks = append(branch.Blocks, &chain.Block{Entries: branch.Entries[len(branch.Entries)-1-batchesPerBlock:]})
		g.accumulator = chain.Accumulator{}
	}
	var payments []*chain.Payment
	for range 1 + len(branch.Entries)%2 {
		payment := g.template
		payment.To, g.paymentCount = getReceiver(g.paymentCount), g.paymentCount+1
		payments = append(payments, &payment)
	}
	branch.Entries = append(branch.Entries, chain.NewBatch(chain.NewChildHeader(branch.Head(), chain.KindBatch), payments, &g.accumulator, chain.NullSigner{}))
	return branch.Head()
}

// runLiveLoad publishes batches on schedule until isDone, and reports the CPU use of the process
// and the delay from each publication to one more subscriber of the stream name.
func (g *loadGenerator) runLiveLoad(b *testing.B, gateway *testGateway, name string, isDone func(elapsed time.Duration) bool) {
	start := options{}
	if name == "payments" {
		var addresses []common.Address
		for index := uint32(0); index < receiverCount; index += probeStride {
			addresses = append(addresses, getReceiver(index))
		}
		start["addresses"] = addresses
	}
	probe := gateway.subscribe(b, "/", name, start)
	var publicationTimes sync.Map
	var delays []time.Duration
	var group sync.WaitGroup
	group.Go(func() {
		for next, err := probe.readNotification(); err == nil; next, err = probe.readNotification() {
			for offset := range max(len(next.Transactions), len(next.Status)/len("preconfirmed")) {
				slot := chain.Slot{Block: uint64(next.BlockNumber), Index: uint32(next.FirstIndex+next.TransactionIndex) + uint32(offset)}
				if published, isPending := publicationTimes.LoadAndDelete(slot); isPending {
					delays = append(delays, time.Since(published.(time.Time)))
				}
			}
		}
	})
	startTime, startCPU := time.Now(), measureCPUTime(b)
	for dueTime := startTime; !isDone(time.Since(startTime)); dueTime = dueTime.Add(batchInterval) {
		// The runtime's timers are coarser than batchInterval when the process is idle.
		_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(max(time.Until(dueTime), 0)))), nil)
		batch := g.addBatch()
		for index := batch.FirstIndex; index < batch.Count; index++ {
			publicationTimes.Store(chain.Slot{Block: batch.Block, Index: index}, time.Now())
		}
		gateway.publishAll(g.branch)
	}
	b.ReportMetric((measureCPUTime(b)-startCPU).Seconds()/time.Since(startTime).Seconds(), "cores")
	require.NoError(b, probe.socket.Close())
	group.Wait()
	slices.Sort(delays)
	b.ReportMetric(delays[len(delays)/2].Seconds()*1000, "live-p50-ms")
	b.ReportMetric(delays[len(delays)*99/100].Seconds()*1000, "live-p99-ms")
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkLiveFanOut gives one gateway its twelfth of 2,000 full-stream readers or of 100,000 address subscriptions.
func BenchmarkLiveFanOut(b *testing.B) {
	for _, load := range []struct {
		name                           string
		connectionCount, subscriptions int
	}{{"sequence", 0, 0}, {"sequence", 167, 1}, {"payments", 167, 50}, {"payments", 8350, 1}} {
		b.Run(fmt.Sprintf("%s/%dx%d", load.name, load.connectionCount, load.subscriptions), func(b *testing.B) {
			generator := newLoadGenerator()
			gateway := startGateway(b, generator.branch, Limits{})
			for connection := range load.connectionCount {
				var reader *testReader
				for index := range load.subscriptions {
					start := options{}
					if load.name == "payments" {
						start["addresses"] = []common.Address{getReceiver(uint32(connection*load.subscriptions+index) * 12)}
					}
					if index == 0 {
						reader = gateway.subscribe(b, "/", load.name, start)
						go func() { _, _ = io.Copy(io.Discard, reader.socket.NetConn()) }()
					} else {
						require.NoError(b, reader.socket.WriteJSON(options{"jsonrpc": "2.0", "id": 1, "method": "zanzibar_subscribe", "params": []any{load.name, start}}))
					}
				}
			}
			for b.Loop() {
				generator.runLiveLoad(b, gateway, load.name, func(elapsed time.Duration) bool { return elapsed > 4*time.Second })
			}
		})
	}
}

// BenchmarkCatchUpHerd has readers fetch 90 s of the load from one gateway while it serves a merchant.
func BenchmarkCatchUpHerd(b *testing.B) {
	const blockCount = 90
	for _, readerCount := range []int{34, 400} {
		b.Run(fmt.Sprint(readerCount), func(b *testing.B) {
			generator := newLoadGenerator()
			for len(generator.branch.Blocks) <= blockCount {
				generator.addBatch()
			}
			gateway := startGateway(b, generator.branch, Limits{})
			lastSeal := fmt.Appendf(nil, `"type":"seal","blockNumber":"%#x"`, blockCount)
			for b.Loop() {
				finished := make(chan struct{}, readerCount)
				for range readerCount {
					reader := gateway.subscribe(b, "/", "sequence", options{"fromBlock": 1})
					require.NoError(b, reader.socket.SetReadDeadline(time.Time{}))
					go func() {
						var message bytes.Buffer
						for !bytes.Contains(message.Bytes()[:min(message.Len(), 256)], lastSeal) {
							_, next, err := reader.socket.NextReader()
							if err != nil {
								b.Error(err)
								break
							}
							message.Reset()
							_, _ = message.ReadFrom(next)
						}
						_ = reader.socket.Close()
						finished <- struct{}{}
					}()
				}
				generator.runLiveLoad(b, gateway, "payments", func(time.Duration) bool { return len(finished) == readerCount })
			}
		})
	}
}
