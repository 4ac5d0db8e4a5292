package bench

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// proofNode refuses its first refusalCount calls.
type proofNode struct{ refusalCount, callCount int }

func (n *proofNode) GetPaymentProof(hash common.Hash) (*proof.Preconfirmation, error) {
	if n.callCount++; n.callCount <= n.refusalCount {
		return nil, errors.New("overloaded")
	}
	return &proof.Preconfirmation{TransactionHash: hash}, nil
}

func TestRefusedProofIsRequestedAgainDuringTheLoad(t *testing.T) {
	for name, test := range map[string]struct {
		refusalCounts, expectedCallCounts []int
		isFound                           bool
	}{
		"no refusal":                 {[]int{0, 0}, []int{1, 0}, true},
		"one refusal":                {[]int{1, 0}, []int{2, 0}, true},
		"the answering node is lost": {[]int{100, 0}, []int{2, 1}, true},
		"no node has it":             {[]int{100, 100}, []int{4, 3}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				payments := &plan{payments: []checker.Payment{{Hash: common.Hash{1}, Outcome: checker.OutcomeFinal}}}
				clients := &rpcClients{servingNodes: []uint8{0, 1}}
				var nodes []*proofNode
				for _, refusalCount := range test.refusalCounts {
					node, server := &proofNode{refusalCount: refusalCount}, rpc.NewServer()
					require.NoError(t, server.RegisterName("zanzibar", node))
					client := rpc.DialInProc(server)
					defer client.Close()
					nodes, clients.final = append(nodes, node), append(clients.final, client)
				}
				collector := proofCollector{run: &run{plan: payments, generator: &generator{plan: payments}, clients: clients}}

				collector.fetchWithRetries(t.Context(), 0, []checker.Proof{newProofSample(0)})

				require.Len(t, collector.mu.proofs, 1)
				require.Equal(t, test.isFound, collector.mu.proofs[0].PaymentProof != nil)
				require.Equal(t, test.expectedCallCounts, []int{nodes[0].callCount, nodes[1].callCount})
			})
		})
	}
}
