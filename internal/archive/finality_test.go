package archive

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainview"
	"github.com/zamora-pay/zanzibar/internal/history"
)

func (c *testChain) startSigner(t *testing.T, index uint8, options Options) *testProducer {
	options.Signer, options.ProducerIndex = c.network.Producers[index], index
	return c.startProducer(t, options)
}

func (c *testChain) summarizeBlock(number uint64) chain.BlockSummary {
	return chain.SummarizeBlock(c.blocks[number].SealEntry())
}

func (c *testChain) requireFinality(t *testing.T, reader Reader, number uint64, producers ...uint8) {
	t.Helper()
	actual, err := reader.GetFinalityCertificate(t.Context(), c.summarizeBlock(number))
	require.NoError(t, err)
	require.Equal(t, c.network.SignFinality(c.summarizeBlock(number), producers...), actual)
}

func (p *testProducer) waitForFinalityCertificates(last uint64) {
	waitUntil(p.t, func() bool {
		return !slices.ContainsFunc(p.finality.Read(history.Range{First: 1, Last: last}), isIncomplete)
	})
}

func TestTwoProducersSignOnRequestWhileTheThirdIsSilent(t *testing.T) {
	t.Parallel()
	built := newTestChain(t, 3)
	first, second := built.startSigner(t, 0, Options{}).advance(3), built.startSigner(t, 2, Options{}).advance(2)
	var silentRequestCount atomic.Int64
	silent := startServer(t, func(_ http.ResponseWriter, request *http.Request) {
		silentRequestCount.Add(1)
		_, _ = io.Copy(io.Discard, request.Body)
		<-t.Context().Done()
	})
	client := built.newClient(first.endpoint, silent, second.endpoint)
	for range 10 {
		built.requireFinality(t, client, 2, 0, 2)
	}
	require.LessOrEqual(t, silentRequestCount.Load(), int64(1), "the certificate is cached")

	forged := built.summarizeBlock(1)
	forged.Hash[0]++
	for name, block := range map[string]chain.BlockSummary{"final at one producer": built.summarizeBlock(3), "another block": forged} {
		_, err := built.newClient(first.endpoint, second.endpoint).GetFinalityCertificate(t.Context(), block)
		require.ErrorIs(t, err, chainview.ErrUnavailable, name)
	}
}

func TestLastProducerProvesOldAndNewBlocks(t *testing.T) {
	t.Parallel()
	const oldHeight, height = 2*maxFinalityBlocks + 5, 2*maxFinalityBlocks + 10
	built, directory := newTestChain(t, height), t.TempDir()
	// These blocks are stored without a signature, as by a release that had none.
	built.startProducer(t, Options{Directory: directory}).advance(oldHeight).stop()
	require.NoError(t, os.RemoveAll(filepath.Join(directory, finalityName)))
	peer := built.startSigner(t, 1, Options{}).advance(height)
	start := func() *testProducer {
		return built.startSigner(t, 0, Options{Directory: directory, Remote: built.newClient(peer.endpoint)})
	}
	survivor := start().advance(height)
	survivor.waitForFinalityCertificates(height)
	survivor.stop()

	corruptFile(t, directory, finalityName, "*")
	survivor = start()
	survivor.waitForFinalityCertificates(height)
	survivor.stop()

	peer.stop()
	survivor = start()
	client := built.newClient(survivor.endpoint, peer.endpoint)
	for number := uint64(1); number <= height; number++ {
		built.requireFinality(t, survivor, number, 0, 1)
		built.requireFinality(t, client, number, 0, 1)
	}
}

func TestFinalityRequestForABadRangeIsRefused(t *testing.T) {
	t.Parallel()
	producer := newTestChain(t, 1).startSigner(t, 0, Options{}).advance(1)
	for _, blocks := range []history.Range{{First: 2, Last: 1}, {First: 0, Last: 1<<64 - 1}, {First: 1<<64 - 1, Last: 1<<64 - 1}} {
		_, err := producer.readFinalityCertificates(blocks)
		require.Error(t, err, blocks)
	}
}
