// Command payroll pays every row of a CSV file (address,amount and optionally memo) exactly once. If it is
// killed or fails, run it again: its journal says who has been paid. PAYROLL_KEY holds the private key in hex;
// without it, devnet wallet 0 pays.
package main

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/client/payoutcsv"
)

const maxPrintedPayouts = 20

var (
	gatewayURLs = flag.String("url", "http://127.0.0.1:8545", "comma-separated gateway URLs")
	inputPath   = flag.String(
		"file", "examples/payroll/salaries.csv", "CSV file with the columns address, amount and optionally memo",
	)
	tokenPath   = flag.String("token-file", "", "file with a token for a private chain (default: $ZANZIBAR_TOKEN)")
	journalPath = flag.String(
		"journal", "", "journal of this payroll; a new one pays everyone again (default: FILE.CHAIN.journal)",
	)
	chainID = flag.Uint64(
		"chain-id", 0, "chainId of the genesis file, which PAYROLL_KEY signs for (default: the devnet's)",
	)
	timeout = flag.Duration("timeout", 10*time.Minute, "time limit of the run")
)

func main() {
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	err := runPayroll(ctx)
	cancel()
	if errors.Is(err, client.ErrJournalMismatch) {
		log.Fatalf("%v\nUndo the edit to finish that payroll. For a new payroll, which pays every row, give another -journal.", err)
	} else if err != nil {
		log.Fatal(err)
	}
}

func readSalaries() ([]client.Payout, error) {
	file, err := os.Open(*inputPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return payoutcsv.Read(file)
}

// parseKey returns the key of devnet wallet 0 if keyHex is empty.
func parseKey(keyHex string) (*ecdsa.PrivateKey, error) {
	if keyHex == "" {
		return crypto.ToECDSA(crypto.Keccak256([]byte("zanzibar devnet wallet 0")))
	}
	return crypto.HexToECDSA(strings.TrimPrefix(strings.ToLower(strings.Trim(keyHex, " \t\r\n\ufeff")), "0x"))
}

func runPayroll(ctx context.Context) error {
	salaries, err := readSalaries()
	if err != nil {
		return fmt.Errorf("%s: %w", *inputPath, err)
	}
	key, err := parseKey(os.Getenv("PAYROLL_KEY"))
	if err != nil {
		return fmt.Errorf("PAYROLL_KEY: %w", err)
	}
	tokens, err := client.FindTokenSource(*tokenPath)
	if err != nil {
		return err
	}
	chain, err := client.New(strings.Split(*gatewayURLs, ","), client.Options{Token: tokens})
	if err != nil {
		return err
	}
	defer chain.Close()
	if *journalPath == "" {
		// A rehearsal on a devnet gets another journal than the real run.
		genesisHash, err := chain.GetGenesisHash(ctx)
		if err != nil {
			return err
		}
		*journalPath = fmt.Sprintf("%s.%x.journal", *inputPath, genesisHash[:4])
	}

	if *chainID == 0 && os.Getenv("PAYROLL_KEY") == "" {
		// Only a key that is public anyway may sign for whatever chain the gateway names.
		if err := chain.Call(ctx, (*hexutil.Uint64)(chainID), "eth_chainId"); err != nil {
			return err
		}
	}

	startTime := time.Now()
	results, err := chain.RunPayouts(ctx, key, *journalPath, salaries, client.PayoutOptions{ChainID: *chainID})
	if results != nil {
		printResults(results, time.Since(startTime))
	}
	return err
}

func printResults(results []client.PayoutResult, duration time.Duration) {
	unpaidCount, earlierCount := 0, 0
	for _, result := range results {
		switch {
		case result.WasPaidEarlier:
			earlierCount++
		case result.Err != nil:
			unpaidCount++
			fmt.Printf("%s: %v\n", result.ID, result.Err)
		case !result.IsPaid:
			if unpaidCount++; unpaidCount <= maxPrintedPayouts {
				fmt.Printf("%s: not final yet; do not pay it in another way\n", result.ID)
			}
		}
	}
	fmt.Printf("paid %d of %d salaries in %s; the journal is %s\n", len(results)-unpaidCount, len(results), duration.Round(time.Millisecond), *journalPath)
	if earlierCount > 0 {
		fmt.Printf("earlier runs had paid %d of them; to pay everyone again, give another -journal\n", earlierCount)
	}
}
