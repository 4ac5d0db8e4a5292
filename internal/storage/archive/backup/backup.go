package backup

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
)

// FormatVersion is the version of the backup stream: a tar of the manifest, the files, and a checksum.
// Version 1 has no index files.
const FormatVersion = 2

const (
	manifestName     = "manifest.json"
	checksumName     = "checksum.json"
	maxManifestBytes = 4096
	// restoringSuffix names the archive directory until it is complete.
	restoringSuffix = ".restoring"
)

// ErrInvalid reports a stream that is not a whole backup of the expected chain.
var ErrInvalid = errors.New("invalid backup")

type manifest struct {
	FormatVersion uint64      `json:"formatVersion"`
	GenesisHash   common.Hash `json:"genesisHash"`
	// Height is the block of the snapshot.
	Height uint64 `json:"height"`
}

// Writer adds files to a tar stream, and keeps a checksum of their names and contents.
type Writer struct {
	tar      *tar.Writer
	checksum hash.Hash32
}

// NewWriter writes the manifest of a backup whose snapshot is at height.
func NewWriter(output io.Writer, genesisHash common.Hash, height uint64) (*Writer, error) {
	writer := &Writer{tar.NewWriter(output), crc32.NewIEEE()}
	return writer, writer.addJSON(manifestName, manifest{FormatVersion, genesisHash, height})
}

// Finish writes the checksum and ends the stream.
func (w *Writer) Finish() error {
	if err := w.addJSON(checksumName, w.checksum.Sum32()); err != nil {
		return err
	}
	return w.tar.Close()
}

// AddContents adds byteCount bytes of contents as the file name.
func (w *Writer) AddContents(name string, byteCount int64, contents io.Reader) error {
	if err := w.tar.WriteHeader(&tar.Header{Name: name, Size: byteCount, Mode: diskio.FileMode}); err != nil {
		return err
	}
	_, _ = io.WriteString(w.checksum, name)
	_, err := io.CopyN(io.MultiWriter(w.tar, w.checksum), contents, byteCount)
	return err
}

func (w *Writer) addJSON(name string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return w.AddContents(name, int64(len(encoded)), bytes.NewReader(encoded))
}

// AddFile adds all of file as name.
func (w *Writer) AddFile(name string, file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return w.AddContents(name, info.Size(), file)
}

// Restore writes a backup of any producer of the chain into dataDirectory, which must be missing or
// hold no data, and returns the height of its snapshot. The directory is not initialized afterwards, so
// node recovers from its peers before it votes. On error no archive is left.
func Restore(reader io.Reader, dataDirectory string, node wire.NodeID, genesisHash common.Hash) (height uint64, err error) {
	if node.Role != wire.RoleProducer {
		return 0, fmt.Errorf("restore backup: node is %s, expected a producer", node)
	}
	directory, err := datadir.Open(dataDirectory, node, genesisHash)
	if err != nil {
		return 0, err
	}
	restoringPath := directory.ArchivePath() + restoringSuffix
	defer func() { err = errors.Join(err, os.RemoveAll(restoringPath), directory.Close()) }()
	if err := errors.Join(directory.CheckEmpty(), os.RemoveAll(restoringPath)); err != nil {
		return 0, err
	}
	if height, err = extractBackup(tar.NewReader(reader), restoringPath, genesisHash); err != nil {
		return 0, fmt.Errorf("restore backup: %w", err)
	}
	if err := directory.Invalidate(); err != nil {
		return 0, err
	}
	return height, diskio.RenameDurably(restoringPath, directory.ArchivePath())
}

func extractBackup(stream *tar.Reader, target string, genesisHash common.Hash) (uint64, error) {
	var described *manifest
	for checksum := crc32.NewIEEE(); ; {
		header, err := stream.Next()
		if err != nil {
			return 0, fmt.Errorf("%w: the stream ends before %s: %w", ErrInvalid, checksumName, err)
		}
		expectedChecksum := checksum.Sum32()
		_, _ = io.WriteString(checksum, header.Name)
		contents := io.TeeReader(stream, checksum)
		switch {
		case described == nil:
			if described, err = readManifest(header.Name, contents, genesisHash); err != nil {
				return 0, err
			}
		case header.Name == checksumName:
			var actual uint32
			if err := readJSON(contents, &actual); err != nil || actual != expectedChecksum {
				return 0, fmt.Errorf("%w: the checksum does not match the contents", ErrInvalid)
			}
			return described.Height, diskio.CreateDirectory(target)
		default:
			if err := extractFile(header.Name, contents, target); err != nil {
				return 0, err
			}
		}
	}
}

func readJSON(contents io.Reader, value any) error {
	encoded, err := io.ReadAll(io.LimitReader(contents, maxManifestBytes))
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, value)
}

func readManifest(name string, contents io.Reader, genesisHash common.Hash) (*manifest, error) {
	described := new(manifest)
	switch {
	case name != manifestName || readJSON(contents, described) != nil:
		return nil, fmt.Errorf("%w: the first file is not a valid %s", ErrInvalid, manifestName)
	case described.FormatVersion < 1 || described.FormatVersion > FormatVersion:
		return nil, fmt.Errorf("%w: format version %d, expected 1 to %d", ErrInvalid, described.FormatVersion, FormatVersion)
	case described.GenesisHash != genesisHash:
		return nil, fmt.Errorf("%w: genesis hash %s, expected %s", ErrInvalid, described.GenesisHash, genesisHash)
	}
	return described, nil
}

func extractFile(name string, contents io.Reader, target string) error {
	subdirectory, fileName, _ := strings.Cut(name, "/")
	if !fs.ValidPath(name) || fileName != path.Base(name) || !slices.Contains([]string{datadir.SnapshotsName, datadir.BlocksName, datadir.CertificatesName, datadir.IndexName, datadir.PrunedIndexName}, subdirectory) {
		return fmt.Errorf("%w: unexpected file %q", ErrInvalid, name)
	}
	if err := diskio.CreateDirectory(filepath.Join(target, subdirectory)); err != nil {
		return err
	}
	err := diskio.WriteFile(filepath.Join(target, subdirectory, fileName), func(file io.Writer) error {
		_, err := io.Copy(file, contents)
		return err
	})
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: the stream ends in %s", ErrInvalid, name)
	}
	return err
}
