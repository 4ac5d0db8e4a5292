package walletapi

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func toBig(value uint64) *big.Int { return new(big.Int).SetUint64(value) }

func TestGoEthereumRecomputesHashesAndRootsFromTheJSON(t *testing.T) {
	node := startTestNode(t)
	price, value := toBig(2*node.network.Genesis.BaseFee), new(big.Int).Lsh(common.Big1, 70)
	accessList := types.AccessList{{Address: receiver, StorageKeys: []common.Hash{{1}}}, {Address: sender}}
	payments := []*chain.Payment{
		node.signPayment(&types.LegacyTx{Nonce: 0, To: &receiver, Gas: 21000, GasPrice: price, Value: value}),
		node.signPayment(&types.AccessListTx{Nonce: 1, To: &receiver, Gas: 90000, GasPrice: price, AccessList: accessList}),
		node.signPayment(&types.DynamicFeeTx{Nonce: 2, To: &receiver, Gas: 90000, GasFeeCap: price, GasTipCap: common.Big2, Data: []byte("memo")}),
	}
	node.branch.AddPayments(payments...)
	seal := node.branch.Seal().Seal()
	client, ctx := node.getEthereumClient(), t.Context()

	block, err := client.BlockByHash(ctx, seal.BlockHash)
	require.NoError(t, err)
	require.Equal(t, seal.BlockHash, block.Hash())
	require.Equal(t, seal.Header.TxHash, types.DeriveSha(block.Transactions(), trie.NewStackTrie(nil)))
	require.Equal(t, hexutil.EncodeUint64(block.Size()), node.call("eth_getBlockByNumber", "0x1", false).Get("size").Str)

	receipts, err := client.BlockReceipts(ctx, rpc.BlockNumberOrHashWithNumber(1))
	require.NoError(t, err)
	require.Equal(t, seal.Header.ReceiptHash, types.DeriveSha(types.Receipts(receipts), trie.NewStackTrie(nil)))
	for index, payment := range payments {
		receipt, err := client.TransactionReceipt(ctx, payment.Hash)
		require.NoError(t, err)
		require.Equal(t, receipts[index], receipt)
		require.Equal(t, node.network.Genesis.BaseFee, receipt.EffectiveGasPrice.Uint64())

		transaction, err := client.TransactionInBlock(ctx, seal.BlockHash, uint(index))
		require.NoError(t, err)
		require.Equal(t, payment.Hash, transaction.Hash())
		require.Equal(t, hexutil.EncodeBig(transaction.ChainId()), node.call("eth_getTransactionByHash", payment.Hash).Get("chainId").Str)
		gas, err := client.EstimateGas(ctx, ethereum.CallMsg{To: &receiver, Data: transaction.Data(), AccessList: transaction.AccessList()})
		require.NoError(t, err)
		require.Equal(t, receipt.GasUsed, gas)
		require.Equal(t, hexutil.Encode(payment.Raw), node.call("eth_getRawTransactionByHash", payment.Hash).Str)
	}
	require.Equal(t, "null", node.call("eth_getTransactionByBlockNumberAndIndex", "0x1", "0x100000000").Raw)
	require.Equal(t, "0x3", node.call("eth_getBlockTransactionCountByHash", seal.BlockHash).Str)

	rawBlock, err := chain.DecodeBlock(hexutil.MustDecode(node.call("zanzibar_getRawBlock", "0x1").Str))
	require.NoError(t, err)
	require.Equal(t, seal.BlockHash, rawBlock.SealEntry().Seal().BlockHash)
	genesis, err := chain.ParseGenesis([]byte(node.call("zanzibar_getGenesis").Raw))
	require.NoError(t, err)
	require.Equal(t, genesis.ComputeHash().Hex(), node.call("eth_getBlockByNumber", "earliest", true).Get("hash").Str)
}

func TestTransactionByIndexOfAnOldBlockReadsNoBlock(t *testing.T) {
	node := startTestNode(t)
	node.branch.AddTransfers(make([]chainfixture.Transfer, 3)...)
	node.branch.Seal()
	expected := node.call("eth_getTransactionByBlockNumberAndIndex", "0x1", "0x2")
	require.Equal(t, "0x2", expected.Get("transactionIndex").Str)
	for range 8 {
		node.branch.Seal()
	}
	node.Publish(node.branch, node.branch.Head())
	require.Equal(t, expected.Raw, node.call("eth_getTransactionByBlockNumberAndIndex", "0x1", "0x2").Raw)
	require.Equal(t, "null", node.call("eth_getTransactionByBlockNumberAndIndex", "0x1", "0x3").Raw)
	require.Zero(t, node.blockReads.Load())
}

func BenchmarkEncodeBlock(b *testing.B) {
	const paymentCount = 1000
	branch := chainfixture.NewNetwork(1).NewBranch()
	branch.AddTransfers(make([]chainfixture.Transfer, paymentCount)...)
	block := &blockContents{header: branch.Seal().Seal().Header, status: chainview.StatusFinal, entries: branch.Blocks[1].Entries}
	for _, encoding := range []*blockEncoding{encodingHashes, encodingTransactions, encodingReceipts, encodingRaw} {
		b.Run(encoding.name, func(b *testing.B) {
			for b.Loop() {
				if _, err := encoding.encode(block); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*paymentCount), "ns/payment")
		})
	}
}
