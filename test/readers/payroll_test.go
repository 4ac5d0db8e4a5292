package readers

import (
	"context"
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// testKilledPayroll kills two concurrent runs at growing delays, until one finishes. The file grows and
// is reordered meanwhile, and another program takes nonces of the same key. A run first waits for a block and
// changes nothing, so each delay starts when a run begins to write the journal, which precedes its sends.
func testKilledPayroll(t *testing.T, cluster *devnettest.Devnet) {
	const payerIndex, firstRowCount, growthCount, addedRowCount, maxRoundCount = 50, 1000, 10, 100, 200
	directory, urls := t.TempDir(), cluster.ListRPCURLs("gateway")
	runProgram(t, "../..", "go", "build", "-o", directory, "./examples/payroll")
	connection, random, filePath := newClient(t, urls...), rand.New(rand.NewPCG(1, 1)), filepath.Join(directory, "salaries.csv")
	getEmployee := func(index int) common.Address { return common.BigToAddress(big.NewInt(int64(0xe000000 + index))) }
	journalPath := filepath.Join(directory, "journal")
	getWriteTime := func() (writeTime time.Time) {
		for _, path := range []string{journalPath, journalPath + ".tmp"} {
			if info, err := os.Stat(path); err == nil && info.ModTime().After(writeTime) {
				writeTime = info.ModTime()
			}
		}
		return writeTime
	}
	runPayroll := func(killDelay time.Duration) (isFinished bool) {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		lastWriteTime := getWriteTime()
		go func() {
			for ctx.Err() == nil && !getWriteTime().After(lastWriteTime) {
				time.Sleep(time.Millisecond)
			}
			time.AfterFunc(killDelay, cancel)
		}()
		command := exec.CommandContext(ctx, filepath.Join(directory, "payroll"), "-url", strings.Join(urls, ","), "-file", filePath, "-journal", journalPath)
		command.Env = append(os.Environ(), "PAYROLL_KEY="+hexutil.Encode(crypto.FromECDSA(allocation.DeriveDevnetKey(payerIndex))))
		output, err := command.CombinedOutput()
		if err != nil && ctx.Err() == nil {
			assert.Contains(t, string(output), client.ErrJournalLocked.Error())
		}
		return err == nil
	}

	rowCount, killCount := firstRowCount, 0
	for round, killDelay := 0, 5*time.Millisecond; ; round, killDelay = round+1, killDelay*5/4 {
		require.Less(t, round, maxRoundCount)
		if isGrowing := round%2 == 1 && rowCount < firstRowCount+growthCount*addedRowCount; isGrowing {
			rowCount += addedRowCount
			_, err := newWallet(t, connection, payerIndex).Pay(newContext(t), client.Transfer{To: common.Address{0xcc}, Value: big.NewInt(1)})
			if err != nil {
				require.ErrorContains(t, err, "nonce too low", "only a payment of a killed run may take the nonce")
			}
		}
		text := []byte("address,amount\n")
		for _, index := range random.Perm(rowCount) {
			text = fmt.Appendf(text, "%s,%d\n", getEmployee(index), index+1)
		}
		require.NoError(t, os.WriteFile(filePath, text, 0o600))
		var runs sync.WaitGroup
		var isFinished [2]bool
		for index := range isFinished {
			runs.Go(func() { isFinished[index] = runPayroll(killDelay) })
		}
		if runs.Wait(); !isFinished[0] && !isFinished[1] {
			killCount++
		} else if rowCount == firstRowCount+growthCount*addedRowCount {
			break
		}
	}
	t.Logf("killed %d times with %d rows", killCount, rowCount)
	require.Positive(t, killCount, "no run was killed before it finished")
	require.True(t, runPayroll(testTimeout))
	var checks sync.WaitGroup
	for first := range 20 {
		checks.Go(func() {
			for index := first; index < rowCount; index += 20 {
				balance, err := connection.GetBalance(newContext(t), getEmployee(index))
				if !assert.NoError(t, err) || !assert.EqualValues(t, index+1, balance.Int64()) {
					return
				}
			}
		})
	}
	checks.Wait()
}
