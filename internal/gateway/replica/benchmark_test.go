package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/big"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// BenchmarkFollowChain times the two stages of a gateway's stream, each of which is one goroutine: the decoding
// of a batch, and its execution and indexing. One iteration is a block of 400,000 payments among 20 million wallets.
func BenchmarkFollowChain(b *testing.B) {
	const walletCount, blockLength, batchLength = 20_000_000, 400_000, 1000
	genesis := chainfixture.NewNetwork(1).Genesis
	getAddress := func(wallet uint64) (address common.Address) {
		binary.LittleEndian.PutUint64(address[:], (wallet+1)*0x9e3779b97f4a7c15)
		return address
	}
	state, balance := ledger.New(genesis), allocation.GetDevnetBalance()
	defer state.Close()
	for wallet := range uint64(walletCount) {
		if err := state.Fund(getAddress(wallet), balance); err != nil {
			b.Fatal(err)
		}
	}
	seal := genesis.BuildSeal()
	r, head := New(state, seal, DefaultLimits, nil), seal
	var decodeTime, applyTime time.Duration
	follow := func(entry *chain.Entry) {
		startedAt := time.Now()
		received, err := chain.DecodeEntry(bytes.Clone(entry.Encoded))
		require.NoError(b, errors.Join(err, received.ScanBody()))
		decodedAt := time.Now()
		r.Tree().Insert(received)
		r.ObservePositions(received.Position(), chain.Position{})
		r.Advance(nil)
		decodeTime, applyTime, head = decodeTime+decodedAt.Sub(startedAt), applyTime+time.Since(decodedAt), entry
		require.Equal(b, entry.Hash, r.View().Head().Hash)
	}
	open := chain.NewChildHeader(head, chain.KindOpen)
	open.Epoch, open.Producer = 1, 1
	follow(chain.NewOpen(open, chain.NullSigner{}))

	// A replica checks no signature, so any values serve.
	signature, feeCap := new(big.Int).Lsh(big.NewInt(1), 254), new(big.Int).SetUint64(genesis.BaseFee)
	zipf, nonces := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, walletCount-1), make([]uint32, walletCount)
	for b.Loop() {
		var accumulator chain.Accumulator
		for range blockLength / batchLength {
			payments := make([]*chain.Payment, batchLength)
			for index := range payments {
				sender, receiver := zipf.Uint64(), getAddress(walletCount-1-zipf.Uint64())
				raw, err := types.NewTx(&types.DynamicFeeTx{
					Nonce: uint64(nonces[sender]), GasFeeCap: feeCap, Gas: params.TxGas, To: &receiver, Value: new(big.Int).SetUint64(sender + 1), R: signature, S: signature,
				}).MarshalBinary()
				payments[index] = new(chain.Payment)
				require.NoError(b, errors.Join(err, payments[index].Decode(raw)))
				payments[index].Sender = getAddress(sender)
				nonces[sender]++
			}
			follow(chain.NewBatch(chain.NewChildHeader(head, chain.KindBatch), payments, &accumulator, chain.NullSigner{}))
		}
		seal = chain.NewSeal(chain.NewChildHeader(head, chain.KindSeal), &chain.SealParameters{Genesis: genesis, Parent: seal.Seal()}, chain.NullSigner{})
		follow(seal)
	}
	b.ReportMetric(float64(decodeTime)/float64(b.N*blockLength), "decode-ns/payment")
	b.ReportMetric(float64(applyTime)/float64(b.N*blockLength), "apply-ns/payment")
}
