// Package datadir owns a node's data directory: its identity, its lock and its layout.
package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gofrs/flock"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// FormatVersion covers every file of a directory, and rises with the format of any. An earlier release then refuses
	// the directory, instead of deleting or rewriting as corrupt the files that it cannot decode.
	// RaiseVersion writes it at each start. A release with a higher one must write that only when it activates its
	// protocol version, and keep to the earlier formats until then, because going back is a restart.
	FormatVersion = 3
	// unusedFormatVersion is that of a directory without data, which every release can use.
	unusedFormatVersion = 1
)

const (
	identityName    = "identity.json"
	lockName        = "lock"
	initializedName = "initialized"
	entriesName     = "entries"
	stateName       = "state"
	archiveName     = "archive"
	restoringName   = "archive.restoring"
)

// Reasons why a directory is refused.
var (
	ErrInUse       = errors.New("in use by another process")
	ErrOtherNode   = errors.New("belongs to another node")
	ErrOtherChain  = errors.New("belongs to another chain")
	ErrNewerFormat = errors.New("has a newer format")
	ErrNotEmpty    = errors.New("already holds data")
)

type identity struct {
	FormatVersion uint64      `json:"formatVersion"`
	Node          string      `json:"node"`
	GenesisHash   common.Hash `json:"genesisHash"`
}

// Directory is a locked data directory.
type Directory struct {
	path string
	lock *flock.Flock
	// raisedIdentity is set if the stored identity has an earlier version.
	raisedIdentity *identity
}

// Open creates the directory if it is missing, locks it, and checks that it belongs to node and to
// the chain with genesisHash.
func Open(path string, node wire.NodeID, genesisHash common.Hash) (*Directory, error) {
	directory := &Directory{path: path, lock: flock.New(filepath.Join(path, lockName))}
	expected := identity{FormatVersion, node.String(), genesisHash}
	if err := directory.open(expected); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", path, err), directory.Close())
	}
	return directory, nil
}

// Initialize creates the directory of a node of a new chain, which has nothing to recover. It
// refuses a directory that holds data.
func Initialize(path string, node wire.NodeID, genesisHash common.Hash) error {
	directory, err := Open(path, node, genesisHash)
	if err != nil {
		return err
	}
	if err = directory.CheckEmpty(); err == nil {
		err = diskio.WriteFile(filepath.Join(path, initializedName), func(io.Writer) error { return nil })
	}
	return errors.Join(err, directory.Close())
}

func (d *Directory) open(expected identity) error {
	if err := diskio.CreateDirectory(d.path); err != nil {
		return err
	}
	if isLocked, err := d.lock.TryLock(); err != nil {
		return err
	} else if !isLocked {
		return ErrInUse
	}
	// A restore holds the lock, so this is what a killed one has left.
	if err := os.RemoveAll(d.RestoringPath()); err != nil {
		return err
	}
	identityPath := filepath.Join(d.path, identityName)
	contents, err := os.ReadFile(identityPath)
	if errors.Is(err, fs.ErrNotExist) {
		if err := d.Invalidate(); err != nil {
			return err
		}
		if d.CheckEmpty() == nil {
			d.raisedIdentity = &expected
			return d.writeIdentity(identity{unusedFormatVersion, expected.Node, expected.GenesisHash})
		}
		return d.writeIdentity(expected)
	} else if err != nil {
		return err
	}
	return d.checkIdentity(contents, expected)
}

func (d *Directory) checkIdentity(contents []byte, expected identity) error {
	var actual identity
	err := json.Unmarshal(contents, &actual)
	switch {
	case actual.FormatVersion > FormatVersion:
		return fmt.Errorf("%w: version %d, this program reads up to version %d",
			ErrNewerFormat, actual.FormatVersion, FormatVersion)
	case err != nil:
		return fmt.Errorf("%s is corrupt; delete it if the directory belongs to %s: %w", identityName, expected.Node, err)
	case actual.GenesisHash != expected.GenesisHash:
		return fmt.Errorf("%w: genesis hash %s, expected %s", ErrOtherChain, actual.GenesisHash, expected.GenesisHash)
	case actual.Node != expected.Node:
		return fmt.Errorf("%w: %s, expected %s", ErrOtherNode, actual.Node, expected.Node)
	case actual.FormatVersion < expected.FormatVersion:
		d.raisedIdentity = &expected
	}
	return nil
}

func (d *Directory) writeIdentity(written identity) error {
	return diskio.WriteFile(filepath.Join(d.path, identityName), func(writer io.Writer) error { return json.NewEncoder(writer).Encode(written) })
}

// RaiseVersion makes earlier releases refuse the directory. Call it before any other write.
func (d *Directory) RaiseVersion() error {
	if d.raisedIdentity == nil {
		return nil
	}
	return d.writeIdentity(*d.raisedIdentity)
}

// EntriesPath returns the directory of the entry store.
func (d *Directory) EntriesPath() string { return filepath.Join(d.path, entriesName) }

// ArchivePath returns the directory of the archive.
func (d *Directory) ArchivePath() string { return filepath.Join(d.path, archiveName) }

// RestoringPath returns the directory in which a restore builds the archive. Open deletes it.
func (d *Directory) RestoringPath() string { return filepath.Join(d.path, restoringName) }

// ConfigChangesPath returns the file that holds a copy of the final configuration changes.
func (d *Directory) ConfigChangesPath() string { return filepath.Join(d.path, "config-changes.json") }

// FinalityPath returns the file that holds a broker's finality certificates.
func (d *Directory) FinalityPath() string { return filepath.Join(d.path, "finality.slots") }

// FiltersPath returns the file that holds a producer's cursors of the filters of eth_newFilter.
func (d *Directory) FiltersPath() string { return filepath.Join(d.path, "filters.slots") }

// StatePath returns the directory of a gateway's copy of the final state.
func (d *Directory) StatePath() string { return filepath.Join(d.path, stateName) }

// CheckEmpty returns ErrNotEmpty if the directory has an entry store or an archive.
func (d *Directory) CheckEmpty() error {
	for _, path := range []string{d.EntriesPath(), d.ArchivePath()} {
		if _, err := os.Stat(path); err == nil {
			return fmt.Errorf("data directory %s %w: %s exists", d.path, ErrNotEmpty, path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// IsInitialized reports whether Initialize wrote the directory and Invalidate has not been called since.
func (d *Directory) IsInitialized() bool {
	_, err := os.Stat(filepath.Join(d.path, initializedName))
	return err == nil
}

// Invalidate durably makes IsInitialized false.
func (d *Directory) Invalidate() error {
	if err := os.Remove(filepath.Join(d.path, initializedName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return diskio.SyncPath(d.path)
}

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Unlock() }
