package node

import (
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// maxCheckedBatchCount bounds the batches that a senderCheck remembers.
const maxCheckedBatchCount = 1 << 14

// senderCheck recovers the senders in the entries that a retired key may have signed, so that its thief can spend from no
// account. A fetch that waits for the check is repeated at other gateways, so it checks each batch once, on one core.
type senderCheck struct {
	mu struct {
		sync.Mutex
		validBatches map[common.Hash]bool
	}
}

// isForged reports whether message is an unconfirmed wire.FetchResult with a wrong sender. Its bodies must be decoded.
func (c *senderCheck) isForged(genesis *chain.Genesis, message wire.Message) bool {
	result, isResult := message.(*wire.FetchResult)
	if !isResult || !result.IsUnconfirmed {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.mu.validBatches == nil || len(c.mu.validBatches) >= maxCheckedBatchCount {
		c.mu.validBatches = map[common.Hash]bool{}
	}
	for _, entry := range result.Entries {
		if entry.Kind != chain.KindBatch || c.mu.validBatches[entry.Hash] {
			continue
		}
		if hasWrongSender(genesis, entry) {
			return true
		}
		c.mu.validBatches[entry.Hash] = true
	}
	return false
}

// hasWrongSender reports whether a payment of batch is not signed by the sender that the batch states.
func hasWrongSender(genesis *chain.Genesis, batch *chain.Entry) bool {
	return slices.ContainsFunc(batch.Payments(), func(payment chain.Payment) bool {
		stated := payment.Sender
		return payment.RecoverSender(genesis.ChainID) != nil || payment.Sender != stated
	})
}
