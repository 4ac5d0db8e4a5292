package drive

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	producerPollInterval = 20 * time.Millisecond
	gatewayPollInterval  = 100 * time.Millisecond
	statusRecordInterval = 100 * time.Millisecond
	// statusTimeout is short, because a machine that loses power closes no connection.
	statusTimeout           = time.Second
	voidPollInterval        = 200 * time.Millisecond
	voidPollBlocksBehind    = 30
	voidPollBlockCount      = 2000
	provisionalPollInterval = 500 * time.Millisecond
	historyPollInterval     = time.Second
	stallPollInterval       = 5 * time.Millisecond
	minStallDuration        = 15 * time.Millisecond
)

// observer records the heights, headers, void marks and provisional blocks of one node.
type observer struct {
	shard  *shard
	node   int
	status atomic.Pointer[record.Status]
}

func (s *shard) startObserver(ctx context.Context, node int) {
	o := &observer{shard: s, node: node}
	o.status.Store(&record.Status{})
	cluster, interval := s.plan.Cluster, gatewayPollInterval
	if cluster.Nodes[node].Role == record.Producer {
		interval = producerPollInterval
		go o.pollHistoryHealth(ctx)
		go o.pollProvisionalBlocks(ctx, openConnections(ctx, cluster, []int{node}, "/provisional")[0])
	}
	go o.pollStatus(ctx, interval)
	voids := &connection{node: node, url: cluster.GetSocketURL(node, ""), timeout: 2 * statusTimeout}
	go voids.keepConnected(ctx)
	go o.pollVoids(ctx, voids)
}

func (o *observer) pollStatus(ctx context.Context, interval time.Duration) {
	url := o.shard.plan.Cluster.GetSocketURL(o.node, "/provisional")
	c := &connection{node: o.node, url: url, timeout: statusTimeout}
	var isSubscribed atomic.Bool
	c.onConnect = func() { isSubscribed.Store(false) }
	c.onNotification = func(header gjson.Result) {
		o.shard.writer.AppendJSON(record.HeadsFile, record.Head{
			Node: o.node, At: record.Now(), Number: uint32(record.ParseQuantity(header, "number")), Hash: record.ParseHash(header, "hash"),
		})
	}
	go c.keepConnected(ctx)
	for sleepFor(ctx, interval) {
		if !isSubscribed.Swap(true) && !c.startCall("eth_subscribe", `"newHeads"`, func(answer reply) { isSubscribed.Store(answer.err == nil) }) {
			isSubscribed.Store(false)
		}
		answer := c.callMethod("zanzibar_getStatus", "")
		if answer.err != nil {
			continue
		}
		status := record.Status{
			Node: o.node, SentAt: answer.sentAt, AnsweredAt: answer.answeredAt,
			SealedHeight:    uint32(record.ParseQuantity(answer.result, "sealedHeight")),
			FinalHeight:     uint32(record.ParseQuantity(answer.result, "finalHeight")),
			IsPreconfirming: answer.result.Get("preconfirming").Bool(), Leader: answer.result.Get("leader").Str,
		}
		previous := *o.status.Load()
		isDue := status.SentAt-previous.SentAt >= int64(statusRecordInterval)
		previous.SentAt, previous.AnsweredAt = status.SentAt, status.AnsweredAt
		if isDue || previous != status {
			o.status.Store(&status)
			o.shard.writer.AppendJSON(record.StatusesFile, status)
		}
	}
}

func parseMarks(result gjson.Result) []record.Mark {
	var marks []record.Mark
	for _, mark := range result.Array() {
		marks = append(marks, record.Mark{Position: record.ParsePosition(mark, "firstIndex"), IsFinal: mark.Get("final").Bool()})
	}
	return marks
}

func encodeRange(fromBlock, toBlock uint32) string {
	return fmt.Sprintf(`"%#x","%#x"`, fromBlock, toBlock)
}

func (o *observer) pollVoids(ctx context.Context, c *connection) {
	for sleepFor(ctx, voidPollInterval) {
		fromBlock := max(o.status.Load().FinalHeight, voidPollBlocksBehind+1) - voidPollBlocksBehind
		toBlock := fromBlock + voidPollBlockCount
		c.startCall("zanzibar_getVoids", encodeRange(fromBlock, toBlock), func(answer reply) {
			poll := record.VoidPoll{Node: o.node, SentAt: answer.sentAt, AnsweredAt: answer.answeredAt, FromBlock: fromBlock, ToBlock: toBlock}
			if poll.Marks = parseMarks(answer.result); answer.err != nil {
				poll.Error = answer.err.Error()
			}
			o.shard.writer.AppendJSON(record.VoidsFile, poll)
		})
	}
}

// pollProvisionalBlocks records each block that is not final one poll after its seal. It follows the parent hashes
// down from the sealed height, so it also finds blocks that replace others.
func (o *observer) pollProvisionalBlocks(ctx context.Context, c *connection) {
	recordedHashes := map[common.Hash]bool{}
	var previous, recorded record.Status
	for sleepFor(ctx, provisionalPollInterval) {
		status := *o.status.Load()
		isLagging := status.FinalHeight < min(previous.SealedHeight, status.SealedHeight)
		previous = status
		if !isLagging || status.SealedHeight == recorded.SealedHeight && status.FinalHeight == recorded.FinalHeight {
			continue
		}
		for number := status.SealedHeight; number > status.FinalHeight; number-- {
			answer := c.callMethod("eth_getBlockByNumber", fmt.Sprintf(`"%#x",false`, number))
			if !answer.result.IsObject() {
				break
			}
			recorded = status
			if hash := record.ParseHash(answer.result, "hash"); !recordedHashes[hash] {
				recordedHashes[hash] = true
				block := record.ProvisionalBlock{Node: o.node, At: answer.answeredAt, Number: number}
				for _, hash := range answer.result.Get("transactions").Array() {
					block.HashPrefixes = append(block.HashPrefixes, record.GetHashPrefix(common.HexToHash(hash.Str)))
				}
				o.shard.writer.AppendJSON(record.ProvisionalFile, block)
			}
			if recordedHashes[record.ParseHash(answer.result, "parentHash")] {
				break
			}
		}
	}
}

func (o *observer) pollHistoryHealth(ctx context.Context) {
	for sleepFor(ctx, historyPollInterval) {
		values, err := record.FetchMetrics(ctx, o.shard.plan.Cluster.Nodes[o.node].MetricsURL)
		sample := slices.Concat(values["zanzibar_producer_scrub_age_seconds"], values["zanzibar_producer_scrub_corrupt_files_total"], values["zanzibar_producer_missing_blocks"])
		if err == nil && len(sample) == 3 {
			o.shard.writer.AppendJSON(record.HistoryFile, record.HistoryHealth{Node: o.node, At: record.Now(), ScrubAgeSeconds: sample[0], CorruptFileCount: sample[1], MissingBlockCount: sample[2]})
		}
	}
}

func (s *shard) recordStalls(ctx context.Context) {
	for previous := record.Now(); sleepFor(ctx, stallPollInterval); {
		dueAt, now := previous+int64(stallPollInterval), record.Now()
		if now-dueAt > int64(minStallDuration) {
			s.writer.AppendJSON(record.StallsFile, record.Stall{From: dueAt, To: now})
		}
		previous = now
	}
}
