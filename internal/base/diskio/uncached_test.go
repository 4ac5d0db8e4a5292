package diskio

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUncachedFileReadsLikeAnOrdinaryFile(t *testing.T) {
	contents, path := make([]byte, 2*ChunkBytes+PageBytes+123), filepath.Join(t.TempDir(), "file")
	source := rand.NewChaCha8([32]byte{})
	_, _ = source.Read(contents)
	require.NoError(t, os.WriteFile(path, contents, FileMode))
	ordinary, err := os.Open(path)
	require.NoError(t, err)
	defer ordinary.Close()
	ctx, cancel := context.WithCancel(t.Context())
	uncached, err := OpenUncached(ctx, path, nil)
	require.NoError(t, err)
	defer uncached.Close()

	for random, attempt := rand.New(source), 0; attempt < 100; attempt++ {
		offset, length := random.Int64N(int64(len(contents))+PageBytes), 1<<random.IntN(20)
		expected, actual := make([]byte, length), make([]byte, length)
		expectedCount, expectedErr := ordinary.ReadAt(expected, offset)
		actualCount, actualErr := uncached.ReadAt(actual, offset)
		require.Equal(t, expectedErr, actualErr, "%d bytes at offset %d", length, offset)
		require.Equal(t, expected[:expectedCount], actual[:actualCount])
	}
	cancel()
	_, err = uncached.ReadAt(contents, 0)
	require.ErrorIs(t, err, context.Canceled)
}

func TestPacerBoundsTheRateAndTheDutyCycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for readDuration, expectedPause := range map[time.Duration]time.Duration{100 * time.Millisecond: 900 * time.Millisecond, time.Second: 3 * time.Second} {
			start := time.Now()
			require.NoError(t, NewPacer(1000, 0.25)(t.Context(), 1000, readDuration))
			require.Equal(t, expectedPause, time.Since(start))
		}
	})
}
