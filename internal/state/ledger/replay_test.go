package ledger

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// makeEncodedPayment returns a payment whose Raw decodes to its fields. Its signature is not valid.
func makeEncodedPayment(t testing.TB, sender, to, nonce, value uint64, memo []byte) *chain.Payment {
	payment := new(chain.Payment)
	require.NoError(t, payment.Decode(chain.MustEncodeRLP([]any{nonce, uint64(1 << 60), uint64(100_000), makeAddress(to), value, memo, uint64(1), uint64(1), uint64(1)})))
	payment.Sender = makeAddress(sender)
	return payment
}

// makeUndecodedBlock returns consecutive batches of up to batchLength payments, as they come from the disk.
func makeUndecodedBlock(t testing.TB, number uint64, payments []*chain.Payment, batchLength int) *chain.Block {
	block, header := new(chain.Block), chain.EntryHeader{Kind: chain.KindBatch, Block: number}
	for accumulator := new(chain.Accumulator); len(payments) > 0; payments = payments[min(batchLength, len(payments)):] {
		batch, err := chain.DecodeEntry(chain.NewBatch(header, payments[:min(batchLength, len(payments))], accumulator, chain.NullSigner{}).Encoded)
		require.NoError(t, err)
		block.Entries, header = append(block.Entries, batch), chain.NewChildHeader(batch, chain.KindBatch)
	}
	return block
}

func TestReplayEqualsExecuteEntry(t *testing.T) {
	const fundedCount, changeHeight = 300, 1 + chain.MinNoticeBlockCount
	applied, random, nonces := newFundedLedger(t, fundedCount), rand.New(rand.NewPCG(1, 2)), map[uint64]uint64{}
	applied.loadConfigChanges(new(chain.Entry), []chain.ConfigChange{{Height: changeHeight, Setting: chain.SettingBaseFee, Value: chain.EncodeInteger(3)}})
	replayed := applied.Clone()
	var replayer Replayer
	for offset, batchLength := range []int{1, 7, 5000, 100} {
		payments := make([]*chain.Payment, 3000)
		for index := range payments {
			// Some receivers are new, new twice in one block, the sender itself, or get a value of 0.
			sender := random.Uint64N(fundedCount)
			payments[index] = makeEncodedPayment(t, sender, random.Uint64N(10*fundedCount), nonces[sender], random.Uint64N(3), make([]byte, random.IntN(3)))
			nonces[sender]++
		}
		block := makeUndecodedBlock(t, changeHeight-2+uint64(offset), payments, batchLength)
		require.NoError(t, replayer.ReplayBlock(replayed, block))
		for _, entry := range block.Entries {
			_, err := applied.ExecuteEntry(entry)
			require.NoError(t, err)
		}
		require.True(t, bytes.Equal(encodeSnapshot(t, applied, applied.Checkpoint()), encodeSnapshot(t, replayed, replayed.Checkpoint())), "block %d", offset)
	}
}

func TestReplayRefusesInapplicableEffects(t *testing.T) {
	for expected, payments := range map[string][]*chain.Payment{
		"has nonce 0, expected 1": {makeEncodedPayment(t, 0, 1, 0, 1, nil), makeEncodedPayment(t, 0, 1, 0, 2, nil)},
		"balance 0, debit":        {makeEncodedPayment(t, 5, 1, 0, 1, nil)},
		"insufficient funds":      {makeEncodedPayment(t, 0, 5, 0, 1, nil), makeEncodedPayment(t, 5, 1, 0, 1, nil)},
		"malformed entry":         {makePayment(0, 1, 0, 1)},
	} {
		require.ErrorContains(t, new(Replayer).ReplayBlock(newFundedLedger(t, 2), makeUndecodedBlock(t, 1, payments, 2)), expected)
	}
}

// BenchmarkReplay includes parsing, as does the variant that uses ApplyEntry.
func BenchmarkReplay(b *testing.B) {
	const paymentCount = 200_000
	funded, random := newFundedLedger(b, benchmarkAccountCount), rand.New(rand.NewPCG(1, 1))
	payments := make([]*chain.Payment, paymentCount)
	for index, sender := range random.Perm(benchmarkAccountCount)[:paymentCount] {
		payments[index] = makeEncodedPayment(b, uint64(sender), random.Uint64N(benchmarkAccountCount), 0, 1, nil)
	}
	var replayer Replayer
	for name, replay := range map[string]func(*Ledger, *chain.Block) error{
		"Replayer": replayer.ReplayBlock,
		"ApplyEntry": func(ledger *Ledger, block *chain.Block) (err error) {
			err = chain.DecodeBodies(block.Entries)
			for index := 0; err == nil && index < len(block.Entries); index++ {
				ledger.Release(ledger.Checkpoint())
				_, err = ledger.ApplyEntry(block.Entries[index])
			}
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				ledger, block := funded.Clone(), makeUndecodedBlock(b, 1, payments, 200)
				b.StartTimer()
				require.NoError(b, replay(ledger, block))
				b.StopTimer()
				ledger.Close()
				b.StartTimer()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*paymentCount), "ns/payment")
		})
	}
}
