// Package typescript runs the TypeScript package against a devnet, in Node and in a browser.
package typescript

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/browsertest"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

const (
	packageDirectory = "../../typescript"
	expectedSummary  = `^\d+ vectors; proved final and preconfirmed$`
	runTimeout       = time.Minute
)

func runInPackage(t *testing.T, program string, arguments ...string) string {
	ctx, cancel := context.WithTimeout(t.Context(), runTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, devnettest.FindTool(t, program), arguments...)
	command.Dir = packageDirectory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s\nscripts/test installs the packages", output)
	return strings.TrimSpace(string(output))
}

// startControlServer serves what test/merchant.ts needs, and the files of bundleDirectory. The merchant follows
// the gateway with gatewayIndex until it has that gateway killed, and pays from the wallet with the same index.
func startControlServer(t *testing.T, cluster *devnettest.Devnet, gatewayIndex int, bundleDirectory string) string {
	key := allocation.DeriveDevnetKeyBytes(uint64(gatewayIndex))
	settings := map[string]any{"genesis": cluster.ReadGenesis(), "gatewayURLs": cluster.ListRPCURLs("gateway")[gatewayIndex:], "privateKey": hexutil.Encode(key[:])}
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServer(http.Dir(bundleDirectory)))
	mux.HandleFunc("GET /vectors", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFile(writer, request, filepath.FromSlash("../../docs/formats/proof-vectors.json"))
	})
	mux.HandleFunc("GET /settings", func(writer http.ResponseWriter, _ *http.Request) {
		assert.NoError(t, json.NewEncoder(writer).Encode(settings))
	})
	mux.HandleFunc("POST /kill", func(_ http.ResponseWriter, request *http.Request) {
		_, err := devnet.ApplyFault(request.Context(), cluster.Directory, "kill", fmt.Sprint("gateway-", gatewayIndex))
		assert.NoError(t, err)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func TestMerchantProvesPaymentsAcrossAFailover(t *testing.T) {
	bundleDirectory := t.TempDir()
	runInPackage(t, "npm", "run", "build")
	runInPackage(t, "npm", "run", "bundle-merchant", "--", "--outdir="+bundleDirectory)
	cluster := devnettest.Start(t, devnettest.Options{WalletCount: 10, BrokerCount: 3, GatewayCount: 3})
	cluster.WaitUntilPreconfirming()

	t.Run("payment types", func(t *testing.T) {
		const script = `import { usePaymentTypes } from "./build/test/paymenttypes.js";
			console.log(await usePaymentTypes(...process.argv.slice(1)));`
		genesis, err := json.Marshal(cluster.ReadGenesis())
		require.NoError(t, err)
		url := cluster.ListRPCURLs("gateway")[2]
		output := runInPackage(t, "node", "--input-type=module", "--eval", script, url, string(genesis))
		assert.Equal(t, "used every payment type", output)
	})
	t.Run("Node", func(t *testing.T) {
		const script = `import { runMerchant } from "./build/test/merchant.js"; console.log(await runMerchant(process.argv[1]));`
		assert.Regexp(t, expectedSummary, runInPackage(t, "node", "--input-type=module", "--eval", script, startControlServer(t, cluster, 0, bundleDirectory)))
	})
	t.Run("browser", func(t *testing.T) {
		tab := browsertest.OpenTab(t)
		require.NoError(t, chromedp.Do(tab, chromedp.Navigate(startControlServer(t, cluster, 1, bundleDirectory))))
		_, err := chromedp.Run(tab, chromedp.Evaluate[bool](`import("/merchant.js").then((module) => module.runMerchant(""))
			.catch(String).then((summary) => (window.summary = summary)), true`))
		require.NoError(t, err)
		var summary string
		require.Eventually(t, func() bool {
			summary, err = chromedp.Run(tab, chromedp.Evaluate[string](`window.summary ?? ""`))
			return summary != "" || err != nil
		}, runTimeout, 50*time.Millisecond)
		require.NoError(t, err)
		assert.Regexp(t, expectedSummary, summary)
	})
}
