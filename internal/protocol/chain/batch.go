package chain

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// A batch body is a run of records: sender (20 bytes), length (4 bytes), signed transaction.
const batchRecordOverheadBytes = common.AddressLength + 4

// GetBatchRecordBytes returns the number of bytes that payment adds to an encoded batch.
func GetBatchRecordBytes(payment *Payment) int { return batchRecordOverheadBytes + len(payment.Raw) }

// NewBatch returns a signed batch of copies of payments. header comes from NewChildHeader, and
// accumulator holds the earlier payments of the block; NewBatch adds the new payments to both.
func NewBatch(header EntryHeader, payments []*Payment, accumulator *Accumulator, signer Signer) *Entry {
	copies := make([]Payment, len(payments))
	bodyBytes := 0
	for index, payment := range payments {
		bodyBytes += GetBatchRecordBytes(payment)
		accumulator.Add(payment.Hash)
		header.GasUsed += payment.GasUsed
		copies[index] = *payment
		copies[index].CumulativeGasUsed = header.GasUsed
	}
	header.Count += uint32(len(payments))
	header.PaymentsRoot = accumulator.Root()

	buffer := header.encode(bodyBytes)
	for index, payment := range payments {
		buffer = append(buffer, payment.Sender[:]...)
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(payment.Raw)))
		buffer = append(buffer, payment.Raw...)
		copies[index].Raw = buffer[len(buffer)-len(payment.Raw) : len(buffer) : len(buffer)]
	}
	entry := finishEntry(header, buffer, signer)
	entry.decodeOnce.Do(func() { entry.payments = copies })
	return entry
}

func decodeBatch(header *EntryHeader, body []byte) ([]Payment, error) {
	payments := make([]Payment, header.Count-header.FirstIndex)
	for index := range payments {
		var fields transactionFields
		sender, raw, rest, err := decodeBatchRecord(body, &fields)
		if err != nil {
			return nil, fmt.Errorf("record %d: %w", index, err)
		}
		payments[index].setFieldsExceptHash(raw, &fields)
		payments[index].Sender, body = *sender, rest
	}
	if len(body) != 0 {
		return nil, fmt.Errorf("%d bytes follow the last record", len(body))
	}
	setHashes(payments)
	gasUsed := header.GasUsed
	for index := len(payments) - 1; index >= 0; index-- {
		payments[index].CumulativeGasUsed = gasUsed
		gasUsed -= payments[index].GasUsed
	}
	return payments, nil
}

// setHashes hashes the payments several at a time.
func setHashes(payments []Payment) {
	const chunkLength = 16 * KeccakWayCount
	var messages [chunkLength][]byte
	var hashes [chunkLength]common.Hash
	for chunk := range slices.Chunk(payments, chunkLength) {
		for index := range chunk {
			messages[index] = chunk[index].Raw
		}
		ComputeKeccaks(messages[:len(chunk)], hashes[:])
		for index := range chunk {
			chunk[index].Hash = hashes[index]
		}
	}
}

// decodeBatchRecord fills fields from the first record of body, and returns that record's parts and the other records.
func decodeBatchRecord(body []byte, fields *transactionFields) (sender *common.Address, raw, rest []byte, _ error) {
	if len(body) < batchRecordOverheadBytes {
		return nil, nil, nil, fmt.Errorf("needs %d bytes, %d remain", batchRecordOverheadBytes, len(body))
	}
	end := batchRecordOverheadBytes + int(binary.BigEndian.Uint32(body[common.AddressLength:]))
	if end > len(body) {
		return nil, nil, nil, fmt.Errorf("needs %d bytes, %d remain", end, len(body))
	}
	raw = body[batchRecordOverheadBytes:end:end]
	return (*common.Address)(body), raw, body[end:], fields.decode(raw)
}
