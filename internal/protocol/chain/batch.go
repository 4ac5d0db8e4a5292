package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// The content of sectionPayments is a run of records: sender (20 bytes), length (4 bytes), signed transaction.
// In sectionedEntryFormat, hasEffectsFlag in that length says that a second length and the payment's effects follow.
const (
	recordLengthBytes        = 4
	batchRecordOverheadBytes = common.AddressLength + recordLengthBytes
	hasEffectsFlag           = 1 << 31

	// MaxBatchRecordOverheadBytes is the size of a record without its transaction and its effects.
	MaxBatchRecordOverheadBytes = batchRecordOverheadBytes + recordLengthBytes
)

// GetBatchRecordBytes returns the number of bytes that payment adds to an encoded batch.
func GetBatchRecordBytes(payment *Payment) int {
	if payment.Effects != nil {
		return batchRecordOverheadBytes + len(payment.Raw) + recordLengthBytes + payment.Effects.CountEncodedBytes()
	}
	return batchRecordOverheadBytes + len(payment.Raw)
}

// NewBatch returns a signed batch of copies of payments. header comes from NewChildHeader, and
// accumulator holds the earlier payments of the block; NewBatch adds the new payments to both.
// No payment may have Effects in a block of ProtocolVersion1.
func NewBatch(header EntryHeader, payments []*Payment, accumulator *Accumulator, signer Signer) *Entry {
	return buildDecodedBatch(header, payments, accumulator).appendSignature(signer)
}

// UnsignedBatch is a batch that lacks only its signature.
type UnsignedBatch struct{ entry *Entry }

// Sign completes the batch. Call it once.
func (u *UnsignedBatch) Sign(signer Signer) *Entry { return u.entry.appendSignature(signer) }

// BuildBatch does all the work of NewBatch that needs no key. Unless a payment has Effects, the batch keeps no decoded
// payments, which would take more memory than its encoding, and which the collector would have to scan.
func BuildBatch(header EntryHeader, payments []*Payment, accumulator *Accumulator) *UnsignedBatch {
	hashes, gasUsed := make([]common.Hash, len(payments)), uint64(0)
	for index, payment := range payments {
		if payment.Effects != nil {
			return &UnsignedBatch{buildDecodedBatch(header, payments, accumulator)}
		}
		hashes[index] = payment.Hash
		gasUsed += payment.GasUsed
	}
	header.GasUsed += gasUsed
	entry := encodeBatch(header, payments, accumulator.addLeaves(hashes), accumulator, func(int, []byte) {})
	entry.knownHashes = hashes
	return &UnsignedBatch{entry}
}

// buildDecodedBatch returns an unsigned batch that has copies of payments.
func buildDecodedBatch(header EntryHeader, payments []*Payment, accumulator *Accumulator) *Entry {
	copies := make([]Payment, len(payments))
	for index, payment := range payments {
		copies[index] = *payment
		if payment.Effects != nil {
			copies[index].setRecordedEffects(payment.Raw, payment.Effects)
			copies[index].Hash = payment.Hash
			copies[index].Origin = payment.Origin
		}
		header.GasUsed += copies[index].GasUsed
		copies[index].CumulativeGasUsed = header.GasUsed
	}
	setRaw := func(index int, raw []byte) { copies[index].Raw = raw }
	entry := encodeBatch(header, payments, accumulator.AddPayments(copies), accumulator, setRaw)
	entry.decodeOnce.Do(func() { entry.payments = copies })
	entry.hasPayments.Store(true)
	return entry
}

// encodeBatch returns an unsigned batch. header.GasUsed and accumulator include payments. handleRaw gets each
// transaction as a part of the entry.
func encodeBatch(
	header EntryHeader, payments []*Payment, subtreeRoots []byte, accumulator *Accumulator,
	handleRaw func(index int, raw []byte),
) *Entry {
	bodyBytes := 0
	for _, payment := range payments {
		bodyBytes += GetBatchRecordBytes(payment)
	}
	header.Count += uint32(len(payments))
	header.PaymentsRoot = accumulator.Root()

	origins := encodeRuns(payments)
	buffer := beginBatch(&header, bodyBytes, len(origins)+len(subtreeRoots)+measureHashPrefixes(len(payments)))
	for index, payment := range payments {
		length := uint32(len(payment.Raw))
		if payment.Effects != nil {
			length |= hasEffectsFlag
		}
		buffer = append(buffer, payment.Sender[:]...)
		buffer = binary.BigEndian.AppendUint32(buffer, length)
		buffer = append(buffer, payment.Raw...)
		handleRaw(index, slices.Clip(buffer[len(buffer)-len(payment.Raw):]))
		if payment.Effects != nil {
			buffer = appendEffects(buffer, &header, payment.Effects)
		}
	}
	buffer = appendOptionalSection(buffer, sectionOrigins, origins)
	buffer = appendOptionalSection(buffer, sectionSubtreeRoots, subtreeRoots)
	return newUnsignedEntry(header, appendHashPrefixes(buffer, payments))
}

func appendEffects(buffer []byte, header *EntryHeader, recorded *effects.Effects) []byte {
	if !header.hasSections() {
		panic(fmt.Sprintf("block %d has protocol version 1, whose entries cannot hold effects", header.Block))
	}
	start := len(buffer) + recordLengthBytes
	buffer = recorded.AppendEncoding(binary.BigEndian.AppendUint32(buffer, 0))
	binary.BigEndian.PutUint32(buffer[start-recordLengthBytes:], uint32(len(buffer)-start))
	return buffer
}

func (e *Entry) decodeBatch() ([]Payment, error) {
	payments := make([]Payment, e.Count-e.FirstIndex)
	for run := range e.Runs() {
		err := decodeRecords(&e.EntryHeader, run, payments[run.FirstIndex-e.FirstIndex:][:run.Count])
		if err != nil {
			return nil, err
		}
	}
	if e.hasRecords.Load() {
		for row, hash := range e.records.Hashes() {
			payments[row].Hash = hash
		}
	} else {
		setHashes(payments)
	}
	err := e.checkHashPrefixes(payments)
	if err != nil {
		return nil, err
	}
	gasUsed := e.GasUsed
	for index := len(payments) - 1; index >= 0; index-- {
		payments[index].CumulativeGasUsed = gasUsed
		gasUsed -= payments[index].GasUsed
	}
	return payments, nil
}

// decodeRecords fills payments, one for each record of run, but for Hash and CumulativeGasUsed.
func decodeRecords(header *EntryHeader, run Run, payments []Payment) error {
	records := run.Records
	for index := range payments {
		var record batchRecord
		rest, err := record.decode(header, records)
		if err != nil {
			return fmt.Errorf("payment %d: %w", int(run.FirstIndex)+index, err)
		}
		record.fillPayment(&payments[index])
		payments[index].Origin = run.Origin
		records = rest
	}
	if len(records) != 0 {
		return fmt.Errorf("%d bytes follow the last record of a run", len(records))
	}
	return nil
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

// batchRecord is one parsed record. It points into its batch.
type batchRecord struct {
	sender *common.Address
	raw    []byte
	// effects is nil for a plain transfer. Otherwise fields is unset, so that a reader need not know the payment's
	// type.
	effects *effects.Effects
	fields  transactionFields
	// buffer, unless it is nil, is the memory into which decode reads the effects.
	buffer *effects.Effects
}

// decode fills the zero record r from the first record of body, and returns the other records.
func (r *batchRecord) decode(header *EntryHeader, body []byte) (rest []byte, err error) {
	if len(body) < batchRecordOverheadBytes {
		return nil, fmt.Errorf("needs %d bytes, %d remain", batchRecordOverheadBytes, len(body))
	}
	length := binary.BigEndian.Uint32(body[common.AddressLength:])
	hasEffects := header.hasSections() && length&hasEffectsFlag != 0
	if hasEffects {
		length -= hasEffectsFlag
	}
	end := batchRecordOverheadBytes + int(length)
	if end > len(body) {
		return nil, fmt.Errorf("needs %d bytes, %d remain", end, len(body))
	}
	r.sender = (*common.Address)(body)
	r.raw = body[batchRecordOverheadBytes:end:end]
	if hasEffects {
		return r.decodeEffects(body[end:])
	}
	return body[end:], r.fields.decode(r.raw)
}

func (r *batchRecord) decodeEffects(encoded []byte) (rest []byte, err error) {
	if len(r.raw) == 0 || len(encoded) < recordLengthBytes {
		return nil, errors.New("the transaction or the length of its effects is missing")
	}
	end := recordLengthBytes + int(binary.BigEndian.Uint32(encoded))
	if end > len(encoded) {
		return nil, fmt.Errorf("the effects need %d bytes, %d remain", end, len(encoded))
	}
	r.effects = r.buffer
	if r.effects == nil {
		r.effects = new(effects.Effects)
	}
	return encoded[end:], r.effects.Decode(encoded[recordLengthBytes:end], *r.sender, len(r.raw))
}

func (r *batchRecord) getGasUsed() uint64 {
	if r.effects != nil {
		return r.effects.GasUsed
	}
	return ComputeGasUsed(r.fields.calldata, r.fields.accessAddressCount, r.fields.accessKeyCount)
}

// fillPayment sets all fields of payment but Hash and CumulativeGasUsed.
func (r *batchRecord) fillPayment(payment *Payment) {
	if r.effects != nil {
		payment.setRecordedEffects(r.raw, r.effects)
		return
	}
	payment.setFieldsExceptHash(r.raw, &r.fields)
	payment.Sender = *r.sender
}

// setRecordedEffects makes p the payment that every reader of its record sees, without Hash and CumulativeGasUsed.
// The leader has checked its fee cap.
func (p *Payment) setRecordedEffects(raw []byte, recorded *effects.Effects) {
	*p = Payment{
		Raw: raw, Sender: recorded.Sender, Nonce: max(recorded.NextNonce, 1) - 1,
		GasUsed: recorded.GasUsed, FeeCap: math.MaxUint64, Effects: recorded,
	}
}
