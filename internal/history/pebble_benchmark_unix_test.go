//go:build unix

package history

import (
	"encoding/binary"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// BenchmarkIndexEngines gives the same sorted items to Index and to Pebble. Run it with -benchtime 1x.
func BenchmarkIndexEngines(b *testing.B) {
	const blockCount, paymentsPerBlock = 40, 100_000
	random := rand.New(rand.NewPCG(1, 0))
	wallets := rand.NewZipf(random, 1.01, 10, 2_000_000)
	blocks := make([][]item, blockCount)
	for number := range blocks {
		for index := range paymentsPerBlock {
			slot := uint64(number+1)<<slotIndexBits | uint64(index)
			getAddressKey := func() Key { return addressKind | Key(wallets.Uint64()*0x9e3779b97f4a7c15>>2) }
			blocks[number] = append(blocks[number], item{Key(random.Uint64() >> 2), slot}, item{getAddressKey(), slot}, item{getAddressKey(), slot})
		}
		slices.SortFunc(blocks[number], compareItems)
	}
	measure := func(name string, run func(b *testing.B, directory string)) {
		b.Run(name, func(b *testing.B) {
			var before, after syscall.Rusage
			directory := b.TempDir()
			require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
			run(b, directory)
			require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
			cpu := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
			var storedBytes int64
			require.NoError(b, filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
				if err == nil {
					storedBytes += info.Size()
				}
				return err
			}))
			b.ReportMetric(float64(cpu)/1000/blockCount/paymentsPerBlock, "cpu-µs/payment")
			b.ReportMetric(float64(after.Oublock-before.Oublock)*512/blockCount/paymentsPerBlock, "written-B/payment")
			b.ReportMetric(float64(storedBytes)/blockCount/paymentsPerBlock, "stored-B/payment")
		})
	}
	measure("runs", func(b *testing.B, directory string) {
		index := openIndex(b, directory)
		index.maxMemoryRuns = maxMemoryRuns
		for number, items := range blocks {
			index.addRun(uint64(number+1), items)
			require.NoError(b, index.Flush(b.Context()))
			compactFully(b, index, 0)
		}
	})
	measure("pebble", func(b *testing.B, directory string) {
		database, err := pebble.Open(directory, &pebble.Options{DisableWAL: true, MemTableSize: 64 << 20, BytesPerSync: 256 << 10, FormatMajorVersion: pebble.FormatNewest})
		require.NoError(b, err)
		var key [itemBytes]byte
		for _, items := range blocks {
			batch := database.NewBatch()
			for _, next := range items {
				binary.BigEndian.PutUint64(key[:], uint64(next.key))
				binary.BigEndian.PutUint64(key[8:], next.slot)
				_ = batch.Set(key[:], nil, nil)
			}
			require.NoError(b, batch.Commit(pebble.NoSync))
			require.NoError(b, batch.Close())
		}
		require.NoError(b, database.Flush())
		for database.Metrics().Compact.NumInProgress > 0 {
			time.Sleep(10 * time.Millisecond)
		}
		require.NoError(b, database.Close())
	})
}
