package rule_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

const (
	benchmarkAccountCount = 2_000_000
	// benchmarkTransferCount is that of one round, and benchmarkBatchTransferCount that of one batch.
	benchmarkTransferCount      = 200_000
	benchmarkBatchTransferCount = 4000
)

func newBenchmarkChain(b *testing.B) (*testChain, []common.Address) {
	c := newTestChain(b, nil)
	accounts := make([]common.Address, benchmarkAccountCount)
	for index := range accounts {
		accounts[index] = getAccount(fundedCount + index)
		require.NoError(b, c.ledger.Fund(accounts[index], uint256.NewInt(openingBalance)))
	}
	c.createDollar(0)
	mint := newCall(dollar, "mint", alice, openingBalance)
	for chunk := range slices.Chunk(accounts, envelope.MaxCallCount) {
		var calls []envelope.Call
		for _, account := range chunk {
			calls = append(calls, replaceReceiver(mint, account))
		}
		c.mustSend(alice, calls...)
		c.ledger.Release(c.ledger.Checkpoint())
	}
	return c, accounts
}

// replaceReceiver returns a native transfer, or a call whose first argument is an address, with receiver there.
func replaceReceiver(call envelope.Call, receiver common.Address) envelope.Call {
	if call.Input == nil {
		call.To = receiver
		return call
	}
	call.Input = slices.Clone(call.Input)
	copy(call.Input[4+12:], receiver[:])
	return call
}

// BenchmarkTransfers measures each step that a transfer between uniformly random accounts takes on a node.
func BenchmarkTransfers(b *testing.B) {
	c, accounts := newBenchmarkChain(b)
	c.ledger.Share()
	start := c.ledger.Checkpoint()
	for _, kind := range []struct {
		name      string
		call      envelope.Call
		callCount int
		nonceKey  uint256.Int
	}{
		{name: "plain", call: newTransfer(bob, 1)},
		{name: "token", call: newCall(dollar, "transfer", bob, 1)},
		{name: "expiring", call: newTransfer(bob, 1), callCount: 1, nonceKey: envelope.ExpiringNonceKey},
		{name: "native50", call: newTransfer(bob, 1), callCount: 50},
		{name: "token50", call: newCall(dollar, "transfer", bob, 1), callCount: 50},
	} {
		random, callCount := rand.New(rand.NewPCG(1, 0)), max(kind.callCount, 1)
		var payments []*chain.Payment
		for _, index := range random.Perm(len(accounts))[:benchmarkTransferCount/callCount] {
			content := envelope.Envelope{NonceKey: kind.nonceKey, ValidBefore: startTime + 200}
			for range callCount {
				content.Calls = append(content.Calls, replaceReceiver(kind.call, accounts[random.IntN(len(accounts))]))
			}
			if kind.callCount == 0 {
				payments = append(payments, c.parseLegacy(accounts[index], 0, content.Calls[0]))
			} else {
				payments = append(payments, c.parseEnvelope(accounts[index], accounts[index], content))
			}
		}
		benchmarkSteps(b, c, kind.name, slices.Collect(slices.Chunk(payments, benchmarkBatchTransferCount/callCount)))
		c.ledger.Revert(start)
	}
}

func benchmarkSteps(b *testing.B, c *testChain, kind string, groups [][]*chain.Payment) {
	start := c.ledger.Checkpoint()
	batches, changes := make([]*chain.Entry, len(groups)), make([][]ledger.Change, len(groups))
	execute := func(index int) {
		before := c.ledger.Checkpoint()
		for chunk := range slices.Chunk(groups[index], ledger.PrefetchPaymentCount) {
			hints := c.ledger.Prefetch(chunk)
			for offset, payment := range chunk {
				payment.Effects = nil
				if err := c.ledger.ExecuteWithHints(payment, hints[offset]); err != nil {
					b.Fatal(err)
				}
			}
		}
		changes[index] = c.ledger.GetChanges(before, c.ledger.Checkpoint())
	}
	encode := func(index int) {
		batches[index] = chain.NewBatch(c.header, groups[index], new(chain.Accumulator), chain.NullSigner{})
	}
	for index := range groups {
		execute(index)
		encode(index)
	}
	builder := commitment.NewBuilder()
	for _, step := range []struct {
		name string
		run  func(index int)
	}{
		{"execute", execute},
		{"encode", encode},
		{"roots", func(index int) { builder.Add(batches[index], changes[index]) }},
		{"apply", func(index int) {
			received, err := chain.DecodeEntry(batches[index].Encoded)
			require.NoError(b, err)
			_, err = c.ledger.ApplyEntry(received)
			require.NoError(b, err)
		}},
	} {
		b.Run(kind+"/"+step.name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				c.ledger.Revert(start)
				builder.Reset(new(chain.Lattice))
				b.StartTimer()
				for index := range groups {
					step.run(index)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*benchmarkTransferCount), "ns/transfer")
		})
	}
}
