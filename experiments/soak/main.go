// Command soak summarizes and checks the runs of the scripts beside it. journal/soak.md has the results.
//
//	soak summarize OUTPUT_DIRECTORY                         the figures of each minute
//	soak history OUTPUT_DIRECTORY                           look up payments of the first minute
//	soak holds OUTPUT_DIRECTORY SECONDS                     authorize and end holds, and save the expected state
//	soak state OUTPUT_DIRECTORY WALLET_COUNT [ASSET]        compare the nodes' state, and print its digest
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
)

const commandTimeout = 10 * time.Minute

func main() {
	if err := runCommand(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func runCommand(arguments []string) error {
	if len(arguments) < 2 {
		return fmt.Errorf("got %d arguments, expected a command and an output directory", len(arguments))
	}
	command, outputDirectory, arguments := arguments[0], arguments[1], arguments[2:]
	if command == "summarize" {
		return printSummary(outputDirectory)
	}
	manifest, err := devnet.ReadManifest(filepath.Join(outputDirectory, "devnet"))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	if command == "history" {
		return checkHistory(ctx, outputDirectory, manifest)
	}
	if len(arguments) == 0 || command != "holds" && command != "state" {
		return fmt.Errorf("the command is %q, expected summarize, history, or holds or state with a number", command)
	}
	count, err := strconv.Atoi(arguments[0])
	if err != nil {
		return err
	}
	if command == "holds" {
		return sendHolds(ctx, outputDirectory, manifest, time.Duration(count)*time.Second)
	}
	var asset common.Address
	if len(arguments) > 1 {
		asset = common.HexToAddress(arguments[1])
	}
	return compareState(ctx, outputDirectory, manifest, count, asset)
}

// listWalletNodes returns the producers and the gateways.
func listWalletNodes(manifest *devnet.Manifest) []devnet.Node {
	return append(manifest.ListNodes("producer"), manifest.ListNodes("gateway")...)
}

func connectTo(nodes ...devnet.Node) (*client.Client, error) {
	var urls []string
	for _, node := range nodes {
		urls = append(urls, node.RPCURL)
	}
	return client.New(urls, client.Options{})
}

func readJSON(path string, target any) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(contents, target)
}
