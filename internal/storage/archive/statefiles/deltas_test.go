package statefiles

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/testing/faultydisk"
)

// deltaNode is the files of a producer with the ledger that it has restored from them. Every delta is due.
type deltaNode struct {
	*Files
	t        *testing.T
	chain    *archivetest.Chain
	executed *execution.Chain
	source   *execution.Reader
	device   *faultydisk.Device
	image    string
	log      bytes.Buffer
}

// startDeltaNode requires that the restored state equals the full snapshot of its block.
func startDeltaNode(t *testing.T, final *archivetest.Chain, directory string, seed uint64) *deltaNode {
	node := &deltaNode{t: t, chain: final, image: t.TempDir()}
	var err error
	node.device, err = faultydisk.New(directory, node.image, seed)
	require.NoError(t, err)
	t.Cleanup(node.device.Close)
	node.Files, err = Open(Options{
		Directory: directory, Genesis: final.Network.Genesis, GenesisAccountsFile: final.AccountsFile, MinDeltaCost: 1,
		Logger: slog.New(slog.NewTextHandler(&node.log, nil)), Disk: diskio.Disk{Device: node.device},
	})
	require.NoError(t, err)
	accounts, seal, err := node.Restore(t.Context())
	require.NoError(t, err)
	require.True(t, bytes.Equal(final.EncodeSnapshot(t, seal.Block), archivetest.EncodeLedger(t, accounts, seal)))
	node.Height.Store(seal.Block)
	node.executed = execution.NewChain(accounts, seal)
	node.source = node.executed.Share()
	return node
}

// restart cuts the power, lets damage change the directory of the snapshots, and requires the same height.
func (n *deltaNode) restart(seed uint64, damage func(directory string)) *deltaNode {
	require.NoError(n.t, n.device.CutPower())
	damage(filepath.Join(n.image, datadir.SnapshotsName))
	restarted := startDeltaNode(n.t, n.chain, n.image, seed)
	require.Equal(n.t, n.Height.Load(), restarted.Height.Load(), restarted.log.String())
	return restarted
}

func leaveIntact(string) {}

func (n *deltaNode) advance(height uint64) *deltaNode {
	writer := n.Blocks.NewWriter()
	defer writer.Close()
	for _, block := range n.chain.Blocks[n.Height.Load()+1 : height+1] {
		for _, entry := range block.Entries {
			_, err := n.executed.Ledger().ApplyEntry(entry)
			require.NoError(n.t, err)
			n.executed.Extend(entry)
		}
		n.executed.Finalize(block.SealEntry())
		n.executed.Release(block.SealEntry().Sequence)
		require.NoError(n.t, writer.Append(n.t.Context(), block))
		n.CountReplayCost(block)
	}
	require.NoError(n.t, writer.Finish(n.t.Context()))
	n.Height.Store(height)
	return n
}

// saveDeltas saves one at each of heights.
func (n *deltaNode) saveDeltas(heights ...uint64) *deltaNode {
	for _, height := range heights {
		require.NoError(n.t, n.advance(height).saveDeltaIfDue(n.t.Context(), n.source))
	}
	return n
}

func (n *deltaNode) requireDeltas(expected ...string) {
	n.t.Helper()
	var actual []string
	for _, delta := range n.listDeltas() {
		actual = append(actual, fmt.Sprintf("%d-%d", delta.base, delta.height))
	}
	require.Equal(n.t, expected, actual, n.log.String())
}

func TestStartAppliesDeltasAndContinuesThem(t *testing.T) {
	t.Parallel()
	chainfixture.RunFromVersion2(t, checkStartAppliesDeltasAndContinuesThem)
}

func checkStartAppliesDeltasAndContinuesThem(t *testing.T, version chain.ProtocolVersion) {
	t.Parallel()
	chains := []*archivetest.Chain{archivetest.NewChain(t, 30), archivetest.NewChainWithSplits(t, 30, version)}
	for _, final := range chains {
		node := startDeltaNode(t, final, t.TempDir(), 1).saveDeltas(3, 6).advance(8)
		require.NoError(t, node.SaveSnapshot(t.Context(), node.source))
		node.saveDeltas(10, 14).advance(17).requireDeltas("6-10", "10-14")

		restarted := node.restart(1, leaveIntact)
		require.Contains(t, restarted.log.String(), `"applied deltas" count=2 block=14`)
		require.Equal(t, node.deltaCost.Load(), restarted.deltaCost.Load())
		require.GreaterOrEqual(t, restarted.replayCost.Load(), node.replayCost.Load())
		// The next delta includes the blocks that the start has replayed.
		restarted = restarted.saveDeltas(20).restart(1, leaveIntact)
		require.Contains(t, restarted.log.String(), `"applied deltas" count=3 block=20`)
		require.NotContains(t, restarted.log.String(), "level=ERROR")
	}
}

func TestDamagedDeltaCostsOnlyAReplay(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	foreign := startDeltaNode(t, archivetest.NewForkedChain(t, 30, 7), t.TempDir(), 1).saveDeltas(5, 10)
	for name, damage := range map[string]func(path string, contents []byte) error{
		"missing":   func(path string, _ []byte) error { return os.Remove(path) },
		"empty":     func(path string, _ []byte) error { return os.Truncate(path, 0) },
		"truncated": func(path string, contents []byte) error { return os.Truncate(path, int64(len(contents)-1)) },
		"of another chain": func(path string, _ []byte) error {
			contents, _ := os.ReadFile(foreign.getDeltaPath(foreign.listDeltas()[1]))
			return os.WriteFile(path, contents, diskio.FileMode)
		},
	} {
		t.Run(name, func(t *testing.T) {
			node := startDeltaNode(t, final, t.TempDir(), 1).advance(2)
			require.NoError(t, node.SaveSnapshot(t.Context(), node.source))
			restarted := node.saveDeltas(5, 10, 15).advance(17).restart(1, func(directory string) {
				path := filepath.Join(directory, node.listDeltas()[1].formatName())
				contents, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, damage(path, contents))
			})
			require.EqualValues(t, 2, restarted.GetSnapshotHeight())
			restarted.saveDeltas(18).requireDeltas("0-5", "5-18")
		})
	}
}

func TestWrongStateChecksumCostsOnlyAReplay(t *testing.T) {
	t.Parallel()
	chainfixture.RunFromVersion2(t, checkWrongStateChecksumCostsOnlyAReplay)
}

func checkWrongStateChecksumCostsOnlyAReplay(t *testing.T, version chain.ProtocolVersion) {
	t.Parallel()
	node := startDeltaNode(t, archivetest.NewChainWithSplits(t, 30, version), t.TempDir(), 1).saveDeltas(5, 10)
	restarted := node.restart(1, func(directory string) {
		path := filepath.Join(directory, node.listDeltas()[1].formatName())
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		// The file ends with the frame of the state checksum and an empty one. Each frame's CRC continues the one before.
		tail, table := contents[len(contents)-28:], crc32.MakeTable(crc32.Castagnoli)
		tail[8]++
		checksum := crc32.Update(binary.LittleEndian.Uint32(tail), table, tail[4:16])
		binary.LittleEndian.PutUint32(tail[16:], checksum)
		binary.LittleEndian.PutUint32(tail[24:], crc32.Update(checksum, table, tail[20:24]))
		require.NoError(t, os.WriteFile(path, contents, diskio.FileMode))
	})
	require.Contains(t, restarted.log.String(), "the state has the checksum")
	restarted.requireDeltas()
}

func TestDeltaDoesNotHideASnapshotOfAnotherChain(t *testing.T) {
	t.Parallel()
	node := startDeltaNode(t, archivetest.NewChain(t, 30), t.TempDir(), 1).saveDeltas(5, 15)
	restarted := node.restart(1, func(directory string) {
		path := filepath.Join(directory, fmt.Sprintf(datadir.SnapshotNameFormat, 8))
		require.NoError(t, os.WriteFile(path, archivetest.NewForkedChain(t, 30, 7).EncodeSnapshot(t, 8), diskio.FileMode))
	})
	require.Zero(t, restarted.GetSnapshotHeight())
}

func TestDeltaIsNotUsedBeyondAMissingBlock(t *testing.T) {
	t.Parallel()
	node := startDeltaNode(t, archivetest.NewChain(t, 30), t.TempDir(), 1).saveDeltas(5).advance(7).advance(8)
	node.saveDeltas(10)
	paths, err := filepath.Glob(filepath.Join(node.options.Directory, datadir.BlocksName, "*8-*8.*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(paths[0]))
	restarted := startDeltaNode(t, node.chain, node.options.Directory, 1)
	require.EqualValues(t, 7, restarted.Height.Load())
	restarted.requireDeltas("0-5")
}

func TestScrubReplacesACorruptDeltaWithASnapshot(t *testing.T) {
	t.Parallel()
	node := startDeltaNode(t, archivetest.NewChain(t, 30), t.TempDir(), 1).saveDeltas(5, 10)
	for expectedCount := range 2 {
		damagedCount, err := node.ScrubSnapshots(t.Context(), node.source, nil)
		require.NoError(t, err)
		require.Equal(t, expectedCount, damagedCount)
		require.EqualValues(t, 10*expectedCount, node.GetSnapshotHeight())
		archivetest.CorruptFile(t, node.snapshots.directory, "*")
	}
	node.requireDeltas()
}

func TestDeltasStayWithinTheirBudgetAndYieldAFullDisk(t *testing.T) {
	t.Parallel()
	node := startDeltaNode(t, archivetest.NewChain(t, 30), t.TempDir(), 1).saveDeltas(5)
	require.NoError(t, node.SaveSnapshotIfDue(t.Context(), node.source))
	require.Zero(t, node.GetSnapshotHeight())
	require.NoError(t, os.Truncate(node.getDeltaPath(node.listDeltas()[0]), minDeltaBudgetBytes))
	node.saveDeltas(6, 7).requireDeltas("0-5", "5-6")
	require.NoError(t, node.SaveSnapshotIfDue(t.Context(), node.source))
	node.saveDeltas(8).advance(9).requireDeltas("6-8")

	node.device.Inject(faultydisk.FullDisk, 0)
	require.True(t, diskio.IsDiskFull(node.SaveSnapshot(t.Context(), node.source)))
	node.requireDeltas()
}

func TestDeltaWaitsForItsBlocks(t *testing.T) {
	t.Parallel()
	node := startDeltaNode(t, archivetest.NewChain(t, 30), t.TempDir(), 1).advance(5)
	node.Height.Store(4)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, node.saveDeltaIfDue(ctx, node.source), context.DeadlineExceeded)
	node.requireDeltas()
}

var diskFaults = []faultydisk.Fault{faultydisk.FullDisk, faultydisk.FailedSync, faultydisk.PowerLoss}

func TestDeltaSurvivesEachFaultAtEveryOperation(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	for _, fault := range diskFaults {
		for operationCount, hasFailed := 0, true; hasFailed; operationCount++ {
			for seed := range uint64(4) {
				node := startDeltaNode(t, final, t.TempDir(), seed).saveDeltas(5).advance(10)
				node.device.Inject(fault, operationCount)
				hasFailed = node.saveDeltaIfDue(t.Context(), node.source) != nil
				require.True(t, hasFailed || operationCount > 0)
				node.device.Inject(faultydisk.NoFault, 0)
				if !node.device.IsPowerOff() {
					node.saveDeltas(15)
				}
				require.NotContains(t, node.restart(seed, leaveIntact).log.String(), "level=ERROR")
			}
		}
	}
}

func TestSeededFaultsAndCorruptionLeaveTheStateExact(t *testing.T) {
	t.Parallel()
	chainfixture.RunFromVersion2(t, checkSeededFaultsAndCorruptionLeaveTheStateExact)
}

func checkSeededFaultsAndCorruptionLeaveTheStateExact(t *testing.T, version chain.ProtocolVersion) {
	t.Parallel()
	chains := []*archivetest.Chain{archivetest.NewChain(t, 30), archivetest.NewChainWithSplits(t, 30, version)}
	appliedCount := 0
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		node := startDeltaNode(t, chains[seed%2], t.TempDir(), seed)
		for node.Height.Load() < 29 {
			node.advance(node.Height.Load() + 1 + random.Uint64N(2))
			if random.IntN(4) == 0 {
				node.device.Inject(diskFaults[random.IntN(len(diskFaults))], random.IntN(3))
			}
			if random.IntN(6) == 0 {
				_ = node.SaveSnapshot(t.Context(), node.source)
			} else {
				_ = node.saveDeltaIfDue(t.Context(), node.source)
			}
			node.device.Inject(faultydisk.NoFault, 0)
			if node.device.IsPowerOff() || random.IntN(4) == 0 {
				node = node.restart(random.Uint64(), func(directory string) { corruptRandomFile(t, random, directory) })
				appliedCount += strings.Count(node.log.String(), "applied deltas")
			}
		}
	}
	require.Greater(t, appliedCount, 24)
}

// corruptRandomFile flips a bit in half of the calls.
func corruptRandomFile(t *testing.T, random *rand.Rand, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	paths = slices.DeleteFunc(paths, func(path string) bool { return filepath.Ext(path) == diskio.TemporarySuffix })
	if len(paths) == 0 || random.IntN(2) == 0 {
		return
	}
	path := paths[random.IntN(len(paths))]
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	// The header fills most of a small file, so half of the errors go near the end.
	offset := len(contents) - 1 - random.IntN([]int{len(contents), 100}[random.IntN(2)])
	contents[offset] ^= 1 << random.IntN(8)
	require.NoError(t, os.WriteFile(path, contents, diskio.FileMode))
}
