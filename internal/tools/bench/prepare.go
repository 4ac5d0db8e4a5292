package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

const (
	codeMethodNotFound = -32601
	lookupBatchSize    = 500
	// fundedWalletCount is the default number of wallets when they are funded from a key.
	fundedWalletCount = 10_000
	// feeCapMultiple keeps payments valid on a chain whose base fee rises under load.
	feeCapMultiple = 1000
)

// prepare learns the chain's parameters, then plans and signs all payments.
func (r *run) prepare(ctx context.Context) error {
	terms, err := r.fetchChainParameters(ctx)
	if err != nil {
		return fmt.Errorf("query %s: %w", r.cluster.Nodes[r.sendNodes[0]].RPCURL, err)
	}
	if r.history.Genesis == nil && r.workload.ReaderCount+r.workload.StallingReaderCount+r.workload.MerchantCount > 0 {
		return errors.New("--readers and --merchants need a Zanzibar endpoint")
	}
	if r.history.Genesis == nil && r.workload.HasWalletCalls {
		return errors.New("--wallet-calls needs a Zanzibar endpoint")
	}
	if r.workload.HasWalletCalls && r.token != "" && r.cluster.issuer == nil {
		return errors.New("--wallet-calls issues a token for each sender: pass --dir with the chain's token.key")
	}
	if err := r.resolveWalletCount(ctx); err != nil {
		return err
	}
	if r.workload.MerchantCount > r.workload.WalletCount {
		return fmt.Errorf("--merchants is %d, expected at most the %d wallets", r.workload.MerchantCount, r.workload.WalletCount)
	}
	r.logf("seed %d, %d wallets", r.workload.Seed, r.workload.WalletCount)
	r.plan = buildPlan(r.workload, r.sendNodes)
	keyring := allocation.NewDevnetKeyring(len(r.plan.payments))
	if r.options.FundingKey != nil {
		// The money may be real, so it must not reach the public keys of the devnet wallets.
		keyring.Secret = crypto.FromECDSA(r.options.FundingKey)
	}
	if r.addresses, err = r.plan.deriveAddresses(ctx, keyring); err != nil {
		return err
	}
	senders := r.plan.listSenders()
	if r.options.FundingKey != nil {
		if err := r.fundSenders(ctx, terms, senders); err != nil {
			return fmt.Errorf("fund the senders: %w", err)
		}
	}
	if err := r.preparePaymentTypes(ctx, terms); err != nil {
		return err
	}
	if r.workload.UnfundedFloodCount > 0 {
		if err := r.flood.signUnfunded(terms); err != nil {
			return err
		}
	}
	firstNonces, err := r.fetchNonces(ctx, senders)
	if err != nil {
		return fmt.Errorf("fetch the senders' nonces: %w", err)
	}
	if r.workload.HasWalletCalls {
		tokens, err := r.issueSenderTokens(ctx, senders)
		if err != nil {
			return fmt.Errorf("issue the senders' tokens: %w", err)
		}
		r.wallets, err = newWalletDriver(r, tokens)
		if err != nil {
			return err
		}
	}
	var signedCount atomic.Int64
	progress := rate.Sometimes{Interval: 2 * time.Second}
	return r.plan.sign(ctx, keyring, terms, r.addresses, firstNonces, func(count int) {
		total := signedCount.Add(int64(count))
		progress.Do(func() {
			r.logf("signing %d payments of %d senders: %d%%", len(r.plan.payments), len(senders), total*100/int64(len(r.plan.payments)))
		})
	})
}

func (r *run) fetchChainParameters(ctx context.Context) (*feeTerms, error) {
	terms := new(feeTerms)
	return terms, r.clients.callWithFailover(ctx, r.sendNodes, 0, func(client *rpc.Client) error {
		var chainID, gasPrice, tipCap hexutil.Big
		if err := callBatch(ctx, client, []rpc.BatchElem{
			{Method: "eth_chainId", Result: &chainID},
			{Method: "eth_gasPrice", Result: &gasPrice},
			{Method: "eth_maxPriorityFeePerGas", Result: &tipCap},
		}); err != nil {
			return err
		}
		*terms = feeTerms{chainID: chainID.ToInt(), tipCap: tipCap.ToInt()}
		terms.feeCap = new(big.Int).Mul(gasPrice.ToInt(), big.NewInt(feeCapMultiple))
		genesis := new(chain.Genesis)
		err := client.CallContext(ctx, genesis, "zanzibar_getGenesis")
		if rpcError, isRPCError := errors.AsType[rpc.Error](err); isRPCError && rpcError.ErrorCode() == codeMethodNotFound {
			return nil
		} else if err != nil {
			return err
		}
		r.history.Genesis, terms.feeCap = genesis, gasPrice.ToInt()
		// The suggested tip is random, and may exceed a base fee that is 0 or small.
		if terms.tipCap.Cmp(terms.feeCap) > 0 {
			terms.feeCap = terms.tipCap
		}
		if err := genesis.Validate(); err != nil {
			return err
		}
		r.updateBoundChanges(ctx, client)
		return nil
	})
}

// resolveWalletCount finds the first devnet wallet without money, by bisection.
func (r *run) resolveWalletCount(ctx context.Context) error {
	var lookupErr error
	isUnfunded := func(wallet int) bool {
		var balance hexutil.Big
		if lookupErr == nil {
			lookupErr = r.clients.callWithFailover(ctx, r.sendNodes, 0, func(client *rpc.Client) error {
				return client.CallContext(ctx, &balance, "eth_getBalance", allocation.DeriveDevnetAddress(uint64(wallet)), "latest")
			})
		}
		return balance.ToInt().Sign() == 0
	}
	workload := r.workload
	switch {
	case r.options.FundingKey != nil && workload.WalletCount == 0:
		workload.WalletCount = fundedWalletCount
	case r.options.FundingKey != nil:
	case workload.WalletCount == 0:
		workload.WalletCount = sort.Search(math.MaxInt32, isUnfunded)
	case isUnfunded(workload.WalletCount-1) && lookupErr == nil:
		return fmt.Errorf("--wallets is %d, but wallet %d has no money", workload.WalletCount, workload.WalletCount-1)
	}
	if lookupErr != nil {
		return fmt.Errorf("count the funded wallets: %w", lookupErr)
	}
	if workload.WalletCount < workload.ShardCount {
		return fmt.Errorf("the chain funds %d devnet wallets, expected at least %d: pass --funding-key-file", workload.WalletCount, workload.ShardCount)
	}
	return nil
}

func (r *run) fetchNonces(ctx context.Context, senders []uint32) ([]uint32, error) {
	firstNonces := make([]uint32, len(r.plan.wallets))
	return firstNonces, runInChunks(ctx, len(senders), lookupBatchSize, len(r.sendNodes), func(start, end int) error {
		nonces := make([]hexutil.Uint64, end-start)
		batch := make([]rpc.BatchElem, end-start)
		for index, account := range senders[start:end] {
			batch[index] = rpc.BatchElem{
				Method: "eth_getTransactionCount", Args: []any{r.addresses[account], "latest"}, Result: &nonces[index],
			}
		}
		err := r.clients.callWithFailover(ctx, r.sendNodes, start/lookupBatchSize, func(client *rpc.Client) error {
			return callBatch(ctx, client, batch)
		})
		for index, account := range senders[start:end] {
			firstNonces[account] = uint32(nonces[index])
		}
		return err
	})
}

// fundSenders pays each sender the most that its payments can cost, and waits until that is in a block.
func (r *run) fundSenders(ctx context.Context, terms *feeTerms, senders []uint32) error {
	const sealTimeout, pollInterval = time.Minute, 100 * time.Millisecond
	gasLimits := make([]uint64, len(r.plan.wallets))
	for index := range r.plan.payments {
		gasLimits[r.plan.transfers[index].sender] += getGasLimit(r.plan.transfers[index].memoBytes)
	}
	client := ethclient.NewClient(r.clients.final[r.sendNodes[0]])
	funder := crypto.PubkeyToAddress(r.options.FundingKey.PublicKey)
	nonce, err := client.PendingNonceAt(ctx, funder)
	if err != nil {
		return err
	}
	r.logf("funding %d senders from %s", len(senders), funder)
	for accounts := range slices.Chunk(senders, lookupBatchSize) {
		batch := make([]rpc.BatchElem, len(accounts))
		for index, account := range accounts {
			amount := new(big.Int).Mul(new(big.Int).SetUint64(gasLimits[account]), terms.feeCap)
			amount.Add(amount, big.NewInt(maxTransferValue*int64(r.plan.sendCounts[account])))
			signed, err := terms.signTransfer(r.options.FundingKey, nonce, r.addresses[account], amount, nil)
			if err != nil {
				return err
			}
			batch[index] = rpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{hexutil.Bytes(signed)}, Result: new(common.Hash)}
			nonce++
		}
		if err := callBatch(ctx, client.Client(), batch); err != nil {
			return err
		}
		for deadline := time.Now().Add(sealTimeout); ; {
			sealedNonce, err := client.NonceAt(ctx, funder, nil)
			if err == nil && sealedNonce >= nonce {
				break
			}
			if time.Now().After(deadline) || ctxtime.Sleep(ctx, pollInterval) != nil {
				return errors.Join(fmt.Errorf("the nonce of %s is %d, expected %d within %s", funder, sealedNonce, nonce, sealTimeout), err)
			}
		}
	}
	return nil
}
