package archive

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
	"github.com/zamora-pay/zanzibar/internal/testing/faultydisk"
)

// TestSimulatedReadErrors runs a store without a peer, so that it has the only copy of everything. Reads fail during
// its tasks and its starts, and the power may fail meanwhile. No byte changes, so it must lose nothing.
func TestSimulatedReadErrors(t *testing.T) {
	t.Parallel()
	const faultCount = 25
	final := archivetest.NewChain(t, simulatedHeight)
	for seed := *firstDiskSeed; seed < *firstDiskSeed+*diskSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &diskSimulation{
				t: t, random: rand.New(rand.NewPCG(seed, 1)), chain: final,
				confirmedProofs: map[uint64]history.BlockProofs{},
				options: Options{
					Genesis: final.Network.Genesis, GenesisAccountsFile: final.AccountsFile,
					Signer: final.Network.Producers[0], Logger: slog.New(slog.DiscardHandler),
					RetentionBlocks: seed % 2 * simulatedRetention, sealDelay: 1,
				},
			}
			t.Cleanup(func() {
				if t.Failed() {
					t.Log(s.trace)
				}
			})
			s.open(t.TempDir())
			defer s.close()
			for range faultCount {
				for range 4 {
					s.runStep()
				}
				s.runReadFault()
				require.NoError(t, s.store.recheckFiles(t.Context()))
				s.checkConfirmed(s.store)
			}
			s.heal()
			s.checkAnswers(s.store, true)
			s.checkBackup()
		})
	}
}

// drawReadFault returns a fault of all files, of one kind of file, of some pages, or of some reads.
func (s *diskSimulation) drawReadFault() faultydisk.ReadFault {
	kinds := []string{".active", ".blocks", ".segment", ".index", ".snapshot", history.TailName, history.ManifestName}
	kind, salt, variant := kinds[s.random.IntN(len(kinds))], s.random.Uint64(), s.random.IntN(4)
	s.trace = append(s.trace, fmt.Sprintf("read fault %d of %s", variant, kind))
	random := rand.New(rand.NewPCG(salt, 0))
	return func(path string, offset int64, byteCount int) bool {
		switch variant {
		case 0:
			return true
		case 1:
			return strings.Contains(filepath.Base(path), kind)
		case 2:
			return random.IntN(4) == 0
		}
		firstBlock, _, _ := strings.Cut(filepath.Base(path), "-")
		badOffset := int64(crc32.ChecksumIEEE(fmt.Append(nil, firstBlock, salt))%4) * diskio.PageBytes
		return offset < badOffset+diskio.PageBytes && badOffset < offset+int64(byteCount)
	}
}

// runReadFault runs some steps and starts while reads fail.
func (s *diskSimulation) runReadFault() {
	ctx, fault := s.t.Context(), s.drawReadFault()
	s.device.FailReads(fault)
	for range 1 + s.random.IntN(6) {
		if s.random.IntN(4) == 0 && !s.restartWithReadFault(fault) {
			s.device.FailReads(nil)
			s.requireRestored()
			return
		}
		steps := append(s.listSteps(), simulationStep{"recheck", false, s.store.recheckFiles})
		step := steps[s.random.IntN(len(steps))]
		s.trace = append(s.trace, step.name)
		if err := step.apply(ctx); step.isFatal {
			require.NoError(s.t, err, "a failed read has stopped the node")
		}
		s.confirmedHeight = max(s.confirmedHeight, s.store.DurableHeight())
		s.checkAnswers(s.store, false)
	}
	s.device.FailReads(nil)
}

// restartWithReadFault reports whether the store has restored its state, which then is the newest.
func (s *diskSimulation) restartWithReadFault(fault faultydisk.ReadFault) bool {
	s.trace = append(s.trace, "start")
	require.NoError(s.t, s.device.CutPower())
	s.close()
	directory := s.image
	s.image = s.t.TempDir()
	device, err := faultydisk.New(directory, s.image, s.random.Uint64())
	require.NoError(s.t, err)
	s.t.Cleanup(device.Close)
	device.FailReads(fault)
	s.device, s.options.Directory, s.options.disk = device, directory, diskio.Disk{Device: device}
	s.store, err = Open(s.options)
	require.NoError(s.t, err)
	s.writer = s.store.blocks.NewWriter()
	accounts, seal, err := s.store.Restore(s.t.Context())
	if err != nil {
		require.ErrorIs(s.t, err, diskio.ErrReadFailed)
		return false
	}
	accounts.Close()
	require.GreaterOrEqual(s.t, seal.Block, s.confirmedHeight, "the restored height")
	return true
}

func (s *diskSimulation) requireRestored() {
	accounts, seal, err := s.store.Restore(s.t.Context())
	require.NoError(s.t, err)
	require.GreaterOrEqual(s.t, seal.Block, s.confirmedHeight, "the restored height")
	require.Equal(s.t, s.chain.EncodeSnapshot(s.t, seal.Block), archivetest.EncodeLedger(s.t, accounts, seal))
}

// newFaultyOptions returns options with a device for directory.
func newFaultyOptions(t *testing.T, directory string) (Options, *faultydisk.Device) {
	device, err := faultydisk.New(directory, t.TempDir(), 1)
	require.NoError(t, err)
	t.Cleanup(device.Close)
	return Options{Directory: directory, disk: diskio.Disk{Device: device}}, device
}

func TestRunningStoreServesItsBlocksAgainAfterReadErrors(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	options, device := newFaultyOptions(t, t.TempDir())
	producer := startProducer(t, final, options).advance(30)
	device.FailReads(func(string, int64, int) bool { return true })
	_, err := producer.ReadEncodedBlock(5)
	require.ErrorIs(t, err, history.ErrMissing)
	device.FailReads(nil)
	producer.waitUntilComplete()
	final.CheckReader(t, producer, 0, 30)
}

func TestLastingBadSectorIsRepairedFromAPeer(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	peer := startProducer(t, final, Options{}).advance(30)
	for _, pattern := range []string{"*.active", "*.blocks"} {
		original := startProducer(t, final, Options{}).advance(30)
		original.stop()
		path := original.findFile(datadir.BlocksName, "*.blocks")
		if pattern == "*.active" {
			active := filepath.Join(filepath.Dir(path), "000000000001-1.active")
			require.NoError(t, os.Rename(path, active))
			path = active
		}
		options, device := newFaultyOptions(t, original.options.Directory)
		options.Remote = newClient(final, peer.endpoint)
		device.FailReads(func(name string, offset int64, byteCount int) bool {
			return name == path && offset < 2*diskio.PageBytes && diskio.PageBytes < offset+int64(byteCount)
		})
		producer := startProducer(t, final, options)
		require.EqualValues(t, 30, producer.finalHeight.Load())
		_, err := producer.blocks.Scrub(t.Context(), nil, history.AcceptEveryFile)
		require.NoError(t, err)
		producer.waitUntilComplete()
		final.CheckReader(t, producer, 0, 30)
	}
}

func TestIntactSnapshotThatWasSetAsideIsUsedAgain(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	producer := startProducer(t, final, Options{}).advance(30).takeSnapshot()
	producer.stop()
	path := producer.state.GetSnapshotPath(30)
	require.NoError(t, os.Rename(path, path+".unusable"))
	require.NoError(t, os.RemoveAll(producer.getPath(datadir.BlocksName)))
	require.EqualValues(t, 30, producer.restart(nil).finalHeight.Load())
}

func TestUnreadableProofsAreNeitherDeniedNorLost(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	original := startProducer(t, final, Options{sealDelay: 1}).advance(30).restart(nil)
	original.waitUntilSealed()
	original.stop()
	require.NoError(t, os.Remove(original.getPath(history.TailName)))
	path, blocks := original.findFile(datadir.BlocksName, "*.segment"), history.Range{First: 1, Last: 30}
	options, device := newFaultyOptions(t, original.options.Directory)
	store := openStore(t, final, options)
	defer store.Close()
	expected, err := store.segments.ReadProofs(blocks)
	require.NoError(t, err)
	withoutProofs, err := store.segments.PlanCopy(blocks, func(proofs []history.BlockProofs) {
		for index := range proofs {
			proofs[index] = history.NewBlockProofs(proofs[index].Certificates.Block)
		}
	})
	require.NoError(t, err)
	var replacement bytes.Buffer
	require.NoError(t, withoutProofs.Write(&replacement))

	device.FailReads(func(name string, _ int64, _ int) bool { return name == path })
	_, err = store.segments.ReadProofs(blocks)
	require.ErrorIs(t, err, diskio.ErrReadFailed)
	require.NoError(t, store.importSegment(t.Context(), blocks, func(file io.Writer) error {
		_, err := replacement.WriteTo(file)
		return err
	}))
	device.FailReads(nil)
	require.NoError(t, store.recheckFiles(t.Context()))
	held, err := store.segments.ReadProofs(blocks)
	require.NoError(t, err)
	require.Equal(t, chain.MustEncodeRLP(expected), chain.MustEncodeRLP(held))
	require.Equal(t, path, original.findFile(datadir.BlocksName, "*"), "the suspect is deleted")
}
