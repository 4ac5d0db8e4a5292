// Command till is a merchant's till: it releases the goods on a verified preconfirmation, and books
// the payment when it is final. It resumes where it stopped, on any gateway.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/signal"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/google/renameio/v2"

	"github.com/zamora-pay/zanzibar/client"
)

var (
	gatewayURLs = flag.String("url", "http://127.0.0.1:8545", "comma-separated gateway URLs")
	genesisPath = flag.String("genesis", "devnet/genesis.json", "genesis file")
	address     = flag.String("address", "", "the merchant's address (required)")
	cursorPath  = flag.String("cursor", "till.cursor", "file that keeps the position in the stream")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := runTill(ctx); ctx.Err() == nil {
		log.Fatal(err)
	}
}

func runTill(ctx context.Context) error {
	var merchant common.Address
	if err := merchant.UnmarshalText([]byte(*address)); err != nil {
		return fmt.Errorf("-address: %w", err)
	}
	genesisJSON, err := os.ReadFile(*genesisPath)
	if err != nil {
		return err
	}
	verifier, err := client.NewVerifier(genesisJSON)
	if err != nil {
		return err
	}
	chain, err := client.New(strings.Split(*gatewayURLs, ","), client.Options{})
	if err != nil {
		return err
	}
	cursor, err := os.ReadFile(*cursorPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}

	// A payment is preconfirmed again after a void, and a gateway can repeat a valid proof. A real till
	// keeps this set in its database.
	isReleased := map[common.Hash]bool{}
	fmt.Println("waiting for payments to", merchant)
	for event, err := range chain.FollowPayments(ctx, []common.Address{merchant}, client.FollowOptions{Cursor: string(cursor)}) {
		if err != nil {
			return err
		}
		if event.Void != nil {
			fmt.Printf("void: recheck the sales from block %d, index %d on\n", event.Void.BlockNumber, event.Void.TransactionIndex)
		} else if event.Payment != nil && event.Payment.To == merchant {
			handlePayment(ctx, chain, verifier, event.Payment, isReleased)
		}
		// A real till stores the cursor in the same database transaction as the sale.
		if err := renameio.WriteFile(*cursorPath, []byte(event.Cursor), 0o600); err != nil {
			return err
		}
	}
	return nil
}

func handlePayment(ctx context.Context, chain *client.Client, verifier *client.Verifier, reported *client.Payment, isReleased map[common.Hash]bool) {
	switch reported.Status {
	case client.StatusPreconfirmed:
		if isReleased[reported.Hash] {
			return
		}
		proven, _, err := chain.VerifyPayment(ctx, verifier, reported.Hash)
		if err != nil || proven.To != reported.To {
			fmt.Printf("unproven: %s must become final first (%v)\n", reported.Hash, err)
			return
		}
		isReleased[reported.Hash] = true
		fmt.Printf("preconfirmed: %s of %s is verified; release the goods\n", proven.Hash, proven.Value)
	case client.StatusVoid:
		fmt.Printf("void: %s will be sequenced again or rejected; do not ask for a second payment\n", reported.Hash)
	case client.StatusFinal:
		fmt.Printf("final: %s of %s is booked in block %d\n", reported.Hash, reported.Value, reported.BlockNumber)
	}
}
