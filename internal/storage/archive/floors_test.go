package archive

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

func TestPrunedBlocksStayPrunedWithoutTheRetention(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	startWithoutRetention := func(options Options) *testProducer {
		producer := startPrunedProducer(t, final)
		producer.stop()
		options.Directory = producer.options.Directory
		// The entry store is trimmed in whole segments, so it may still hold the deleted blocks.
		return restoreProducer(t, final, options, buildStoredEntries(final, 1, 30)).run()
	}
	peer := startWithoutRetention(Options{})
	require.Zero(t, peer.queueSummary.Load().firstBlock)
	archivetest.WaitUntil(t, func() bool { return peer.index.GetCoverage().Covers(21, 30) })
	checkPrunedAnswers(t, final, peer, 21, 30)
	startWithoutRetention(Options{Remote: newClient(final, peer.endpoint)}).waitForHistory()

	// A peer that has kept the blocks supplies them again.
	refilled := startWithoutRetention(Options{Remote: newClient(final, startProducer(t, final, Options{}).advance(30).endpoint)})
	refilled.waitForHistory()
	require.EqualValues(t, 1, refilled.GetStatus().Floor)
	refilled = refilled.restart(nil)
	refilled.waitUntilComplete()
	final.CheckReader(t, refilled, 0, 30)
}

func TestPeersAnswerForWhatOnlyThisProducerHasPruned(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	peer, producer := startProducer(t, final, Options{}).advance(30), startPrunedProducer(t, final)
	producer.stop()
	producer.options.inventoryPeriod = time.Millisecond
	producer = producer.restart(newClient(final, peer.endpoint))
	archivetest.WaitUntil(t, producer.isPeerRetentionLonger.Load)
	final.CheckReader(t, producer, 0, 30)

	peer.stop()
	pruned := getFirstPayment(final, 1)
	_, err := producer.FindPayment(t.Context(), pruned.Hash, 30)
	require.ErrorIs(t, err, chainview.ErrUnavailable, "the stopped peer retains the block")

	producer = producer.restart(newClient(final, startPrunedProducer(t, final).endpoint, serveNothing(t)))
	_, err = producer.FindPayment(t.Context(), pruned.Hash, 30)
	require.ErrorIs(t, err, chainview.ErrPaymentPruned)
	_, err = producer.FindCertificate(t.Context(), chain.Slot{Block: 1}, common.Hash{1})
	require.ErrorIs(t, err, chainview.ErrPruned)
}
