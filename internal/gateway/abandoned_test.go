package gateway

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// submitLarge makes a call for a payment of byteCount bytes, and returns that payment as its client's call has it.
func (g *limitedGateway) submitLarge(byteCount int) *chain.Payment {
	g.nextNonce++
	raw := append(make([]byte, byteCount), byte(g.nextNonce))
	content := &chain.Payment{Raw: raw, Hash: chain.ComputeKeccak(raw), To: common.Address{1}, Nonce: g.nextNonce}
	g.Submit(g.now, &chainview.Submission{Payment: content, Timeout: time.Minute})
	return content
}

// abandon passes a batch of content to the tracker, as a producer does with one from its disk.
func (g *limitedGateway) abandon(content chain.Payment) {
	header := chain.NewChildHeader(g.genesis.BuildSeal(), chain.KindBatch)
	header.ProtocolVersion = chain.ProtocolVersion2
	batch := chain.NewBatch(header, []*chain.Payment{&content}, new(chain.Accumulator), chain.NullSigner{})
	g.Resubmit([]*chain.Entry{batch}, 1)
	g.tracker.abandoned.classifyPayments()
	g.tracker.abandoned.admitPayments(g.now)
}

// A client sends a large payment again to the producer that holds it in an abandoned batch, during an overload.
func TestSheddingKeepsAnAbandonedPayment(t *testing.T) {
	g := newLimitedGateway()
	g.submit(t, 2*limitedWindowCount)
	content := g.submitLarge(wire.LargePaymentBytes)
	require.Equal(t, stageHeld, g.tracker.byHash[content.Hash].stage)
	g.abandon(*content)
	g.advance(maxHoldTime)
	g.tracker.step(g.now)
	require.Zero(t, g.GetResubmittedCount(), "the producer may delete the batch")
	require.Equal(t, stageQueued, g.tracker.byHash[content.Hash].stage)
}

// The record of a payment with effects has neither the receiver nor the keyed nonce that its client's call had.
func TestAbandonedRecordReplacesABufferedEnvelope(t *testing.T) {
	g := newLimitedGateway()
	g.submitLarge(largeWindowBytes)
	content := g.submitLarge(wire.LargeEnvelopeBytes)
	g.tracker.releaseBuffered(g.now)
	p := g.tracker.byHash[content.Hash]
	require.Equal(t, stageBuffered, p.stage)
	g.abandon(chain.Payment{Raw: content.Raw, Hash: content.Hash, Effects: new(effects.Effects)})
	require.True(t, p.isAbandoned)
	g.tracker.enterChain(g.now, p, chain.Slot{Block: 1})
	require.Len(t, g.tracker.dependencies.byReceiver[content.To], 1)
}
