package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/diskio"
)

// A certificate file has one slot per block: checksum, version, length, and the RLP of the certificate.
const (
	certificateSuffix      = ".certificates"
	certificatesPerFile    = 4096
	certificateHeaderBytes = 8
	// maxSignedPrefixBytes bounds the RLP of a BrokerAck, and of a Certificate without its acks.
	maxSignedPrefixBytes = 192
)

// Certificates holds the certificate with the greatest count for each block. It is safe for concurrent use.
type Certificates struct {
	directory string
	slotBytes int
	// mu orders the writes, and keeps a read from seeing half of one.
	mu sync.RWMutex
}

// OpenCertificates opens the certificate files in directory, for a chain with brokerCount brokers.
func OpenCertificates(directory string, brokerCount int) (*Certificates, error) {
	_, err := diskio.PrepareDirectory(directory)
	return &Certificates{directory: directory, slotBytes: certificateHeaderBytes + maxSignedPrefixBytes*(brokerCount+1)}, err
}

func (c *Certificates) locateSlot(number uint64) (path string, offset int64) {
	first := number - number%certificatesPerFile
	name := Range{first, first + certificatesPerFile - 1}.formatName(certificateSuffix)
	return filepath.Join(c.directory, name), int64(number-first) * int64(c.slotBytes)
}

// Read returns the certificate of a block, or nil if none is stored or it is corrupt.
func (c *Certificates) Read(number uint64) (*chain.Certificate, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	path, offset := c.locateSlot(number)
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return c.readSlot(file, offset, number), nil
}

func (c *Certificates) readSlot(file io.ReaderAt, offset int64, number uint64) *chain.Certificate {
	slot := make([]byte, c.slotBytes)
	if readAt(file, slot, offset) != nil || binary.BigEndian.Uint32(slot) != diskio.ComputeChecksum(slot[4:]) {
		return nil
	}
	certificate, end := new(chain.Certificate), certificateHeaderBytes+int(binary.BigEndian.Uint16(slot[6:]))
	if binary.BigEndian.Uint16(slot[4:]) != FormatVersion || end > len(slot) ||
		rlp.DecodeBytes(slot[certificateHeaderBytes:end], certificate) != nil || certificate.Prefix.Position.Block != number {
		return nil
	}
	return certificate
}

// Write durably stores each certificate that covers more payments than the stored one of its block.
func (c *Certificates) Write(certificates []*chain.Certificate) error {
	changedPaths := map[string]bool{}
	for _, certificate := range certificates {
		if err := c.writeSlot(certificate, changedPaths); err != nil {
			return err
		}
	}
	for path := range changedPaths {
		if err := diskio.SyncPath(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (c *Certificates) writeSlot(certificate *chain.Certificate, changedPaths map[string]bool) error {
	position, encoded := certificate.Prefix.Position, chain.MustEncodeRLP(certificate)
	if certificateHeaderBytes+len(encoded) > c.slotBytes {
		return fmt.Errorf("certificate of block %d has %d acks, more than there are brokers", position.Block, len(certificate.Acks))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	path, offset := c.locateSlot(position.Block)
	if _, err := os.Stat(path); err != nil {
		changedPaths[c.directory] = true
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, diskio.FileMode)
	if err != nil {
		return err
	}
	defer file.Close()
	changedPaths[path] = true
	if stored := c.readSlot(file, offset, position.Block); stored != nil && stored.Prefix.Position.Count >= position.Count {
		return nil
	}
	slot := make([]byte, c.slotBytes)
	binary.BigEndian.PutUint16(slot[4:], FormatVersion)
	binary.BigEndian.PutUint16(slot[6:], uint16(len(encoded)))
	copy(slot[certificateHeaderBytes:], encoded)
	binary.BigEndian.PutUint32(slot, diskio.ComputeChecksum(slot[4:]))
	_, err = file.WriteAt(slot, offset)
	return err
}

// listFiles returns the names of the files whose range matches.
func (c *Certificates) listFiles(matches func(Range) bool) ([]string, error) {
	entries, err := os.ReadDir(c.directory)
	var names []string
	for _, entry := range entries {
		if blocks, isValid := parseRangeName(entry.Name(), certificateSuffix); isValid && matches(blocks) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// Prune deletes the files that hold only blocks below floor.
func (c *Certificates) Prune(floor uint64) error {
	names, err := c.listFiles(func(blocks Range) bool { return blocks.Last < floor })
	return errors.Join(err, removeFiles(c.directory, names))
}

// VisitFiles calls visit with the name and the contents of each file.
func (c *Certificates) VisitFiles(visit func(name string, contents []byte) error) error {
	names, err := c.listFiles(func(Range) bool { return true })
	if err != nil {
		return err
	}
	for _, name := range names {
		c.mu.RLock()
		contents, err := os.ReadFile(filepath.Join(c.directory, name))
		c.mu.RUnlock()
		if err == nil {
			err = visit(name, contents)
		} else if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return err
		}
	}
	return nil
}
