package history

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// A finality file is a slot file with the RLP of each block's complete chain.FinalityCertificate.
const (
	finalitySuffix    = ".finality"
	finalitySlotBytes = 256
)

// FinalityFiles holds the finality certificate of each block. A quorum can sign a block again, so a slot that
// is torn or corrupt just counts as empty. It is safe for concurrent use.
type FinalityFiles struct {
	directory string
	// writeMutex keeps a write from trusting a new file whose directory entry another write has yet to sync.
	writeMutex sync.Mutex
}

// OpenFinalityFiles opens the finality files in directory.
func OpenFinalityFiles(directory string) (*FinalityFiles, error) {
	_, err := diskio.PrepareDirectory(directory)
	return &FinalityFiles{directory: directory}, err
}

// Read returns the certificates of blocks, in order. The element of a block that has none is the zero value.
func (f *FinalityFiles) Read(blocks Range) []chain.FinalityCertificate {
	var certificates []chain.FinalityCertificate
	for number := blocks.First; number <= blocks.Last; {
		path, offset := locateSlot(f.directory, number, finalitySuffix, finalitySlotBytes)
		slots := make([]byte, (min(blocks.Last, getSlotFileRange(number).Last)-number+1)*finalitySlotBytes)
		if file, err := os.Open(path); err == nil {
			// Slots that cannot be read fail their checksums.
			_, _ = file.ReadAt(slots, offset)
			_ = file.Close()
		}
		for ; len(slots) > 0; slots, number = slots[finalitySlotBytes:], number+1 {
			certificate, isValid := decodeFinalitySlot(slots[:finalitySlotBytes])
			if !isValid || certificate.Block.Number != number {
				certificate = chain.FinalityCertificate{}
			}
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}

// Write durably stores complete certificates. After a failure, write them again: Read may return them from the page cache.
func (f *FinalityFiles) Write(certificates []chain.FinalityCertificate) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	for len(certificates) > 0 {
		count, blocks := 1, getSlotFileRange(certificates[0].Block.Number)
		for count < len(certificates) && blocks.Contains(certificates[count].Block.Number) {
			count++
		}
		if err := f.writeFile(certificates[:count]); err != nil {
			return err
		}
		certificates = certificates[count:]
	}
	return nil
}

// writeFile writes and syncs certificates that belong to one file.
func (f *FinalityFiles) writeFile(certificates []chain.FinalityCertificate) error {
	path, _ := locateSlot(f.directory, certificates[0].Block.Number, finalitySuffix, finalitySlotBytes)
	file, err := openSlotFile(path, diskio.SyncPath)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, certificate := range certificates {
		_, offset := locateSlot(f.directory, certificate.Block.Number, finalitySuffix, finalitySlotBytes)
		slot, err := encodeFinalitySlot(certificate)
		if err != nil {
			return fmt.Errorf("finality certificate of block %d: %w", certificate.Block.Number, err)
		}
		if _, err := file.WriteAt(slot, offset); err != nil {
			return err
		}
	}
	return file.Sync()
}

// listFiles returns the names of the files whose range matches.
func (f *FinalityFiles) listFiles(matches func(Range) bool) ([]string, error) {
	return listMatchingFiles(f.directory, []string{finalitySuffix}, matches)
}

// Prune deletes the files that hold only blocks below floor.
func (f *FinalityFiles) Prune(floor uint64) error {
	names, err := f.listFiles(func(blocks Range) bool { return blocks.Last < floor })
	return errors.Join(err, removeFiles(f.directory, names))
}
