package node

import (
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// maxCheckedBatchCount bounds the batches that a senderCheck remembers.
	maxCheckedBatchCount = 1 << 14
	// progressPaymentCount payments take about 15 ms to check.
	progressPaymentCount = 256
)

// senderCheck recovers the senders in the entries that a retired key may have signed, so that its thief can spend from no
// account. A fetch that waits for the check is repeated at other gateways, so it checks each batch once, on one core.
type senderCheck struct {
	mu struct {
		sync.Mutex
		validBatches map[common.Hash]bool
	}
}

// isForged reports whether message is an unconfirmed wire.FetchResult with a wrong sender. Its bodies must be decoded.
// While it checks, it calls reportProgress with the block of the batch.
func (c *senderCheck) isForged(genesis *chain.Genesis, message wire.Message, reportProgress func(block uint64)) bool {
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
		for payments := range slices.Chunk(entry.Payments(), progressPaymentCount) {
			if hasWrongSender(genesis, payments) {
				return true
			}
			reportProgress(entry.Block)
		}
		c.mu.validBatches[entry.Hash] = true
	}
	return false
}

// hasWrongSender reports whether one of payments is not signed by the sender that its batch states.
func hasWrongSender(genesis *chain.Genesis, payments []chain.Payment) bool {
	return slices.ContainsFunc(payments, func(payment chain.Payment) bool {
		stated := payment.Sender
		return payment.RecoverSender(genesis.ChainID) != nil || payment.Sender != stated
	})
}
