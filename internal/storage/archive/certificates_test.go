package archive

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveserver"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/certupload"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// cutChain has one block of two batches. A void abandoned another second batch. The producers hold only lesser.
type cutChain struct {
	final           *archivetest.Chain
	lesser, greater *chain.Certificate
	detached        *chain.DetachedCertificate
}

func newCutChain(t *testing.T) *cutChain {
	cut := &cutChain{final: archivetest.NewChain(t, 0)}
	certify := func(entry *chain.Entry) *chain.Certificate {
		return cut.final.Network.Certify(entry, entry, entry, entry)
	}
	branch := cut.final.Network.NewBranch()
	branch.OpenQuorumEpoch()
	cut.lesser = certify(branch.AddTransfers(chainfixture.Transfer{Sender: 1}))
	honored := branch.AddTransfers(chainfixture.Transfer{Sender: 2})
	fork := branch.Fork(honored)
	cut.greater = certify(honored)
	cut.detached = chain.DetachCertificate(certify(fork.AddTransfers(chainfixture.Transfer{Sender: 3})), fork.Entries[1:])
	branch.OpenSoloEpoch()
	branch.Seal()
	cut.final.Blocks, cut.final.Certificates[1] = branch.Blocks, cut.lesser
	return cut
}

// findSecond looks up the certificate of the payment that lesser does not cover.
func (c *cutChain) findSecond(t *testing.T, reader archiveapi.Reader) (chain.BlockCertificates, error) {
	slot := chain.Slot{Block: 1, Index: 1}
	return reader.FindCertificate(t.Context(), slot, chain.FindPayment(c.final.Blocks[1].Entries, slot).Hash)
}

func (c *cutChain) requireSecond(t *testing.T, reader archiveapi.Reader, expected chain.BlockCertificates) {
	t.Helper()
	actual, err := c.findSecond(t, reader)
	require.NoError(t, err)
	require.Equal(t, chain.MustEncodeRLP(&expected), chain.MustEncodeRLP(&actual))
}

func startUploader(t *testing.T, client *archiveclient.Client) *certupload.Uploader {
	uploader, stopped := certupload.NewUploader(client, membership.MustNew(3)), make(chan struct{})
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

func TestUploadedCertificateReachesTwoDisks(t *testing.T) {
	t.Parallel()
	cut := newCutChain(t)
	detached := chain.BlockCertificates{Block: 1, Detached: []*chain.DetachedCertificate{cut.detached}}
	attached := chain.BlockCertificates{Block: 1, Attached: cut.greater}
	misjudged := chain.BlockCertificates{Block: 1, Detached: []*chain.DetachedCertificate{chain.DetachCertificate(cut.greater, cut.final.Blocks[1].Entries)}}
	for name, test := range map[string]struct{ uploaded, expected chain.BlockCertificates }{
		"attached": {attached, attached}, "detached": {detached, detached}, "detached by a gateway that lacked the block": {misjudged, attached},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, second := startProducer(t, cut.final, Options{}).advance(1), startProducer(t, cut.final, Options{}).advance(1)
			var isSecondUp atomic.Bool
			down := startFilter(t, first, func(string) bool { return false })
			uploader := startUploader(t, newClient(cut.final, down, first.endpoint, startFilter(t, second, func(string) bool { return isSecondUp.Load() })))
			uploader.PutCertificates(test.uploaded)
			isStored := func(producer *testProducer) bool {
				stored, err := producer.segments.ReadCertificates(1)
				return err == nil && test.expected.Subtract(stored).IsEmpty()
			}
			archivetest.WaitUntil(t, func() bool { return isStored(first) })
			isSecondUp.Store(true)
			archivetest.WaitUntil(t, uploader.IsIdle)
			require.True(t, isStored(second))
			cut.requireSecond(t, newClient(cut.final, down, second.endpoint), test.expected)
		})
	}
}

func TestProducerPassesItsCertificateToAPeerAndToAReplacement(t *testing.T) {
	t.Parallel()
	cut := newCutChain(t)
	detached := chain.BlockCertificates{Block: 1, Detached: []*chain.DetachedCertificate{cut.detached}}
	peer := startProducer(t, cut.final, Options{}).advance(1)
	producer := startProducer(t, cut.final, Options{Remote: newClient(cut.final, peer.endpoint)}).advance(1)
	producer.PutCertificates(detached)
	archivetest.WaitUntil(t, producer.uploader.IsIdle)
	cut.requireSecond(t, peer, detached)

	replacement := startProducer(t, cut.final, Options{GenesisAccountsFile: t.TempDir(), Remote: newClient(cut.final, peer.endpoint)})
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
	producer := startProducer(t, cut.final, Options{}).advance(1)
	for name, uploaded := range map[string]chain.BlockCertificates{
		"no signature":   {Block: 1, Attached: &unsigned},
		"another fork":   {Block: 1, Attached: cut.detached.Certificate},
		"another hash":   {Block: 1, Detached: []*chain.DetachedCertificate{{Certificate: cut.detached.Certificate, PaymentHashes: otherHashes}}},
		"too few hashes": {Block: 1, Detached: []*chain.DetachedCertificate{{Certificate: cut.detached.Certificate, PaymentHashes: otherHashes[:2]}}},
	} {
		require.True(t, producer.AcceptCertificates(t.Context(), uploaded), name)
		cut.requireSecond(t, producer, chain.BlockCertificates{Block: 1})
	}
}

func TestLesserCertificateProvesNoAbsence(t *testing.T) {
	t.Parallel()
	cut := newCutChain(t)
	holder := startProducer(t, cut.final, Options{}).advance(1)
	holder.PutCertificates(chain.BlockCertificates{Block: 1, Attached: cut.greater})
	holder.PutCertificates(chain.BlockCertificates{Block: 1, Attached: cut.lesser})
	var isHolderUp atomic.Bool
	toHolder := startFilter(t, holder, func(string) bool { return isHolderUp.Load() })
	producer := startProducer(t, cut.final, Options{Remote: newClient(cut.final, toHolder)}).advance(1)
	readers := []archiveapi.Reader{producer, newClient(cut.final, producer.endpoint, toHolder)}
	for _, reader := range readers {
		_, err := cut.findSecond(t, reader)
		require.ErrorIs(t, err, chainview.ErrUnavailable)
	}
	isHolderUp.Store(true)
	for _, reader := range readers {
		cut.requireSecond(t, reader, chain.BlockCertificates{Block: 1, Attached: cut.greater})
	}
}

func TestProducerThatMissedACertificateProvesNoAbsenceBesideOneThatPrunedIt(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	uncertified := *final
	uncertified.Certificates = nil
	missing, pruned := startProducer(t, &uncertified, Options{}).advance(30), startPrunedProducer(t, final)
	location, err := missing.FindPayment(t.Context(), getFirstPayment(final, 1).Hash, 30)
	require.NoError(t, err)
	_, err = newClient(final, missing.endpoint, pruned.endpoint).FindCertificate(t.Context(), location.Slot, location.Payment.Hash)
	require.ErrorIs(t, err, chainview.ErrPruned)
	_, err = pruned.restart(newClient(final, missing.endpoint)).FindCertificate(t.Context(), location.Slot, location.Payment.Hash)
	require.ErrorIs(t, err, chainview.ErrPruned, "on the producer that pruned it")
}

func TestUploadOfReplayedCertificatesEndsAtItsWorkLimit(t *testing.T) {
	t.Parallel()
	cut := newCutChain(t)
	producer := startProducer(t, cut.final, Options{}).advance(1)
	// Each copy is compared with the stored block. The block is confirmed only after the last.
	replayed := slices.Repeat([]*chain.DetachedCertificate{{Certificate: cut.lesser}}, 100_000)
	startedAt := time.Now()
	answer := archivetest.PostUpload(archiveserver.NewHandler(producer.Store, producer), chain.MustEncodeRLP([]chain.BlockCertificates{{Block: 1, Detached: replayed}}))
	require.Equal(t, chain.MustEncodeRLP([]uint64{}), answer.Body.Bytes(), "the upload took %s", time.Since(startedAt))
}

func TestDetachedCertificateOfAStoredBlockIsAttached(t *testing.T) {
	t.Parallel()
	cut := newCutChain(t)
	honored := chain.DetachCertificate(cut.greater, cut.final.Blocks[1].Entries)
	producer := startProducer(t, cut.final, Options{}).advance(1)
	producer.PutDetachedCertificate(honored)
	held, _, err := producer.readCertificates(1)
	require.NoError(t, err)
	require.Equal(t, cut.greater.Prefix, held.Attached.Prefix)
	require.Empty(t, held.Detached)

	producer.PutDetachedCertificate(cut.detached)
	held, _, err = producer.readCertificates(1)
	require.NoError(t, err)
	require.Len(t, held.Detached, 1, "a void has cut its entries")

	behind := startProducer(t, cut.final, Options{})
	behind.PutDetachedCertificate(honored)
	held, _, err = behind.readCertificates(1)
	require.NoError(t, err)
	require.Len(t, held.Detached, 1, "a void may still cut its block")
}

func TestRepairedSegmentAlsoHasTheProofsOfThePeer(t *testing.T) {
	t.Parallel()
	cut := newCutChain(t)
	peer := startProducer(t, cut.final, Options{}).advance(1)
	options := Options{scrubPause: time.Hour, sealDelay: time.Millisecond}
	producer := startProducer(t, cut.final, options).advance(1).restart(newClient(cut.final, peer.endpoint))
	producer.waitUntilSealed()
	path := producer.findFile(datadir.BlocksName, "*.segment")
	original, err := archivetest.ReadSegment(path)
	require.NoError(t, err)

	peer.PutDetachedCertificate(cut.detached)
	archivetest.CorruptFile(t, path)
	_, err = producer.blocks.Scrub(t.Context(), nil, history.AcceptEveryFile)
	require.NoError(t, err)
	archivetest.WaitUntil(t, func() bool {
		repaired, err := archivetest.ReadSegment(path)
		return err == nil && repaired.CheckIncludes(original) == nil && original.CheckIncludes(repaired) != nil
	})
}
