package walletapi

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestLaggingNodeGivesNoFalseNull(t *testing.T) {
	node := startTestNode(t)
	node.branch.Seal()
	require.Equal(t, "0x1", node.call("eth_getBlockByNumber", "0x1", false).Get("number").Str)
	hash := node.branch.Seal().Seal().BlockHash
	require.Equal(t, "0x2", node.call("eth_getBlockByHash", hash, false).Get("number").Str)
	require.Equal(t, "null", node.call("eth_getBlockByNumber", "0x3", false).Raw)
	require.Equal(t, "null", node.call("eth_getBlockByHash", common.Hash{1}, false).Raw)
	require.Equal(t, "null", node.call("eth_getTransactionReceipt", common.Hash{1}).Raw)
	require.JSONEq(t, `{"status":"unknown","blockNumber":null,"transactionIndex":null,"reason":null,"finalHeight":"0x2","finalTimestamp":"0x2","hasQuorum":true,"voided":[]}`,
		node.call("zanzibar_getTransactionStatus", common.Hash{1}).Raw)
}

func TestPendingAddsAcceptedPayments(t *testing.T) {
	node := startTestNode(t)
	node.addPayment()
	parent := node.branch.Seal().Seal()
	payment := node.addPayment()
	require.Equal(t, "0x2", node.call("eth_getTransactionCount", sender, "pending").Str)
	require.Equal(t, "0xa", node.call("eth_getBalance", receiver, "pending").Str)
	for _, block := range []any{nil, "latest", "safe", "finalized", "0x1", map[string]any{"blockHash": parent.BlockHash}, map[string]any{"blockNumber": "0x1"}} {
		require.Equal(t, "0x5", node.call("eth_getBalance", receiver, block).Str, block)
	}
	node.requireCallError(jsonrpc.CodeInvalidInput, "header not found", "eth_getBalance", receiver, "0x2")

	require.Equal(t, "null", node.call("eth_getTransactionReceipt", payment.Hash).Raw)
	_, isPending, err := node.getEthereumClient().TransactionByHash(t.Context(), payment.Hash)
	require.NoError(t, err)
	require.True(t, isPending)
	block, err := node.getEthereumClient().BlockByNumber(t.Context(), big.NewInt(int64(rpc.PendingBlockNumber)))
	require.NoError(t, err)
	require.Equal(t, parent.BlockHash, block.ParentHash())
	require.Equal(t, payment.Hash, block.Transactions()[0].Hash())
	require.JSONEq(t, `{"status":"preconfirmed","blockNumber":"0x2","transactionIndex":"0x0","reason":null,"finalHeight":"0x1","finalTimestamp":"0x1","hasQuorum":true,"voided":[]}`,
		node.call("zanzibar_getTransactionStatus", payment.Hash).Raw)
}

func TestOneProducerLeft(t *testing.T) {
	node := startTestNode(t)
	finalPayment := node.addPayment()
	node.branch.Seal()
	node.branch.OpenSoloEpoch()
	payment := node.addPayment()
	hash := node.branch.Seal().Seal().BlockHash
	node.publish()
	node.SetFreshness(soloFreshness)

	for _, call := range [][]any{
		{"eth_getBalance", sender, "latest"}, {"eth_getTransactionCount", sender, "pending"}, {"eth_getTransactionCount", receiver, "latest"},
		{"eth_getBlockByNumber", "0x2", false}, {"eth_getBlockByHash", hash, false}, {"eth_getTransactionReceipt", common.Hash{1}},
	} {
		node.requireCallError(jsonrpc.CodeUnavailable, "stale", call[0].(string), call[1:]...)
	}
	// Stock clients make these calls while they wait for a payment.
	require.Equal(t, "0x1", node.call("eth_blockNumber").Str)
	require.Equal(t, "0x1", node.call("eth_getTransactionCount", sender, "latest").Str)
	require.Equal(t, "null", node.call("eth_getTransactionReceipt", payment.Hash).Raw)
	require.Equal(t, "null", node.call("eth_getTransactionByHash", payment.Hash).Get("blockNumber").Raw)
	require.Equal(t, "final", node.call("eth_getTransactionReceipt", finalPayment.Hash).Get("confirmation").Str)
	require.Equal(t, "provisional", node.call("zanzibar_getTransactionStatus", payment.Hash).Get("status").Str)
	require.JSONEq(t, `[{"blockNumber":"0x2","firstIndex":"0x0","final":false}]`, node.call("zanzibar_getVoids", "0x0", "0x270f").Raw)
	require.Equal(t, `[{"blockNumber":"0x9","firstIndex":"0x0","final":false}]`, node.call("zanzibar_getVoids", "0x9", "latest").Raw)

	provisional := node.dial("/provisional")
	require.Equal(t, "0x2", callMethod(t, provisional, "eth_blockNumber").Str)
	require.Equal(t, "0xa", callMethod(t, provisional, "eth_getBalance", receiver, "latest").Str)
	require.Equal(t, "0x1", callMethod(t, provisional, "eth_getBlockByNumber", "finalized", false).Get("number").Str)
	require.Equal(t, "0x2", callMethod(t, provisional, "eth_getBlockByHash", hash, true).Get("number").Str)
	require.Equal(t, "provisional", callMethod(t, provisional, "eth_getTransactionReceipt", payment.Hash).Get("confirmation").Str)
	require.Equal(t, "provisional", callMethod(t, provisional, "eth_getBlockReceipts", "0x2").Get("0.confirmation").Str)

	node.branch.OpenQuorumEpoch()
	node.branch.Seal()
	node.publish()
	require.Equal(t, "final", callMethod(t, provisional, "eth_getBlockReceipts", "0x2").Get("0.confirmation").Str)
}

func TestOnlyANodeThatAcceptsPaymentsGivesANullWithoutALeader(t *testing.T) {
	node := startTestNode(t)
	payment := node.addPayment()
	node.publish()
	node.SetFreshness(chainview.Freshness{})
	node.requireCallError(jsonrpc.CodeUnavailable, "stale", "eth_getTransactionReceipt", payment.Hash)
	node.requireCallError(jsonrpc.CodeUnavailable, "stale", "eth_getTransactionCount", sender, "latest")

	node.SetFreshness(chainview.Freshness{Delegating: true})
	require.Equal(t, "null", node.call("eth_getTransactionReceipt", payment.Hash).Raw)
	require.Equal(t, "0x0", node.call("eth_getTransactionCount", sender, "latest").Str)
	node.requireCallError(jsonrpc.CodeUnavailable, "stale", "eth_getTransactionReceipt", common.Hash{1})
}

func TestStaleNodeServesHeldAndStatelessAnswers(t *testing.T) {
	node := startTestNode(t)
	hash := node.branch.Seal().Seal().BlockHash
	node.publish()
	node.SetFreshness(chainview.Freshness{})

	node.requireCallError(jsonrpc.CodeUnavailable, "stale", "eth_blockNumber")
	node.requireCallError(jsonrpc.CodeUnavailable, "stale", "eth_getBlockByHash", common.Hash{1}, false)
	node.requireCallError(jsonrpc.CodeUnavailable, "stale", "zanzibar_getVoids", "0x0", "0x2")
	node.requireCallError(jsonrpc.CodeUnavailable, "stale", "zanzibar_listPayments", sender)
	require.Equal(t, hash.Hex(), node.call("eth_getBlockByNumber", "0x1", false).Get("hash").Str)
	require.Equal(t, "[]", node.call("zanzibar_getVoids", "0x0", "0x1").Raw)
	require.Equal(t, "0x4d2", node.call("eth_chainId").Str)
	require.Equal(t, "1234", node.call("net_version").Str)
	require.Equal(t, "0x5208", node.call("eth_estimateGas", map[string]any{"to": receiver}).Str)
	require.Equal(t, "0x1", node.call("eth_syncing").Get("currentBlock").Str)
	require.JSONEq(t, `{"oldestBlock":"0x0","baseFeePerGas":["0x3b9aca00","0x3b9aca00","0x3b9aca00"],"gasUsedRatio":[0,0],"reward":[["0x0"],["0x0"]]}`,
		node.call("eth_feeHistory", "0x5", "latest", []int{50}).Raw)
	require.JSONEq(t, `{"role":"gateway","leader":"producer-1","sealedHeight":"0x1","finalHeight":"0x1","preconfirming":false,"logGateways":[]}`,
		node.call("zanzibar_getStatus").Raw)
}

func TestOldBlocksAreCachedAndPrunedBlocksAreErrors(t *testing.T) {
	node := startTestNode(t)
	for range 10 {
		node.branch.Seal()
	}
	node.Prune(2)
	hash := node.branch.Blocks[3].SealEntry().Seal().BlockHash
	require.Equal(t, node.call("eth_getBlockByHash", hash, true).Raw, node.call("eth_getBlockByNumber", "0x3", true).Raw)
	require.EqualValues(t, 1, node.blockReads.Load())
	node.requireCallError(jsonrpc.CodeNotFound, "pruned", "eth_getBlockByNumber", "0x1", true)
	require.Equal(t, "0x2", node.call("eth_feeHistory", 1024, "latest").Get("oldestBlock").Str)
}

func TestListPaymentsPagesWithoutGapOrRepeat(t *testing.T) {
	node := startTestNode(t)
	var expected, listed []string
	options := map[string]any{"limit": 2}
	for range 3 {
		for range 3 {
			expected = append(expected, node.addPayment().Hash.Hex())
		}
		node.branch.Seal()
		for hasMore := true; hasMore; {
			page := node.call("zanzibar_listPayments", receiver, options)
			for _, payment := range page.Get("payments").Array() {
				listed = append(listed, payment.Get("hash").Str)
			}
			options["cursor"], hasMore = page.Get("cursor").Str, page.Get("hasMore").Bool()
		}
		require.Equal(t, expected, listed)
	}
	require.Equal(t, expected[6], node.call("zanzibar_listPayments", receiver, map[string]any{"fromBlock": "0x3"}).Get("payments.0.hash").Str)
}

func TestPreconfirmationVerifiesOffline(t *testing.T) {
	node := startTestNode(t)
	payment, batch := node.addPayment(), node.branch.Head()
	uncovered := node.addPayment()
	node.certificates.Store(&chain.BlockCertificates{Block: 1, Attached: node.network.Certify(batch, batch, batch, batch)})
	node.requireProof(payment, 0)
	node.SetFreshness(chainview.Freshness{Final: true, Provisional: true})
	node.requireCallError(jsonrpc.CodeUnavailable, "once the log is fresh", "zanzibar_getPreconfirmation", payment.Hash)
	require.Equal(t, "null", node.call("zanzibar_getPreconfirmation", uncovered.Hash).Raw)
	node.branch.Seal()
	node.requireProof(payment, 0)
	require.Equal(t, "null", node.call("zanzibar_getPreconfirmation", uncovered.Hash).Raw)
}

func TestNodeThatIsBehindGivesNoNullProof(t *testing.T) {
	node := startTestNode(t)
	node.SetFreshness(soloFreshness)
	payment := node.addPayment()
	node.peerRecord.Store(&chainview.PaymentRecord{Status: chainview.StatusFinal, Payment: payment, Slot: chain.Slot{Block: 9}})
	node.requireCallError(jsonrpc.CodeUnavailable, "is in block 9", "zanzibar_getPreconfirmation", payment.Hash)
}

func (n *testNode) requireProof(payment *chain.Payment, index uint32) {
	n.t.Helper()
	preconfirmation, err := proof.Parse([]byte(n.call("zanzibar_getPreconfirmation", payment.Hash).Raw))
	require.NoError(n.t, err)
	require.NoError(n.t, proof.Verify(n.network.Genesis, preconfirmation))
	require.Equal(n.t, payment.Hash, preconfirmation.TransactionHash)
	require.EqualValues(n.t, index, preconfirmation.TransactionIndex)
}

func TestHonoredPaymentsKeepTheirProofsWhenAVoidCutsTheBlock(t *testing.T) {
	node := startTestNode(t)
	node.SetFreshness(chainview.Freshness{Final: true, Provisional: true})
	beforeMark := node.addPayment()
	fork := node.branch.Fork(node.branch.Head())
	abandoned := fork.AddTransfers(chainfixture.Transfer{Sender: 2}, chainfixture.Transfer{Sender: 3}, chainfixture.Transfer{Sender: 4})
	detached := chain.DetachCertificate(node.network.Certify(abandoned, abandoned, abandoned, abandoned), fork.Entries[1:])
	node.certificates.Store(&chain.BlockCertificates{Block: 1, Detached: []*chain.DetachedCertificate{detached}})
	node.branch.OpenSoloEpoch()
	replacement, sameSlot := node.addPayment(), &abandoned.Payments()[1]
	node.branch.AddPayments(sameSlot)
	node.branch.OpenQuorumEpoch()
	node.branch.Seal()

	node.requireProof(beforeMark, 0)
	node.requireProof(sameSlot, 2)
	require.Equal(t, "null", node.call("zanzibar_getPreconfirmation", replacement.Hash).Raw)
}

// A majority elsewhere may have made the open block of a solo view final.
func TestSoloViewDoesNotAnswerAccepted(t *testing.T) {
	node := startTestNode(t)
	payment := node.addPayment()
	node.SetFreshness(soloFreshness)
	node.requireCallError(jsonrpc.CodeUnavailable, "stale", "zanzibar_getTransactionStatus", payment.Hash)
	node.branch.OpenSoloEpoch()
	node.branch.Seal()
	require.Equal(t, "provisional", node.call("zanzibar_getTransactionStatus", payment.Hash).Get("status").Str)
}

// A producer that resumes from a pause can seal alone for a moment, before it hears the quorum.
func TestNewSoloViewWaitsForAQuorum(t *testing.T) {
	node := startTestNode(t)
	payment := node.addPayment()
	node.branch.OpenSoloEpoch()
	node.branch.Seal()
	node.SetFreshness(soloFreshness)
	node.isQuorumReturning.Store(true)
	require.Equal(t, "final", node.call("zanzibar_getTransactionStatus", payment.Hash).Get("status").Str)
}

func TestNewHeadsSendsEveryHeaderAndFollowsAReorganization(t *testing.T) {
	node := startTestNode(t)
	subscribe := func(path string) func(...*chain.Entry) {
		headers := make(chan *types.Header, 16)
		_, err := ethclient.NewClient(node.dial(path)).SubscribeNewHead(t.Context(), headers)
		require.NoError(t, err)
		return func(seals ...*chain.Entry) {
			for _, seal := range seals {
				require.Equal(t, seal.Seal().BlockHash, (<-headers).Hash(), "block %d at %s", seal.Block, path)
			}
		}
	}
	requireFinal, requireProvisional := subscribe("/"), subscribe("/provisional")
	var seals []*chain.Entry
	for range 6 {
		seals = append(seals, node.branch.Seal())
	}
	node.publish()
	requireFinal(seals...)
	requireProvisional(seals...)

	node.branch.OpenSoloEpoch()
	abandoned := node.branch.Seal()
	node.publish()
	requireProvisional(abandoned)
	node.branch = node.branch.Fork(seals[5])
	replacement := node.branch.Seal()
	node.publish()
	requireFinal(replacement)
	requireProvisional(replacement)
}
