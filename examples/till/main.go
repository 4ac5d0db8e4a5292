// Command till is a merchant's till: it releases the goods on a verified preconfirmation or finality proof,
// and books the payment when it is final. It resumes where it stopped, on any gateway.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/google/renameio/v2"

	"github.com/zamora-pay/zanzibar/client"
)

var (
	gatewayURLs  = flag.String("url", "http://127.0.0.1:8545", "comma-separated gateway URLs")
	genesisPath  = flag.String("genesis", "devnet/genesis.json", "genesis file")
	address      = flag.String("address", "", "the merchant's address (required)")
	cursorPath   = flag.String("cursor", "till.cursor", "file that keeps the position in the stream")
	releasedPath = flag.String("released", "", "directory with one file per released sale (default: the -cursor file with the suffix .released)")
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
	merchant, err := client.ParseAddress(*address)
	if err != nil {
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

	// One payment has several events, also across a restart, and a gateway can repeat a valid proof. A real
	// till keeps the released sales in its database.
	releasedDirectory := cmp.Or(*releasedPath, *cursorPath+".released")
	if err := os.MkdirAll(releasedDirectory, 0o700); err != nil {
		return err
	}
	fmt.Println("waiting for payments to", merchant)
	for event, err := range chain.FollowPayments(ctx, []common.Address{merchant}, client.FollowOptions{Cursor: string(cursor)}) {
		if err != nil {
			return err
		}
		if event.Void != nil {
			fmt.Printf("void: recheck the sales from block %d, index %d on\n", event.Void.BlockNumber, event.Void.TransactionIndex)
		} else if event.Payment != nil && event.Payment.To == merchant {
			if err := handlePayment(ctx, chain, verifier, event.Payment, releasedDirectory); err != nil {
				return err
			}
		}
		// A real till stores the cursor in the same database transaction as the sale.
		if err := renameio.WriteFile(*cursorPath, []byte(event.Cursor), 0o600); err != nil {
			return err
		}
	}
	return nil
}

func handlePayment(ctx context.Context, chain *client.Client, verifier *client.Verifier, reported *client.Payment, releasedDirectory string) error {
	if reported.Status == client.StatusVoid {
		fmt.Printf("void: %s will be sequenced again or rejected; do not ask for a second payment\n", reported.Hash)
		return nil
	}
	// A payment can become final without a preconfirmation, so either event may be the one that releases the goods.
	salePath := filepath.Join(releasedDirectory, reported.Hash.Hex())
	if _, err := os.Stat(salePath); errors.Is(err, fs.ErrNotExist) {
		proven, _, err := chain.ProvePayment(ctx, verifier, reported.Hash)
		if err == nil && proven.To != reported.To {
			err = fmt.Errorf("it pays %s", proven.To)
		}
		if err != nil {
			fmt.Printf("unproven: %s; keep the goods (%v)\n", reported.Hash, err)
			// After an interrupt the cursor must not advance, so that the next run tries again.
			return ctx.Err()
		}
		if err := renameio.WriteFile(salePath, nil, 0o600); err != nil {
			return err
		}
		fmt.Printf("%s: %s of %s is verified; release the goods\n", proven.Status, proven.Hash, proven.Value)
	}
	if reported.Status == client.StatusFinal {
		fmt.Printf("final: %s of %s is booked in block %d\n", reported.Hash, reported.Value, reported.BlockNumber)
	}
	return nil
}
