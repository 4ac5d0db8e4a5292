package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gofrs/flock"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Inspect is Open for reading. It neither locks nor changes the directory, which may be missing.
func Inspect(path string, node wire.NodeID, genesisHash common.Hash) (*Directory, error) {
	directory := &Directory{path: path, lock: flock.New(filepath.Join(path, lockName), flock.SetFlag(os.O_RDONLY))}
	contents, err := os.ReadFile(filepath.Join(path, identityName))
	if err == nil {
		err = directory.checkIdentity(contents, identity{FormatVersion, node.String(), genesisHash})
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("data directory %s: %w", path, err)
	}
	return directory, nil
}

// IsInUse reports whether a process holds the lock of a directory from Inspect.
func (d *Directory) IsInUse() (bool, error) {
	isLocked, err := d.lock.TryRLock()
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && !isLocked, errors.Join(err, d.lock.Unlock())
}
