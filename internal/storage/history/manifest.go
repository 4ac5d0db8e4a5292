package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

const (
	// ManifestName is the file of the Manifest in an archive. An archive of an earlier release has none.
	ManifestName    = "manifest"
	manifestVersion = 1
)

// Manifest says what the segments of an archive cannot: why a block or a proof is absent. It does not list the
// segments, whose names give their blocks, so its size does not grow with the history and its loss loses none.
type Manifest struct {
	// Floor is the block after the newest one that a retention has deleted, or 0 if that is unknown.
	Floor uint64
	// LacksProofs is set until a replaced disk has compared its proofs with those of the peers.
	LacksProofs bool
	// Voids holds the void marks that peers supplied for blocks that were not indexed.
	Voids   VoidSet
	Storage StorageProgress `rlp:"optional"`
}

// StorageProgress is what a producer knows to be in an object storage. It may lag behind.
type StorageProgress struct {
	// ID identifies the storage.
	ID common.Hash
	// Checked holds the blocks that the producer has seen there, and Indexed those of its index there.
	Checked, Indexed Coverage
}

type storedManifest struct {
	Version  uint64
	Manifest Manifest
}

// ManifestFile is the Manifest of one archive. It is safe for concurrent use.
type ManifestFile struct {
	path    string
	disk    diskio.Disk
	current atomic.Pointer[Manifest]
	mu      struct {
		sync.Mutex
		// stored is the contents of the file, or nil if they are unknown.
		stored []byte
	}
}

// OpenManifest reads the manifest of the archive in directory. If that is absent or corrupt, the result holds fallback,
// and damage says why.
func OpenManifest(directory string, disk diskio.Disk, fallback Manifest) (_ *ManifestFile, damage error) {
	opened := &ManifestFile{path: filepath.Join(directory, ManifestName), disk: disk}
	opened.current.Store(&fallback)
	contents, err := opened.readFile(context.Background())
	if err != nil {
		return opened, err
	}
	var stored storedManifest
	_, err = readCheckedRecord(bytes.NewReader(contents), int64(len(contents)), 0, &stored)
	if err != nil || stored.Version != manifestVersion {
		return opened, fmt.Errorf("%s is %w", opened.path, errCorrupt)
	}
	opened.current.Store(&stored.Manifest)
	opened.mu.stored = contents
	return opened, nil
}

func (m *ManifestFile) readFile(ctx context.Context) ([]byte, error) {
	file, err := m.disk.OpenUncached(ctx, m.path, nil)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	contents := make([]byte, file.Size)
	return contents, readAt(file, contents, 0)
}

// Get returns the result of the last Update, even if its write has failed. The caller must not modify it.
func (m *ManifestFile) Get() *Manifest { return m.current.Load() }

// Update applies change, and durably replaces the file unless that is current. After a failure, the next Update writes
// this change too.
func (m *ManifestFile) Update(change func(*Manifest)) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	changed := *m.Get()
	change(&changed)
	m.current.Store(&changed)
	contents := encodeCheckedRecord(&storedManifest{manifestVersion, changed})
	if bytes.Equal(contents, m.mu.stored) {
		return nil
	}
	m.mu.stored = nil
	err := m.disk.WriteFile(m.path, func(output io.Writer) error {
		_, err := output.Write(contents)
		return err
	})
	if err == nil {
		m.mu.stored = contents
	}
	return err
}

// Save is Update without a change. It does nothing if the last write has succeeded.
func (m *ManifestFile) Save() error {
	m.mu.Lock()
	isStored := m.mu.stored != nil
	m.mu.Unlock()
	if isStored {
		return nil
	}
	return m.Update(func(*Manifest) {})
}

// Scrub writes the file again if the disk has lost or changed it, and reports whether it had.
func (m *ManifestFile) Scrub(ctx context.Context) (isDamaged bool, _ error) {
	m.mu.Lock()
	contents, err := m.readFile(ctx)
	isReadable := err == nil || isDamage(err) || errors.Is(err, fs.ErrNotExist)
	isDamaged = isReadable && ctx.Err() == nil && m.mu.stored != nil && !bytes.Equal(contents, m.mu.stored)
	if isDamaged {
		m.mu.stored = nil
	}
	m.mu.Unlock()
	if !isReadable {
		return false, err
	}
	return isDamaged, m.Save()
}
