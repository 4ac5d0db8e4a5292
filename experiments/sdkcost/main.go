// Command sdkcost times the Go SDK against one gateway of a devnet: the wall and CPU time of a payment and of its
// verified proof. measure.mjs does the same for the TypeScript SDK. journal/wallet-calls.md has the results.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/big"
	"net/http"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

func main() {
	url := flag.String("url", "", "the gateway")
	token := flag.String("token", "", "an operator token")
	genesisPath := flag.String("genesis", "", "the genesis file")
	walletCount := flag.Int("wallets", 1, "the wallets that pay concurrently")
	paymentCount := flag.Int("payments", 200, "the payments of each wallet, one after the other")
	isOneShot := flag.Bool("one-shot", false, "open a connection for each request")
	flag.Parse()

	ctx, options := context.Background(), client.Options{Token: client.StaticToken(*token)}
	if *isOneShot {
		options.HTTPClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	}
	connection := requireSuccess(client.New([]string{*url}, options))
	verifier := requireSuccess(client.NewVerifier(requireSuccess(os.ReadFile(*genesisPath))))
	wallets, hashes := make([]*client.Wallet, *walletCount), make([]common.Hash, *walletCount**paymentCount)
	for index := range wallets {
		key := allocation.DeriveDevnetKey(uint64(index))
		wallets[index] = requireSuccess(connection.NewWallet(ctx, key, client.WalletOptions{}))
	}
	measure := func(name string, run func(wallet *client.Wallet, hash *common.Hash)) {
		startTime, startCPUTime := time.Now(), getCPUTime()
		var group sync.WaitGroup
		for walletIndex, wallet := range wallets {
			group.Go(func() {
				for index := range *paymentCount {
					run(wallet, &hashes[walletIndex**paymentCount+index])
				}
			})
		}
		group.Wait()
		fmt.Printf("%s: %s, and %s of CPU\n", name,
			time.Since(startTime)/time.Duration(*paymentCount), (getCPUTime()-startCPUTime)/time.Duration(len(hashes)))
	}
	measure("payment", func(wallet *client.Wallet, hash *common.Hash) {
		*hash = requireSuccess(wallet.Pay(ctx, client.Transfer{To: common.Address{1}, Value: big.NewInt(1)})).Hash
	})
	measure("proof", func(_ *client.Wallet, hash *common.Hash) {
		if _, _, err := connection.ProvePayment(ctx, verifier, *hash); err != nil {
			log.Fatal(err)
		}
	})
}

func requireSuccess[Result any](result Result, err error) Result {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
