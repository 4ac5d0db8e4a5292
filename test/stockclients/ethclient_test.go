package stockclients

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

// prepareTransaction fills in every field from the node, as a wallet does.
func (r *clientRun) prepareTransaction(ctx context.Context, client *ethclient.Client, to common.Address) (*types.Transaction, error) {
	from, memo := allocation.DeriveDevnetAddress(r.wallet), []byte("invoice 42")
	chainID, chainError := client.ChainID(ctx)
	nonce, nonceError := client.PendingNonceAt(ctx, from)
	tip, tipError := client.SuggestGasTipCap(ctx)
	head, headError := client.HeaderByNumber(ctx, nil)
	gas, gasError := client.EstimateGas(ctx, ethereum.CallMsg{From: from, To: &to, Value: common.Big1, Data: memo})
	if err := errors.Join(chainError, nonceError, tipError, headError, gasError); err != nil {
		return nil, err
	}
	return types.SignNewTx(allocation.DeriveDevnetKey(r.wallet), types.LatestSignerForChainID(chainID), &types.DynamicFeeTx{
		ChainID: chainID, Nonce: nonce, To: &to, Value: common.Big1, Data: memo,
		Gas: gas, GasTipCap: tip, GasFeeCap: new(big.Int).Add(head.BaseFee, tip),
	})
}

func (r *clientRun) runEthclient(ctx context.Context) error {
	client, err := ethclient.DialContext(ctx, r.rpcURL)
	if err != nil {
		return err
	}
	defer client.Close()
	subscriber, err := ethclient.DialContext(ctx, r.wsURL)
	if err != nil {
		return err
	}
	defer subscriber.Close()
	headers := make(chan *types.Header, 1024)
	if _, err := subscriber.SubscribeNewHead(ctx, headers); err != nil {
		return err
	}

	to := newAddress()
	var promises []*types.Receipt
	for len(promises) == 0 || r.isPaying() {
		transaction, err := r.prepareTransaction(ctx, client, to)
		if err != nil {
			return fmt.Errorf("prepare: %w", err)
		}
		promise, err := client.SendTransactionSync(ctx, transaction, nil)
		if err != nil {
			return fmt.Errorf("send: %w", err)
		}
		promises = append(promises, promise)
		r.reportPayment()
	}
	if err := followHeaders(ctx, headers, promises[len(promises)-1].BlockNumber); err != nil {
		return err
	}
	if err := checkPromises(ctx, client, promises); err != nil {
		return err
	}
	if balance, err := client.BalanceAt(ctx, to, nil); err != nil || balance.Int64() != int64(len(promises)) {
		return errors.Join(err, fmt.Errorf("balance is %v, expected %d", balance, len(promises)))
	}
	if _, err := client.TransactionReceipt(ctx, common.Hash{}); !errors.Is(err, ethereum.NotFound) {
		return errors.Join(err, errors.New("expected NotFound for an unknown receipt"))
	}
	return nil
}

// followHeaders checks the hash links of the subscription's headers until it has passed lastBlock.
func followHeaders(ctx context.Context, headers <-chan *types.Header, lastBlock *big.Int) error {
	for parent := (*types.Header)(nil); parent == nil || parent.Number.Cmp(lastBlock) <= 0; {
		select {
		case header := <-headers:
			if parent != nil && header.ParentHash != parent.Hash() {
				return fmt.Errorf("header %d does not follow header %d", header.Number, parent.Number)
			}
			parent = header
		case <-ctx.Done():
			return fmt.Errorf("wait for header %d: %w", lastBlock, ctx.Err())
		}
	}
	return nil
}

// checkPromises finds each payment at its promised position, in a block whose transaction root is right.
func checkPromises(ctx context.Context, client *ethclient.Client, promises []*types.Receipt) error {
	var block *types.Block
	for _, promise := range promises {
		receipt, err := client.TransactionReceipt(ctx, promise.TxHash)
		if err != nil {
			return fmt.Errorf("receipt of %s: %w", promise.TxHash, err)
		}
		if block == nil || block.Hash() != receipt.BlockHash {
			if block, err = client.BlockByNumber(ctx, promise.BlockNumber); err != nil {
				return err
			}
			if types.DeriveSha(block.Transactions(), trie.NewStackTrie(nil)) != block.TxHash() {
				return fmt.Errorf("the transactions of block %d do not match its root", block.Number())
			}
		}
		if block.Hash() != receipt.BlockHash || receipt.TransactionIndex != promise.TransactionIndex ||
			block.Transactions()[promise.TransactionIndex].Hash() != promise.TxHash {
			return fmt.Errorf("payment %s is not at block %d, index %d", promise.TxHash, promise.BlockNumber, promise.TransactionIndex)
		}
	}
	return nil
}
