package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/report"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
)

const (
	// paymentsPerNode are drawn from the first minute.
	paymentsPerNode = 3
	// maxListedNonce selects the senders whose whole history is listed. Each payment costs a block.
	maxListedNonce = 20
)

// historyChecker asks one node.
type historyChecker struct {
	node     *client.Client
	verifier *client.Verifier
	// receiptDurations has one element for each checked payment.
	receiptDurations        []time.Duration
	listedCount, wholeCount int
}

// checkHistory compares the blocks of the first minute with the hashes that the bench saw, and their payments with
// the receipts, proofs and listings of every node.
func checkHistory(ctx context.Context, outputDirectory string, manifest *devnet.Manifest) error {
	var result report.Report
	if err := readJSON(filepath.Join(outputDirectory, "report.json"), &result); err != nil {
		return err
	}
	// The first blocks precede the load.
	numbers := slices.Sorted(maps.Keys(result.Blocks.FinalHashes))[3:secondsPerMinute]
	if err := checkExpired(manifest, numbers[len(numbers)-1]); err != nil {
		return err
	}
	verifier, err := client.LoadVerifier(manifest.GenesisFile)
	if err != nil {
		return err
	}
	for _, node := range listWalletNodes(manifest) {
		checker := &historyChecker{verifier: verifier}
		if checker.node, err = connectTo(node); err != nil {
			return err
		}
		for range paymentsPerNode {
			number := numbers[rand.IntN(len(numbers))]
			if err := checker.checkRandomPayment(ctx, number, result.Blocks.FinalHashes[number]); err != nil {
				return fmt.Errorf("%s, block %d: %w", node.Name, number, err)
			}
		}
		checker.node.Close()
		fmt.Printf("%s: %d receipts (slowest %s), proofs and listings; %d whole histories; %d listed payments\n",
			node.Name, paymentsPerNode, slices.Max(checker.receiptDurations), checker.wholeCount, checker.listedCount)
	}
	return nil
}

// checkExpired fails if a producer has a file with a block up to last, so that only the storage can answer.
func checkExpired(manifest *devnet.Manifest, last uint64) error {
	for _, node := range manifest.ListNodes("producer") {
		files, err := os.ReadDir(filepath.Join(node.DataDirectory, "archive", "blocks"))
		if err != nil {
			return err
		}
		for _, file := range files {
			var first uint64
			if _, err := fmt.Sscanf(file.Name(), "%12d-", &first); err == nil && first <= last {
				return fmt.Errorf("%s has %s, expected no block up to %d", node.Name, file.Name(), last)
			}
		}
	}
	return nil
}

func (c *historyChecker) checkRandomPayment(ctx context.Context, number uint64, blockHash common.Hash) error {
	var block struct {
		Hash         common.Hash
		Transactions []common.Hash
	}
	if err := c.node.Call(ctx, &block, "eth_getBlockByNumber", hexutil.Uint64(number), false); err != nil {
		return err
	}
	if block.Hash != blockHash || len(block.Transactions) == 0 {
		return fmt.Errorf("it has the hash %s and %d payments, expected %s",
			block.Hash, len(block.Transactions), blockHash)
	}
	index := rand.IntN(len(block.Transactions))
	hash := block.Transactions[index]
	position := client.Position{BlockNumber: number, TransactionIndex: uint64(index)}

	var receipt struct {
		BlockHash        common.Hash
		TransactionIndex hexutil.Uint64
	}
	start := time.Now()
	if err := c.node.Call(ctx, &receipt, "eth_getTransactionReceipt", hash); err != nil {
		return err
	}
	c.receiptDurations = append(c.receiptDurations, time.Since(start))
	if receipt.BlockHash != blockHash || int(receipt.TransactionIndex) != index {
		return fmt.Errorf("the receipt of %s is %+v, expected %+v", hash, receipt, position)
	}
	payment, _, err := c.node.ProvePayment(ctx, c.verifier, hash)
	if err != nil {
		return fmt.Errorf("prove %s: %w", hash, err)
	}
	if payment.Position != position || payment.Status != client.StatusFinal {
		return fmt.Errorf("%s is proved %s at %+v, expected final at %+v",
			hash, payment.Status, payment.Position, position)
	}
	return c.checkListing(ctx, payment)
}

// checkListing expects payment in the listing of its sender. For a sender with few payments, it lists the whole chain,
// and expects as many sent payments as the nonce says.
func (c *historyChecker) checkListing(ctx context.Context, payment *client.Payment) error {
	nonce, err := c.node.GetNonce(ctx, payment.From)
	if err != nil {
		return err
	}
	isWhole := nonce <= maxListedNonce
	options := map[string]any{"limit": 100}
	if !isWhole {
		options["fromBlock"] = hexutil.Uint64(payment.BlockNumber)
		options["toBlock"] = hexutil.Uint64(payment.BlockNumber)
	}
	var sentCount uint64
	isListed := false
	for hasMore := true; hasMore; {
		var page struct {
			Payments []client.Payment
			Cursor   string
			HasMore  bool
		}
		if err := c.node.Call(ctx, &page, "zanzibar_listPayments", payment.From, options); err != nil {
			return fmt.Errorf("list the payments of %s: %w", payment.From, err)
		}
		for _, listed := range page.Payments {
			isListed = isListed || listed.Hash == payment.Hash && listed.Position == payment.Position
			if listed.From == payment.From {
				sentCount++
			}
		}
		c.listedCount += len(page.Payments)
		options["cursor"], hasMore = page.Cursor, page.HasMore
	}
	if !isListed {
		return fmt.Errorf("the listing of %s lacks %s", payment.From, payment.Hash)
	}
	if isWhole && sentCount != nonce {
		return fmt.Errorf("the listing of %s has %d sent payments, expected its nonce %d",
			payment.From, sentCount, nonce)
	}
	if isWhole {
		c.wholeCount++
	}
	return nil
}
