package archive

import (
	"context"
	"errors"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveserver"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

// writeArchive returns the directory of a stopped producer with the blocks of c up to height.
func writeArchive(t *testing.T, c *archivetest.Chain, height uint64) string {
	producer := startProducer(t, c, Options{}).advance(height).takeSnapshot()
	producer.stop()
	return producer.options.Directory
}

// serveUnconfirmed returns the endpoint of a restored producer that waits in ConfirmChain.
func serveUnconfirmed(t *testing.T, c *archivetest.Chain, height uint64) archiveapi.Endpoint {
	store := openStore(t, c, Options{Directory: writeArchive(t, c, height)})
	return archivetest.StartServer(t, archiveserver.NewComparisonHandler(store).ServeHTTP)
}

func serveNothing(t *testing.T) archiveapi.Endpoint {
	return archivetest.StartServer(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
}

func TestRestoredChainIsConfirmedByThePeers(t *testing.T) {
	t.Parallel()
	current, replaced := archivetest.NewChain(t, 30), archivetest.NewForkedChain(t, 40, 8)
	running, pruned, down := startProducer(t, current, Options{}).advance(30).endpoint, startPrunedProducer(t, current).endpoint, serveNothing(t)
	withoutBlocks := writeArchive(t, replaced, 15)
	require.NoError(t, os.RemoveAll(withoutBlocks+"/"+datadir.BlocksName))
	for name, test := range map[string]struct {
		directory string
		peers     []archiveapi.Endpoint
		expected  error
	}{
		"current chain":                 {writeArchive(t, current, 15), []archiveapi.Endpoint{running, down}, nil},
		"current chain, pruned":         {writeArchive(t, current, 15), []archiveapi.Endpoint{pruned, down}, nil},
		"before the fork":               {writeArchive(t, replaced, 7), []archiveapi.Endpoint{running, down}, nil},
		"replaced chain, lower":         {writeArchive(t, replaced, 15), []archiveapi.Endpoint{running, down}, ErrOtherChain},
		"replaced chain, pruned":        {writeArchive(t, replaced, 15), []archiveapi.Endpoint{pruned, down}, ErrOtherChain},
		"replaced chain, higher":        {writeArchive(t, replaced, 40), []archiveapi.Endpoint{running, down}, ErrOtherChain},
		"replaced chain, only snapshot": {withoutBlocks, []archiveapi.Endpoint{running, down}, ErrOtherChain},
		"two against a running peer":    {writeArchive(t, replaced, 15), []archiveapi.Endpoint{serveUnconfirmed(t, replaced, 15), running}, ErrOtherChain},
		"two, and the third is down":    {writeArchive(t, replaced, 15), []archiveapi.Endpoint{serveUnconfirmed(t, replaced, 15), down}, context.DeadlineExceeded},
		"all restored":                  {writeArchive(t, replaced, 15), []archiveapi.Endpoint{serveUnconfirmed(t, replaced, 15), serveUnconfirmed(t, replaced, 15)}, nil},
	} {
		timeout := time.Minute
		if test.expected == context.DeadlineExceeded { //nolint:errorlint // It is the table's own value.
			timeout = 5 * comparisonRetryInterval
		}
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		store := openStore(t, current, Options{Directory: test.directory, Remote: newClient(current, test.peers...)})
		require.ErrorIs(t, store.ConfirmChain(ctx), test.expected, name)
		cancel()
	}
}

func TestOnlyBothPeersStopAProducerWithItsOwnDisk(t *testing.T) {
	t.Parallel()
	current, replaced := archivetest.NewChain(t, 20), archivetest.NewForkedChain(t, 20, 8)
	other, directory := startProducer(t, current, Options{}).advance(20).endpoint, writeArchive(t, replaced, 15)
	own := archiveapi.IdentifyBlock(replaced.Blocks[15].SealEntry())
	store := openStore(t, replaced, Options{Directory: directory, Remote: newClient(current, other, other)})
	require.ErrorIs(t, store.checkNotReplaced(t.Context(), own), ErrOtherChain)
	store = openStore(t, replaced, Options{Directory: directory, Remote: newClient(current, other, serveNothing(t))})
	require.NoError(t, store.checkNotReplaced(t.Context(), own))
}

// The final blocks of both chains are of generation 0, like the solo blocks with which a restored chain begins.
func TestOnePeerStopsAnOldDiskBeforeItsGenerationHasAFinalBlock(t *testing.T) {
	t.Parallel()
	current, replaced := archivetest.NewChain(t, 20), archivetest.NewForkedChain(t, 20, 8)
	open := &chain.Entry{Hash: common.Hash{1}}
	open.Block, open.Epoch = 21, chain.GetNextGenerationEpoch(0, 0)
	peer := startProducer(t, current, Options{}).advance(20)
	peer.SetTip(open.Position())
	store := openStore(t, replaced, Options{Directory: writeArchive(t, replaced, 15), Remote: newClient(current, peer.endpoint, serveNothing(t))})
	require.ErrorIs(t, store.CheckChain(t.Context()), ErrOtherChain)

	// A restarted producer finds its generation in the entry store, and two old disks do not outvote it.
	old := startProducer(t, replaced, Options{}).advance(15).endpoint
	options := Options{Directory: writeArchive(t, current, 20), Remote: newClient(current, old, old)}
	restarted := restoreProducer(t, current, options, StoredEntries{Entries: []*chain.Entry{open}})
	require.NoError(t, restarted.CheckChain(t.Context()))
}

func TestNoAnswerOfAnEarlierGenerationIsUsed(t *testing.T) {
	t.Parallel()
	current, replaced := archivetest.NewChain(t, 20), archivetest.NewForkedChain(t, 30, 8)
	running, old := current.Serve(t, 20, 1), replaced.Serve(t, 30, 1)
	running.Generation.Store(1)

	client := newClient(current, old.Endpoint, serveNothing(t))
	client.RaiseGeneration(1)
	_, err := client.FetchBlock(t.Context(), 10)
	require.ErrorIs(t, err, chainview.ErrUnavailable)

	// A client without a chain learns the generation from an answer.
	client = newClient(current, running.Endpoint, old.Endpoint)
	archivetest.WaitUntil(t, func() bool {
		block, err := client.FetchBlock(t.Context(), 10)
		return err == nil && block.SealEntry().Hash == current.Blocks[10].SealEntry().Hash
	})
	for number := uint64(8); number <= 20; number++ {
		block, err := client.FetchBlock(t.Context(), number)
		require.NoError(t, err)
		require.Equal(t, current.Blocks[number].SealEntry().Hash, block.SealEntry().Hash)
	}
}

func TestSnapshotOfAnotherChainIsNotAdopted(t *testing.T) {
	t.Parallel()
	current, replaced := archivetest.NewChain(t, 15), archivetest.NewForkedChain(t, 40, 8)
	peers := newClient(current, startProducer(t, replaced, Options{RetentionBlocks: 1}).advance(40).endpoint, serveNothing(t))
	inFiles := restoreProducer(t, current, Options{Directory: writeArchive(t, current, 15), Remote: peers, NeedsSnapshot: true}, StoredEntries{})
	require.EqualValues(t, 15, inFiles.finalHeight.Load())
	inEntries := restoreProducer(t, current, Options{Directory: writeArchive(t, current, 5), Remote: peers, NeedsSnapshot: true}, buildStoredEntries(current, 6, 15))
	require.EqualValues(t, 5, inEntries.finalHeight.Load())
}

func TestSnapshotAheadOfEveryArchiveIsNotAdopted(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	stalled := restoreProducer(t, final, Options{Directory: writeArchive(t, final, 20), RetentionBlocks: 1}, StoredEntries{})
	for _, block := range final.Blocks[21:] {
		stalled.Append(block)
	}
	stalled.finalHeight.Store(30)
	options := Options{Remote: newClient(final, stalled.endpoint)}
	require.Zero(t, restoreProducer(t, final, options, StoredEntries{}).finalHeight.Load())
	stalled.run()
	require.EqualValues(t, 30, restoreProducer(t, final, options, StoredEntries{}).finalHeight.Load())
}

// startWithoutIndex returns a producer of c that has only the blocks from first to 30, and no index of the others.
func startWithoutIndex(t *testing.T, c *archivetest.Chain, first uint64) archiveapi.Endpoint {
	producer := startProducer(t, c, Options{}).advance(first - 1).takeSnapshot()
	producer.stop()
	for _, name := range []string{datadir.BlocksName, datadir.IndexName} {
		require.NoError(t, os.RemoveAll(producer.getPath(name)))
	}
	return producer.restart(nil).advance(30).endpoint
}

func TestRestoredChainIsConfirmedByPeersWithoutItsIndex(t *testing.T) {
	t.Parallel()
	original, recovered := archivetest.NewChain(t, 30), archivetest.NewRecoveredChain(t, 30, 18)
	for name, test := range map[string]struct {
		peerChain              *archivetest.Chain
		height, peerFirstBlock uint64
		expected               error
	}{
		"no recovery":                         {original, 10, 21, nil},
		"the next block is stored":            {recovered, 17, 18, nil},
		"a recovery after a stored block":     {recovered, 10, 15, nil},
		"the next block contradicts":          {recovered, 20, 21, ErrOtherChain},
		"a recovery before the stored blocks": {recovered, 20, 25, context.DeadlineExceeded},
	} {
		timeout := time.Minute
		if errors.Is(test.expected, context.DeadlineExceeded) {
			timeout = 5 * comparisonRetryInterval
		}
		peer := startWithoutIndex(t, test.peerChain, test.peerFirstBlock)
		options := Options{Directory: writeArchive(t, original, test.height), Remote: newClient(original, peer, peer)}
		store := openStore(t, original, options)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		require.ErrorIs(t, store.ConfirmChain(ctx), test.expected, name)
		cancel()
	}
}
