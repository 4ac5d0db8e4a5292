package diskio

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAllocateContinuesAfterAnInterrupt(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "segment"))
	require.NoError(t, err)
	defer file.Close()
	results := []error{unix.EINTR, unix.EINTR, nil}
	fallocate = func(int, uint32, int64, int64) (err error) {
		err, results = results[0], results[1:]
		return err
	}
	defer func() { fallocate = unix.Fallocate }()
	require.NoError(t, Allocate(file, PageBytes))
	require.Empty(t, results)
}
