package gatewayloop

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// certificateHistory has one certificate, and cannot prove an absence. Its other methods panic.
type certificateHistory struct {
	archiveapi.Reader
	held        chain.BlockCertificates
	lookupCount atomic.Int64
}

func (h *certificateHistory) FindCertificate(_ context.Context, slot chain.Slot, hash common.Hash) (chain.BlockCertificates, error) {
	h.lookupCount.Add(1)
	time.Sleep(time.Millisecond)
	if found := h.held.Select(slot.Index, hash); !found.IsEmpty() {
		return found, nil
	}
	return chain.BlockCertificates{}, chainview.ErrUnavailable
}

func TestConcurrentCertificateLookupsShareOnlyACoveringAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const coveredCount = 40
		certificate := &chain.Certificate{Prefix: chain.Prefix{Position: chain.Position{Block: 1, Count: coveredCount}}}
		source, cache := &certificateHistory{held: chain.BlockCertificates{Block: 1, Attached: certificate}}, newCertificateCache()
		var group sync.WaitGroup
		for index := range uint32(coveredCount + 1) {
			group.Go(func() {
				found, err := cache.findCertificate(t.Context(), source, chain.Slot{Block: 1, Index: index}, common.Hash{1})
				if index < coveredCount {
					assert.Same(t, certificate, found.Attached)
				} else {
					assert.ErrorIs(t, err, chainview.ErrUnavailable)
				}
			})
			synctest.Wait()
		}
		group.Wait()
		assert.EqualValues(t, 2, source.lookupCount.Load())
	})
}

func TestOnlyAVerifiedFinalityCertificateIsReused(t *testing.T) {
	network, cache := chainfixture.NewNetwork(1), newCertificateCache()
	keys, err := chain.NewVerifier(network.Genesis)
	require.NoError(t, err)
	branch := network.NewBranch()
	valid := network.SignFinality(chain.SummarizeBlock(branch.Seal()), 0, 2)
	next := network.SignFinality(chain.SummarizeBlock(branch.Seal()), 0, 2)
	forged := chain.FinalityCertificate{Block: valid.Block, Signatures: next.Signatures}
	assert.False(t, cache.verifyFinality(forged, keys).IsComplete())
	assert.Equal(t, valid, cache.verifyFinality(valid, keys))
	assert.Equal(t, valid, cache.verifyFinality(forged, keys), "the signatures are those that were verified")

	rival := valid
	rival.Block.Hash[0]++
	assert.False(t, cache.verifyFinality(rival, keys).IsComplete())
}
