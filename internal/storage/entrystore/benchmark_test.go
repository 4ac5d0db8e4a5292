package entrystore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// The load of a cluster on one disk. journal/entry-store.md has the results.
const (
	benchmarkWriterCount = 8
	benchmarkInterval    = 500 * time.Microsecond
	benchmarkDuration    = time.Second
)

// measureWriters runs writers that each receive one item per benchmarkInterval and write all waiting
// items at once. It reports the time from the arrival of an item to the end of its write.
func measureWriters(b *testing.B, duration time.Duration, openWriter func(directory string) func(itemCount int) error) {
	writers := make([]func(int) error, benchmarkWriterCount)
	for index := range writers {
		writers[index] = openWriter(b.TempDir())
	}
	latencies := make([][]time.Duration, len(writers))
	start := time.Now()
	var group sync.WaitGroup
	for index, write := range writers {
		group.Go(func() {
			for arrival := time.Duration(0); arrival < duration; {
				if wait := arrival - time.Since(start); wait > 0 {
					_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(wait))), nil) // Go's timers round up to 1 ms.
					continue
				}
				itemCount := min(100, 1+int((time.Since(start)-arrival)/benchmarkInterval))
				if err := write(itemCount); err != nil {
					b.Error(err)
					return
				}
				for range itemCount {
					latencies[index] = append(latencies[index], time.Since(start)-arrival)
					arrival += benchmarkInterval
				}
			}
		})
	}
	group.Wait()
	sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	for name, quantile := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "p99.9-ms": 0.999} {
		b.ReportMetric(sorted[int(quantile*float64(len(sorted)))].Seconds()*1000, name)
	}
	b.ReportMetric(0, "ns/op")
}

// BenchmarkWriteStrategies compares the ways to append durably. Run it with -benchtime 1x.
func BenchmarkWriteStrategies(b *testing.B) {
	const fileBytes = 24 << 20
	zeroFile := func(file *os.File) error {
		zeros := diskio.AllocateAligned(1 << 20)
		for offset := 0; offset < fileBytes; offset += len(zeros) {
			if _, err := file.WriteAt(zeros, int64(offset)); err != nil {
				return err
			}
		}
		return nil
	}
	growFile := func(*os.File) error { return nil }
	allocateFile := func(file *os.File) error { return unix.Fallocate(int(file.Fd()), 0, 0, fileBytes) }
	for _, itemBytes := range []int{1000, 10_000} {
		for _, strategy := range []struct {
			name    string
			flags   int
			prepare func(*os.File) error
		}{
			{"growing", 0, growFile},
			{"growing+direct", unix.O_DIRECT, growFile},
			{"fallocate+direct", unix.O_DIRECT, allocateFile},
			{"zeroed", 0, zeroFile},
			{"zeroed+direct", unix.O_DIRECT, zeroFile},
			{"zeroed+direct+dsync", unix.O_DIRECT | unix.O_DSYNC, zeroFile},
		} {
			b.Run(fmt.Sprintf("%d/%s", itemBytes, strategy.name), func(b *testing.B) {
				measureWriters(b, benchmarkDuration, func(directory string) func(int) error {
					file, err := os.OpenFile(filepath.Join(directory, "log"), os.O_WRONLY|os.O_CREATE|strategy.flags, diskio.FileMode)
					require.NoError(b, err)
					b.Cleanup(func() { _ = file.Close() })
					require.NoError(b, strategy.prepare(file))
					require.NoError(b, file.Sync())
					buffer, offset := diskio.AllocateAligned(1<<20), int64(0)
					_, _ = rand.NewChaCha8([32]byte{}).Read(buffer)
					return func(itemCount int) error {
						count, err := file.WriteAt(buffer[:diskio.RoundUpToPage(itemCount*itemBytes)], offset)
						if offset += int64(count); err != nil || strategy.flags&unix.O_DSYNC != 0 {
							return err
						}
						return diskio.SyncData(file)
					}
				})
			})
		}
	}
}

// BenchmarkStore measures whole stores: while they zero new segments, and while they recycle trimmed ones.
func BenchmarkStore(b *testing.B) {
	for _, itemBytes := range []int{1000, 7000, 20_000} {
		for _, phase := range []string{"growing", "recycling"} {
			b.Run(fmt.Sprintf("%d/%s", itemBytes, phase), func(b *testing.B) {
				entries := slices.Repeat([]*chain.Entry{newEntry(1, itemBytes)}, 100)
				measureWriters(b, 4*benchmarkDuration, func(directory string) func(int) error {
					store, _, err := Open(directory, Options{})
					require.NoError(b, err)
					b.Cleanup(func() { _ = store.Close() })
					if phase == "recycling" {
						store.Trim(2)
						waitForSpares(b, store)
					}
					return func(itemCount int) error { return store.Write(entries[:itemCount], nil) }
				})
			})
		}
	}
}

// BenchmarkBesideSnapshots measures the stores while a file of 128 MiB is written to the same disk.
func BenchmarkBesideSnapshots(b *testing.B) {
	snapshot := make([]byte, 128<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(snapshot)
	writeSmoothly := func(bytesPerSecond int) func(string) error {
		return func(path string) error {
			return diskio.WriteFile(path, func(file io.Writer) error {
				_, err := diskio.LimitWriter(context.Background(), file, diskio.NewByteLimiter(bytesPerSecond)).Write(snapshot)
				return err
			})
		}
	}
	for _, background := range []struct {
		name  string
		write func(path string) error
	}{
		{"none", func(string) error { return nil }},
		{"fsync", func(path string) error {
			return errors.Join(os.WriteFile(path, snapshot, diskio.FileMode), diskio.SyncPath(path))
		}},
		{"smooth-128MiB/s", writeSmoothly(128 << 20)},
	} {
		b.Run(background.name, func(b *testing.B) {
			entries, directory := slices.Repeat([]*chain.Entry{newEntry(1, 1000)}, 100), b.TempDir()
			var group sync.WaitGroup
			defer group.Wait()
			startBackground := sync.OnceFunc(func() {
				group.Go(func() { assert.NoError(b, background.write(filepath.Join(directory, "snapshot"))) })
			})
			measureWriters(b, 2*benchmarkDuration, func(directory string) func(int) error {
				store, _, err := Open(directory, Options{})
				require.NoError(b, err)
				b.Cleanup(func() { _ = store.Close() })
				waitForSpares(b, store)
				store.Trim(2)
				return func(itemCount int) error {
					startBackground()
					return store.Write(entries[:itemCount], nil)
				}
			})
		})
	}
}
