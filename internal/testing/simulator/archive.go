package simulator

import (
	"bytes"
	"cmp"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// The model of the archive keeps only a height per producer. Its blocks are those of the one final
// chain, which ArchiveBlocks checks.

const (
	// archiveFailureDuration is the time that a request takes when no producer can answer it.
	archiveFailureDuration = 100 * time.Millisecond
	maxArchiveLag          = 300 * time.Millisecond
)

// ArchiveBlocks implements producer.Environment.
func (s *sealer) ArchiveBlocks(blocks []*chain.Block) {
	for _, block := range blocks {
		s.archiveBlock(block)
	}
}

func (s *sealer) archiveBlock(block *chain.Block) {
	n, c, process := s.node, s.cluster, s.linkProcess
	s.appendedHeight++
	if block.Number() != s.appendedHeight {
		c.fail(CheckFinality, "%s archived block %d, expected %d", n, block.Number(), s.appendedHeight)
	}
	c.recordFinal(n, block.SealEntry().Position())
	var finish func()
	finish = func() {
		if (n.disk.hangCount > 0 || n.disk.maxQueuedBlockCount > 0) && !process.isStopped {
			c.runAfter(maxArchiveLag, finish)
		} else if !process.isStopped {
			n.disk.archivedHeight = max(n.disk.archivedHeight, block.Number())
		}
	}
	c.runAfter(c.drawDuration(c.fsyncDuration, maxArchiveLag)+n.disk.extraDuration, finish)
}

// stallArchive blocks the writes of a producer's archive, but not those of its entry store, until the result is called.
// The archive is full once maxQueuedBlockCount blocks wait.
func (n *node) stallArchive(maxQueuedBlockCount uint64) (heal func()) {
	n.cluster.trace("%s archive stalls", n)
	n.disk.maxQueuedBlockCount = maxQueuedBlockCount
	return func() {
		n.cluster.trace("%s archive works again", n)
		n.disk.maxQueuedBlockCount = 0
	}
}

// findArchive returns another producer in reach of client that has the block, or nil, and the duration of the request.
func (c *cluster) findArchive(client *node, number uint64) (*node, time.Duration) {
	first := c.random.IntN(c.producerCount)
	for offset := range c.producerCount {
		server := c.nodes[(first+offset)%c.producerCount]
		if duration, isReachable := c.getRoundTrip(client, server); isReachable && server != client && server.sealer.appendedHeight >= number {
			return server, duration
		}
	}
	return nil, archiveFailureDuration
}

// downloadBlock returns the block that a producer sends to the event loop of client, or nil, and passes it to handle.
func (c *cluster) downloadBlock(client *process, number uint64, handle func(monotime.Time, *chain.Block)) *chain.Block {
	server, duration := c.findArchive(client.node, number)
	if server == nil {
		client.post(duration, func(now monotime.Time) { handle(now, nil) })
		return nil
	}
	block, byteCount := c.history.blocks[number], 0
	for _, entry := range block.Entries {
		byteCount += len(entry.Encoded)
	}
	server.sendBytes(client.node, archiveLane, byteCount, func() {
		client.post(duration+client.node.extraDownloadDuration, func(now monotime.Time) { handle(now, block) })
	})
	return block
}

func (c *cluster) findFinalPayment(client *node, hash common.Hash, through uint64) (*chainview.PaymentRecord, time.Duration, error) {
	server, duration := client, c.fsyncDuration
	if client.sealer == nil {
		server, duration = c.findArchive(client, through)
	}
	if server == nil {
		return nil, duration, chainview.ErrUnavailable
	}
	p := cmp.Or(c.clients.byHash[hash], c.history.paymentTypes.byIntentID[hash])
	if p == nil || !p.isFinal() || p.finalSlot.Block > through {
		return nil, duration, nil
	}
	seal := c.history.blocks[p.finalSlot.Block].SealEntry().Seal()
	content := chain.FindPayment(c.history.blocks[p.finalSlot.Block].Entries, p.finalSlot)
	return &chainview.PaymentRecord{
		Status: chainview.StatusFinal, Payment: content, Slot: p.finalSlot, BlockHash: seal.BlockHash,
	}, duration, nil
}

// buildLedger returns the state after the final block height, and the seal of that block.
func (c *cluster) buildLedger(height uint64) (*ledger.Ledger, *chain.Entry) {
	state := c.history.genesisLedger.Clone()
	for _, block := range c.history.blocks[1 : height+1] {
		for _, entry := range block.Entries {
			if _, err := state.ApplyEntry(entry); err != nil {
				panic(err)
			}
		}
	}
	state.Release(state.Checkpoint())
	if c.hasPaymentTypes {
		// A snapshot orders the records in another way, and rebuilds their indexes.
		var snapshot bytes.Buffer
		if err := state.WriteSnapshot(&snapshot, c.history.blocks[height].SealEntry(), state.Checkpoint()); err != nil {
			panic(err)
		}
		loaded, _, err := ledger.ReadSnapshot(&snapshot, c.genesis)
		state = must(loaded, err)
	}
	return state, c.history.blocks[height].SealEntry()
}
