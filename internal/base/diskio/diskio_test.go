package diskio

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestWriteFileIsAtomic(t *testing.T) {
	directory, contents := t.TempDir(), make([]byte, 2*ChunkBytes+17)
	path := filepath.Join(directory, "file")
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	require.NoError(t, WriteFile(path, func(file io.Writer) error {
		_, err := LimitWriter(t.Context(), file, NewByteLimiter(1<<30)).Write(contents)
		return err
	}))
	require.ErrorIs(t, WriteFile(path, func(file io.Writer) error {
		_, err := file.Write(make([]byte, ChunkBytes+1))
		return errors.Join(err, io.ErrClosedPipe)
	}), io.ErrClosedPipe)

	abandoned, err := CreatePendingFile(directory)
	require.NoError(t, err)
	defer abandoned.Discard()
	_, err = PrepareDirectory(directory)
	require.NoError(t, err)

	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, contents, actual)
}

func TestRetryWhileFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		logger, callCount := slog.New(slog.NewTextHandler(&log, nil)), 0
		require.NoError(t, RetryWhileFull(t.Context(), logger, func() error {
			if callCount++; callCount < 100 {
				return &os.PathError{Op: "write", Err: syscall.ENOSPC}
			}
			return nil
		}))
		require.Equal(t, 1, strings.Count(log.String(), "disk is full"))
		require.ErrorIs(t, RetryWhileFull(t.Context(), logger, func() error { return syscall.EIO }), syscall.EIO)

		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, RetryWhileFull(ctx, logger, func() error { return syscall.EDQUOT }), context.Canceled)
	})
}
