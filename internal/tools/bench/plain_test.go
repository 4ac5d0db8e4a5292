package bench_test

import (
	"errors"
	"math/big"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/bench"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/report"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// plainNode is an Ethereum node with a transaction pool. It seals a block when a client asks for the next one.
type plainNode struct {
	// refusalPeriod, if not 0, makes the node refuse every transaction with that period.
	refusalPeriod int
	// receiptIndexError is added to the index in every receipt.
	receiptIndexError int

	mu             sync.Mutex
	sendCount      int
	queued         map[common.Address]map[uint64]common.Hash
	nonces         map[common.Address]uint64
	fundedAccounts map[common.Address]bool
	blocks         [][]common.Hash
	openBlock      []common.Hash
}

func (n *plainNode) ChainId() hexutil.Uint64              { return 1337 }
func (n *plainNode) GasPrice() hexutil.Uint64             { return 7 }
func (n *plainNode) MaxPriorityFeePerGas() hexutil.Uint64 { return 1 }

func (n *plainNode) GetTransactionCount(address common.Address, _ string) hexutil.Uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return hexutil.Uint64(n.nonces[address])
}

func (n *plainNode) SendRawTransaction(signed hexutil.Bytes) (common.Hash, error) {
	var transaction types.Transaction
	if err := transaction.UnmarshalBinary(signed); err != nil {
		return common.Hash{}, err
	}
	sender, err := types.Sender(types.NewLondonSigner(big.NewInt(1337)), &transaction)
	n.mu.Lock()
	defer n.mu.Unlock()
	if sender != funderAddress {
		n.sendCount++
	}
	switch {
	case err != nil:
		return common.Hash{}, err
	case !n.fundedAccounts[sender]:
		return common.Hash{}, errors.New("insufficient funds")
	case transaction.Nonce() < n.nonces[sender]:
		return common.Hash{}, errors.New("nonce too low")
	case sender != funderAddress && n.refusalPeriod != 0 && n.sendCount%n.refusalPeriod == 0:
		return common.Hash{}, errors.New("txpool is full")
	case n.queued[sender] == nil:
		n.queued[sender] = map[uint64]common.Hash{}
	}
	n.fundedAccounts[*transaction.To()] = true
	n.queued[sender][transaction.Nonce()] = transaction.Hash()
	for ; n.queued[sender][n.nonces[sender]] != (common.Hash{}); n.nonces[sender]++ {
		n.openBlock = append(n.openBlock, n.queued[sender][n.nonces[sender]])
	}
	return transaction.Hash(), nil
}

func (n *plainNode) GetBlockByNumber(number rpc.BlockNumber, _ bool) map[string]any {
	n.mu.Lock()
	defer n.mu.Unlock()
	if number < 0 || int(number) == len(n.blocks) {
		number, n.blocks, n.openBlock = rpc.BlockNumber(len(n.blocks)), append(n.blocks, n.openBlock), nil
	}
	return map[string]any{
		"number": hexutil.Uint64(number), "transactions": n.blocks[number],
		"hash": common.BigToHash(big.NewInt(int64(number) + 1)), "parentHash": common.BigToHash(big.NewInt(int64(number))),
	}
}

func (n *plainNode) GetBlockReceipts(number hexutil.Uint64) (receipts []map[string]any) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for index, hash := range n.blocks[number] {
		receipts = append(receipts, map[string]any{
			"transactionHash": hash, "blockNumber": number, "transactionIndex": hexutil.Uint64(index + n.receiptIndexError),
		})
	}
	return receipts
}

var (
	funderKey, _  = crypto.GenerateKey()
	funderAddress = crypto.PubkeyToAddress(funderKey.PublicKey)
)

func startPlainNode(t *testing.T, node *plainNode) *bench.Cluster {
	node.queued, node.nonces = map[common.Address]map[uint64]common.Hash{}, map[common.Address]uint64{}
	node.fundedAccounts = map[common.Address]bool{funderAddress: true}
	rpcServer := rpc.NewServer()
	require.NoError(t, rpcServer.RegisterName("eth", node))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if websocket.IsWebSocketUpgrade(request) {
			rpcServer.WebsocketHandler([]string{"*"}).ServeHTTP(writer, request)
		} else {
			rpcServer.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	t.Cleanup(rpcServer.Stop)
	cluster := new(bench.Cluster)
	require.NoError(t, cluster.AddNode(checker.RoleGateway, server.URL))
	return cluster
}

func runBriefly(t *testing.T, cluster *bench.Cluster, change func(*bench.Workload)) *report.Report {
	workload := bench.NewWorkload()
	workload.Rate, workload.Duration, workload.WalletCount = 400, time.Second, 50
	change(workload)
	history, err := bench.Run(t.Context(), cluster, *workload, bench.Options{FundingKey: funderKey})
	require.NoError(t, err)
	return report.Build(history)
}

func TestEveryTransportConfirmsAllPaymentsOnAUsedChain(t *testing.T) {
	t.Parallel()
	cluster := startPlainNode(t, new(plainNode))
	for _, transport := range []string{"websocket", "http"} {
		for _, batchSize := range []int{1, 10} {
			summary := runBriefly(t, cluster, func(workload *bench.Workload) { workload.Transport, workload.BatchSize = transport, batchSize })
			require.NoError(t, summary.Judge())
			assert.Equal(t, summary.PaymentCount, summary.OutcomeCounts["final"], "%s in batches of %d", transport, batchSize)
			assert.Zero(t, summary.Latency.MissCount)
		}
	}
}

func TestRefusedPaymentIsResentAndStaysAMiss(t *testing.T) {
	t.Parallel()
	node := &plainNode{refusalPeriod: 10}
	summary := runBriefly(t, startPlainNode(t, node), func(*bench.Workload) {})
	require.NoError(t, summary.Judge())
	assert.Equal(t, summary.PaymentCount, summary.OutcomeCounts["final"], "a refusal must not strand later nonces")
	node.mu.Lock()
	defer node.mu.Unlock()
	assert.Equal(t, node.sendCount/node.refusalPeriod, summary.ResendCount)
	assert.Greater(t, int(summary.Latency.MissCount), summary.ResendCount/2)
	assert.Equal(t, report.Miss, summary.Latency.P99)
}

func TestWrongReceiptFailsTheRun(t *testing.T) {
	t.Parallel()
	summary := runBriefly(t, startPlainNode(t, &plainNode{receiptIndexError: 1}), func(*bench.Workload) {})
	assert.ErrorContains(t, summary.Judge(), "Receipts")
}

func TestFundingKeyPaysNoWalletWhoseKeyIsPublic(t *testing.T) {
	t.Parallel()
	node := new(plainNode)
	require.NoError(t, runBriefly(t, startPlainNode(t, node), func(*bench.Workload) {}).Judge())
	node.mu.Lock()
	defer node.mu.Unlock()
	require.Greater(t, len(node.fundedAccounts), 1)
	for index := range uint64(50) {
		require.NotContains(t, node.fundedAccounts, allocation.DeriveDevnetAddress(index))
	}
	firstKey := crypto.Keccak256(crypto.FromECDSA(funderKey), []byte("zanzibar devnet wallet 0"))
	require.Contains(t, node.fundedAccounts, crypto.PubkeyToAddress(crypto.ToECDSAUnsafe(firstKey).PublicKey))
}
