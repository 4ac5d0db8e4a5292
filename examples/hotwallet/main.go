// Command hotwallet pays one withdrawal at most once, however many copies of it run or are killed. It signs with the
// key in $HOT_WALLET_KEY, or else with that of devnet wallet 10.
package main

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/big"
	"os"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/zamora-pay/zanzibar/client"
)

// runTimeout outlasts the default validity of an envelope, so that a refused one gets its verdict.
const runTimeout = 2 * time.Minute

var (
	gatewayURLs  = flag.String("url", "http://127.0.0.1:8545", "comma-separated gateway URLs")
	genesisPath  = flag.String("genesis", "devnet/genesis.json", "genesis file")
	tokenPath    = flag.String("token-file", "", "file with a token for a private chain (default: $ZANZIBAR_TOKEN)")
	storePath    = flag.String("store", "withdrawals", "directory of the signed withdrawals; a new one pays them again")
	withdrawalID = flag.String("id", "", "ID of the withdrawal, which is also its memo (required)")
	receiverText = flag.String("to", "", "the receiver's address (required)")
	amountText   = flag.String("amount", "", "amount in the smallest unit (required)")
)

type hotWallet struct {
	chain   *client.Client
	chainID uint64
	key     client.Signer
	store   envelopeStore
}

func main() {
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), runTimeout)
	err := runWithdrawal(ctx)
	cancel()
	if err != nil {
		log.Fatal(err)
	}
}

func runWithdrawal(ctx context.Context) error {
	if *withdrawalID == "" {
		return errors.New("-id is required")
	}
	receiver, err := client.ParseAddress(*receiverText)
	if err != nil {
		return fmt.Errorf("-to: %w", err)
	}
	amount, isInteger := new(big.Int).SetString(*amountText, 10)
	if !isInteger || amount.Sign() <= 0 {
		return fmt.Errorf("-amount is %q, expected a positive decimal integer", *amountText)
	}
	wallet, err := openHotWallet()
	if err != nil {
		return err
	}
	defer wallet.chain.Close()
	call := client.NewTransferCall(client.NativeAsset, receiver, amount, []byte(*withdrawalID))
	result, err := wallet.payWithdrawal(ctx, *withdrawalID, call)
	switch {
	case err != nil:
		return err
	case result.IsPaid:
		fmt.Printf("%s: %s\n", result.Receipt.Confirmation, result.Receipt.Hash)
		return nil
	case result.IsSafeToSignAgain:
		return fmt.Errorf("declined; a new attempt needs a new -id: %w", result.Err)
	}
	return fmt.Errorf("the withdrawal may execute; run again with the same -id: %w", result.Err)
}

func readKey() (*ecdsa.PrivateKey, error) {
	if keyHex := os.Getenv("HOT_WALLET_KEY"); keyHex != "" {
		return crypto.HexToECDSA(strings.TrimPrefix(keyHex, "0x"))
	}
	return crypto.ToECDSA(crypto.Keccak256([]byte("zanzibar devnet wallet 10")))
}

func openHotWallet() (*hotWallet, error) {
	key, err := readKey()
	if err != nil {
		return nil, fmt.Errorf("HOT_WALLET_KEY: %w", err)
	}
	verifier, err := client.LoadVerifier(*genesisPath)
	if err != nil {
		return nil, err
	}
	tokens, err := client.FindTokenSource(*tokenPath)
	if err != nil {
		return nil, err
	}
	chain, err := client.New(strings.Split(*gatewayURLs, ","), client.Options{Token: tokens})
	if err != nil {
		return nil, err
	}
	return &hotWallet{chain: chain, chainID: verifier.GetChainID(), key: key, store: envelopeStore{*storePath}}, nil
}

// payWithdrawal returns once the envelope that is stored for id is final or can never execute, or ctx ends.
func (w *hotWallet) payWithdrawal(ctx context.Context, id string, call client.Call) (client.Result, error) {
	candidate, err := w.chain.SignEnvelope(ctx, w.key, client.Envelope{Calls: []client.Call{call}, ChainID: w.chainID})
	if err != nil {
		return client.Result{}, err
	}
	// The first envelope for an ID wins. No other leaves this process.
	signed, err := w.store.loadOrStore(id, candidate)
	if err != nil {
		return client.Result{}, err
	}
	if !isSameCall(signed.GetEnvelope().Calls[0], call) {
		return client.Result{}, fmt.Errorf("withdrawal %q is stored with another receiver or amount", id)
	}
	result := w.chain.SendEnvelope(ctx, signed)
	if !result.IsSafeToSignAgain {
		result = w.chain.ResolveEnvelope(ctx, signed)
	}
	return result, nil
}

func isSameCall(stored, requested client.Call) bool {
	return stored.To == requested.To && stored.Value.Cmp(requested.Value) == 0 &&
		bytes.Equal(stored.Input, requested.Input)
}
