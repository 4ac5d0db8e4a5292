package webhook

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/zamora-pay/zanzibar/internal/tools/export/finalchain"
)

const (
	hashPrefixBytes = 8
	// hashLogBlockCount covers 48 days of blocks of 1 s, in 32 MiB.
	hashLogBlockCount = 1 << 22
)

// hashLog is the path of a ring of the hash prefixes of the blocks that an endpoint has passed. After a recovery it
// gives the last common block exactly, where the positions in the state give an older one, which may be pruned. It is
// not synced, because a missing entry only makes the search end at an older block.
type hashLog string

func computeHashOffset(number uint64) int64 {
	return int64(number % hashLogBlockCount * hashPrefixBytes)
}

func (l hashLog) writePositions(positions []finalchain.Position) error {
	file, err := os.OpenFile(string(l), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	for _, position := range positions {
		if _, err := file.WriteAt(position.Hash[:hashPrefixBytes], computeHashOffset(position.Number)); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	return file.Close()
}

func (l hashLog) hasPosition(position finalchain.Position) (bool, error) {
	file, err := os.Open(string(l))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer file.Close()
	prefix := make([]byte, hashPrefixBytes)
	if _, err := file.ReadAt(prefix, computeHashOffset(position.Number)); err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	return bytes.HasPrefix(position.Hash[:], prefix), nil
}
