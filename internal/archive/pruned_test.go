package archive

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainview"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

// checkPrunedAnswers checks that reader reports every payment below floor as pruned, and nothing else.
func (c *testChain) checkPrunedAnswers(t *testing.T, reader Reader, floor, height uint64) {
	t.Helper()
	ctx, lastSlots := t.Context(), map[common.Address]chain.Slot{}
	for _, block := range c.blocks[1:floor] {
		_, _, err := reader.FindBlock(ctx, block.SealEntry().Seal().BlockHash, height)
		require.ErrorIs(t, err, chainview.ErrPruned)
		for index, payment := range block.Payments() {
			_, err := reader.FindPayment(ctx, payment.Hash, height)
			require.ErrorIs(t, err, chainview.ErrPaymentPruned)
			require.ErrorContains(t, err, fmt.Sprintf("pruned: cannot tell whether the payment is final: its hash prefix matches a payment in block %d at index %d,", block.Number(), index))
			lastSlots[payment.Sender] = chain.Slot{Block: block.Number(), Index: index}
			lastSlots[payment.To] = lastSlots[payment.Sender]
		}
	}
	require.NotEmpty(t, lastSlots)
	for address, last := range lastSlots {
		for _, from := range []chain.Slot{{}, {Block: 1}, last} {
			_, err := reader.ListPayments(ctx, address, from, height, 1)
			require.ErrorIs(t, err, chainview.ErrPruned)
		}
		// A cursor after the last pruned payment has missed nothing.
		expected, err := reader.ListPayments(ctx, address, chain.Slot{Block: floor}, height, 1000)
		require.NoError(t, err)
		actual, err := reader.ListPayments(ctx, address, chain.Slot{Block: last.Block, Index: last.Index + 1}, height, 1000)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	location, err := reader.FindPayment(ctx, common.Hash{1}, height)
	require.NoError(t, err)
	require.Nil(t, location)
	locations, err := reader.ListPayments(ctx, common.Address{1}, chain.Slot{}, height, 1)
	require.NoError(t, err)
	require.Empty(t, locations)
}

// startPrunedProducer returns a producer at height 30 that serves the blocks from 26 and has deleted those up to 20.
func (c *testChain) startPrunedProducer(t *testing.T) *testProducer {
	producer := c.startProducer(t, Options{RetentionBlocks: 5}).advance(20).takeSnapshot().restart(nil).advance(30).takeSnapshot()
	waitUntil(t, func() bool { return producer.blocks.GetCoverage()[0].First == 21 })
	return producer
}

// restart stops the producer, and starts it with the same directory and with peers.
func (p *testProducer) restart(peers *Client) *testProducer {
	p.stop()
	options := p.options
	options.Remote = peers
	return p.chain.startProducer(p.t, options)
}

func TestPrunedIndexOutlastsARestartAndARestore(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 30)
	producer := final.startPrunedProducer(t).restart(nil)
	producer.waitUntilComplete()
	final.checkPrunedAnswers(t, producer, 26, 30)

	var backup bytes.Buffer
	require.NoError(t, producer.WriteBackup(t.Context(), &backup, producer))
	path := t.TempDir()
	_, err := RestoreBackup(&backup, path, wire.Producer(0), final.network.Genesis.ComputeHash())
	require.NoError(t, err)
	restored := final.startProducer(t, Options{Directory: filepath.Join(path, "archive"), RetentionBlocks: 5})
	restored.waitUntilComplete()
	final.checkPrunedAnswers(t, restored, 26, 30)
}

func TestLostPrunedIndexGivesNoAbsenceUntilItIsCopied(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 30)
	producer := final.startPrunedProducer(t)
	producer.stop()
	require.NoError(t, os.RemoveAll(producer.getPath(prunedIndexName)))
	producer = producer.restart(nil)
	waitUntil(t, func() bool { return producer.index.GetCoverage().Covers(21, 30) })
	pruned := getFirstPayment(final, 1)
	for _, reader := range []Reader{producer, final.newClient(producer.endpoint)} {
		_, err := reader.FindPayment(t.Context(), pruned.Hash, 30)
		require.ErrorIs(t, err, chainview.ErrPaymentMaybePruned)
		_, err = reader.ListPayments(t.Context(), common.Address{1}, chain.Slot{}, 30, 1)
		require.ErrorIs(t, err, chainview.ErrPruned)
		location, err := reader.FindPayment(t.Context(), getFirstPayment(final, 26).Hash, 30)
		require.NoError(t, err)
		require.NotNil(t, location)
	}

	peer := final.startPrunedProducer(t)
	peer.waitUntilComplete()
	_, err := final.newClient(producer.endpoint, peer.endpoint).FindPayment(t.Context(), pruned.Hash, 30)
	require.ErrorIs(t, err, chainview.ErrPaymentPruned)

	// The scrub finds a corrupt copy, and a peer that prunes nothing can supply the index too.
	producer.stop()
	producer.options.scrubPause = time.Millisecond
	producer = producer.restart(final.newClient(final.startProducer(t, Options{}).advance(30).endpoint))
	producer.waitUntilComplete()
	corruptFile(t, producer.getPath(prunedIndexName), "*.index")
	waitUntil(t, func() bool { return producer.GetScrubStatus().CorruptFileCount == 1 })
	producer.waitUntilComplete()
	final.checkPrunedAnswers(t, final.newClient(producer.endpoint), 26, 30)
}
