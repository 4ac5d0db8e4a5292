package entrystore

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// testSegmentBytes holds the header and four records of one page.
const testSegmentBytes = 5 * diskio.PageBytes

var entrySequence atomic.Uint64

// newEntry returns a distinct entry of block with about bodyBytes in its body.
func newEntry(block uint64, bodyBytes int) *chain.Entry {
	header := chain.EntryHeader{Kind: chain.KindNotice, Block: block, Sequence: entrySequence.Add(1)}
	return chain.NewNoticeEntry(header, []chain.Notice{{Rejection: string(bytes.Repeat([]byte{'x'}, bodyBytes))}}, chain.NullSigner{})
}

func getTestOptions() Options {
	return Options{SegmentBytes: testSegmentBytes, Logger: slog.New(slog.DiscardHandler)}
}

func openStore(t testing.TB, directory string, options Options) (*Store, *Contents) {
	t.Helper()
	store, contents, err := Open(directory, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store, contents
}

func readContents(t testing.TB, directory string) *Contents {
	t.Helper()
	store, contents := openStore(t, directory, getTestOptions())
	require.NoError(t, store.Close())
	return contents
}

func waitForSpares(t testing.TB, store *Store) {
	t.Helper()
	require.Eventually(t, func() bool {
		store.mu.Lock()
		defer store.mu.Unlock()
		return len(store.mu.spares) >= minSpareCount && len(store.mu.trimmed) == 0
	}, time.Minute, time.Millisecond)
}

func listSegments(t testing.TB, directory string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "*.segment"))
	require.NoError(t, err)
	return paths
}

func copyDirectory(t testing.TB, source string) string {
	t.Helper()
	target := t.TempDir()
	require.NoError(t, os.CopyFS(target, os.DirFS(source)))
	return target
}

func getSequences(entries []*chain.Entry) []uint64 {
	sequences := []uint64{}
	for _, entry := range entries {
		sequences = append(sequences, entry.Sequence)
	}
	return sequences
}
