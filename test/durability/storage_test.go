package durability

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/testing/s3test"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

const (
	// storageRetentionBlocks is so short that most payments are read from the storage.
	storageRetentionBlocks = 25
	maxUploadDelay         = 10 * time.Second
	// outageBlockCount is longer than the retention.
	outageBlockCount = 30
)

// storageScenario is a scenario whose producers upload to a real S3 server. No payment may ever be pruned.
type storageScenario struct {
	*scenario
	server  *s3test.Server
	storage *coldstore.Store
}

func TestFinalPaymentsSurviveWithAnObjectStorage(t *testing.T) {
	if !devnettest.IsInNamespaces() {
		devnettest.FindTool(t, "weed")
		devnettest.RerunInNamespaces(t, syscall.CLONE_NEWNS, fmt.Sprint("-seed=", *firstSeed))
		return
	}
	s3test.SetCredentials(t)
	server := s3test.Start(t)
	cluster := startCluster(t, storageRetentionBlocks, "--history-url", server.URL)
	cluster.retentionBlocks = 0
	storage, err := coldstore.Open(server.URL, cluster.ReadGenesis())
	require.NoError(t, err)
	s := &storageScenario{
		scenario: &scenario{load: newLoad(cluster, *firstSeed), random: rand.New(rand.NewPCG(*firstSeed, 0))},
		server:   server, storage: storage,
	}
	s.recoverArguments = []string{"--history=false"}
	s.start()
	s.waitForFinalBlocks(storageRetentionBlocks)
	s.deleteLocalBlocks()
	s.stop()
	s.run([]step{
		{"replacements", s.replaceAllProducers}, {"restore", s.restoreOneProducer},
		{"restore from the storage", s.restoreFromStorage}, {"outages", s.interruptStorage},
		{"all disks lost", s.recoverFromStorage}, {"chain restarted without the storage", s.restartChain},
	})
	s.waitUntilUploaded()
	output := s.runCommand("verify", "--history-url", server.URL, "--genesis", s.ReadManifest().GenesisFile)
	require.Contains(t, output, "final: a quorum has signed")
}

func (s *storageScenario) getMetric(name, metric string) float64 {
	page, err := s.fetchMonitoringPage(name, "/metrics")
	require.NoError(s.t, err)
	match := regexp.MustCompile(`(?m)^zanzibar_producer_` + metric + ` (.*)`).FindStringSubmatch(page)
	require.NotNil(s.t, match, metric)
	value, err := strconv.ParseFloat(match[1], 64)
	require.NoError(s.t, err)
	return value
}

// waitUntilUploaded waits until the storage has the newest final block and all before it, and returns the delay.
func (s *storageScenario) waitUntilUploaded() time.Duration {
	start, height := time.Now(), s.getFinalHeight(gateways[1])
	s.waitUntil(fmt.Sprint("the storage has block ", height), func() error {
		stored, err := s.storage.ListBlocks(s.t.Context(), 1, int(height))
		if err == nil && !stored.Covers(1, height) {
			err = fmt.Errorf("it has %v", stored)
		}
		return err
	})
	return time.Since(start)
}

// listLocalFiles returns the files of a producer that start at block 1.
func (s *storageScenario) listLocalFiles(name string) []string {
	paths, err := filepath.Glob(filepath.Join(s.GetNode(name).DataDirectory, "archive", "*", "000000000001-*"))
	require.NoError(s.t, err)
	return paths
}

// deleteLocalBlocks returns once no producer has the first blocks or their index on its disk.
func (s *storageScenario) deleteLocalBlocks() {
	require.Less(s.t, s.waitUntilUploaded(), maxUploadDelay)
	// A start finishes the active block file, and only a finished one is deleted.
	s.Fault("stop", "producers")
	s.Fault("start", "producers")
	s.waitUntilHealthy()
	s.waitForFinalBlocks(storageRetentionBlocks)
	for _, name := range producers {
		s.waitUntil(name+" has deleted block 1", func() error {
			// A backup saves a snapshot, and the older of two snapshots keeps the blocks after it.
			s.runCommand("backup", "--config", s.GetNode(name).ConfigFile, s.newFilePath())
			s.waitForFinalBlocks(2)
			if paths := s.listLocalFiles(name); len(paths) > 0 {
				return fmt.Errorf("it has %v", paths)
			}
			return nil
		})
	}
}

// interruptStorage pauses the server and then kills it, while payments must go on.
func (s *storageScenario) interruptStorage() {
	s.waitUntilHealthy()
	require.Less(s.t, s.waitUntilUploaded(), maxUploadDelay)
	requireProgress := func() {
		receiptCount := len(s.listReceipts())
		s.waitForFinalBlocks(outageBlockCount)
		require.Greater(s.t, len(s.listReceipts()), receiptCount+walletCount)
		_, err := s.fetchMonitoringPage(gateways[1], "/readyz/preconfirming")
		require.NoError(s.t, err)
	}
	s.server.Pause()
	requireProgress()
	s.server.Resume()
	s.waitUntilUploaded()

	s.server.Stop()
	s.applyTransientFault()
	s.waitUntilHealthy()
	requireProgress()
	for _, name := range producers {
		require.GreaterOrEqual(
			s.t,
			s.getMetric(name, "upload_backlog_seconds"),
			outageBlockCount*blockInterval.Seconds()-1,
		)
		require.Positive(s.t, s.getMetric(name, "storage_failures_total"))
	}
	s.server.Restart()
	s.waitUntilUploaded()
}

func (s *storageScenario) restoreFromStorage() {
	s.waitUntilHealthy()
	name := s.choose(producers)
	s.restoreBackup(name, "--history")
	s.Fault("start", name)
	s.applyTransientFault()
}

// recoverFromStorage loses every disk and the memory of every gateway, and no payment.
func (s *storageScenario) recoverFromStorage() {
	s.waitUntilHealthy()
	s.stop()
	publishedPath, publishedChanges := s.newFilePath(), s.listChanges()
	require.NoError(s.t, os.WriteFile(publishedPath, []byte(publishedChanges), 0o600))
	s.waitUntilUploaded()
	s.Fault("wipe", "gateways,producers,brokers")
	height, err := s.storage.FindHeight(s.t.Context())
	require.NoError(s.t, err)
	// The blocks of the last seconds are uploaded in any order, and those after a gap are empty.
	s.runCommand("devnet", "recover", "--dir", s.Directory, "--lost", "producer-0,producer-1,producer-2",
		"--changes", publishedPath, "--accept-loss-after", fmt.Sprint(height))
	s.Fault("start", "gateways")
	s.waitUntilHealthy()
	require.Equal(s.t, publishedChanges, s.listChanges())
	s.start()
}
