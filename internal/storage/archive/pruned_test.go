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

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/backup"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

// checkPrunedAnswers checks that reader reports every payment below floor as pruned, and nothing else.
func checkPrunedAnswers(t *testing.T, c *archivetest.Chain, reader archiveapi.Reader, floor, height uint64) {
	t.Helper()
	ctx, lastSlots := t.Context(), map[common.Address]chain.Slot{}
	for _, block := range c.Blocks[1:floor] {
		_, _, err := reader.FindBlock(ctx, block.SealEntry().Seal().BlockHash, height)
		require.ErrorIs(t, err, chainview.ErrPruned)
		for index, payment := range block.Payments() {
			_, err := reader.FindPayment(ctx, payment.Hash, height)
			require.ErrorIs(t, err, chainview.ErrPaymentPruned)
			require.ErrorContains(t, err, fmt.Sprintf("pruned: cannot tell whether the payment is final: its hash prefix matches a payment in block %d at index %d,", block.Number(), index))
			var match *chainview.PrunedMatchError
			require.ErrorAs(t, err, &match)
			require.Equal(t, chain.Slot{Block: block.Number(), Index: index}, match.Slot)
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
func startPrunedProducer(t *testing.T, c *archivetest.Chain) *testProducer {
	producer := startProducer(t, c, Options{RetentionBlocks: 5}).advance(20).takeSnapshot().restart(nil).advance(30).takeSnapshot()
	archivetest.WaitUntil(t, func() bool { return producer.blocks.GetCoverage()[0].First == 21 })
	return producer
}

// restart stops the producer, and starts it with the same directory and with peers.
func (p *testProducer) restart(peers *archiveclient.Client) *testProducer {
	p.stop()
	options := p.options
	options.Remote = peers
	return startProducer(p.t, p.chain, options)
}

func TestPrunedIndexOutlastsARestartAndARestore(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	producer := startPrunedProducer(t, final).restart(nil)
	producer.waitUntilComplete()
	checkPrunedAnswers(t, final, producer, 26, 30)

	var stream bytes.Buffer
	require.NoError(t, producer.WriteBackup(t.Context(), &stream, producer, BackupOptions{}))
	path := t.TempDir()
	_, err := backup.Restore(t.Context(), &stream, path, wire.Producer(0), final.Network.Genesis)
	require.NoError(t, err)
	restored := startProducer(t, final, Options{Directory: filepath.Join(path, "archive"), RetentionBlocks: 5})
	restored.waitUntilComplete()
	checkPrunedAnswers(t, final, restored, 26, 30)
}

func TestOtherHashWithThePrefixOfAPrunedPaymentIsAbsent(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	producer := startPrunedProducer(t, final)
	producer.waitUntilComplete()
	// Block 1 is deleted, and block 25 is stored but no longer served.
	for _, number := range []uint64{1, 25} {
		other := getFirstPayment(final, number).Hash
		other[common.HashLength-1]++
		location, err := producer.FindPayment(t.Context(), other, 30)
		require.NoError(t, err, number)
		require.Nil(t, location)
	}
	checkPrunedAnswers(t, final, producer, 26, 30)
}

func TestLostPrunedIndexGivesNoAbsenceUntilItIsCopied(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	producer := startPrunedProducer(t, final)
	producer.stop()
	require.NoError(t, os.RemoveAll(producer.getPath(datadir.PrunedIndexName)))
	producer = producer.restart(nil)
	archivetest.WaitUntil(t, func() bool { return producer.index.GetCoverage().Covers(21, 30) })
	pruned := getFirstPayment(final, 1)
	for _, reader := range []archiveapi.Reader{producer, newClient(final, producer.endpoint)} {
		_, err := reader.FindPayment(t.Context(), pruned.Hash, 30)
		require.ErrorIs(t, err, chainview.ErrPaymentMaybePruned)
		_, _, err = reader.FindBlock(t.Context(), final.Blocks[1].SealEntry().Seal().BlockHash, 30)
		require.ErrorIs(t, err, chainview.ErrPruned)
		_, err = reader.ListPayments(t.Context(), common.Address{1}, chain.Slot{}, 30, 1)
		require.ErrorIs(t, err, chainview.ErrPruned)
		_, _, err = reader.FindBlock(t.Context(), final.Blocks[1].SealEntry().Seal().BlockHash, 30)
		require.ErrorIs(t, err, chainview.ErrPruned)
		location, err := reader.FindPayment(t.Context(), getFirstPayment(final, 26).Hash, 30)
		require.NoError(t, err)
		require.NotNil(t, location)
	}

	peer := startPrunedProducer(t, final)
	peer.waitUntilComplete()
	_, err := newClient(final, producer.endpoint, peer.endpoint).FindPayment(t.Context(), pruned.Hash, 30)
	require.ErrorIs(t, err, chainview.ErrPaymentPruned)

	// The scrub finds a corrupt copy, and a peer that prunes nothing can supply the index too.
	producer.stop()
	producer.options.scrubPause = time.Millisecond
	producer = producer.restart(newClient(final, startProducer(t, final, Options{}).advance(30).endpoint))
	producer.waitUntilComplete()
	archivetest.CorruptFile(t, producer.getPath(datadir.PrunedIndexName), "*.index")
	archivetest.WaitUntil(t, func() bool { return producer.GetScrubStatus().CorruptFileCount == 1 })
	producer.waitUntilComplete()
	checkPrunedAnswers(t, final, newClient(final, producer.endpoint), 26, 30)
}
