package archive

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/chainview"
)

// cutChain has one block of two batches. A void abandoned another second batch. The producers hold only lesser.
type cutChain struct {
	*testChain
	lesser, greater *chain.Certificate
	detached        *chain.DetachedCertificate
}

func newCutChain(t *testing.T) *cutChain {
	cut := &cutChain{testChain: newTestChain(t, 0)}
	certify := func(entry *chain.Entry) *chain.Certificate { return cut.network.Certify(entry, entry, entry, entry) }
	branch := cut.network.NewBranch()
	branch.OpenQuorumEpoch()
	cut.lesser = certify(branch.AddTransfers(chainfixture.Transfer{Sender: 1}))
	honored := branch.AddTransfers(chainfixture.Transfer{Sender: 2})
	fork := branch.Fork(honored)
	cut.greater = certify(honored)
	cut.detached = chain.DetachCertificate(certify(fork.AddTransfers(chainfixture.Transfer{Sender: 3})), fork.Entries[1:])
	branch.OpenSoloEpoch()
	branch.Seal()
	cut.blocks, cut.certificates[1] = branch.Blocks, cut.lesser
	return cut
}

// findSecond looks up the certificate of the payment that lesser does not cover.
func (c *cutChain) findSecond(t *testing.T, reader Reader) (chain.BlockCertificates, error) {
	slot := chain.Slot{Block: 1, Index: 1}
	return reader.FindCertificate(t.Context(), slot, chain.FindPayment(c.blocks[1].Entries, slot).Hash)
}

func (c *cutChain) requireSecond(t *testing.T, reader Reader, expected chain.BlockCertificates) {
	t.Helper()
	actual, err := c.findSecond(t, reader)
	require.NoError(t, err)
	require.Equal(t, chain.MustEncodeRLP(&expected), chain.MustEncodeRLP(&actual))
}

func startUploader(t *testing.T, client *Client) *Uploader {
	uploader, stopped := NewUploader(client), make(chan struct{})
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		uploader.Run(ctx)
		close(stopped)
	}()
	t.Cleanup(func() {
		cancel()
		<-stopped
	})
	return uploader
}

func (u *Uploader) isIdle() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return len(u.mu.pending) == 0
}

func TestUploadedCertificateReachesTwoDisks(t *testing.T) {
	t.Parallel()
	cut := newCutChain(t)
	detached := chain.BlockCertificates{Block: 1, Detached: []*chain.DetachedCertificate{cut.detached}}
	attached := chain.BlockCertificates{Block: 1, Attached: cut.greater}
	misjudged := chain.BlockCertificates{Block: 1, Detached: []*chain.DetachedCertificate{chain.DetachCertificate(cut.greater, cut.blocks[1].Entries)}}
	for name, test := range map[string]struct{ uploaded, expected chain.BlockCertificates }{
		"attached": {attached, attached}, "detached": {detached, detached}, "detached by a gateway that lacked the block": {misjudged, attached},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, second := cut.startProducer(t, Options{}).advance(1), cut.startProducer(t, Options{}).advance(1)
			var isSecondUp atomic.Bool
			down := startFilter(t, first, func(string) bool { return false })
			uploader := startUploader(t, cut.newClient(down, first.endpoint, startFilter(t, second, func(string) bool { return isSecondUp.Load() })))
			uploader.PutCertificates(test.uploaded)
			isStored := func(producer *testProducer) bool {
				stored, err := producer.certificates.Read(1)
				return err == nil && test.expected.Subtract(stored).IsEmpty()
			}
			waitUntil(t, func() bool { return isStored(first) })
			isSecondUp.Store(true)
			waitUntil(t, uploader.isIdle)
			require.True(t, isStored(second))
			cut.requireSecond(t, cut.newClient(down, second.endpoint), test.expected)
		})
	}
}

func TestProducerPassesItsCertificateToAPeerAndToAReplacement(t *testing.T) {
	t.Parallel()
	cut := newCutChain(t)
	detached := chain.BlockCertificates{Block: 1, Detached: []*chain.DetachedCertificate{cut.detached}}
	peer := cut.startProducer(t, Options{}).advance(1)
	producer := cut.startProducer(t, Options{Remote: cut.newClient(peer.endpoint)}).advance(1)
	producer.PutCertificates(detached)
	waitUntil(t, producer.uploader.isIdle)
	cut.requireSecond(t, peer, detached)

	replacement := cut.startProducer(t, Options{GenesisAccountsFile: t.TempDir(), Remote: cut.newClient(peer.endpoint)})
	replacement.waitUntilComplete()
	peer.stop()
	cut.requireSecond(t, replacement, detached)
}

func TestInvalidUploadHasNoEffect(t *testing.T) {
	t.Parallel()
	cut := newCutChain(t)
	unsigned, otherHashes := *cut.greater, slices.Clone(cut.detached.PaymentHashes)
	unsigned.Signature[0]++
	otherHashes[2][0]++
	producer := cut.startProducer(t, Options{}).advance(1)
	for name, uploaded := range map[string]chain.BlockCertificates{
		"no signature":   {Block: 1, Attached: &unsigned},
		"another fork":   {Block: 1, Attached: cut.detached.Certificate},
		"another hash":   {Block: 1, Detached: []*chain.DetachedCertificate{{Certificate: cut.detached.Certificate, PaymentHashes: otherHashes}}},
		"too few hashes": {Block: 1, Detached: []*chain.DetachedCertificate{{Certificate: cut.detached.Certificate, PaymentHashes: otherHashes[:2]}}},
	} {
		require.True(t, producer.acceptCertificates(t.Context(), uploaded), name)
		cut.requireSecond(t, producer, chain.BlockCertificates{Block: 1})
	}
}

func TestLesserCertificateProvesNoAbsence(t *testing.T) {
	t.Parallel()
	cut := newCutChain(t)
	holder := cut.startProducer(t, Options{}).advance(1)
	holder.PutCertificates(chain.BlockCertificates{Block: 1, Attached: cut.greater})
	holder.PutCertificates(chain.BlockCertificates{Block: 1, Attached: cut.lesser})
	var isHolderUp atomic.Bool
	toHolder := startFilter(t, holder, func(string) bool { return isHolderUp.Load() })
	producer := cut.startProducer(t, Options{Remote: cut.newClient(toHolder)}).advance(1)
	readers := []Reader{producer, cut.newClient(producer.endpoint, toHolder)}
	for _, reader := range readers {
		_, err := cut.findSecond(t, reader)
		require.ErrorIs(t, err, chainview.ErrUnavailable)
	}
	isHolderUp.Store(true)
	for _, reader := range readers {
		cut.requireSecond(t, reader, chain.BlockCertificates{Block: 1, Attached: cut.greater})
	}
}

// postUpload sends the RLP of a list of chain.BlockCertificates up to block 1.
func postUpload(producer *testProducer, encoded []byte) *httptest.ResponseRecorder {
	recorder, body := httptest.NewRecorder(), io.MultiReader(bytes.NewReader(chain.MustEncodeRLP(uint64(1))), bytes.NewReader(encoded))
	NewHandler(producer.Store, producer).ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, PathPrefix+uploadMethod, body))
	return recorder
}

func TestUploadOfTooManyBlocksIsRefusedBeforeItIsDecoded(t *testing.T) {
	producer := newCutChain(t).startProducer(t, Options{}).advance(1)
	encoded := chain.MustEncodeRLP(make([]chain.BlockCertificates, 1<<20))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.Equal(t, http.StatusBadRequest, postUpload(producer, encoded).Code)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(encoded)))
}

func TestUploadOfReplayedCertificatesEndsAtItsWorkLimit(t *testing.T) {
	t.Parallel()
	cut := newCutChain(t)
	producer := cut.startProducer(t, Options{}).advance(1)
	// Each copy is compared with the stored block. The block is confirmed only after the last.
	replayed := slices.Repeat([]*chain.DetachedCertificate{{Certificate: cut.lesser}}, 100_000)
	startedAt := time.Now()
	answer := postUpload(producer, chain.MustEncodeRLP([]chain.BlockCertificates{{Block: 1, Detached: replayed}}))
	require.Equal(t, chain.MustEncodeRLP([]uint64{}), answer.Body.Bytes(), "the upload took %s", time.Since(startedAt))
}
