package history

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// CopyBlock writes the length of the input of chain.DecodeBlock, in 4 big-endian bytes, and then that input, using no
// memory but buffer. It writes the last byte only once the checksum has matched, so a corrupt block is never whole.
func (b *Blocks) CopyBlock(writer io.Writer, number uint64, buffer []byte) error {
	hasStarted := false
	return b.readRecord(number, func(record *blockRecord) error {
		if hasStarted {
			return fmt.Errorf("block %d was corrupt, and another copy is stored", number)
		}
		hasStarted = true
		if _, err := writer.Write(binary.BigEndian.AppendUint32(nil, record.bodyBytes)); err != nil {
			return err
		}
		checksum := diskio.NewChecksum()
		for offset, end := record.getBodyOffset(), record.getEnd(); offset < end; {
			chunk := buffer[:min(int64(len(buffer)), end-offset)]
			if err := readAt(record.file, chunk, offset); err != nil {
				return err
			}
			checksum.Write(chunk)
			if offset += int64(len(chunk)); offset == end && checksum.Sum32() != record.bodyChecksum {
				return fmt.Errorf("%w: checksum of the body of block %d", errCorrupt, number)
			}
			if _, err := writer.Write(chunk); err != nil {
				return err
			}
		}
		return nil
	})
}
