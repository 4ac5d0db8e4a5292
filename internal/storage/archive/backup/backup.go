package backup

import (
	"archive/tar"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// FormatVersion is the version of the backup stream: a tar of the manifest, the files, and a checksum.
// Version 1 has no index files, and version 2 no finality files. Up to version 3, the proofs are in files of their own,
// and not in segments.
const FormatVersion = 4

const (
	manifestName     = "manifest.json"
	checksumName     = "checksum.json"
	maxManifestBytes = 4096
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

// AddFile adds the byteCount bytes that write produces as the file name.
func (w *Writer) AddFile(name string, byteCount int64, write func(io.Writer) error) error {
	if err := w.tar.WriteHeader(&tar.Header{Name: name, Size: byteCount, Mode: diskio.FileMode}); err != nil {
		return err
	}
	_, _ = io.WriteString(w.checksum, name)
	return write(io.MultiWriter(w.tar, w.checksum))
}

func (w *Writer) addJSON(name string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return w.AddFile(name, int64(len(encoded)), func(output io.Writer) error {
		_, err := output.Write(encoded)
		return err
	})
}

// Verify reads a whole backup, checks its chain and its checksum, and returns the height of its snapshot.
func Verify(reader io.Reader, genesisHash common.Hash) (height uint64, err error) {
	described, err := readFiles(reader, genesisHash, func(_ string, contents io.Reader) error {
		_, err := io.Copy(io.Discard, contents)
		return err
	})
	return described.Height, err
}

// readFiles calls consume with each file of the archive, and returns the manifest if the checksum matches.
func readFiles(
	reader io.Reader,
	genesisHash common.Hash,
	consume func(name string, contents io.Reader) error,
) (manifest, error) {
	var described *manifest
	for stream, checksum := tar.NewReader(reader), crc32.NewIEEE(); ; {
		header, err := stream.Next()
		if err != nil {
			return manifest{}, fmt.Errorf("%w: the stream ends before %s: %w", ErrInvalid, checksumName, err)
		}
		expectedChecksum := checksum.Sum32()
		_, _ = io.WriteString(checksum, header.Name)
		contents := io.TeeReader(stream, checksum)
		switch {
		case described == nil:
			if described, err = readManifest(header.Name, contents, genesisHash); err != nil {
				return manifest{}, err
			}
		case header.Name == checksumName:
			var actual uint32
			if err := readJSON(contents, &actual); err != nil || actual != expectedChecksum {
				return manifest{}, fmt.Errorf("%w: the checksum does not match the contents", ErrInvalid)
			}
			return *described, nil
		default:
			if err := consume(header.Name, contents); errors.Is(err, io.ErrUnexpectedEOF) {
				return manifest{}, fmt.Errorf("%w: the stream ends in %s", ErrInvalid, header.Name)
			} else if err != nil {
				return manifest{}, err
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
