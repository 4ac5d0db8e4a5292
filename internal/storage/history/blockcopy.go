package history

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// CopyBlock writes the length of the input of chain.DecodeBlock, in 4 big-endian bytes, and then that input, using no
// memory but buffer.
func (b *Blocks) CopyBlock(writer io.Writer, number uint64, buffer []byte) error {
	return b.streamRecord(number, func(record *blockRecord) error {
		if _, err := writer.Write(binary.BigEndian.AppendUint32(nil, record.bodyBytes)); err != nil {
			return err
		}
		return record.copyBody(writer, buffer)
	})
}

// streamRecord is readRecord for a function that cannot start over with another copy of the block.
func (b *Blocks) streamRecord(number uint64, stream func(*blockRecord) error) error {
	hasStarted := false
	return b.readRecord(number, func(record *blockRecord) error {
		if hasStarted {
			return fmt.Errorf("block %d was corrupt, and another copy is stored", number)
		}
		hasStarted = true
		return stream(record)
	})
}

// copyBody writes the last byte only once the checksum has matched, so a corrupt block is never whole.
func (r *blockRecord) copyBody(writer io.Writer, buffer []byte) error {
	checksum := diskio.NewChecksum()
	for offset, end := r.getBodyOffset(), r.getEnd(); offset < end; {
		chunk := buffer[:min(int64(len(buffer)), end-offset)]
		if err := readAt(r.file, chunk, offset); err != nil {
			return err
		}
		checksum.Write(chunk)
		offset += int64(len(chunk))
		if offset == end && checksum.Sum32() != r.bodyChecksum {
			return fmt.Errorf("%w: checksum of the body of block %d", errCorrupt, r.number)
		}
		if _, err := writer.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}
