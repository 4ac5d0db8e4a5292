package schedule

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// CorruptData overwrites 8 bytes in the first record of the oldest block file of a producer, or else of the oldest
// entry segment. The offsets lie past the headers that internal/storage/{history,entrystore} describe.
func CorruptData(dataDirectory string) error {
	for _, target := range []struct {
		directory string
		offset    int64
	}{{"archive/blocks", 200}, {"entries", 4096 + 48}} {
		entries, err := os.ReadDir(filepath.Join(dataDirectory, target.directory))
		if err != nil || len(entries) == 0 {
			continue
		}
		file, err := os.OpenFile(filepath.Join(dataDirectory, target.directory, entries[0].Name()), os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = file.WriteAt([]byte(rand.Text()[:8]), target.offset)
		return errors.Join(err, file.Sync(), file.Close())
	}
	return fmt.Errorf("%s has no block file and no entry segment", dataDirectory)
}
