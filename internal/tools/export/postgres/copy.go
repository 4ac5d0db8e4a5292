package postgres

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/bits"

	"github.com/holiman/uint256"
	"github.com/jackc/pgx/v5"
)

// This file writes the binary format of COPY. pgx.CopyFrom would box each value, and pass each amount through big.Int.

const (
	// copyHeader is the signature, the flags and the length of the header extension.
	copyHeader      = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00"
	copyTrailer     = "\xff\xff"
	copyBufferBytes = 64 << 10
	// postgresEpoch is the Unix time of 2000-01-01, from which a timestamp counts microseconds.
	postgresEpoch = 946_684_800
	// A numeric has digits of numericBase. 2^256 has maxNumericDigitCount of them.
	numericBase          = 10_000
	maxNumericDigitCount = 20
)

// copyRows streams the rows that encodeRows writes into all columns of a table.
func copyRows(ctx context.Context, transaction pgx.Tx, table string, encodeRows func(*rowWriter) error) error {
	reader, writer := io.Pipe()
	encodeResult := make(chan error, 1)
	go func() {
		rows := &rowWriter{output: bufio.NewWriterSize(writer, copyBufferBytes)}
		// A bufio.Writer keeps its first error for Flush.
		_, _ = rows.output.WriteString(copyHeader)
		err := encodeRows(rows)
		if err == nil {
			_, _ = rows.output.WriteString(copyTrailer)
			err = rows.output.Flush()
		}
		writer.CloseWithError(err)
		encodeResult <- err
	}()
	_, err := transaction.Conn().PgConn().CopyFrom(ctx, reader, "COPY zanzibar."+table+" FROM STDIN (FORMAT binary)")
	reader.Close()
	if encodeError := <-encodeResult; isPermanent(encodeError) {
		return encodeError
	}
	if err != nil {
		return fmt.Errorf("copy into %s: %w", table, err)
	}
	return nil
}

// rowWriter collects the fields of one row at a time.
type rowWriter struct {
	output     *bufio.Writer
	fields     []byte
	fieldCount uint16
}

func (w *rowWriter) beginField(byteCount uint32) {
	w.fieldCount++
	w.fields = binary.BigEndian.AppendUint32(w.fields, byteCount)
}

func (w *rowWriter) addNull() { w.beginField(math.MaxUint32) }

func (w *rowWriter) addInteger(value uint32) {
	w.beginField(4)
	w.fields = binary.BigEndian.AppendUint32(w.fields, value)
}

func (w *rowWriter) addBigint(value uint64) {
	w.beginField(8)
	w.fields = binary.BigEndian.AppendUint64(w.fields, value)
}

func (w *rowWriter) addTime(unixTime uint64) {
	w.addBigint(uint64((int64(unixTime) - postgresEpoch) * 1e6))
}

// addBytes adds a bytea or a text, or NULL if value is empty.
func (w *rowWriter) addBytes(value []byte) {
	if len(value) == 0 {
		w.addNull()
		return
	}
	w.beginField(uint32(len(value)))
	w.fields = append(w.fields, value...)
}

// addNumeric adds the digit count, the weight of the first digit, a sign and a scale of 0, and the digits.
func (w *rowWriter) addNumeric(value uint256.Int) {
	var digits [maxNumericDigitCount]uint16
	digitCount := 0
	for ; !value.IsZero(); digitCount++ {
		var remainder uint64
		for index := (value.BitLen() - 1) / 64; index >= 0; index-- {
			value[index], remainder = bits.Div64(remainder, value[index], numericBase)
		}
		digits[digitCount] = uint16(remainder)
	}
	w.beginField(uint32(8 + 2*digitCount))
	for _, word := range [...]int{digitCount, max(0, digitCount-1), 0, 0} {
		w.fields = binary.BigEndian.AppendUint16(w.fields, uint16(word))
	}
	for index := digitCount - 1; index >= 0; index-- {
		w.fields = binary.BigEndian.AppendUint16(w.fields, digits[index])
	}
}

func (w *rowWriter) endRow() error {
	// A bufio.Writer keeps its first error for the next write.
	_, _ = w.output.Write(binary.BigEndian.AppendUint16(w.output.AvailableBuffer(), w.fieldCount))
	_, err := w.output.Write(w.fields)
	w.fields = w.fields[:0]
	w.fieldCount = 0
	return err
}
