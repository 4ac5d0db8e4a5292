package walletapi

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

var (
	soloFreshness = chainview.Freshness{Provisional: true}
	sender        = allocation.DeriveDevnetAddress(0)
	receiver      = allocation.DeriveDevnetAddress(1)
)

// testNode is a backend that lags: it shows what was added to branch only at a barrier or at publish.
type testNode struct {
	*chainfixture.Backend
	t       testing.TB
	network *chainfixture.Network
	branch  *chainfixture.Branch
	address string
	// verifier makes the node private, if it is set before serve.
	verifier *access.Verifier
	// submissions receives the payments of Submit, unanswered.
	submissions  chan *chainview.Submission
	certificates atomic.Pointer[chain.BlockCertificates]
	// isQuorumReturning ends a solo view right after the next record that is read from it.
	isQuorumReturning atomic.Bool
	// peerRecord is the answer to every GetPayment, if it is set.
	peerRecord atomic.Pointer[chainview.PaymentRecord]
	// isSignerMissing makes GetFinalityCertificate fail.
	isSignerMissing   atomic.Bool
	lacksPathMethod   atomic.Bool
	blockReads        atomic.Int64
	oldestListedBlock atomic.Uint64
	// isProducerDown makes a listing below oldestListedBlock fail with ErrUnavailable instead of ErrPruned.
	isProducerDown atomic.Bool
	isLoading      atomic.Bool
	isHistoryDown  atomic.Bool
	publishMutex   sync.Mutex
	defaultClient  *rpc.Client
}

func startTestNode(t testing.TB) *testNode {
	node := newTestNode(t)
	node.serve(node)
	return node
}

func newTestNode(t testing.TB) *testNode {
	network := chainfixture.NewNetwork(1)
	node := &testNode{t: t, network: network, branch: network.NewBranch(), submissions: make(chan *chainview.Submission, 16)}
	node.Backend = chainfixture.NewBackend(node.branch)
	return node
}

// serve starts the API on backend, which is n or wraps it.
func (n *testNode) serve(backend chainview.Backend) {
	server := jsonrpc.NewServer(jsonrpc.Options{Verifier: n.verifier})
	Register(server, backend, Options{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(n.t, err)
	go func() { _ = server.Serve(listener) }()
	n.t.Cleanup(func() { require.NoError(n.t, server.Shutdown(context.Background())) })
	n.address = listener.Addr().String()
	n.defaultClient = n.dial("/")
}

func (n *testNode) dial(path string) *rpc.Client {
	client, err := rpc.Dial("ws://" + n.address + path)
	require.NoError(n.t, err)
	n.t.Cleanup(client.Close)
	return client
}

func (n *testNode) getEthereumClient() *ethclient.Client { return ethclient.NewClient(n.defaultClient) }

func (n *testNode) call(method string, params ...any) gjson.Result {
	n.t.Helper()
	return callMethod(n.t, n.defaultClient, method, params...)
}

func callMethod(t testing.TB, client *rpc.Client, method string, params ...any) gjson.Result {
	t.Helper()
	var result json.RawMessage
	require.NoError(t, client.Call(&result, method, params...), method)
	return gjson.ParseBytes(result)
}

func (n *testNode) requireCallError(code int, message, method string, params ...any) {
	n.t.Helper()
	requireError(n.t, n.defaultClient.Call(new(json.RawMessage), method, params...), code, message)
}

func requireError(t testing.TB, err error, code int, message string) {
	t.Helper()
	rpcError, isRPCError := errors.AsType[rpc.Error](err)
	require.True(t, isRPCError, "expected error %d, got %v", code, err)
	require.Equal(t, code, rpcError.ErrorCode(), err)
	require.ErrorContains(t, err, message)
}

// addPayment appends a payment from sender to receiver.
func (n *testNode) addPayment() *chain.Payment {
	return &n.branch.AddTransfers(chainfixture.Transfer{Sender: 0, Receiver: 1, Value: 5}).Payments()[0]
}

func (n *testNode) publish() {
	n.publishMutex.Lock()
	defer n.publishMutex.Unlock()
	n.Publish(n.branch, n.branch.Head())
}

func (n *testNode) Submit(submissions ...*chainview.Submission) {
	for _, submission := range submissions {
		n.submissions <- submission
	}
}

func (n *testNode) GetStatus() chainview.NodeStatus {
	view, _ := n.GetView()
	return chainview.NodeStatus{Role: "gateway", Leader: "producer-1", SealedHeight: view.Sealed().Block, FinalHeight: view.Final.Block}
}

func (n *testNode) WaitForView(ctx context.Context, consistency chainview.Consistency) (*chainview.View, error) {
	if _, err := n.Backend.WaitForView(ctx, consistency); err == nil && consistency.Barrier {
		n.publish()
	}
	return n.Backend.WaitForView(ctx, consistency)
}

func (n *testNode) GetFinalBlock(ctx context.Context, number uint64) (*chain.Block, error) {
	n.blockReads.Add(1)
	return n.Backend.GetFinalBlock(ctx, number)
}

// GetAccount counts the payments of address. Its balance is the sum that it received.
func (n *testNode) GetAccount(address common.Address, after chain.Position) (account chainview.Account, _ error) {
	for _, payment := range chain.IteratePayments(n.branch.Entries[:after.Sequence+1]) {
		if payment.Sender == address {
			account.Nonce++
		}
		if payment.To == address {
			account.Balance.Add(&account.Balance, &payment.Value)
		}
	}
	return account, nil
}

func (n *testNode) getRecords() (records []chainview.PaymentRecord) {
	view, _ := n.GetView()
	for _, entry := range n.branch.Entries[:view.Head().Sequence+1] {
		for index, payment := range chain.IteratePayments([]*chain.Entry{entry}) {
			record := chainview.PaymentRecord{Status: chainview.StatusAccepted, Payment: payment, Slot: chain.Slot{Block: entry.Block, Index: index}}
			if entry.Block <= view.Sealed().Block {
				seal := n.branch.Blocks[entry.Block].SealEntry().Seal()
				record.Status, record.BlockHash, record.BlockTime = referToSealedBlock(view, entry.Block).status, seal.BlockHash, seal.Header.Time
			} else if n.GetFreshness().Preconfirming {
				record.Status = chainview.StatusPreconfirmed
			}
			records = append(records, record)
		}
	}
	return records
}

func (n *testNode) GetPayment(ctx context.Context, hash common.Hash) (chainview.PaymentRecord, error) {
	if record := n.peerRecord.Load(); record != nil {
		return *record, nil
	}
	_, err := n.WaitForView(ctx, chainview.Consistency{Provisional: true, Barrier: true})
	view, _ := n.GetView()
	for _, record := range n.getRecords() {
		if record.Payment.Hash == hash {
			if err != nil && record.Status != chainview.StatusFinal {
				return record, err
			}
			record.FinalHeight, record.HasQuorum = view.Final.Block, n.GetFreshness().Final
			record.FinalTimestamp = view.Final.Seal().Header.Time
			if !record.HasQuorum && n.isQuorumReturning.Swap(false) {
				record.IsNewSoloView = true
				n.branch.OpenQuorumEpoch()
				n.branch.Seal()
				n.SetFreshness(chainfixture.Fresh)
			}
			return record, nil
		}
	}
	return chainview.PaymentRecord{
		Status: chainview.StatusUnknown, FinalHeight: view.Final.Block, FinalTimestamp: view.Final.Seal().Header.Time,
		HasQuorum: n.GetFreshness().Final,
	}, err
}

func (n *testNode) ListPayments(_ context.Context, address common.Address, from chain.Slot, limit int) (page []chainview.PaymentRecord, _ error) {
	for _, record := range n.getRecords() {
		isInRange := record.Slot.Compare(from) >= 0
		if isInRange && record.Slot.Block < n.oldestListedBlock.Load() {
			if n.isProducerDown.Load() {
				return nil, chainview.ErrUnavailable
			}
			return nil, chainview.ErrPruned
		}
		if isInRange && history.IsIndexedUnder(record.Payment, address) && record.Status == chainview.StatusFinal && len(page) < limit {
			page = append(page, record)
		}
	}
	return page, nil
}

func (n *testNode) FindFinalBlock(_ context.Context, hash common.Hash) (uint64, bool, error) {
	view, _ := n.GetView()
	for _, block := range n.branch.Blocks[:view.Final.Block+1] {
		// The pruned index keeps only a prefix of each hash.
		if stored := block.SealEntry().Seal().BlockHash; block.Number() < n.oldestListedBlock.Load() && [8]byte(stored[:]) == [8]byte(hash[:]) {
			return 0, false, chainview.ErrPruned
		} else if stored == hash {
			return block.Number(), true, nil
		}
	}
	return 0, false, nil
}

func (n *testNode) FindCertificate(_ context.Context, slot chain.Slot, hash common.Hash) (chain.BlockCertificates, error) {
	return n.certificates.Load().Select(slot.Index, hash), nil
}

func (n *testNode) GetVoids(_ context.Context, view *chainview.View, fromBlock, toBlock uint64) (voids []chainview.Void, _ error) {
	for _, block := range n.branch.Blocks[fromBlock : toBlock+1] {
		if mark, isMarked := chain.GetVoidMark(block.SealEntry().Seal().Header); isMarked {
			voids = append(voids, chainview.Void{Mark: mark, Final: block.Number() <= view.Final.Block})
		}
	}
	return voids, nil
}

// signPayment returns a transaction of sender as a payment.
func (n *testNode) signPayment(data types.TxData) *chain.Payment {
	signer := types.LatestSignerForChainID(toBig(n.network.Genesis.ChainID))
	raw, err := types.MustSignNewTx(allocation.DeriveDevnetKey(0), signer, data).MarshalBinary()
	require.NoError(n.t, err)
	payment, err := chain.ParsePayment(n.network.Genesis, raw)
	require.NoError(n.t, err)
	payment.Sender = sender
	return payment
}
