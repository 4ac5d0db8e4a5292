package archive

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/backup"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
	"github.com/zamora-pay/zanzibar/internal/testing/faultydisk"
)

var (
	firstDiskSeed = flag.Uint64("first-seed", 1, "first `seed` of TestSimulatedDiskFaults")
	diskSeedCount = flag.Uint64("seed-count", 48, "`number` of seeds of TestSimulatedDiskFaults")
)

const (
	simulatedHeight    = 40
	simulatedStepCount = 120
	simulatedRetention = 8
	// maxFaultDelay is about the number of writes and syncs of the longest step.
	maxFaultDelay = 10
	// fullDiskTimeout ends a step that waits for space.
	fullDiskTimeout = 20 * time.Millisecond
)

// diskSimulation runs the tasks of a real Store one at a time, in a seeded order, on a faultydisk.Device.
//
// In a run without corruption the store has no peer, and must keep all that it has confirmed. In one with corruption
// it has a peer, and must be whole again at the end. In both, every answer after every step is right or an error.
type diskSimulation struct {
	t       *testing.T
	random  *rand.Rand
	chain   *archivetest.Chain
	options Options
	device  *faultydisk.Device
	image   string
	store   *Store
	writer  *history.BlockWriter
	// confirmedHeight and confirmedProofs are what the store has reported as durable.
	confirmedHeight uint64
	confirmedProofs map[uint64]history.BlockProofs
	trace           []string
}

func TestSimulatedDiskFaults(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, simulatedHeight)
	for seed := *firstDiskSeed; seed < *firstDiskSeed+*diskSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &diskSimulation{
				t:               t,
				random:          rand.New(rand.NewPCG(seed, 0)),
				chain:           final,
				confirmedProofs: map[uint64]history.BlockProofs{},
				options: Options{
					Genesis:             final.Network.Genesis,
					GenesisAccountsFile: final.AccountsFile,
					Signer:              final.Network.Producers[0],
					Logger:              slog.New(slog.DiscardHandler),
					RetentionBlocks:     seed % 2 * simulatedRetention,
					sealDelay:           1,
				},
			}
			t.Cleanup(func() {
				if t.Failed() {
					t.Log(s.trace)
				}
			})
			var peer *testProducer
			if seed%4 >= 2 {
				peer = startSigner(t, final, 1, Options{}).advance(simulatedHeight)
			}
			s.run(peer)
		})
	}
}

func (s *diskSimulation) WriteSnapshot(writer io.Writer) (*chain.Entry, error) {
	return s.chain.WriteSnapshot(s.t, writer, s.store.state.Height.Load())
}

func (s *diskSimulation) open(directory string) {
	s.image = s.t.TempDir()
	device, err := faultydisk.New(directory, s.image, s.random.Uint64())
	require.NoError(s.t, err)
	s.t.Cleanup(device.Close)
	s.device = device
	s.options.Directory, s.options.disk = directory, diskio.Disk{Device: device}
	if s.random.IntN(4) == 0 {
		device.Inject(faultydisk.PowerLoss, s.random.IntN(2*maxFaultDelay))
	}
	s.store, err = Open(s.options)
	device.Inject(faultydisk.NoFault, 0)
	if device.IsPowerOff() {
		s.trace = append(s.trace, "power loss during the start")
		if err == nil {
			require.NoError(s.t, s.store.Close())
		}
		s.open(s.image)
		return
	}
	require.NoError(s.t, err)
	s.writer = s.store.blocks.NewWriter()
	if s.options.Remote != nil {
		s.store.beginProofCopy(false)
		return
	}
	accounts, seal, err := s.store.Restore(s.t.Context())
	require.NoError(s.t, err)
	require.GreaterOrEqual(s.t, seal.Block, s.confirmedHeight, "the restored height")
	require.Equal(s.t, s.chain.EncodeSnapshot(s.t, seal.Block), archivetest.EncodeLedger(s.t, accounts, seal))
}

func (s *diskSimulation) close() {
	s.writer.Close()
	require.NoError(s.t, s.store.Close())
}

// restart cuts the power, unless it is off already, and opens what the disk has kept.
func (s *diskSimulation) restart() {
	require.NoError(s.t, s.device.CutPower())
	s.close()
	s.open(s.image)
}

type simulationStep struct {
	name string
	// isFatal is set if an error stops the node.
	isFatal bool
	apply   func(context.Context) error
}

func (s *diskSimulation) listSteps() []simulationStep {
	store := s.store
	return []simulationStep{
		{"write", true, s.writeBlocks}, {"write", true, s.writeBlocks}, {"finish", true, s.writer.Finish},
		{"proofs", false, s.writeProofs}, {"proofs", false, s.writeProofs},
		{"seal", false, store.sealFiles}, {"prune", false, store.prune}, {"flush", false, store.index.FlushAll},
		{"merge", false, func(ctx context.Context) error { return store.mergeIndexFiles(ctx, history.MergeLane{}) }},
		{"snapshot", false, func(ctx context.Context) error { return store.state.SaveSnapshot(ctx, s) }},
		{"compact the tail", false, func(context.Context) error { return store.tail.Compact() }},
		{"reindex", false, store.reindex}, {"backfill", false, store.backfill}, {"scrub", false, s.scrub},
		{"pruned index", false, store.copyPrunedIndex},
	}
}

func (s *diskSimulation) writeBlocks(ctx context.Context) error {
	height := s.store.state.Height.Load()
	blocks := s.chain.Blocks[height+1 : min(simulatedHeight, height+1+s.random.Uint64N(3))+1]
	for _, block := range blocks {
		s.store.Append(block)
	}
	return s.store.writeBlocks(ctx, s.writer, blocks)
}

func (s *diskSimulation) getExpectedProofs(number uint64) history.BlockProofs {
	return history.BlockProofs{
		Certificates: chain.BlockCertificates{Block: number, Attached: s.chain.Certificates[number]},
		Finality:     s.chain.Network.SignFinality(summarizeBlock(s.chain, number), 0, 1),
	}
}

// writeProofs stores one proof each of a few blocks, which may be sealed already, or not be written yet.
func (s *diskSimulation) writeProofs(context.Context) error {
	var added []history.BlockProofs
	for range 4 {
		proofs := s.getExpectedProofs(1 + s.random.Uint64N(min(simulatedHeight, s.store.state.Height.Load()+2)))
		if s.random.IntN(2) == 0 {
			proofs.Finality = chain.FinalityCertificate{}
		} else {
			proofs.Certificates.Attached = nil
		}
		added = append(added, proofs)
	}
	if err := s.store.segments.WriteProofs(added); err != nil {
		return err
	}
	for _, proofs := range added {
		number := proofs.Certificates.Block
		s.confirmedProofs[number] = s.confirmedProofs[number].Merge(proofs)
	}
	return nil
}

func (s *diskSimulation) scrub(ctx context.Context) error {
	return s.store.scrubber.RunPass(ctx, func(context.Context, int, time.Duration) error { return nil },
		s.store.listScrubChecks(s)...)
}

// corruptFile damages one file of the stopped store.
func (s *diskSimulation) corruptFile(directory string) {
	var paths []string
	require.NoError(s.t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && filepath.Ext(path) != diskio.TemporarySuffix {
			paths = append(paths, path)
		}
		return err
	}))
	if len(paths) == 0 {
		return
	}
	path := paths[s.random.IntN(len(paths))]
	contents, err := os.ReadFile(path)
	require.NoError(s.t, err)
	offset, kind := s.random.IntN(len(contents)+1), s.random.IntN(4)
	s.trace = append(s.trace, fmt.Sprintf("damage %d at %d of %s", kind, offset, filepath.Base(path)))
	switch {
	case kind == 0:
		require.NoError(s.t, os.Remove(path))
		return
	case kind == 1:
		contents = contents[:offset]
	case kind == 2:
		clear(contents[offset:min(len(contents), offset+diskio.PageBytes)])
	case offset < len(contents):
		contents[offset] ^= 1 << s.random.IntN(8)
	}
	require.NoError(s.t, os.WriteFile(path, contents, diskio.FileMode))
}

func (s *diskSimulation) run(peer *testProducer) {
	if peer != nil {
		s.options.Remote = newClient(s.chain, peer.endpoint)
	}
	s.open(s.t.TempDir())
	defer s.close()
	for range simulatedStepCount {
		s.runStep()
		if s.random.IntN(12) == 0 {
			s.trace = append(s.trace, "power loss")
			require.NoError(s.t, s.device.CutPower())
			if peer != nil {
				s.corruptFile(s.image)
			}
			s.restart()
		}
		s.checkAnswers(s.store, false)
		if peer == nil {
			s.checkConfirmed(s.store)
		}
	}
	s.heal()
	s.checkAnswers(s.store, true)
	s.checkBackup()
}

func (s *diskSimulation) runStep() {
	steps, fault := s.listSteps(), faultydisk.NoFault
	step := steps[s.random.IntN(len(steps))]
	if s.random.IntN(3) == 0 {
		fault = []faultydisk.Fault{faultydisk.FullDisk, faultydisk.FailedSync, faultydisk.PowerLoss}[s.random.IntN(3)]
	}
	delay := s.random.IntN(1 + s.random.IntN(maxFaultDelay))
	s.trace = append(s.trace, fmt.Sprintf("%s (fault %d after %d)", step.name, fault, delay))
	s.device.Inject(fault, delay)
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	if fault == faultydisk.FullDisk {
		// The writer waits for space, which returns.
		defer time.AfterFunc(fullDiskTimeout, func() { s.device.Inject(faultydisk.NoFault, 0) }).Stop()
	}
	err := step.apply(ctx)
	s.device.Inject(faultydisk.NoFault, 0)
	if fault == faultydisk.NoFault && s.options.Remote == nil {
		require.NoError(s.t, err, step.name)
	}
	if s.device.IsPowerOff() || err != nil && step.isFatal {
		s.restart()
	} else {
		s.confirmedHeight = s.store.DurableHeight()
	}
}

// heal runs every task without faults, as often as a repair can take.
func (s *diskSimulation) heal() {
	const roundCount = 4
	ctx := s.t.Context()
	s.trace = append(s.trace, "heal")
	for s.store.state.Height.Load() < simulatedHeight {
		require.NoError(s.t, s.writeBlocks(ctx))
	}
	require.NoError(s.t, s.writer.Finish(ctx))
	var failures error
	for range roundCount {
		failures = errors.Join(s.scrub(ctx), s.store.backfill(ctx), s.store.reindex(ctx), s.store.copyPrunedIndex(ctx),
			s.store.copyProofs(ctx), s.store.sealFiles(ctx))
		if s.options.Remote != nil {
			failures = errors.Join(failures, s.store.exchange.sweep(ctx), s.store.sealFiles(ctx))
		}
	}
	require.NoError(s.t, failures)
	require.Zero(s.t, s.store.CountMissingBlocks())
	if s.options.Remote != nil {
		for number := uint64(1); number <= simulatedHeight; number++ {
			s.confirmedProofs[number] = s.getExpectedProofs(number)
		}
	}
	s.confirmedHeight = simulatedHeight
	s.checkConfirmed(s.store)
}

// checkConfirmed requires every confirmed block and proof that is retained, and the index of the other blocks.
func (s *diskSimulation) checkConfirmed(store *Store) {
	floor := store.getRetentionFloor()
	require.True(s.t, store.getIndexableCoverage().Covers(1, s.confirmedHeight), store.getIndexableCoverage())
	for number := floor; number <= s.confirmedHeight; number++ {
		encoded, err := store.ReadEncodedBlock(number)
		require.NoError(s.t, err)
		require.True(s.t, bytes.Equal(chain.MustEncodeRLP(s.chain.Blocks[number]), encoded), "block %d", number)
	}
	held, err := store.segments.ReadProofs(history.Range{Last: simulatedHeight})
	require.NoError(s.t, err)
	for number, confirmed := range s.confirmedProofs {
		require.True(s.t, number < floor || held[number].Includes(confirmed), "the proofs of block %d", number)
	}
}

// checkAnswers requires that no answer is wrong, and if isWhole is set that none about a retained block is an error.
func (s *diskSimulation) checkAnswers(store *Store, isWhole bool) {
	height := store.state.Height.Load()
	for _, block := range s.chain.Blocks[1 : height+1] {
		number := block.Number()
		isAnswered := func(err error) bool {
			if err != nil && isWhole {
				require.ErrorIs(s.t, err, chainview.ErrPruned)
				require.Less(s.t, number, store.getRetentionFloor())
			}
			return err == nil
		}
		found, err := store.FindLocalBlock(block.SealEntry().Seal().BlockHash, height)
		if isAnswered(err) {
			require.Equal(s.t, &archiveapi.BlockNumber{Number: number}, found)
		}
		marks, err := store.ReadVoids(number, number)
		if isAnswered(err) {
			require.Equal(s.t, slices.Contains(testVoidMarkBlocks, number), len(marks) == 1, "block %d", number)
		}
		if block.SealEntry().Count == 0 {
			continue
		}
		slot := chain.Slot{Block: number, Index: s.random.Uint32N(block.SealEntry().Count)}
		payment := chain.FindPayment(block.Entries, slot)
		location, err := store.FindLocalPayment(payment.Hash, height)
		if isAnswered(err) {
			require.True(s.t, location != nil && location.Slot == slot, "the payment at %v", slot)
		}
		page, err := store.ReadPaymentPage(payment.To, slot, height, 1)
		if isAnswered(err) {
			require.True(s.t, len(page.Locations) == 1 && page.Locations[0].Slot == slot, "the page from %v", slot)
		}
	}
	if isWhole {
		location, err := store.FindLocalPayment(common.Hash{1}, height)
		require.NoError(s.t, err)
		require.Nil(s.t, location)
	}
}

// checkBackup requires that a restored backup has all that the store has.
func (s *diskSimulation) checkBackup() {
	ctx, path := s.t.Context(), s.t.TempDir()
	var stream bytes.Buffer
	require.NoError(s.t, s.store.WriteBackup(ctx, &stream, s, BackupOptions{}))
	summary, err := backup.Restore(ctx, &stream, path, wire.Producer(0), s.options.Genesis)
	require.NoError(s.t, err)
	require.Equal(s.t, backup.Summary{Height: simulatedHeight}, summary)
	options := Options{Directory: filepath.Join(path, "archive"), RetentionBlocks: s.options.RetentionBlocks}
	restored := openStore(s.t, s.chain, options)
	defer restored.Close()
	require.NoError(s.t, restored.reindex(ctx))
	s.checkConfirmed(restored)
	s.checkAnswers(restored, true)
}
