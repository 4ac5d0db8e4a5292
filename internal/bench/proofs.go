package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/zamora-pay/zanzibar/internal/checker"
)

const (
	proofPollInterval = 100 * time.Millisecond
	proofBatchSize    = 100
)

// proofCollector fetches the proofs of the sampled preconfirmations. It asks the node that gave each
// one at once, and after the load asks other nodes for those that are missing.
type proofCollector struct {
	*run
	mu struct {
		sync.Mutex
		proofs []checker.Proof
	}
}

// collect runs until ctx ends.
func (c *proofCollector) collect(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for sleep(ctx, proofPollInterval) {
		proofsByNode := map[uint8][]checker.Proof{}
		for _, index := range c.generator.takeProofSample() {
			node := c.generator.getPayment(index).AnsweringNode
			proofsByNode[node] = append(proofsByNode[node], checker.Proof{Payment: int(index)})
		}
		for node, proofs := range proofsByNode {
			requests.Go(func() { c.fetchProofs(ctx, node, proofs) })
		}
	}
}

// fetchProofs asks node for proofs, and adds each of them to the history, found or not.
func (c *proofCollector) fetchProofs(ctx context.Context, node uint8, proofs []checker.Proof) {
	for chunk := range slices.Chunk(proofs, proofBatchSize) {
		batch := make([]rpc.BatchElem, len(chunk))
		for index := range chunk {
			hash := c.plan.payments[chunk[index].Payment].Hash
			batch[index] = rpc.BatchElem{Method: "zanzibar_getPreconfirmation", Args: []any{hash}, Result: &chunk[index].Preconfirmation}
		}
		if err := callBatch(ctx, c.clients.final[node], batch); err != nil && ctx.Err() == nil {
			c.recordAuditError(err)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mu.proofs = append(c.mu.proofs, proofs...)
}

// fetchMissing asks every node in turn for the proofs that are missing. collect must have returned.
func (c *proofCollector) fetchMissing(ctx context.Context) []checker.Proof {
	for _, index := range c.generator.takeProofSample() {
		c.mu.proofs = append(c.mu.proofs, checker.Proof{Payment: int(index)})
	}
	for _, node := range c.clients.servingNodes {
		var missing []checker.Proof
		c.mu.proofs = slices.DeleteFunc(c.mu.proofs, func(proof checker.Proof) bool {
			if proof.Preconfirmation == nil {
				missing = append(missing, proof)
			}
			return proof.Preconfirmation == nil
		})
		c.fetchProofs(ctx, node, missing)
	}
	return c.mu.proofs
}
