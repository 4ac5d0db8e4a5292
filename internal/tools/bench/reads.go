package bench

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/zamora-pay/zanzibar/internal/tools/bench/pipeline"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

const defaultHTTPReadConnectionCount = 128

// readCalls holds the text before and after the hash or address of each kind of read.
var readCalls = [checker.ReadKindCount][2]string{
	checker.ReadStatus:       {`"method":"zanzibar_getTransactionStatus","params":["0x`, `"]`},
	checker.ReadBalance:      {`"method":"eth_getBalance","params":["0x`, `","latest"]`},
	checker.ReadPendingNonce: {`"method":"eth_getTransactionCount","params":["0x`, `","pending"]`},
	checker.ReadReceipt:      {`"method":"eth_getTransactionReceipt","params":["0x`, `"]`},
}

var readKindNames = [checker.ReadKindCount]string{
	checker.ReadStatus: "status", checker.ReadBalance: "balance", checker.ReadPendingNonce: "nonce", checker.ReadReceipt: "receipt",
}

func parseReadKinds(names string) (kinds []checker.ReadKind, _ error) {
	for name := range strings.SplitSeq(names, ",") {
		kind := slices.Index(readKindNames[:], name)
		if kind < 0 {
			return nil, fmt.Errorf("--read-kinds names %q, expected some of %s", name, strings.Join(readKindNames[:], ","))
		}
		kinds = append(kinds, checker.ReadKind(kind))
	}
	return kinds, nil
}

// planReads draws the schedule of the reads.
func (r *run) planReads() []checker.Read {
	workload, payments := r.workload, r.plan.payments
	random := rand.New(rand.NewPCG(^workload.Seed, uint64(workload.ShardIndex)))
	kinds, _ := parseReadKinds(workload.ReadKinds) // Validate has parsed them.
	totalRate := workload.ReadRate + workload.OldReadRate
	reads := make([]checker.Read, 0, int(totalRate*workload.Duration.Seconds()))
	countDue := func(count int, limit time.Duration) int {
		for count < len(payments) && payments[count].ScheduledAt <= limit {
			count++
		}
		return count
	}
	dueCount, oldCount := 1, 0
	for index := range cap(reads) {
		read := checker.Read{ScheduledAt: time.Duration(float64(index) / totalRate * float64(time.Second)), Node: r.readNodes[len(reads)%len(r.readNodes)]}
		dueCount, oldCount = countDue(dueCount, read.ScheduledAt), countDue(oldCount, read.ScheduledAt-workload.MinOldReadAge)
		switch {
		case random.Float64()*totalRate < workload.ReadRate:
			// Exponential ages cover payments in flight, in the open block and in final blocks.
			age := int(random.ExpFloat64() * workload.MeanReadAge.Seconds() * workload.Rate)
			read.Payment, read.Kind = uint32(dueCount-1-age%dueCount), kinds[random.IntN(len(kinds))]
		case oldCount > 0:
			read.Payment, read.Kind, read.IsOld = uint32(random.IntN(oldCount)), checker.ReadReceipt, true
		default:
			continue
		}
		if r.history.Genesis == nil && read.Kind == checker.ReadStatus {
			read.Kind = checker.ReadReceipt
		}
		reads = append(reads, read)
	}
	return reads
}

// readGenerator makes open-loop lookups about payments, round-robin over the nodes.
// Only the handler of its one result writes to a read, so reads need no lock.
type readGenerator struct {
	*clock
	plan        *plan
	addresses   []common.Address
	reads       []checker.Read
	connections []pipeline.Connection
	firstError  atomic.Pointer[string]
}

func newReadGenerator(r *run) *readGenerator {
	g := &readGenerator{clock: &r.clock, plan: r.plan, addresses: r.addresses}
	if g.reads = r.planReads(); len(g.reads) == 0 {
		return g
	}
	nodes, connectionCount := r.readNodes, r.workload.ReadConnectionCount
	if r.workload.Transport != "http" {
		nodes = slices.Repeat(nodes, max(1, connectionCount))
	}
	g.connections = r.connect(nodes, "", pipeline.Options{
		Handler: g, BatchSize: r.workload.BatchSize, HTTPPoolSize: cmp.Or(connectionCount, defaultHTTPReadConnectionCount),
	})
	return g
}

// sendReads sends the reads on schedule until ctx ends, and returns how many it sent.
func (g *readGenerator) sendReads(ctx context.Context, coalesceInterval time.Duration) int {
	pacer := newPacer(g.clock, false)
	defer pacer.close()
	outgoing := make([][]uint32, len(g.connections))
	sentCount := 0
	for now := g.getTime(); sentCount < len(g.reads) && ctx.Err() == nil; {
		pacer.waitUntil(min(max(g.reads[sentCount].ScheduledAt, now+coalesceInterval), now+time.Second))
		for now = g.getTime(); sentCount < len(g.reads) && g.reads[sentCount].ScheduledAt <= now; sentCount++ {
			outgoing[sentCount%len(outgoing)] = append(outgoing[sentCount%len(outgoing)], uint32(sentCount))
		}
		for connection, indexes := range outgoing {
			if len(indexes) > 0 {
				g.connections[connection].Send(indexes)
				outgoing[connection] = indexes[:0]
			}
		}
	}
	return sentCount
}

// AppendCall implements pipeline.Handler.
func (g *readGenerator) AppendCall(buffer []byte, index uint32) []byte {
	read := &g.reads[index]
	argument := g.plan.payments[read.Payment].Hash[:]
	if read.Kind == checker.ReadBalance || read.Kind == checker.ReadPendingNonce {
		argument = g.addresses[g.plan.transfers[read.Payment].sender][:]
	}
	return append(hex.AppendEncode(append(buffer, readCalls[read.Kind][0]...), argument), readCalls[read.Kind][1]...)
}

// RecordSends implements pipeline.Handler. The latency of a read counts from its scheduled time.
func (g *readGenerator) RecordSends([]uint32) {}

// HandleResponses implements pipeline.Handler.
func (g *readGenerator) HandleResponses(responses iter.Seq2[uint32, pipeline.Response]) {
	for index, received := range responses {
		response := received.Parse()
		read := &g.reads[index]
		read.Latency = checker.ToMicroseconds(g.getTime() - read.ScheduledAt)
		if result := response.Get("result"); result != nil {
			recordReadResult(read, result)
		} else if response != nil && g.firstError.Load() == nil {
			g.firstError.Store(new(response.String()))
		}
	}
}

// HandleFailure implements pipeline.Handler. The zero result of a read is ReadFailed.
func (g *readGenerator) HandleFailure(uint32, bool) {}

func recordReadResult(read *checker.Read, result *fastjson.Value) {
	read.Slot, _ = parseSlot(result)
	quantity, isSmallQuantity := pipeline.GetQuantity(result)
	status := pipeline.GetText(result, "status")
	switch {
	case read.Kind == checker.ReadPendingNonce:
		read.Result, read.Nonce = checker.ReadPresent, uint32(quantity)
	case pipeline.IsNull(result), status == checker.StatusUnknown, isSmallQuantity && quantity == 0:
		read.Result = checker.ReadAbsent
	case read.Kind == checker.ReadReceipt, status == checker.StatusFinal:
		read.Result = checker.ReadFinal
	case status == checker.StatusPreconfirmed:
		read.Result = checker.ReadPreconfirmed
	default:
		read.Result = checker.ReadPresent
	}
}
