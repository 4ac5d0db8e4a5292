package evidencefile

import (
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/base/sha256fast"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

const (
	suffix = ".evidence"
	// nameHashBytes is the part of a hash that a file name holds.
	nameHashBytes = 12
	// maxCertificateCount bounds the certificates of one file, which stay in memory.
	maxCertificateCount = 1 << 20
)

func formatName(source string, contents hash.Hash) string {
	return fmt.Sprintf("%s.%x%s", source, contents.Sum(nil)[:nameHashBytes], suffix)
}

// GetSnapshotPath returns the file in directory that holds the ledger after seal.
func GetSnapshotPath(directory string, seal chain.Position) string {
	return filepath.Join(directory, fmt.Sprintf("%d.%x.snapshot", seal.Block, seal.Hash[:nameHashBytes]))
}

// Create adds a file with what collect writes to directory, and returns its name. The file appears whole or not at all.
func Create(directory string, collect func(*Writer) (*Summary, error)) (name string, _ error) {
	if err := diskio.CreateDirectory(directory); err != nil {
		return "", err
	}
	file, err := diskio.CreatePendingFile(directory)
	if err != nil {
		return "", err
	}
	defer file.Discard()
	contents := sha256fast.New()
	writer := NewWriter(io.MultiWriter(file, contents))
	summary, err := collect(writer)
	if err == nil {
		err = writer.Finish(summary)
	}
	if err != nil {
		return "", err
	}
	name = formatName(summary.Source, contents)
	return name, file.Commit(name)
}

// AddSnapshot copies the ledger snapshot at path into directory if all its checksums match, and returns its seal. It
// wraps diskio.ErrReadFailed if the file may be intact.
func AddSnapshot(directory, path string, genesis *chain.Genesis) (chain.Position, error) {
	file, err := os.Open(path)
	if err != nil {
		return chain.Position{}, err
	}
	defer file.Close()
	source := &diskio.TrackedReader{Reader: file}
	seal, err := ledger.ReadSnapshotSeal(source, genesis)
	if err != nil {
		return chain.Position{}, source.Classify(err)
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return chain.Position{}, err
	}
	err = diskio.WriteFile(GetSnapshotPath(directory, seal.Position()), func(copied io.Writer) error {
		if err := ledger.VerifySnapshot(io.TeeReader(source, copied), genesis); err != nil {
			return err
		}
		_, err := io.Copy(copied, source)
		return err
	})
	if err != nil {
		return chain.Position{}, source.Classify(err)
	}
	return seal.Position(), nil
}

// ListNames returns the names of the evidence files in directory, in order.
func ListNames(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	var names []string
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), suffix) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// File is an open evidence file whose contents match its name.
type File struct {
	*Summary
	Certificates         []*chain.Certificate
	FinalityCertificates []chain.FinalityCertificate

	file    *os.File
	size    int64
	genesis *chain.Genesis
}

// Open checks the file with that name in directory. The name also authenticates the source: whoever merges
// directories can take from each machine only the files that are named after its node.
func Open(directory, name string, genesis *chain.Genesis) (*File, error) {
	file, err := os.Open(filepath.Join(directory, name))
	if err != nil {
		return nil, err
	}
	opened := &File{file: file, genesis: genesis}
	if err := opened.load(name, genesis.ComputeHash()); err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	return opened, nil
}

func (f *File) load(name string, genesisHash common.Hash) (err error) {
	contents := sha256fast.New()
	certificateCount := 0
	hasRoom := func() bool {
		certificateCount++
		return certificateCount <= maxCertificateCount
	}
	f.Summary, err = Read(io.TeeReader(f.file, contents), Visitor{
		VisitCertificate: func(certificate *chain.Certificate) {
			if hasRoom() {
				f.Certificates = append(f.Certificates, certificate)
			}
		},
		VisitFinalityCertificate: func(certificate chain.FinalityCertificate) {
			if hasRoom() {
				f.FinalityCertificates = append(f.FinalityCertificates, certificate)
			}
		},
	})
	switch {
	case err != nil:
		return err
	case name != formatName(f.Source, contents):
		return fmt.Errorf("%w: the contents do not match the name; copy the file again", ErrInvalid)
	case f.GenesisHash != genesisHash:
		return fmt.Errorf("%w: genesis hash %s, expected %s", ErrInvalid, f.GenesisHash, genesisHash)
	case certificateCount > maxCertificateCount:
		return fmt.Errorf("%w: %d certificates, the limit is %d", ErrInvalid, certificateCount, maxCertificateCount)
	}
	f.size, err = f.file.Seek(0, io.SeekEnd)
	return err
}

// VisitEntries passes each entry to visit, with the argument for which ReadEntry returns it.
func (f *File) VisitEntries(visit func(entry *chain.Entry, offset int64) error) error {
	_, err := Read(io.NewSectionReader(f.file, 0, f.size), Visitor{VisitEntry: visit})
	return err
}

// ReadEntry returns the entry of the record at offset.
func (f *File) ReadEntry(offset int64) (*chain.Entry, error) {
	_, payload, err := readRecord(io.NewSectionReader(f.file, offset, f.size-offset))
	if err != nil {
		return nil, err
	}
	return chain.DecodeEntry(payload)
}

// LoadSnapshot reads the ledger at Summary.Snapshot from the directory of the file.
func (f *File) LoadSnapshot() (*ledger.Ledger, *chain.Entry, error) {
	path := GetSnapshotPath(filepath.Dir(f.file.Name()), f.Snapshot)
	reader, err := diskio.OpenSequential(path)
	if err != nil {
		return nil, nil, err
	}
	defer reader.Close()
	accounts, seal, err := ledger.ReadSnapshot(reader, f.genesis)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	if seal.Position() != f.Snapshot {
		accounts.Close()
		return nil, nil, fmt.Errorf("%w: %s is at %s, expected %s", ErrInvalid, path, seal.Position(), f.Snapshot)
	}
	return accounts, seal, nil
}

// Close releases the file.
func (f *File) Close() error { return f.file.Close() }
