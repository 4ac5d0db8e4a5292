package chain

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"sort"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/base/hashindex"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// RecordTable locates the payments of a batch, and hashes or decodes one only on demand. A replica needs no more for
// the payments of other nodes. It is safe for concurrent use, holds no pointer per payment, and does not retain its
// Entry.
//
// Its methods take a row, from 0 up to Len.
type RecordTable struct {
	header EntryHeader
	// encoded holds the records, at the offsets of rows.
	encoded  []byte
	prefixes []hashindex.Prefix
	hashes   hashCache
	rows     []recordRow
	runs     []tableRun
	// effectRows lists the rows whose payments have Effects.
	effectRows []int
	// intentIDs holds the intent ID of each of intentRows.
	intentIDs  []common.Hash
	intentRows []int
	// firstGasUsed is the gas of the block before a whole batch.
	firstGasUsed uint64
}

type recordRow struct {
	cumulativeGasUsed uint64
	// nonce is set with receiverOffset.
	nonce  uint64
	offset uint32
	// receiverOffset is the position of the receiver in the record of a bare transfer, and otherwise 0.
	receiverOffset uint16
	// valueBytes is the length of the value, which ends at valueEnd in the record.
	valueBytes, valueEnd uint8
}

type tableRun struct {
	origin     Origin
	firstIndex uint32
	firstRow   int
}

// emptyRecordTable belongs to every entry that is not a valid batch.
var emptyRecordTable RecordTable

// ScanBody is DecodeBody, except that for a batch it prepares only Records.
func (e *Entry) ScanBody() error {
	if e.Kind != KindBatch {
		return e.DecodeBody()
	}
	e.scanOnce.Do(func() {
		table, err := e.buildRecordTable()
		if err != nil {
			e.scanError = fmt.Errorf("%w: body of %s: %w", ErrMalformedEntry, e.Position(), err)
			return
		}
		e.records = table
		e.hasRecords.Store(true)
	})
	return e.scanError
}

// Records returns the table of a batch. It is empty for any other entry, and if ScanBody fails.
func (e *Entry) Records() *RecordTable {
	if e.Kind != KindBatch || e.ScanBody() != nil {
		return &emptyRecordTable
	}
	return e.records
}

func (e *Entry) buildRecordTable() (*RecordTable, error) {
	table, err := e.locateRecords()
	if err != nil {
		return nil, err
	}
	if e.knownHashes != nil {
		table.hashes.fill(func() []common.Hash { return e.knownHashes })
	} else if e.hasPayments.Load() {
		table.hashes.fill(func() []common.Hash {
			hashes := make([]common.Hash, len(e.payments))
			for row := range hashes {
				hashes[row] = e.payments[row].Hash
			}
			return hashes
		})
	}
	table.computeMissingPrefixes()
	return table, nil
}

// locateRecords returns the table of a batch without the prefixes that the batch does not record.
func (e *Entry) locateRecords() (*RecordTable, error) {
	body, err := e.getBody()
	if err != nil {
		return nil, err
	}
	count := int(e.Count - e.FirstIndex)
	if count > len(body.content)/batchRecordOverheadBytes {
		return nil, fmt.Errorf("%d bytes cannot hold %d records", len(body.content), count)
	}
	table := &RecordTable{header: e.EntryHeader, encoded: body.content, rows: make([]recordRow, 0, count)}
	table.prefixes = body.getHashPrefixes()
	table.runs = make([]tableRun, 0, max(1, len(body.origins)/RunBytes))
	offset, gasUsed := 0, uint64(0)
	for run := range e.Runs() {
		gasUsed, err = table.addRun(run, offset, gasUsed)
		if err != nil {
			return nil, err
		}
		offset += len(run.Records)
	}
	// The header has the block's gas after the batch, not before it.
	table.firstGasUsed = e.GasUsed - gasUsed
	for row := range table.rows {
		table.rows[row].cumulativeGasUsed += table.firstGasUsed
	}
	return table, nil
}

// addRun appends the rows of run, whose records begin at offset. It returns gasUsed plus their gas.
func (t *RecordTable) addRun(run Run, offset int, gasUsed uint64) (uint64, error) {
	t.runs = append(t.runs, tableRun{origin: run.Origin, firstIndex: run.FirstIndex, firstRow: len(t.rows)})
	records, end := run.Records, offset+len(run.Records)
	// buffer is the memory of the effects of the last payment that has any.
	var buffer *effects.Effects
	for number := range run.Count {
		t.rows = append(t.rows, recordRow{offset: uint32(end - len(records))})
		row := &t.rows[len(t.rows)-1]
		if recordBytes := row.locateBareTransfer(records); recordBytes > 0 {
			gasUsed += params.TxGas
			records = records[recordBytes:]
		} else {
			record := batchRecord{buffer: buffer}
			rest, err := record.decode(&t.header, records)
			if err != nil {
				return 0, fmt.Errorf("payment %d: %w", run.FirstIndex+number, err)
			}
			if record.effects != nil {
				t.addEffectRow(len(t.rows)-1, record.effects)
				buffer = record.effects
			}
			gasUsed += record.getGasUsed()
			records = rest
		}
		row.cumulativeGasUsed = gasUsed
	}
	if len(records) != 0 {
		return 0, fmt.Errorf("%d bytes follow the last record of a run", len(records))
	}
	return gasUsed, nil
}

func (t *RecordTable) addEffectRow(row int, recorded *effects.Effects) {
	t.effectRows = append(t.effectRows, row)
	if recorded.IntentID != (common.Hash{}) {
		t.intentIDs = append(t.intentIDs, recorded.IntentID)
		t.intentRows = append(t.intentRows, row)
	}
}

// Len returns the number of rows.
func (t *RecordTable) Len() int { return len(t.rows) }

// Block returns the number of the batch's block.
func (t *RecordTable) Block() uint64 { return t.header.Block }

// ListEffectRows returns the rows whose payments have Effects. The caller must not modify them.
func (t *RecordTable) ListEffectRows() []int { return t.effectRows }

// ListIntents returns each Payment.GetIntentID, and the row of its payment. The caller must not modify them.
func (t *RecordTable) ListIntents() (ids []common.Hash, rows []int) { return t.intentIDs, t.intentRows }

// EstimateMemory returns the approximate number of bytes that the table retains.
func (t *RecordTable) EstimateMemory() int {
	const rowBytes = common.HashLength + HashPrefixBytes + int(unsafe.Sizeof(recordRow{}))
	return int(unsafe.Sizeof(*t)) + BatchOverheadBytes + len(t.encoded) + (len(t.rows)+len(t.intentRows))*rowBytes +
		len(t.runs)*(RunBytes+int(unsafe.Sizeof(tableRun{})))
}

func (t *RecordTable) findRun(row int) *tableRun {
	return &t.runs[sort.Search(len(t.runs), func(index int) bool { return t.runs[index].firstRow > row })-1]
}

// GetIndex returns the index of a row's payment in its block.
func (t *RecordTable) GetIndex(row int) uint32 {
	run := t.findRun(row)
	return run.firstIndex + uint32(row-run.firstRow)
}

// GetOrigin returns the origin of a row's payment.
func (t *RecordTable) GetOrigin(row int) Origin { return t.findRun(row).origin }

// FindRow returns the row of the payment with that index in its block, if the table has it.
func (t *RecordTable) FindRow(index uint32) (int, bool) {
	next := sort.Search(len(t.runs), func(number int) bool { return t.runs[number].firstIndex > index })
	if next == 0 {
		return 0, false
	}
	row := t.runs[next-1].firstRow + int(index-t.runs[next-1].firstIndex)
	return row, row < len(t.rows) && (next == len(t.runs) || row < t.runs[next].firstRow)
}

// GetRaw returns the signed transaction of a row.
func (t *RecordTable) GetRaw(row int) []byte {
	record := t.encoded[t.rows[row].offset:]
	length := binary.BigEndian.Uint32(record[common.AddressLength:]) &^ hasEffectsFlag
	return slices.Clip(record[batchRecordOverheadBytes:][:length])
}

// GetParties returns the sender of a row's payment, and its receiver if it is a bare transfer, else the sender again.
func (t *RecordTable) GetParties(row int) (sender, receiver *common.Address) {
	location := &t.rows[row]
	record := t.encoded[location.offset:]
	return (*common.Address)(record), (*common.Address)(record[location.receiverOffset:])
}

// GetBareTransfer sets value and returns the nonce, if the payment of a row is a bare transfer.
func (t *RecordTable) GetBareTransfer(row int, value *uint256.Int) (nonce uint64, isBare bool) {
	location := &t.rows[row]
	digits := t.encoded[location.offset:][location.valueEnd-location.valueBytes : location.valueEnd]
	if len(digits) > 8 {
		value.SetBytes(digits)
	} else {
		value.SetUint64(decodeSaturated(digits))
	}
	return location.nonce, location.receiverOffset != 0
}

// GetEffects is Payment.GetEffects for a row.
func (t *RecordTable) GetEffects(row int, buffer *effects.Effects) *effects.Effects {
	location := &t.rows[row]
	if location.receiverOffset == 0 {
		var payment Payment
		t.decodeInto(row, &common.Hash{}, &payment, nil)
		return payment.GetEffects(buffer)
	}
	record := t.encoded[location.offset:]
	transfer := buffer.SetPlainTransfer((*common.Address)(record), location.nonce, params.TxGas)
	transfer.To = common.Address(record[location.receiverOffset:])
	t.GetBareTransfer(row, &transfer.Value)
	return buffer
}

// DecodeEffects sets buffer to the effects of a row. Unlike GetEffects, it uses the memory of buffer for any payment.
func (t *RecordTable) DecodeEffects(row int, buffer *effects.Effects) {
	if length := t.encoded[t.rows[row].offset+common.AddressLength:]; binary.BigEndian.Uint32(length) < hasEffectsFlag {
		t.GetEffects(row, buffer)
		return
	}
	t.decodeRecord(row, &batchRecord{buffer: buffer})
}

// decodeRecord panics if a producer has signed a batch with a transaction that it could not have executed: see
// locateBareTransfer.
func (t *RecordTable) decodeRecord(row int, record *batchRecord) {
	_, err := record.decode(&t.header, t.encoded[t.rows[row].offset:])
	if err != nil {
		panic(fmt.Errorf("%w: payment %d of block %d: %w", ErrMalformedEntry, t.GetIndex(row), t.header.Block, err))
	}
}

// Decode sets payment to that of a row, as Entry.Payments has it.
func (t *RecordTable) Decode(row int, payment *Payment) {
	hash := t.GetHash(row)
	t.decodeInto(row, &hash, payment, nil)
}

// DecodeLike is Decode for a row whose signed transaction is that of parsed. It does not read parsed.Sender.
func (t *RecordTable) DecodeLike(row int, parsed, payment *Payment) {
	location := &t.rows[row]
	if location.receiverOffset == 0 {
		t.decodeInto(row, &parsed.Hash, payment, nil)
		return
	}
	*payment = Payment{
		Raw: parsed.Raw, Hash: parsed.Hash, Sender: common.Address(t.encoded[location.offset:]), To: parsed.To,
		Value: parsed.Value, Nonce: parsed.Nonce, Memo: parsed.Memo, GasUsed: parsed.GasUsed, FeeCap: parsed.FeeCap,
		CumulativeGasUsed: location.cumulativeGasUsed, Origin: t.GetOrigin(row),
	}
}

// decodeInto is Decode for a row with that hash. Any Effects of payment use the memory of buffer, unless that is nil.
func (t *RecordTable) decodeInto(row int, hash *common.Hash, payment *Payment, buffer *effects.Effects) {
	record := batchRecord{buffer: buffer}
	t.decodeRecord(row, &record)
	record.fillPayment(payment)
	payment.Hash = *hash
	payment.CumulativeGasUsed = t.rows[row].cumulativeGasUsed
	payment.Origin = t.GetOrigin(row)
}

// SelectByParty is IteratePayments for the payments with a party for which isSelected is true. Among bare transfers it
// decodes no other.
func SelectByParty(entries []*Entry, isSelected func(common.Address) bool) iter.Seq2[uint32, *Payment] {
	return func(yield func(uint32, *Payment) bool) {
		var buffer effects.Effects
		for _, entry := range entries {
			records := entry.Records()
			for row := range records.Len() {
				payment := records.decodeIfSelected(row, isSelected, &buffer)
				if payment != nil && !yield(records.GetIndex(row), payment) {
					return
				}
			}
		}
	}
}

func (t *RecordTable) decodeIfSelected(row int, isSelected func(common.Address) bool, buffer *effects.Effects) *Payment {
	sender, receiver := t.GetParties(row)
	if t.rows[row].receiverOffset != 0 && !isSelected(*sender) && !isSelected(*receiver) {
		return nil
	}
	var payment Payment
	t.decodeInto(row, &common.Hash{}, &payment, buffer)
	for party := range payment.Parties() {
		if isSelected(party) {
			payment.Hash = t.GetHash(row)
			if payment.Effects != nil {
				payment.Effects = buffer.Clone()
			}
			return new(payment)
		}
	}
	return nil
}
