package drive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	collectTimeout     = 20 * time.Second
	chunkTimeout       = 3 * time.Minute
	chunkBlockCount    = 8
	maxVoidRangeBlocks = 10_000
	// Accounts are compared for the busiest wallets, and as many random ones.
	busyAccountCount   = 100
	settledSampleCount = 500
	maxMissingPayments = 200_000
	probeConcurrency   = 64
	// heightFile has the height up to which CollectShardBlocks has read its chunks.
	heightFile = "height.json"
)

type collector struct {
	plan                   record.Plan
	directory              string
	writer                 *record.Writer
	connections, producers []*connection
}

// openCollector also returns the final height.
func openCollector(ctx context.Context, directory string) (*collector, uint32, error) {
	plan, err := record.ReadJSON[record.Plan](filepath.Join(directory, record.PlanFile))
	if err != nil {
		return nil, 0, err
	}
	c := &collector{plan: plan, directory: directory}
	c.producers = openConnections(ctx, plan.Cluster, plan.Cluster.ListIndexes(record.Producer), "")
	c.connections = append(openConnections(ctx, plan.Cluster, plan.Cluster.ListIndexes(record.Gateway), ""), c.producers...)
	head := c.connections[0].callWithRetries(ctx, collectTimeout, "eth_getBlockByNumber", `"latest",false`)
	if head.err != nil {
		return nil, 0, fmt.Errorf("read the newest final block: %w", head.err)
	}
	return c, uint32(record.ParseQuantity(head.result, "number")), nil
}

// CollectShardBlocks reads one shard's part of the final blocks into directory/blocks-N, so that the load machines
// share the longest step of CollectChain. Like that, it needs a cluster without faults.
func CollectShardBlocks(ctx context.Context, directory string, shard int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c, height, err := openCollector(ctx, directory)
	if err != nil {
		return err
	}
	if shard < 0 || shard >= c.plan.ShardCount {
		return fmt.Errorf("shard is %d, expected 0 to %d", shard, c.plan.ShardCount-1)
	}
	blocksDirectory := c.getBlocksDirectory(shard)
	if c.writer, err = record.CreateWriter(blocksDirectory); err != nil {
		return err
	}
	height -= height % chunkBlockCount
	err = c.collectChunks(ctx, height, func(fromBlock uint32) bool { return c.getChunkShard(fromBlock) == shard })
	if err := errors.Join(err, c.writer.Close()); err != nil {
		return errors.Join(err, os.RemoveAll(blocksDirectory))
	}
	return record.WriteJSON(filepath.Join(blocksDirectory, heightFile), height)
}

func (c *collector) getBlocksDirectory(shard int) string {
	return filepath.Join(c.directory, fmt.Sprintf("blocks-%d", shard))
}

func (c *collector) getChunkShard(fromBlock uint32) int {
	return int(fromBlock/chunkBlockCount) % c.plan.ShardCount
}

// CollectChain reads the final chain, its void marks, its configuration changes and a sample of accounts into directory/chain. It then asks for
// the outcome of each accepted payment that the chain lacks, and for the proofs and receipts of a sample of the others.
// It needs the records of all shards, and a cluster without faults or load. It replaces an earlier collection.
func CollectChain(ctx context.Context, directory string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c, height, err := openCollector(ctx, directory)
	if err != nil {
		return err
	}
	// The earlier collection is replaced only by a complete one, because its cluster may be gone.
	temporaryDirectory, chainDirectory := filepath.Join(directory, "partial", "chain"), filepath.Join(directory, "chain")
	if err := os.RemoveAll(temporaryDirectory); err != nil {
		return err
	}
	if c.writer, err = record.CreateWriter(temporaryDirectory); err != nil {
		return err
	}
	chain := record.Chain{Height: height}
	if c.plan.IntentRate > 0 {
		err = errors.Join(c.collectState(ctx, height), c.collectListings(ctx, height))
	}
	err = errors.Join(err, c.collectBlocks(ctx, chain.Height), c.collectMarks(ctx, &chain),
		c.collectChanges(ctx, &chain), c.collectAccounts(ctx, &chain))
	if err := errors.Join(err, c.writer.Close(), record.WriteJSON(filepath.Join(temporaryDirectory, record.ChainFile), chain)); err != nil {
		return err
	}
	outcomesDirectory := filepath.Join(directory, "outcomes")
	if err := errors.Join(os.RemoveAll(chainDirectory), os.RemoveAll(outcomesDirectory), os.Rename(temporaryDirectory, chainDirectory)); err != nil {
		return err
	}
	if c.writer, err = record.CreateWriter(outcomesDirectory); err != nil {
		return err
	}
	return errors.Join(c.collectOutcomes(ctx), c.writer.Close())
}

func (c *collector) collectBlocks(ctx context.Context, height uint32) error {
	c.recordBlock(ctx, record.Block{})
	shardHeights := make([]uint32, c.plan.ShardCount)
	for shard := range shardHeights {
		if _, err := os.Stat(c.getBlocksDirectory(shard)); err == nil {
			if shardHeights[shard], err = record.ReadJSON[uint32](filepath.Join(c.getBlocksDirectory(shard), heightFile)); err != nil {
				return err
			}
		}
	}
	return c.collectChunks(ctx, height, func(fromBlock uint32) bool { return fromBlock > shardHeights[c.getChunkShard(fromBlock)] })
}

func (c *collector) collectChunks(ctx context.Context, height uint32, isSelected func(fromBlock uint32) bool) error {
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), len(c.connections)))
	for fromBlock := uint32(1); fromBlock <= height; fromBlock += chunkBlockCount {
		if isSelected(fromBlock) {
			group.Go(func() error { return c.collectChunk(ctx, fromBlock, min(height, fromBlock+chunkBlockCount-1)) })
		}
	}
	return group.Wait()
}

func (c *collector) collectChunk(ctx context.Context, fromBlock, toBlock uint32) error {
	streamContext, cancel := context.WithTimeout(ctx, chunkTimeout)
	defer cancel()
	holdExpiries := map[uint32]hexutil.Bytes{}
	block := openBlock{onHoldExpiry: func(index uint32, raw []byte) { holdExpiries[index] = raw }}
	var blocks []record.Block
	s := stream{cluster: c.plan.Cluster, fromBlock: fromBlock}
	s.onEvent = func(_ int, eventType string, event gjson.Result) bool {
		hashes := block.hashes
		entry, payments := block.applyEvent(eventType, event)
		if eventType == "seal" {
			record.AppendRows(c.writer, record.PaymentsFile, payments...)
			blocks = append(blocks, record.Block{Number: entry.Position.Block, StreamHash: entry.BlockHash, PaymentsRoot: entry.PaymentsRoot, PaymentCount: uint32(len(payments))})
			if last := &blocks[len(blocks)-1]; c.plan.IntentRate > 0 {
				last.Hashes, last.HoldExpiries = slices.Clone(hashes), maps.Clone(holdExpiries)
				clear(holdExpiries)
			}
		}
		return eventType != "error" && len(blocks) <= int(toBlock-fromBlock)
	}
	s.followEvents(streamContext)
	// A block that no stream delivers is a finding of the checker, not a failure of the collection.
	for _, block := range blocks {
		c.recordBlock(ctx, block)
	}
	return ctx.Err()
}

// recordBlock adds the header, which it reads from every producer.
func (c *collector) recordBlock(ctx context.Context, block record.Block) {
	for _, producer := range c.producers {
		answer := producer.callWithRetries(ctx, collectTimeout, "eth_getBlockByNumber", fmt.Sprintf(`"%#x",false`, block.Number))
		var hash common.Hash
		if answer.result.IsObject() {
			header := map[string]json.RawMessage{}
			answer.result.ForEach(func(key, value gjson.Result) bool {
				header[key.Str] = json.RawMessage(value.Raw)
				return true
			})
			delete(header, "transactions")
			block.Header, _ = json.Marshal(header) // The checker reports a block without a header.
			hash = record.ParseHash(answer.result, "hash")
		}
		block.ProducerHashes = append(block.ProducerHashes, hash)
	}
	c.writer.AppendJSON(record.BlocksFile, block)
}

func (c *collector) collectMarks(ctx context.Context, chain *record.Chain) error {
	for fromBlock := uint32(1); fromBlock <= chain.Height; fromBlock += maxVoidRangeBlocks {
		parameters := encodeRange(fromBlock, min(chain.Height, fromBlock+maxVoidRangeBlocks-1))
		answer := c.connections[0].callWithRetries(ctx, collectTimeout, "zanzibar_getVoids", parameters)
		if answer.err != nil {
			return fmt.Errorf("zanzibar_getVoids(%s): %w", parameters, answer.err)
		}
		chain.Marks = append(chain.Marks, parseMarks(answer.result)...)
	}
	return nil
}

func (c *collector) collectChanges(ctx context.Context, chain *record.Chain) error {
	answer := c.connections[0].callWithRetries(ctx, collectTimeout, "zanzibar_getConfigChanges", "")
	if answer.err != nil {
		return fmt.Errorf("zanzibar_getConfigChanges: %w", answer.err)
	}
	return json.Unmarshal([]byte(answer.result.Raw), &chain.Changes)
}

// collectAccounts leaves the balance nil if a node gives no answer.
func (c *collector) collectAccounts(ctx context.Context, chain *record.Chain) error {
	chain.Accounts = make([]record.Account, 2*busyAccountCount)
	var group errgroup.Group
	group.SetLimit(probeConcurrency)
	for index := range chain.Accounts {
		group.Go(func() error {
			node, wallet := c.connections[index%len(c.connections)], uint32(index%c.plan.WalletCount)
			if index >= busyAccountCount {
				wallet = rand.Uint32N(uint32(c.plan.WalletCount))
			}
			parameters := fmt.Sprintf(`"%s","latest"`, getWalletAddress(wallet))
			balance, balanceError := hexutil.DecodeBig(node.callWithRetries(ctx, collectTimeout, "eth_getBalance", parameters).result.Str)
			nonce, nonceError := hexutil.DecodeUint64(node.callWithRetries(ctx, collectTimeout, record.MethodNonce, parameters).result.Str)
			chain.Accounts[index] = record.Account{Node: node.node, Wallet: wallet, Nonce: nonce}
			if balanceError == nil && nonceError == nil {
				chain.Accounts[index].Balance = (*hexutil.Big)(balance)
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// scanAcceptedCalls visits the calls whose payment was accepted, by their own answer or by an event of a reader.
// A reader can see the preconfirmation of a payment whose sender got no answer.
func scanAcceptedCalls(directory string, visit func(*record.Call)) error {
	events, err := record.ReadLines[record.ReaderEvent](directory, record.ReadersFile)
	if err != nil {
		return err
	}
	var isStreamed record.Table[bool]
	for _, event := range events {
		for _, id := range event.IDs {
			*isStreamed.Get(id) = true
		}
	}
	return record.ScanRows(directory, record.CallsFile, func(call *record.Call) {
		if call.Outcome.IsAccepted() || *isStreamed.Get(call.ID) {
			visit(call)
		}
	})
}

func (c *collector) collectOutcomes(ctx context.Context) error {
	var isFinal record.Table[bool]
	finalCount := 0
	if err := record.ScanRows(c.directory, record.PaymentsFile, func(payment *record.ChainPayment) {
		*isFinal.Get(payment.ID) = true
		finalCount++
	}); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(probeConcurrency)
	startProbes := func(call record.Call, methods ...string) {
		for _, method := range methods {
			group.Go(func() error {
				node := c.connections[rand.IntN(len(c.connections))]
				probe := newProbe(call, node.node, method, node.callWithRetries(ctx, collectTimeout, method, encodeProbeParameters(call, method)))
				probe.IsSettled = true
				c.writer.AppendJSON(record.ProbesFile, probe)
				return ctx.Err()
			})
		}
	}
	missingCount := 0
	err := scanAcceptedCalls(c.directory, func(call *record.Call) {
		switch {
		case !*isFinal.Get(call.ID) && missingCount < maxMissingPayments:
			missingCount++
			startProbes(*call, record.MethodStatus)
		case rand.IntN(finalCount+1) < settledSampleCount:
			startProbes(*call, record.MethodStatus, record.MethodReceipt, record.MethodPaymentProof)
		}
	})
	return errors.Join(err, group.Wait())
}
