package check

import (
	"encoding/json"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

// openingBalance is the balance of each devnet wallet.
var openingBalance = new(big.Int).Exp(big.NewInt(10), big.NewInt(24), nil)

// checkBlocks requires one linked chain that every producer serves, and whose headers commit to the streamed payments.
func (c *checker) checkBlocks() {
	c.blockHashes = make([]common.Hash, c.Chain.Height+1)
	for _, block := range c.Blocks {
		var header types.Header
		if err := json.Unmarshal(block.Header, &header); err != nil || block.Number > c.Chain.Height {
			c.expectf(ChainIntegrity, false, "block %d has no valid header: %v", block.Number, err)
			continue
		}
		hash := header.Hash()
		c.blockHashes[block.Number] = hash
		isEverywhere := len(block.ProducerHashes) > 0 && !slices.ContainsFunc(block.ProducerHashes, func(other common.Hash) bool { return other != hash })
		c.expectf(ChainIntegrity, isEverywhere, "the header of block %d has the hash %v, but the producers gave %v", block.Number, hash, block.ProducerHashes)
		if block.Number > 0 {
			c.expectf(ChainIntegrity, header.ParentHash == c.blockHashes[block.Number-1], "block %d has the parent %v, expected %v", block.Number, header.ParentHash, c.blockHashes[block.Number-1])
			// The leaf of an intent depends on the ledger, so replayLedger compares the roots of such a chain.
			isRootRight := c.Plan.IntentRate > 0 || block.PaymentsRoot == header.MixDigest
			c.expectf(ChainIntegrity, block.StreamHash == hash && isRootRight,
				"the stream of block %d has the hash %v and the root %v, expected %v and %v", block.Number, block.StreamHash, block.PaymentsRoot, hash, header.MixDigest)
		}
	}
	c.expectf(ChainIntegrity, len(c.Blocks) == len(c.blockHashes), "%d of %d final blocks could be read", len(c.Blocks), len(c.blockHashes))
	for _, status := range c.Statuses {
		if status.FinalHeight > c.Chain.Height {
			c.expectf(ChainIntegrity, false, "%s showed the final height %d, but the chain ends at %d", c.getNodeName(status.Node), status.FinalHeight, c.Chain.Height)
		}
	}
}

func (c *checker) getBlockHash(number uint32) common.Hash {
	if int(number) >= len(c.blockHashes) {
		return common.Hash{}
	}
	return c.blockHashes[number]
}

func isPositionBefore(first, second record.Position) bool {
	return first.Block < second.Block || first.Block == second.Block && first.Index < second.Index
}

// checkChainPayments requires that each payment of the chain was sent, is there once, and has its sender's next nonce.
// It computes the balances of the sampled wallets.
func (c *checker) checkChainPayments() error {
	noncePositions := make([][]record.Position, c.Plan.WalletCount)
	balances := map[uint32]*big.Int{}
	for _, account := range c.Chain.Accounts {
		balances[account.Wallet] = new(big.Int).Set(openingBalance)
	}
	var rowCount, expectedRowCount int64
	err := c.ScanPayments(func(payment *record.ChainPayment) {
		rowCount++
		if payment.ID == record.HoldExpiryID && c.Plan.IntentRate > 0 {
			return
		}
		state := c.payments.Get(payment.ID)
		isSent := state.hashPrefix == payment.HashPrefix && c.isFunded(payment.ID, state.sender) &&
			payment.Position.Block <= c.Chain.Height
		c.expect(OneOutcome, isSent && state.position.Block == 0, func() string {
			return fmt.Sprintf("position %v holds %s with hash 0x%016x..., which is a repeat, unfunded or was never sent", payment.Position, c.describePayment(payment.ID), payment.HashPrefix)
		})
		if !isSent {
			return
		}
		state.position = payment.Position
		if payment.ID.IsIntent() {
			return
		}
		positions := noncePositions[state.sender]
		positions = append(positions, make([]record.Position, max(0, int(state.nonce)+1-len(positions)))...)
		c.expect(OneOutcome, positions[state.nonce].Block == 0, func() string {
			return fmt.Sprintf("%s has the nonce of the payment at %v", c.describePayment(payment.ID), positions[state.nonce])
		})
		positions[state.nonce], noncePositions[state.sender] = payment.Position, positions
		if balance := balances[state.sender]; balance != nil {
			balance.Sub(balance, new(big.Int).SetUint64(uint64(payment.ID)+uint64(payment.Gas)*c.Plan.Genesis.BaseFee))
		}
		if balance := balances[state.receiver]; balance != nil {
			balance.Add(balance, new(big.Int).SetUint64(uint64(payment.ID)))
		}
	})
	c.noncePositions = noncePositions
	for _, block := range c.Blocks {
		expectedRowCount += int64(block.PaymentCount)
	}
	c.Counts["payments final"] = rowCount
	c.expectf(RecordComplete, rowCount == expectedRowCount, "the record has %d final payments, but its blocks have %d", rowCount, expectedRowCount)
	for sender, positions := range noncePositions {
		for nonce, position := range positions {
			c.expect(ChainIntegrity, position.Block != 0 && (nonce == 0 || isPositionBefore(positions[nonce-1], position)), func() string {
				return fmt.Sprintf("nonce %d of sender %d is missing or out of order, at %v", nonce, sender, position)
			})
		}
	}
	for _, account := range c.Chain.Accounts {
		balance, nonce := balances[account.Wallet], len(noncePositions[account.Wallet])
		c.expectf(Accounts, account.Balance != nil && account.Balance.ToInt().Cmp(balance) == 0 && account.Nonce == uint64(nonce),
			"%s gave wallet %d the balance %v and the nonce %d, expected %#x and %d", c.getNodeName(account.Node), account.Wallet, account.Balance, account.Nonce, balance, nonce)
	}
	return err
}

func (c *checker) isFunded(id record.PaymentID, sender uint32) bool {
	return id.IsIntent() || int(sender) < c.Plan.WalletCount
}

// getNoncePosition returns the final position of the sender's payment with that nonce, or no position.
func (c *checker) getNoncePosition(sender, nonce uint32) record.Position {
	if int(sender) >= len(c.noncePositions) || int(nonce) >= len(c.noncePositions[sender]) {
		return record.Position{}
	}
	return c.noncePositions[sender][nonce]
}
