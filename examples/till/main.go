// Command till is a merchant's till: it releases the goods on a verified preconfirmation or finality proof,
// and books the payment on a finality proof. It resumes where it stopped, on any gateway.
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
	releasedPath = flag.String("released", "", "directory that records the released and booked sales (default: the -cursor file with the suffix .released)")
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

	shop := &till{
		chain: chain, verifier: verifier, merchant: merchant, output: os.Stdout,
		salesDirectory: cmp.Or(*releasedPath, *cursorPath+".released"), changesPath: *cursorPath + ".changes",
	}
	if err := errors.Join(os.MkdirAll(shop.salesDirectory, 0o700), syncDirectory(shop.salesDirectory+"/.."), shop.loadConfigChanges()); err != nil {
		return err
	}
	fmt.Println("waiting for payments to", merchant)
	for event, err := range chain.FollowPayments(ctx, []common.Address{merchant}, client.FollowOptions{Cursor: string(cursor)}) {
		if err != nil {
			return err
		}
		// The stored cursor stays before a sale that awaits its proof, so that the next run gets its event again.
		// A real till stores the cursor in the same database transaction as the sale.
		isComplete, err := shop.handleEvent(ctx, event)
		if isComplete {
			err = renameio.WriteFile(*cursorPath, []byte(event.Cursor), 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
