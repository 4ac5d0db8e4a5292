package history

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// BlockProofs is what proves the payments of one block. Its void mark is a part of its seal.
type BlockProofs struct {
	// Certificates.Block is the number of the block.
	Certificates chain.BlockCertificates
	// Finality is the zero value if there is none. It is incomplete only in a copy of a segment, and in one
	// that was restored from an object storage.
	Finality chain.FinalityCertificate
}

// NewBlockProofs returns the empty proofs of a block.
func NewBlockProofs(number uint64) BlockProofs {
	return BlockProofs{Certificates: chain.BlockCertificates{Block: number}}
}

// IsEmpty reports whether p proves nothing.
func (p BlockProofs) IsEmpty() bool { return p.Certificates.IsEmpty() && !p.hasFinality() }

func (p BlockProofs) hasFinality() bool { return len(p.Finality.Signatures) > 0 }

// IsComplete reports whether p proves that the block is final, and that each of its payments was preconfirmed.
func (p BlockProofs) IsComplete() bool {
	return p.Finality.IsComplete() && p.Certificates.GetAttachedCount() >= p.Finality.Block.PaymentCount
}

// Merge returns the proofs of both. If their finality certificates name different blocks, that of newer counts.
func (p BlockProofs) Merge(newer BlockProofs) BlockProofs {
	p.Certificates = p.Certificates.Merge(newer.Certificates)
	if p.lacksFinality(newer) {
		p.Finality = newer.Finality
	}
	return p
}

func (p BlockProofs) lacksFinality(other BlockProofs) bool {
	if other.Finality.IsComplete() && !p.Finality.IsComplete() {
		return true
	}
	return other.hasFinality() && (!p.hasFinality() || p.Finality.Block != other.Finality.Block)
}

// Includes reports whether p proves all that other does.
func (p BlockProofs) Includes(other BlockProofs) bool {
	return other.Certificates.Subtract(p.Certificates).IsEmpty() && !p.lacksFinality(other)
}

// A checked record is: checksum of the rest, length of the value, and the RLP of one value.
const checkedHeaderBytes = 8

// hasValidChecksum reports whether the first 4 bytes of data are the checksum of the rest.
func hasValidChecksum(data []byte) bool {
	return len(data) >= 4 && binary.BigEndian.Uint32(data) == diskio.ComputeChecksum(data[4:])
}

func encodeCheckedRecord(value any) []byte {
	record := append(make([]byte, checkedHeaderBytes), chain.MustEncodeRLP(value)...)
	binary.BigEndian.PutUint32(record[4:], uint32(len(record)-checkedHeaderBytes))
	binary.BigEndian.PutUint32(record, diskio.ComputeChecksum(record[4:]))
	return record
}

// readCheckedRecord decodes the record at offset of a file of fileBytes into value, and returns its end.
func readCheckedRecord(file io.ReaderAt, fileBytes, offset int64, value any) (end int64, _ error) {
	var header [checkedHeaderBytes]byte
	if err := readAt(file, header[:], offset); err != nil {
		return 0, err
	}
	end = offset + checkedHeaderBytes + int64(binary.BigEndian.Uint32(header[4:]))
	if end > fileBytes {
		return 0, fmt.Errorf("%w: the record at offset %d ends after the file", errCorrupt, offset)
	}
	record := make([]byte, end-offset)
	if err := readAt(file, record, offset); err != nil {
		return 0, err
	}
	if !hasValidChecksum(record) || rlp.DecodeBytes(record[checkedHeaderBytes:], value) != nil {
		return 0, fmt.Errorf("%w: the record at offset %d", errCorrupt, offset)
	}
	return end, nil
}
