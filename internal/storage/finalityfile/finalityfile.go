// Package finalityfile keeps a broker's finality certificates across a restart. A lone producer that reads final blocks
// from the log has no other source of them.
//
// The file has entrytree.FinalitySlotCount slots of slotBytes. A certificate is in the slot of its block number, modulo
// that count: a checksum of the rest (4), FormatVersion (1), the certificate's RLP, and zeros. A slot that is torn or
// of another version counts as empty, because the producers have the originals.
package finalityfile

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/base/broadcast"
	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

const (
	// FormatVersion is that of a slot.
	FormatVersion = 1

	// slotBytes is one sector, so a torn write damages no other slot.
	slotBytes     = 512
	checksumBytes = 4
	retryDelay    = time.Second
)

// Read returns the certificates in the file at path, which may be missing. After a failed read it returns those before
// it.
func Read(path string) (certificates []chain.FinalityCertificate, _ error) {
	contents, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for slot := range slices.Chunk(contents, slotBytes) {
		if certificate, isValid := decodeSlot(slot); isValid {
			certificates = append(certificates, certificate)
		}
	}
	return certificates, err
}

func decodeSlot(slot []byte) (certificate chain.FinalityCertificate, isValid bool) {
	if len(slot) != slotBytes || binary.BigEndian.Uint32(slot) != diskio.ComputeChecksum(slot[checksumBytes:]) {
		return certificate, false
	}
	encoded := slot[checksumBytes+1:]
	_, _, padding, err := rlp.Split(encoded)
	if err != nil || slot[checksumBytes] != FormatVersion {
		return certificate, false
	}
	err = rlp.DecodeBytes(encoded[:len(encoded)-len(padding)], &certificate)
	return certificate, err == nil
}

func encodeSlot(certificate chain.FinalityCertificate) []byte {
	slot := make([]byte, slotBytes)
	slot[checksumBytes] = FormatVersion
	// The signatures of a quorum take about half of a slot.
	copy(slot[checksumBytes+1:], chain.MustEncodeRLP(&certificate))
	binary.BigEndian.PutUint32(slot, diskio.ComputeChecksum(slot[checksumBytes:]))
	return slot
}

// Writer stores certificates in the background, so that no ack waits for them. It is safe for concurrent use.
type Writer struct {
	path   string
	logger *slog.Logger
	queued broadcast.Signal
	mu     struct {
		sync.Mutex
		pendingBySlot map[uint64]chain.FinalityCertificate
	}
}

// NewWriter returns a writer of the file at path. Call Run.
func NewWriter(path string, logger *slog.Logger) *Writer {
	writer := &Writer{path: path, logger: logger}
	writer.mu.pendingBySlot = map[uint64]chain.FinalityCertificate{}
	return writer
}

// Put queues certificate. It does not block.
func (w *Writer) Put(certificate chain.FinalityCertificate) {
	w.mu.Lock()
	w.mu.pendingBySlot[certificate.Block.Number%entrytree.FinalitySlotCount] = certificate
	w.mu.Unlock()
	w.queued.Notify()
}

// Run returns after a last write once ctx has ended. It repeats a write that has failed.
func (w *Writer) Run(ctx context.Context) {
	for hasFailed := false; ; {
		queued := w.queued.GetChannel()
		isStopping := ctx.Err() != nil
		err := w.writePending()
		if err != nil && !hasFailed {
			w.logger.Warn("finality certificates are not stored; retrying", "error", err)
		}
		hasFailed = err != nil
		switch {
		case isStopping:
			return
		case hasFailed:
			_ = ctxtime.Sleep(ctx, retryDelay) // The next round notices the end of ctx.
		default:
			select {
			case <-queued:
			case <-ctx.Done():
			}
		}
	}
}

func (w *Writer) writePending() error {
	w.mu.Lock()
	written := maps.Clone(w.mu.pendingBySlot)
	w.mu.Unlock()
	if len(written) == 0 {
		return nil
	}
	if err := writeSlots(w.path, written); err != nil {
		return fmt.Errorf("write %s: %w", w.path, err)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.mu.pendingBySlot, func(slot uint64, certificate chain.FinalityCertificate) bool {
		return written[slot].Block == certificate.Block
	})
	return nil
}

func writeSlots(path string, bySlot map[uint64]chain.FinalityCertificate) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil && info.Size() == 0 {
		err = diskio.SyncPath(filepath.Dir(path))
	}
	if err != nil {
		return err
	}
	for slot, certificate := range bySlot {
		if _, err := file.WriteAt(encodeSlot(certificate), int64(slot)*slotBytes); err != nil {
			return err
		}
	}
	return diskio.Disk{}.SyncData(file)
}
