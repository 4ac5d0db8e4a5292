package history

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// A slot file holds the RLP of the attached certificate of each block.
// A block with detached certificates also has a checked file with the list of those.
const (
	detachedSuffix = ".detached"
	// maxSignedPrefixBytes bounds the RLP of a BrokerAck, and of a Certificate without its acks.
	maxSignedPrefixBytes = 192
)

// slotSuffixes name the two slot files of a range. A write replaces the lesser certificate of a block, so a torn
// write leaves the greater one. The second file is optional.
var slotSuffixes = [...]string{".certificates", ".alternate-certificates"}

// Certificates holds the certificates of each block. It is safe for concurrent use.
type Certificates struct {
	directory string
	slotBytes int
	// mu keeps a read from seeing half of a slot. Detached certificates are replaced atomically.
	mu sync.RWMutex
	// writeMutex is held for a whole Write, because a failed sync also drops the pages of a concurrent one.
	writeMutex sync.Mutex
	// overwrittenCorruptPaths holds the files in which Write has replaced a corrupt slot since the last Scrub. writeMutex guards it.
	overwrittenCorruptPaths map[string]bool
	// syncPath is diskio.SyncPath, except in tests.
	syncPath func(path string) error
}

// OpenCertificates opens the certificate files in directory, for a chain with brokerCount brokers.
func OpenCertificates(directory string, brokerCount int) (*Certificates, error) {
	_, err := diskio.PrepareDirectory(directory)
	return &Certificates{
		directory: directory, slotBytes: getCertificateSlotBytes(brokerCount),
		overwrittenCorruptPaths: map[string]bool{}, syncPath: diskio.SyncPath,
	}, err
}

func getCertificateSlotBytes(brokerCount int) int {
	return certificateHeaderBytes + maxSignedPrefixBytes*(brokerCount+1)
}

func (c *Certificates) locateSlot(number uint64, suffix string) (path string, offset int64) {
	return locateSlot(c.directory, number, suffix, c.slotBytes)
}

func (c *Certificates) getDetachedPath(number uint64) string {
	return filepath.Join(c.directory, Range{number, number}.formatName(detachedSuffix))
}

// Read returns the certificates of a block that are stored and not corrupt.
func (c *Certificates) Read(number uint64) (chain.BlockCertificates, error) {
	c.mu.RLock()
	slots, err := c.readSlots(number)
	c.mu.RUnlock()
	stored := chain.BlockCertificates{Block: number, Attached: slots[slots.getGreaterIndex()].certificate}
	if err != nil {
		return stored, err
	}
	detached, err := c.readDetached(number)
	return stored.Merge(detached), err
}

// certificateSlot is the content of one slot. certificate is nil if the slot is empty, corrupt or unreadable.
type certificateSlot struct {
	certificate *chain.Certificate
	isCorrupt   bool
}

func (s certificateSlot) getCount() uint32 {
	return chain.BlockCertificates{Attached: s.certificate}.GetAttachedCount()
}

// slotPair holds the slots of one block, in the order of slotSuffixes.
type slotPair [len(slotSuffixes)]certificateSlot

// getGreaterIndex returns the index of the slot with the greater certificate. If both are empty it is 1, so the first write goes to slot 0.
func (p slotPair) getGreaterIndex() int {
	if p[0].certificate != nil && p[0].getCount() >= p[1].getCount() {
		return 0
	}
	return 1
}

func (c *Certificates) readSlots(number uint64) (slots slotPair, _ error) {
	for index, suffix := range slotSuffixes {
		path, offset := c.locateSlot(number, suffix)
		file, err := os.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return slots, err
		}
		slots[index] = c.readSlot(file, offset, number)
		_ = file.Close()
	}
	return slots, nil
}

func (c *Certificates) readDetached(number uint64) (chain.BlockCertificates, error) {
	detached, err := readCheckedFile[[]*chain.DetachedCertificate](c.getDetachedPath(number))
	if errors.Is(err, errCorrupt) {
		err = nil
	}
	return chain.BlockCertificates{Block: number, Detached: detached}, err
}

func (c *Certificates) readSlot(file io.ReaderAt, offset int64, number uint64) certificateSlot {
	slot, certificate := make([]byte, c.slotBytes), new(chain.Certificate)
	if readAt(file, slot, offset) != nil {
		return certificateSlot{}
	}
	if !decodeSlot(slot, certificate) || certificate.Prefix.Position.Block != number || certificate.Prefix.Position.Count == 0 {
		return certificateSlot{isCorrupt: isSlotCorrupt(slot)}
	}
	return certificateSlot{certificate: certificate}
}

// Write durably stores each certificate that promises more than the stored ones of its block. After a failed sync,
// a read may return bytes that will never reach the disk, so Write also writes those that seem to be stored already.
func (c *Certificates) Write(blocks []chain.BlockCertificates) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	changedPaths := map[string]bool{}
	for _, certificates := range blocks {
		if certificates.Attached != nil {
			if err := c.writeSlot(certificates.Attached, changedPaths); err != nil {
				return err
			}
		}
		if len(certificates.Detached) > 0 {
			if err := c.writeDetached(certificates); err != nil {
				return err
			}
		}
	}
	for path := range changedPaths {
		if err := c.syncPath(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (c *Certificates) writeDetached(certificates chain.BlockCertificates) error {
	stored, err := c.readDetached(certificates.Block)
	if err != nil {
		return err
	}
	return writeCheckedFile(c.getDetachedPath(certificates.Block), stored.Merge(certificates).Detached)
}

func (c *Certificates) writeSlot(certificate *chain.Certificate, changedPaths map[string]bool) error {
	number := certificate.Prefix.Position.Block
	slots, err := c.readSlots(number)
	if err != nil {
		return err
	}
	fileIndex := slots.getGreaterIndex()
	if stored := slots[fileIndex]; stored.certificate != nil && stored.getCount() >= certificate.Prefix.Position.Count {
		// A torn write of the same bytes changes nothing.
		certificate = stored.certificate
	} else {
		fileIndex = 1 - fileIndex
	}
	slot, err := encodeSlot(chain.MustEncodeRLP(certificate), c.slotBytes)
	if err != nil {
		return fmt.Errorf("certificate of block %d has %d acks, more than there are brokers", number, len(certificate.Acks))
	}
	path, offset := c.locateSlot(number, slotSuffixes[fileIndex])
	file, err := openSlotFile(path, c.syncPath)
	if err != nil {
		return err
	}
	defer file.Close()
	changedPaths[path] = true
	if slots[fileIndex].isCorrupt {
		c.overwrittenCorruptPaths[path] = true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err = file.WriteAt(slot, offset)
	return err
}

// listFiles returns the names of the files whose range matches.
func (c *Certificates) listFiles(matches func(Range) bool) ([]string, error) {
	return listMatchingFiles(c.directory, append(slotSuffixes[:], detachedSuffix), matches)
}

// Prune deletes the files that hold only blocks below floor.
func (c *Certificates) Prune(floor uint64) error {
	names, err := c.listFiles(func(blocks Range) bool { return blocks.Last < floor })
	return errors.Join(err, removeFiles(c.directory, names))
}
