package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"path/filepath"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
)

const (
	walletsPerBatch = 300
	// maxAttemptCount allows for a refusal at a rate limit, or by a node that has just started.
	maxAttemptCount = 50
	retryDelay      = 200 * time.Millisecond
)

// compareState reads the balances and nonces of the first walletCount wallets from every node of an idle chain, and
// their balances of asset unless that is zero. It also checks the result of sendHolds, if there is one.
func compareState(
	ctx context.Context, outputDirectory string, manifest *devnet.Manifest, walletCount int, asset common.Address,
) error {
	var holds holdsRun
	err := readJSON(filepath.Join(outputDirectory, holdsFileName), &holds)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	wallets := make([]uint32, walletCount)
	for index := range wallets {
		wallets[index] = uint32(index)
	}
	addresses := allocation.NewDevnetKeyring(walletCount).DeriveAddresses(wallets)
	nodes := listWalletNodes(manifest)
	digests := make([]string, len(nodes))
	group, ctx := errgroup.WithContext(ctx)
	for index, node := range nodes {
		group.Go(func() (err error) {
			digests[index], err = digestAccounts(ctx, node, addresses, asset)
			if err == nil && holds.PayerCount > 0 {
				err = checkHoldsOn(ctx, node, &holds)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", node.Name, err)
			}
			log.Printf("%s: %s, and %d holds as expected", node.Name, digests[index], holds.PayerCount*holdsPerPayer)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if len(slices.Compact(digests)) > 1 {
		return errors.New("the digests of the nodes differ")
	}
	fmt.Println(digests[0])
	return nil
}

func checkHoldsOn(ctx context.Context, node devnet.Node, holds *holdsRun) error {
	connection, err := connectTo(node)
	if err != nil {
		return err
	}
	defer connection.Close()
	return holds.checkHolds(ctx, connection)
}

func digestAccounts(
	ctx context.Context, node devnet.Node, addresses []common.Address, asset common.Address,
) (string, error) {
	connection, err := rpc.DialContext(ctx, node.RPCURL)
	if err != nil {
		return "", err
	}
	defer connection.Close()
	digest := sha256.New()
	for chunk := range slices.Chunk(addresses, walletsPerBatch) {
		var batch []rpc.BatchElem
		addCall := func(method string, argument any) {
			batch = append(batch, rpc.BatchElem{Method: method, Args: []any{argument, "latest"}, Result: new(string)})
		}
		for _, address := range chunk {
			addCall("eth_getBalance", address)
			addCall("eth_getTransactionCount", address)
			if asset != (common.Address{}) {
				input := slices.Concat(contract.Asset.Methods["balanceOf"].ID, common.LeftPadBytes(address[:], 32))
				addCall("eth_call", map[string]any{"to": asset, "data": hexutil.Bytes(input)})
			}
		}
		if err := callWithRetries(ctx, connection, batch); err != nil {
			return "", err
		}
		for _, call := range batch {
			fmt.Fprintln(digest, *call.Result.(*string))
		}
	}
	return hexutil.Encode(digest.Sum(nil)), nil
}

func callWithRetries(ctx context.Context, connection *rpc.Client, batch []rpc.BatchElem) (err error) {
	for range maxAttemptCount {
		err = connection.BatchCallContext(ctx, batch)
		for index := range batch {
			if err == nil {
				err = batch[index].Error
			}
			batch[index].Error = nil
		}
		if err == nil {
			break
		}
		time.Sleep(retryDelay)
	}
	return err
}
