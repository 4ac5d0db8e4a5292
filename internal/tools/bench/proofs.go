package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

const (
	proofPollInterval = 100 * time.Millisecond
	proofBatchSize    = 100
	// A gateway sheds reads in an overload, and a retention may prune the block before the load ends. So a missing proof
	// is requested again during the load, up to proofRetryCount times.
	proofRetryCount    = 6
	proofRetryInterval = 3 * time.Second
)

// proofCollector fetches the proofs of the sampled payments. It asks the node that confirmed each one at once. After
// the load it asks all nodes for the proofs that are missing, and again for those that a crash could have lost.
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
	for c.history.Genesis != nil && ctxtime.Sleep(ctx, proofPollInterval) == nil {
		proofsByNode := map[uint8][]checker.Proof{}
		for _, index := range c.generator.takeProofSample() {
			node := c.generator.getPayment(index).AnsweringNode
			proofsByNode[node] = append(proofsByNode[node], newProofSample(index))
		}
		for node, proofs := range proofsByNode {
			requests.Go(func() { c.fetchWithRetries(ctx, node, proofs) })
		}
	}
}

// fetchWithRetries asks node, and then the other nodes in turn. It adds proofs to the history, found or not.
func (c *proofCollector) fetchWithRetries(ctx context.Context, node uint8, proofs []checker.Proof) {
	nodes := c.clients.servingNodes
	firstIndex := slices.Index(nodes, node)
	c.fetchProofs(ctx, node, proofs)
	for retry := range proofRetryCount {
		if !slices.ContainsFunc(proofs, c.isProofMissing) || ctxtime.Sleep(ctx, proofRetryInterval) != nil {
			break
		}
		c.fetchProofs(ctx, nodes[(firstIndex+retry)%len(nodes)], proofs)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mu.proofs = append(c.mu.proofs, proofs...)
}

func newProofSample(index uint32) checker.Proof {
	return checker.Proof{Payment: int(index), IsPaymentProofRequested: true}
}

// isPreconfirmationMissing reports whether sample lacks the brokers' acks of a payment that was answered as preconfirmed.
func (r *run) isPreconfirmationMissing(sample checker.Proof) bool {
	return sample.Preconfirmation == nil && r.generator.getPayment(uint32(sample.Payment)).Outcome == checker.OutcomePreconfirmed
}

func (r *run) isProofMissing(sample checker.Proof) bool {
	return sample.PaymentProof == nil || r.isPreconfirmationMissing(sample)
}

// fetchProofs asks node for what proofs lack, and stores the answers in proofs.
func (c *proofCollector) fetchProofs(ctx context.Context, node uint8, proofs []checker.Proof) {
	// fetch calls method for each sample for which getResult returns a destination.
	fetch := func(method string, getResult func(*checker.Proof) any) {
		var calls []rpc.BatchElem
		for index := range proofs {
			if result := getResult(&proofs[index]); result != nil {
				calls = append(calls, rpc.BatchElem{Method: method, Args: []any{c.plan.payments[proofs[index].Payment].Hash}, Result: result})
			}
		}
		for batch := range slices.Chunk(calls, proofBatchSize) {
			if err := callBatch(ctx, c.clients.final[node], batch); err != nil && ctx.Err() == nil {
				c.recordAuditError(err)
			}
		}
	}
	fetch("zanzibar_getPaymentProof", func(sample *checker.Proof) any {
		if sample.PaymentProof != nil {
			return nil
		}
		return &sample.PaymentProof
	})
	fetch("zanzibar_getPreconfirmation", func(sample *checker.Proof) any {
		if sample.PaymentProof != nil && c.isPreconfirmationMissing(*sample) {
			sample.Preconfirmation = sample.PaymentProof.Preconfirmation
		}
		if !c.isPreconfirmationMissing(*sample) {
			return nil
		}
		return &sample.Preconfirmation
	})
}

// fetchMissing asks every node in turn for the proofs that are missing. collect must have returned.
func (c *proofCollector) fetchMissing(ctx context.Context) []checker.Proof {
	for _, index := range c.generator.takeProofSample() {
		c.mu.proofs = append(c.mu.proofs, newProofSample(index))
	}
	for index, sample := range c.mu.proofs {
		payment := c.generator.getPayment(uint32(sample.Payment))
		if slices.ContainsFunc(c.history.Faults, func(fault checker.Fault) bool { return fault.EndsProcessesSoonAfter(&payment) }) {
			c.mu.proofs[index].PaymentProof = nil
		}
	}
	for _, node := range c.clients.servingNodes {
		c.fetchProofs(ctx, node, c.mu.proofs)
	}
	return c.mu.proofs
}
