package commitment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// testChain executes payments with Zipf senders and receivers. Half of the receivers are not funded.
type testChain struct {
	accounts *ledger.Ledger
	random   *rand.Rand
	zipf     *rand.Zipf
	nonces   map[common.Address]uint64
}

func deriveAddress(index uint64) common.Address {
	return common.BytesToAddress(chain.ComputeKeccak(binary.BigEndian.AppendUint64(nil, index)).Bytes())
}

func newTestChain(t testing.TB, accountCount uint64) *testChain {
	random := rand.New(rand.NewPCG(1, accountCount))
	c := &testChain{
		accounts: ledger.New(chain.NewDefaultGenesis()), random: random,
		zipf: rand.NewZipf(random, 1.1, 1, accountCount-1), nonces: map[common.Address]uint64{},
	}
	t.Cleanup(c.accounts.Close)
	for index := range accountCount {
		require.NoError(t, c.accounts.Fund(deriveAddress(2*index), &uint256.Int{0, 1 << 20}))
	}
	return c
}

func (c *testChain) createPayment(t testing.TB) *chain.Payment {
	sender, to := deriveAddress(2*c.zipf.Uint64()), deriveAddress(c.zipf.Uint64())
	nonce, value, scalar := c.nonces[sender], big.NewInt(c.random.Int64N(1000)), new(big.Int).Lsh(big.NewInt(1), 254)
	c.nonces[sender]++
	memo := make([]byte, c.random.IntN(3)*8)
	raw, err := types.NewTx([]types.TxData{
		&types.LegacyTx{Nonce: nonce, To: &to, Value: value, Data: memo, R: scalar, S: scalar},
		&types.AccessListTx{Nonce: nonce, To: &to, Value: value, Data: memo, R: scalar, S: scalar},
		&types.DynamicFeeTx{Nonce: nonce, To: &to, Value: value, Data: memo, R: scalar, S: scalar},
	}[c.random.IntN(3)]).MarshalBinary()
	require.NoError(t, err)
	payment := new(chain.Payment)
	require.NoError(t, payment.Decode(raw))
	payment.Sender, payment.FeeCap = sender, chain.NewDefaultGenesis().BaseFee
	return payment
}

// executeBlock returns the batches of a new block with their changes.
func (c *testChain) executeBlock(t testing.TB, paymentCount, maxBatchLength int) (jobs []job) {
	parent, accumulator := chain.NewDefaultGenesis().BuildSeal(), new(chain.Accumulator)
	for paymentCount > 0 {
		payments := make([]*chain.Payment, min(paymentCount, 1+c.random.IntN(maxBatchLength)))
		for index := range payments {
			payments[index] = c.createPayment(t)
		}
		paymentCount -= len(payments)
		parent = chain.NewBatch(chain.NewChildHeader(parent, chain.KindBatch), payments, accumulator, chain.NullSigner{})
		from := c.accounts.Checkpoint()
		to, err := c.accounts.ApplyEntry(parent)
		require.NoError(t, err)
		jobs = append(jobs, job{batch: parent, changes: c.accounts.GetChanges(from, to)})
	}
	return jobs
}

// computeReferenceLattice follows docs/formats/ledger.md with BLAKE3's ordinary interface.
func computeReferenceLattice(t testing.TB, accounts *ledger.Ledger) (lattice chain.Lattice) {
	for index := range accounts.AccountCount() {
		address, account := accounts.GetAccountByIndex(index)
		if account == (ledger.Account{}) {
			continue
		}
		hasher := blake3.New(32, nil)
		for _, field := range []any{address, account.Nonce, account.Balance} {
			require.NoError(t, binary.Write(hasher, binary.LittleEndian, field))
		}
		element := hasher.XOF()
		for offset := 0; offset < chain.LatticeBytes; offset += 2 {
			var lane [2]byte
			_, _ = element.Read(lane[:])
			binary.LittleEndian.PutUint16(lattice[offset:], binary.LittleEndian.Uint16(lattice[offset:])+binary.LittleEndian.Uint16(lane[:]))
		}
	}
	return lattice
}

func computeReferenceRoots(t testing.TB, jobs []job, accounts *ledger.Ledger) chain.Roots {
	var transactions types.Transactions
	var receipts types.Receipts
	var gasUsed uint64
	for _, job := range jobs {
		for _, payment := range job.batch.Payments() {
			transaction := new(types.Transaction)
			require.NoError(t, transaction.UnmarshalBinary(payment.Raw))
			gasUsed += payment.GasUsed
			transactions = append(transactions, transaction)
			receipts = append(receipts, &types.Receipt{Type: transaction.Type(), Status: types.ReceiptStatusSuccessful, CumulativeGasUsed: gasUsed})
		}
	}
	return chain.Roots{
		Transactions: types.DeriveSha(transactions, trie.NewStackTrie(nil)), Receipts: types.DeriveSha(receipts, trie.NewStackTrie(nil)),
		State: computeReferenceLattice(t, accounts),
	}
}

type rootBuilder interface {
	Reset(*chain.Lattice)
	Add(*chain.Entry, []ledger.Change)
	Restore([]byte) error
	BeginCheckpoint()
	TakeCheckpoint() []byte
	Finish() chain.Roots
}

func addBlock(builder rootBuilder, parent *chain.Lattice, jobs []job) {
	builder.Reset(parent)
	addJobs(builder, jobs)
}

func addJobs(builder rootBuilder, jobs []job) {
	for _, job := range jobs {
		builder.Add(job.batch, job.changes)
	}
}

func TestIncrementalRootsMatchReference(t *testing.T) {
	c, pipeline := newTestChain(t, 300), NewPipeline()
	defer pipeline.Close()
	builders := []rootBuilder{NewBuilder(), pipeline}
	parent := ComputeLattice(c.accounts)
	// The counts straddle the changes in the length and order of the trie keys.
	for _, paymentCount := range []int{0, 1, 2, 16, 17, 0, 127, 128, 129, 130, 255, 256, 257, 3000, 12_000} {
		maxBatchLength := 1 + paymentCount/20
		if paymentCount > maxLeafTaskCount*minLeavesPerTask {
			maxBatchLength = paymentCount / 2
		}
		jobs := c.executeBlock(t, paymentCount, maxBatchLength)
		expected := computeReferenceRoots(t, jobs, c.accounts)
		for _, builder := range builders {
			addBlock(builder, &parent, jobs)
			require.Equal(t, expected, builder.Finish(), "%T, %d payments", builder, paymentCount)
			require.Equal(t, expected, builder.Finish(), "%T, %d payments, second call", builder, paymentCount)
		}
		parent = expected.State
	}
}

// The counts surround each change in the shape of the trie, up to keys of four bytes.
func TestTrieRootsMatchStackTrie(t *testing.T) {
	jobs := newTestChain(t, 300).executeBlock(t, 200, 1)
	builder, transactions := trieBuilder{appendValue: appendTransaction}, rawList{}
	for count := 1; count <= 1<<16+1<<12+1; count++ {
		batch := jobs[count%len(jobs)].batch
		builder.addEntry(batch, nil)
		transactions = append(transactions, batch.Payments()[0].Raw)
		if count <= 300 || slices.Contains([]int{512, 513, 4095, 4096, 4097, 4112, 4353, 8192, 1 << 16, 1<<16 + 1, 1<<16 + 1<<12 + 1}, count) {
			require.Equal(t, types.DeriveSha(transactions, trie.NewStackTrie(nil)), builder.computeRoot(), "%d payments", count)
		}
	}
}

// rawList implements types.DerivableList.
type rawList [][]byte

func (l rawList) Len() int                                    { return len(l) }
func (l rawList) EncodeIndex(index int, buffer *bytes.Buffer) { buffer.Write(l[index]) }

func TestRestoredCheckpointGivesTheSameRoots(t *testing.T) {
	c, pipeline := newTestChain(t, 300), NewPipeline()
	defer pipeline.Close()
	parent := ComputeLattice(c.accounts)
	jobs := c.executeBlock(t, 300, 60)
	expected := computeReferenceRoots(t, jobs, c.accounts)
	for _, builders := range [][2]rootBuilder{{NewBuilder(), pipeline}, {pipeline, NewBuilder()}} {
		source, destination := builders[0], builders[1]
		for jobCount := range len(jobs) + 1 {
			addBlock(source, &parent, jobs[:jobCount])
			require.Nil(t, source.TakeCheckpoint())
			source.BeginCheckpoint()
			addJobs(source, jobs[jobCount:])
			require.Equal(t, expected, source.Finish(), "%T, checkpoint after %d batches", source, jobCount)

			require.NoError(t, destination.Restore(source.TakeCheckpoint()))
			require.Error(t, destination.Restore(chain.MustEncodeRLP(&checkpoint{Receipts: trieState{Count: 2}})))
			addJobs(destination, jobs[jobCount:])
			require.Equal(t, expected, destination.Finish(), "%T, restored after %d batches", destination, jobCount)
		}
	}
}

func FuzzRestore(f *testing.F) {
	builder, jobs := NewBuilder(), newTestChain(f, 10).executeBlock(f, 40, 20)
	addJobs(builder, jobs)
	builder.BeginCheckpoint()
	f.Add(builder.TakeCheckpoint())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if builder := NewBuilder(); builder.Restore(encoded) == nil {
			builder.BeginCheckpoint()
			require.Equal(t, encoded, builder.TakeCheckpoint())
			builder.Finish()
		}
	})
}

func TestResetDropsUnfinishedBlock(t *testing.T) {
	dropped := newTestChain(t, 100).executeBlock(t, 2000, 50)
	c, pipeline := newTestChain(t, 200), NewPipeline()
	defer pipeline.Close()
	parent := ComputeLattice(c.accounts)
	jobs := c.executeBlock(t, 200, 5)
	expected := computeReferenceRoots(t, jobs, c.accounts)
	for _, builder := range []rootBuilder{NewBuilder(), pipeline} {
		addBlock(builder, new(chain.Lattice), dropped)
		addBlock(builder, &parent, jobs)
		require.Equal(t, expected, builder.Finish(), "%T", builder)
	}
}

func TestComputeLatticeInParallelMatchesReference(t *testing.T) {
	c := newTestChain(t, 2*minAccountsPerWorker+3)
	require.Equal(t, computeReferenceLattice(t, c.accounts), ComputeLattice(c.accounts))
}

func TestZeroAccountContributesNothing(t *testing.T) {
	accounts := ledger.New(chain.NewDefaultGenesis())
	require.NoError(t, accounts.Fund(deriveAddress(0), new(uint256.Int)))
	require.Zero(t, ComputeLattice(accounts))
}

func TestLaneSumSurvivesExtremeLanes(t *testing.T) {
	// The first words have every combination of lanes that rise and fall by the greatest step.
	var added, removed, expected chain.Lattice
	const stepCount = 2*maxUnreducedCount + 5
	for lane := range 64 {
		plus, minus := uint16(0xffff), uint16(0)
		if lane/4>>(lane%4)&1 == 1 {
			plus, minus = minus, plus
		}
		binary.LittleEndian.PutUint16(added[2*lane:], plus)
		binary.LittleEndian.PutUint16(removed[2*lane:], minus)
		binary.LittleEndian.PutUint16(expected[2*lane:], (plus-minus)*(stepCount%(1<<16)))
	}
	var sum laneSum
	for range stepCount {
		sum.addDifference(&added, &removed)
	}
	require.Equal(t, expected, sum.computeLattice())
}

func BenchmarkAddChange(b *testing.B) {
	sum, change := new(accountSum), ledger.Change{Address: deriveAddress(0), After: ledger.Account{Nonce: 1}}
	for b.Loop() {
		change.Before.Nonce++
		change.After.Nonce++
		sum.addChange(&change)
	}
}

func BenchmarkBlock(b *testing.B) {
	const paymentCount = 20_000
	c, builder := newTestChain(b, 2_000_000), NewBuilder()
	for _, maxBatchLength := range []int{1, 100, 2000} {
		jobs := c.executeBlock(b, paymentCount, maxBatchLength)
		for _, part := range []struct {
			name     string
			addEntry func(*chain.Entry, []ledger.Change)
		}{{"transactions", builder.transactions.addEntry}, {"receipts", builder.receipts.addEntry}, {"state shard", builder.state[0].addEntry}} {
			b.Run(fmt.Sprintf("%s/batch=%d", part.name, maxBatchLength), func(b *testing.B) {
				for b.Loop() {
					builder.Reset(new(chain.Lattice))
					for _, job := range jobs {
						part.addEntry(job.batch, job.changes)
					}
					builder.Finish()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*paymentCount), "ns/payment")
			})
		}
	}
}

// BenchmarkFinish times the seal's share with the greatest backlog that starts no goroutine.
func BenchmarkFinish(b *testing.B) {
	jobs, pipeline := newTestChain(b, 100_000).executeBlock(b, 1000, 1), NewPipeline()
	defer pipeline.Close()
	head, remainder := jobs[:len(jobs)-minPaymentsPerRun+1], jobs[len(jobs)-minPaymentsPerRun+1:]
	for b.Loop() {
		b.StopTimer()
		pipeline.Reset(new(chain.Lattice))
		addBlock(pipeline.builder, new(chain.Lattice), head)
		for _, job := range remainder {
			pipeline.Add(job.batch, job.changes)
		}
		b.StartTimer()
		pipeline.Finish()
	}
}
