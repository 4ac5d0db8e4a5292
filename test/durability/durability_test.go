package durability

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

var firstSeed = flag.Uint64("seed", 1, "`seed` of the run without a retention; the other run takes the next one")

const (
	// shortRetentionBlocks is twice the longest fault, so that a wallet sees each receipt before it is pruned.
	shortRetentionBlocks = 200
	// fullDiskDuration is more blocks than a producer keeps in memory once they are archived.
	fullDiskDuration = 75 * blockInterval
	maxFaultDuration = 8 * blockInterval
	// noticeBlockCount lets a change take effect during the next steps. One with distantNoticeBlockCount never does.
	noticeBlockCount        = 100
	distantNoticeBlockCount = 100_000
	// lostBlockCount is the least number of blocks that the loss of all producers takes.
	lostBlockCount = 15
)

// scenario applies the steps of one run. The seed decides their order, their targets and the faults in between.
type scenario struct {
	*load
	random    *rand.Rand
	fileCount int
	// lostPayments were final after the backup from which the chain has restarted.
	lostPayments []receipt
	// checkedCount is the number of receipts that have been checked after a step.
	checkedCount int
	// recoverArguments are added to those of the recovery from a backup.
	recoverArguments []string
}

func TestFinalPaymentsSurviveMixedStorageFaults(t *testing.T) {
	if !devnettest.IsInNamespaces() {
		devnettest.RerunInNamespaces(t, syscall.CLONE_NEWNS, "-test.parallel=2", fmt.Sprint("-seed=", *firstSeed))
		return
	}
	for index, retentionBlocks := range []uint64{0, shortRetentionBlocks} {
		seed := *firstSeed + uint64(index)
		t.Run(fmt.Sprintf("retention=%d", retentionBlocks), func(t *testing.T) {
			t.Parallel()
			s := &scenario{load: newLoad(startCluster(t, retentionBlocks), seed), random: rand.New(rand.NewPCG(seed, 0))}
			s.run([]step{
				{
					"full disks",
					s.fillAllDisks,
				},
				{"replacements", s.replaceAllProducers},
				{"restore", s.restoreOneProducer},
				{"all producers lost", s.restartChain},
			})
		})
	}
}

type step struct {
	name  string
	apply func()
}

func (s *scenario) run(steps []step) {
	s.random.Shuffle(len(steps), func(left, right int) { steps[left], steps[right] = steps[right], steps[left] })
	s.start()
	for _, step := range steps {
		start := time.Now()
		s.recordChange(noticeBlockCount)
		s.applyTransientFault()
		step.apply()
		s.waitUntilHealthy()
		// A retention would prune these payments before the end.
		receipts := s.listReceipts()
		s.checkPayments(receipts[s.checkedCount:])
		s.checkedCount = len(receipts)
		s.t.Logf("%s: %d payments up to block %d, in %s", step.name, len(receipts), s.getFinalHeight(gateways[1]), time.Since(start).Round(time.Second))
	}
	s.stop()
	firstPrunedAt := uint64(s.listReceipts()[0].BlockNumber) + s.retentionBlocks
	s.waitForFinalBlocks(firstPrunedAt - min(firstPrunedAt, s.getFinalHeight(gateways[1])))
	// This empties the caches, so the answers come from the disks.
	s.Fault("kill", "producers,gateways")
	s.Fault("start", "producers,gateways")
	s.waitUntilHealthy()
	receipts := s.listReceipts()
	require.Greater(s.t, len(receipts), 10*walletCount)
	require.Equal(s.t, s.retentionBlocks > 0, s.checkPayments(receipts) > 0, "some payments must be pruned if there is a retention")
	s.checkAbsent(s.lostPayments)
	s.checkBalance(len(receipts))
	if s.retentionBlocks == 0 {
		s.runCommand("verify", "--dir", s.Directory)
	}
}

func (s *scenario) choose(names []string) string { return names[s.random.IntN(len(names))] }

func (s *scenario) shuffleProducers() []string {
	names := slices.Clone(producers)
	s.random.Shuffle(len(names), func(left, right int) { names[left], names[right] = names[right], names[left] })
	return names
}

func (s *scenario) newFilePath() string {
	s.fileCount++
	return filepath.Join(s.Directory, fmt.Sprint("file-", s.fileCount))
}

// applyTransientFault applies one fault that loses no disk, and ends it. It does not wait for the recovery.
func (s *scenario) applyTransientFault() {
	order, other := s.shuffleProducers(), s.choose(slices.Concat(gateways, brokers))
	faults := [][]string{
		{"kill", order[0]}, {"kill", order[0] + "," + order[1]}, {"kill", "producers"}, {"kill", order[0] + "," + other}, {"pause", order[0]},
		{"cut", order[0], "producers"}, {"cut", order[0], "producers,gateways"}, {"cut", "producers", "producers"}, {"cut", s.choose(gateways), "producers,brokers"},
	}
	fault, duration := faults[s.random.IntN(len(faults))], maxFaultDuration/4+time.Duration(s.random.Int64N(int64(maxFaultDuration*3/4)))
	// The fault hits some part of the work that the previous action has started.
	time.Sleep(time.Duration(s.random.Int64N(int64(2 * blockInterval))))
	s.t.Logf("%s: %v for %s", time.Now().UTC().Format(time.TimeOnly), fault, duration.Round(time.Millisecond))
	s.Fault(fault...)
	time.Sleep(duration)
	s.Fault(map[string][]string{"kill": {"start", fault[1]}, "pause": {"resume", fault[1]}, "cut": {"heal"}}[fault[0]]...)
}

// recordChange replaces a random key or the base fee.
func (s *scenario) recordChange(noticeBlockCount int) {
	runChange := func(arguments ...string) string {
		return s.runCommand(slices.Concat([]string{"change"}, arguments, []string{"--dir", s.Directory})...)
	}
	setting := []string{"--base-fee", fmt.Sprint(s.ReadGenesis().BaseFee * (1 + s.random.Uint64N(4)))}
	if s.random.IntN(3) > 0 {
		name := s.choose(slices.Concat(producers, brokers))
		setting = []string{"--node", name, "--public-key", strings.TrimSpace(runChange("new-key", name))}
	}
	path := s.newFilePath()
	runChange(append([]string{"propose", path, "--notice", fmt.Sprint(noticeBlockCount)}, setting...)...)
	for _, name := range s.shuffleProducers()[:2] {
		runChange("approve", path, name)
	}
	runChange("submit", path)
}

// fillAllDisks fills two disks and then the third, while blocks go on. It then kills each producer in turn, and starts it with space.
func (s *scenario) fillAllDisks() {
	s.waitUntilHealthy()
	order := s.shuffleProducers()
	s.fillDisk(order[0])
	s.fillDisk(order[1])
	time.Sleep(maxFaultDuration)
	s.fillDisk(order[2])
	time.Sleep(fullDiskDuration)
	for _, name := range order {
		s.Fault("kill", name)
		s.freeDisk(name)
		s.Fault("start", name)
		time.Sleep(maxFaultDuration / 2)
	}
}

// replaceAllProducers gives each producer an empty disk, as soon as the previous one has its history.
func (s *scenario) replaceAllProducers() {
	for _, name := range s.shuffleProducers() {
		s.waitUntilHealthy()
		s.Fault("wipe", name)
		s.Fault("start", name)
		s.applyTransientFault()
	}
}

// writeBackup pauses the command for pausedBlockCount blocks once its stream has begun, as a slow destination would.
func (s *scenario) writeBackup(pausedBlockCount uint64) (path string) {
	s.waitUntilHealthy()
	path = filepath.Join(s.t.TempDir(), "chain.backup")
	var output strings.Builder
	command := exec.CommandContext(s.t.Context(), s.Executable, "backup", "--config", s.GetNode(s.choose(producers)).ConfigFile, path)
	command.Stdout, command.Stderr = &output, &output
	require.NoError(s.t, command.Start())
	result := make(chan error, 1)
	go func() { result <- command.Wait() }()
	hasBegun := func() bool {
		files, _ := os.ReadDir(filepath.Dir(path))
		return slices.ContainsFunc(files, func(file os.DirEntry) bool {
			info, err := file.Info()
			return err == nil && info.Size() > 0
		})
	}
	for len(result) == 0 && !hasBegun() {
		time.Sleep(time.Millisecond)
	}
	// A signal fails only if the command has ended already.
	_ = command.Process.Signal(syscall.SIGSTOP)
	s.waitForFinalBlocks(pausedBlockCount)
	_ = command.Process.Signal(syscall.SIGCONT)
	require.NoError(s.t, <-result, "%s", &output)
	require.NotContains(s.t, output.String(), "Warning")
	return path
}

// restoreBackup replaces the disk of a producer, and returns the height that the command prints.
func (s *scenario) restoreBackup(name, path string) uint64 {
	s.Fault("wipe", name)
	output := s.runCommand("restore", "--config", s.GetNode(name).ConfigFile, path)
	match := regexp.MustCompile(`at block (\d+)`).FindStringSubmatch(output)
	require.NotNil(s.t, match, output)
	height, err := strconv.ParseUint(match[1], 10, 64)
	require.NoError(s.t, err)
	return height
}

func (s *scenario) restoreOneProducer() {
	path := s.writeBackup(0)
	s.applyTransientFault()
	s.waitUntilHealthy()
	name := s.choose(producers)
	s.restoreBackup(name, path)
	s.Fault("start", name)
	s.applyTransientFault()
}

// restartChain recovers from a backup, and then restores a later backup of the lost chain on one producer.
func (s *scenario) restartChain() {
	usedPath := s.writeBackup(lostBlockCount)
	s.recordChange(distantNoticeBlockCount)
	laterPath, publishedChanges := s.writeBackup(0), s.listChanges()
	s.stop()
	publishedPath := s.newFilePath()
	require.NoError(s.t, os.WriteFile(publishedPath, []byte(publishedChanges), 0o600))
	s.Fault("kill", "gateways")
	s.Fault("wipe", "producers,brokers")
	var height uint64
	for _, name := range producers {
		height = s.restoreBackup(name, usedPath)
	}
	// The gateways' disks hold later blocks without a certificate, which this run gives up.
	lost := "producer-0,producer-1,producer-2"
	s.runCommand(append([]string{
		"devnet", "recover", "--dir", s.Directory, "--lost", lost, "--changes", publishedPath,
		"--accept-loss-after", fmt.Sprint(height),
	}, s.recoverArguments...)...)
	s.Fault("start", "gateways")
	s.waitUntilHealthy()
	require.Equal(s.t, publishedChanges, s.listChanges())
	s.lostPayments = s.forgetAfter(height)
	require.NotEmpty(s.t, s.lostPayments)
	s.start()
	s.waitForFinalBlocks(2)

	name := s.choose(producers)
	s.restoreBackup(name, laterPath)
	// The fault fails if the producer exits before it has answered.
	_, _ = devnet.ApplyFault(s.t.Context(), s.Directory, "start", name)
	s.waitUntil(name+" exits", func() error {
		require.Error(s.t, s.checkReady(name), "%s is ready with a backup of the replaced chain", name)
		if !s.hasExited(name) {
			return errors.New("it runs with a backup of the replaced chain")
		}
		return nil
	})
	s.Fault("wipe", name)
	s.Fault("start", name)
}
