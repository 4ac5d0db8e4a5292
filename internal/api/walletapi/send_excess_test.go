package walletapi

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// sheddingNode admits nonce 0 alone, knows the payment with knownHash, and accepts every submission.
type sheddingNode struct {
	*testNode
	knownHash common.Hash
}

func (n *sheddingNode) GetNonceFilter() (chainview.NonceFilter, bool) {
	return chainview.NonceFilter{Lowest: chainview.NonceRange{TieShare: 1}}, true
}

func (n *sheddingNode) RefuseExcess(payments []chainview.ExcessPayment, done func()) {
	for index := range payments {
		payments[index].IsKnown = payments[index].Hash == n.knownHash
	}
	go done()
}

func (n *sheddingNode) Submit(submissions ...*chainview.Submission) {
	n.testNode.Submit(submissions...)
	for _, submission := range submissions {
		submission.Done(chainview.PaymentRecord{}, nil)
	}
}

func TestExcessIsRefusedButAResendGetsItsOutcome(t *testing.T) {
	const paymentCount, knownNonce = 2*hashChunkLength + 3, hashChunkLength + 5
	node := &sheddingNode{testNode: newTestNode(t)}
	var hashes []common.Hash
	var batch []rpc.BatchElem
	for range paymentCount {
		payment := node.addPayment()
		hashes = append(hashes, payment.Hash)
		batch = append(batch, rpc.BatchElem{Method: methodSend, Args: []any{hexutil.Bytes(payment.Raw)}})
	}
	malformed := rpc.BatchElem{Method: methodSend, Args: []any{"0x02zz"}}
	batch = append(batch, malformed)
	node.knownHash = hashes[knownNonce]
	node.serve(node)
	httpClient, err := rpc.Dial("http://" + node.address)
	require.NoError(t, err)
	defer httpClient.Close()

	for _, client := range []*rpc.Client{node.defaultClient, httpClient} {
		for index := range batch {
			batch[index].Result, batch[index].Error = new(common.Hash), nil
		}
		require.NoError(t, client.BatchCall(batch))
		for nonce, hash := range hashes {
			if nonce == 0 || nonce == knownNonce {
				require.NoError(t, batch[nonce].Error)
				require.Equal(t, &hash, batch[nonce].Result)
			} else {
				requireError(t, batch[nonce].Error, jsonrpc.CodeUnavailable, chainview.ErrOverloaded.Error())
			}
		}
		requireError(t, batch[paymentCount].Error, jsonrpc.CodeInvalidParams, "hex string")
		require.Len(t, node.submissions, 2)
		for range 2 {
			submission := <-node.submissions
			require.True(t, submission.SharesRefusal)
			require.Equal(t, submission.Payment.Nonce == 0, submission.IsSelected)
		}
	}
}
