package durability

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

const (
	walletCount = 6
	// One payment in largePaymentPeriod has a memo of largeMemoBytes, so that a backup exceeds the buffers of its socket.
	largePaymentPeriod = 8
	largeMemoBytes     = 100_000
	// feeCapFactor covers every base fee that the test sets.
	feeCapFactor        = 100
	sendWaitTime        = 2 * blockInterval
	maxGasPerMemoByte   = 40
	transferGas         = 21_000
	receiptPollsPerSend = 8
)

var merchant = common.Address{0xbe}

// receipt has the fields of a final receipt that depend on its block.
type receipt struct {
	TransactionHash, BlockHash                       common.Hash
	From                                             common.Address
	BlockNumber, TransactionIndex, EffectiveGasPrice hexutil.Uint64
}

// load has one goroutine for each wallet, which pays the merchant one unit at a time through random nodes.
type load struct {
	*cluster
	signer                 types.Signer
	feeCap                 *big.Int
	provisionalConnections map[string]*rpc.Client
	isStopping             atomic.Bool
	runningCount           atomic.Int64
	// lastError is that of the newest failed call.
	lastError atomic.Pointer[error]
	// randoms and nonces belong to the goroutines of the wallets while those run.
	randoms [walletCount]*rand.Rand
	nonces  [walletCount]uint64

	mutex sync.Mutex
	// receipts holds the first final receipt that a wallet saw of each payment.
	receipts []receipt
}

func newLoad(c *cluster, seed uint64) *load {
	genesis := c.ReadGenesis()
	l := &load{
		cluster: c, signer: types.LatestSignerForChainID(new(big.Int).SetUint64(genesis.ChainID)), feeCap: new(big.Int).SetUint64(feeCapFactor * genesis.BaseFee),
		provisionalConnections: map[string]*rpc.Client{},
	}
	for _, name := range servingNodes {
		connection, err := rpc.DialOptions(c.t.Context(), c.GetNode(name).RPCURL+"/provisional", rpc.WithHTTPClient(c.httpClient))
		require.NoError(c.t, err)
		l.provisionalConnections[name] = connection
	}
	l.lastError.Store(new(errors.New("none")))
	for index := range l.randoms {
		l.randoms[index] = rand.New(rand.NewPCG(seed, uint64(index)+1))
	}
	return l
}

func (l *load) start() {
	l.isStopping.Store(false)
	l.runningCount.Store(walletCount)
	for index := range uint64(walletCount) {
		go func() {
			defer l.runningCount.Add(-1)
			for ctx := l.t.Context(); !l.isStopping.Load() && ctx.Err() == nil; {
				l.payOnce(ctx, index)
			}
		}()
	}
}

// stop returns once every payment that was sent is final.
func (l *load) stop() {
	l.t.Helper()
	l.isStopping.Store(true)
	l.waitUntil("every payment is final", func() error {
		if count := l.runningCount.Load(); count > 0 {
			return fmt.Errorf("%d wallets wait; the last error is: %w", count, *l.lastError.Load())
		}
		return nil
	})
}

// payOnce sends the same bytes until a node gives their final receipt, or ctx ends.
func (l *load) payOnce(ctx context.Context, walletIndex uint64) {
	random := l.randoms[walletIndex]
	// The random bytes make a payment differ from a lost one with its nonce.
	memo := fmt.Append(nil, random.Uint64())
	if random.IntN(largePaymentPeriod) == 0 {
		memo = append(memo, make([]byte, largeMemoBytes)...)
	}
	payment := types.MustSignNewTx(allocation.DeriveDevnetKey(walletIndex), l.signer, &types.DynamicFeeTx{
		Nonce: l.nonces[walletIndex], To: &merchant, Value: big.NewInt(1), Gas: transferGas + maxGasPerMemoByte*uint64(len(memo)), GasFeeCap: l.feeCap, Data: memo,
	})
	raw, _ := payment.MarshalBinary()
	callRandomNode := func(connections map[string]*rpc.Client, result any, method string, params ...any) {
		name := servingNodes[random.IntN(len(servingNodes))]
		if err := connections[name].CallContext(ctx, result, method, params...); err != nil {
			l.lastError.Store(new(fmt.Errorf("%s on %s: %w", method, name, err)))
		}
	}
	for attempt := 0; ctx.Err() == nil; attempt++ {
		if attempt%receiptPollsPerSend == 0 {
			// The other path also puts payments into solo blocks.
			callRandomNode([]map[string]*rpc.Client{l.connections, l.provisionalConnections}[random.IntN(2)], new(any), "eth_sendRawTransactionSync", hexutil.Bytes(raw), sendWaitTime.Milliseconds())
		}
		_ = ctxtime.Sleep(ctx, blockInterval/2)
		var final *receipt
		if callRandomNode(l.connections, &final, "eth_getTransactionReceipt", payment.Hash()); final != nil {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.receipts = append(l.receipts, *final)
			l.nonces[walletIndex]++
			return
		}
	}
}

func (l *load) listReceipts() []receipt {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.receipts[:len(l.receipts):len(l.receipts)]
}

// forgetAfter returns the payments after block height, which a restore has lost, and lets the wallets use their nonces again. The load must be stopped.
func (l *load) forgetAfter(height uint64) (lost []receipt) {
	var kept []receipt
	for _, final := range l.receipts {
		if uint64(final.BlockNumber) <= height {
			kept = append(kept, final)
			continue
		}
		lost = append(lost, final)
		for index := range l.nonces {
			if allocation.DeriveDevnetAddress(uint64(index)) == final.From {
				l.nonces[index]--
			}
		}
	}
	l.receipts = kept
	return lost
}
