package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// A checked file is: checksum, version, and the RLP of one value.
const checkedHeaderBytes = 6

// readCheckedFile returns the zero value if there is no file at path.
func readCheckedFile[Value any](path string) (zero Value, _ error) {
	contents, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return zero, nil
	} else if err != nil {
		return zero, err
	}
	var value Value
	if len(contents) < checkedHeaderBytes || !hasValidChecksum(contents) ||
		!isReadableVersion(binary.BigEndian.Uint16(contents[4:])) ||
		rlp.DecodeBytes(contents[checkedHeaderBytes:], &value) != nil {
		return zero, fmt.Errorf("%s: %w", path, errCorrupt)
	}
	return value, nil
}

// writeCheckedFile replaces the file at path atomically and durably.
func writeCheckedFile(path string, value any) error {
	contents := append(binary.BigEndian.AppendUint16(make([]byte, 4), FormatVersion), chain.MustEncodeRLP(value)...)
	binary.BigEndian.PutUint32(contents, diskio.ComputeChecksum(contents[4:]))
	return diskio.WriteFile(path, func(output io.Writer) error {
		_, err := output.Write(contents)
		return err
	})
}
