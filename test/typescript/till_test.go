package typescript

import (
	"bufio"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

func TestDocumentedTillReleasesEachSaleOnceAcrossARestart(t *testing.T) {
	runInPackage(t, "npm", "run", "build")
	cluster := devnettest.Start(t, devnettest.Options{WalletCount: 10, BrokerCount: 1, GatewayCount: 2})
	cluster.WaitUntilPreconfirming()
	directory, urls := t.TempDir(), cluster.ListRPCURLs("gateway")
	script := strings.NewReplacer("http://127.0.0.1:8545", urls[0], "http://127.0.0.1:8546", urls[1], "devnet/genesis.json", cluster.ReadManifest().GenesisFile, `"till.`, `"`+directory+"/till.").
		Replace(readExample(t, "A till"))

	newTill := func(ctx context.Context) *exec.Cmd {
		till := exec.CommandContext(ctx, devnettest.FindTool(t, "node"), "--input-type=module", "--eval", script)
		till.Dir, till.Stderr = packageDirectory, t.Output()
		return till
	}
	pay := func(amount string) {
		output, err := cluster.Run("send", "--dir", cluster.Directory, "--to", "0x1000000000000000000000000000000000000002", "--value", amount)
		require.NoError(t, err, output)
	}
	// runTill pays amount once the till has a cursor, and returns that cursor and the first sale that the till reports.
	cursorPath := filepath.Join(directory, "till.cursor")
	runTill := func(amount string) (cursor []byte, sale string) {
		ctx, cancel := context.WithTimeout(t.Context(), runTimeout)
		till := newTill(ctx)
		stdout, err := till.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, till.Start())
		defer till.Wait() //nolint:errcheck // The till is killed.
		defer cancel()
		require.Eventually(t, func() bool {
			cursor, err = os.ReadFile(cursorPath)
			return err == nil
		}, runTimeout, 50*time.Millisecond)
		// A payment below the price is no sale.
		pay("0")
		pay(amount)
		lines := bufio.NewScanner(stdout)
		for lines.Scan() && !strings.Contains(lines.Text(), " from ") {
		}
		// The till records a sale as done after its line.
		require.Eventually(t, func() bool {
			records, err := os.ReadFile(filepath.Join(directory, "till.released"))
			return err == nil && regexp.MustCompile(`\n0x\w{64}$`).Match(records)
		}, runTimeout, 10*time.Millisecond)
		return cursor, lines.Text()
	}
	firstCursor, sale := runTill("71")
	require.Contains(t, sale, ": 71 from ")
	// The restart repeats the events of the first sale.
	require.NoError(t, os.WriteFile(cursorPath, firstCursor, 0o600))
	_, sale = runTill("72")
	require.Contains(t, sale, ": 72 from ")

	// A till whose output fails ends at the next sale, which the following run reports.
	ctx, cancel := context.WithTimeout(t.Context(), runTimeout)
	defer cancel()
	till := newTill(ctx)
	readOnly, err := os.Open(os.DevNull)
	require.NoError(t, err)
	defer readOnly.Close()
	till.Stdout = readOnly
	pay("73")
	require.Error(t, till.Run())
	require.NoError(t, ctx.Err())
	_, sale = runTill("74")
	require.Contains(t, sale, "check whether it was released: 73 from ")
}
