// Command payroll pays every row of a CSV file (address,amount) from one key, with thousands of
// payments in flight. PAYROLL_KEY holds the private key in hex; without it, devnet wallet 0 pays.
package main

import (
	"context"
	"encoding/csv"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/big"
	"os"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/zamora-pay/zanzibar/client"
)

var (
	gatewayURLs = flag.String("url", "http://127.0.0.1:8545", "comma-separated gateway URLs")
	inputPath   = flag.String("file", "examples/payroll/salaries.csv", "CSV file with the header address,amount")
)

func main() {
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	defer cancel()
	if err := runPayroll(ctx); err != nil {
		log.Fatal(err)
	}
}

func readSalaries() ([]client.Transfer, error) {
	contents, err := os.ReadFile(*inputPath)
	if err != nil {
		return nil, err
	}
	rows, err := csv.NewReader(strings.NewReader(string(contents))).ReadAll()
	if err != nil || len(rows) < 2 || strings.Join(rows[0], ",") != "address,amount" {
		return nil, errors.Join(errors.New("expected the header address,amount and at least one row"), err)
	}
	var salaries []client.Transfer
	for index, row := range rows[1:] {
		amount, isInteger := new(big.Int).SetString(row[1], 10)
		if !isInteger || amount.Sign() < 0 || amount.BitLen() > 256 || !common.IsHexAddress(row[0]) {
			return nil, fmt.Errorf("line %d: expected an address and an amount", index+2)
		}
		salaries = append(salaries, client.Transfer{To: common.HexToAddress(row[0]), Value: amount})
	}
	return salaries, nil
}

func runPayroll(ctx context.Context) error {
	salaries, err := readSalaries()
	if err != nil {
		return err
	}
	keyBytes := crypto.Keccak256([]byte("zanzibar devnet wallet 0"))
	if keyHex := os.Getenv("PAYROLL_KEY"); keyHex != "" {
		keyBytes = common.FromHex(keyHex)
	}
	key, err := crypto.ToECDSA(keyBytes)
	if err != nil {
		return fmt.Errorf("PAYROLL_KEY: %w", err)
	}
	chain, err := client.New(strings.Split(*gatewayURLs, ","), client.Options{})
	if err != nil {
		return err
	}
	wallet, err := chain.NewWallet(ctx, key, client.WalletOptions{})
	if err != nil {
		return err
	}
	defer wallet.Close()

	startTime := time.Now()
	var payments []*client.PendingPayment
	for index, salary := range salaries {
		payment, err := wallet.Submit(ctx, salary)
		if err != nil {
			fmt.Printf("line %d and all later lines were not sent: %v\n", index+2, err)
			break
		}
		payments = append(payments, payment)
	}
	paidCount := 0
	for index, payment := range payments {
		if _, err := payment.Wait(ctx); err != nil {
			// After client.ErrOutcomeUnknown, look up the hash in the error before paying the line again.
			fmt.Printf("line %d: %v\n", index+2, err)
		} else {
			paidCount++
		}
	}
	fmt.Printf("paid %d of %d salaries in %s\n", paidCount, len(salaries), time.Since(startTime).Round(time.Millisecond))
	if paidCount < len(salaries) {
		return errors.New("the payroll is incomplete")
	}
	return nil
}
