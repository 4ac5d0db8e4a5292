// Command till is a merchant's till: it releases the goods on a verified preconfirmation or finality proof,
// and books the payment on a finality proof. It resumes where it stopped, on any gateway.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log"
	"math/big"
	"os"
	"os/signal"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/client"
)

var (
	gatewayURLs  = flag.String("url", "http://127.0.0.1:8545", "comma-separated gateway URLs")
	tokenPath    = flag.String("token-file", "", "file with a token for a private chain (default: $ZANZIBAR_TOKEN)")
	genesisPath  = flag.String("genesis", "devnet/genesis.json", "genesis file")
	address      = flag.String("address", "", "the merchant's address (required)")
	priceText    = flag.String("price", "1", "least payment that releases the goods, in the smallest unit")
	cursorPath   = flag.String("cursor", "till.cursor", "file that keeps the position in the stream")
	releasedPath = flag.String("released", "", "directory that records the released and booked sales (default: the -cursor file with the suffix .released)")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := runTill(ctx, os.Stdout); ctx.Err() == nil {
		log.Fatal(err)
	}
}

func runTill(ctx context.Context, output io.Writer) error {
	merchant, err := client.ParseAddress(*address)
	if err != nil {
		return fmt.Errorf("-address: %w", err)
	}
	price, isInteger := new(big.Int).SetString(*priceText, 10)
	if !isInteger || price.Sign() <= 0 {
		return fmt.Errorf("-price is %q, expected a positive decimal integer", *priceText)
	}
	verifier, err := client.LoadVerifier(*genesisPath)
	if err != nil {
		return err
	}
	tokens, err := client.FindTokenSource(*tokenPath)
	if err != nil {
		return err
	}
	chain, err := client.New(strings.Split(*gatewayURLs, ","), client.Options{Token: tokens})
	if err != nil {
		return err
	}
	cursor, err := os.ReadFile(*cursorPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}

	shop := &till{
		chain: chain, verifier: verifier, merchant: merchant, price: price, output: output,
		salesDirectory: cmp.Or(*releasedPath, *cursorPath+".released"), changesPath: *cursorPath + ".changes",
	}
	if err := errors.Join(os.MkdirAll(shop.salesDirectory, 0o700), syncDirectory(shop.salesDirectory+"/.."), shop.loadConfigChanges()); err != nil {
		return err
	}
	lock, err := lockDirectory(shop.salesDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	// Without a cursor the stream starts when it reaches a gateway, and would miss a payment that is made before.
	announce := sync.OnceFunc(func() { fmt.Fprintln(output, "waiting for payments to", merchant) })
	if len(cursor) > 0 {
		announce()
	}
	for event, err := range chain.FollowPayments(ctx, []common.Address{merchant}, client.FollowOptions{Cursor: string(cursor)}) {
		if err != nil {
			return err
		}
		// The stored cursor stays before a sale that awaits its proof, so that the next run gets its event again.
		// A real till stores the cursor in the same database transaction as the sale.
		isComplete, err := shop.handleEvent(ctx, event)
		if err != nil {
			return err
		} else if !isComplete {
			continue
		}
		if err := writeFileDurably(*cursorPath, []byte(event.Cursor)); err != nil {
			return err
		}
		announce()
	}
	return nil
}
