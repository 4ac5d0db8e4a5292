package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// ErrInapplicableDelta reports a delta that was not computed from the state of the ledger.
var ErrInapplicableDelta = errors.New("delta does not apply to the ledger")

// ApplyDelta advances a ledger that has only been loaded, by ReadSnapshot and ApplyDelta, and returns the seal of its
// new state. It verifies the checksums, the addresses of the changed accounts, and that the total supply stays the
// same. The caller must know that both seals are on one chain, and must call CheckDeltas after the last delta. After an
// error the ledger must be closed.
func (l *Ledger) ApplyDelta(reader io.Reader) (*chain.Entry, error) {
	defer runtime.KeepAlive(l)
	loader := &deltaLoader{ledger: l, frames: frameReader{reader: reader}}
	if err := loader.loadAll(); err != nil {
		return nil, fmt.Errorf("apply delta: %w", err)
	}
	target := &loader.header.Target
	l.loadConfigChanges(target.Seal, target.ConfigChanges)
	l.setOrigin(target)
	return target.Seal, nil
}

// ReadDeltaSeal returns the seal of a delta from its header.
func ReadDeltaSeal(reader io.Reader, genesis *chain.Genesis) (*chain.Entry, error) {
	header, err := readDeltaHeader(&frameReader{reader: reader}, genesis)
	if err != nil {
		return nil, fmt.Errorf("read delta: %w", err)
	}
	return header.Target.Seal, nil
}

// VerifyDelta checks the checksums, the chain and the length of a delta, in the memory of one frame.
func VerifyDelta(reader io.Reader, genesis *chain.Genesis) error {
	frames := &frameReader{reader: reader}
	_, err := readDeltaHeader(frames, genesis)
	for index := 0; index < deltaSectionCount && err == nil; index++ {
		err = frames.readSection(1, func([]byte) error { return nil })
	}
	return err
}

func readDeltaHeader(frames *frameReader, genesis *chain.Genesis) (*deltaHeader, error) {
	header := new(deltaHeader)
	if err := frames.readHeader(deltaMagic, DeltaFormatVersion, header); err != nil {
		return nil, err
	}
	return header, header.Target.checkFields(genesis)
}

type deltaLoader struct {
	ledger *Ledger
	frames frameReader
	header *deltaHeader
	// supplyChange is the sum of the changes of the balances, modulo 2^256.
	supplyChange uint256.Int
}

func (d *deltaLoader) loadAll() (err error) {
	if d.header, err = readDeltaHeader(&d.frames, d.ledger.genesis); err != nil {
		return err
	}
	loaded, base, target := d.ledger.origin, &d.header.Base, &d.header.Target
	isWithinSpan := base.Block <= loaded.Block && loaded.Block <= target.Seal.Block &&
		base.AccountCount <= uint64(d.ledger.accounts.count) && base.NoticeCount <= loaded.NoticeCount
	if !isWithinSpan || d.ledger.journal.end != 0 || d.ledger.reader != nil {
		return fmt.Errorf("%w: it leads from %+v to block %d, and the ledger was loaded at %+v and has version %d",
			ErrInapplicableDelta, *base, target.Seal.Block, *loaded, d.ledger.journal.end)
	}
	for _, loadSection := range [deltaSectionCount]func() error{
		d.loadChangedAccounts, d.loadNewAccounts, d.loadNotices, d.loadDeletedKeys, d.loadRecords, d.loadStateChecksum,
	} {
		if err := loadSection(); err != nil {
			return err
		}
	}
	if !d.supplyChange.IsZero() {
		return fmt.Errorf("%w: it changes the total supply by %s modulo 2^256", ErrInapplicableDelta, d.supplyChange.Dec())
	}
	return nil
}

// loadChangedAccounts applies the frames on all cores. A writer puts each account into only one.
func (d *deltaLoader) loadChangedAccounts() error {
	var workers errgroup.Group
	var supplyMutex sync.Mutex
	decoders := make(chan *changeDecoder, getWorkerCount()+1)
	for range cap(decoders) {
		decoders <- new(changeDecoder)
	}
	err := d.frames.readSection(1, func(payload []byte) error {
		decoder := <-decoders
		decoder.payload = append(decoder.payload[:0], payload...)
		workers.Go(func() error {
			defer func() { decoders <- decoder }()
			supplyChange, err := decoder.applyFrame(&d.ledger.accounts)
			supplyMutex.Lock()
			defer supplyMutex.Unlock()
			d.supplyChange.Add(&d.supplyChange, &supplyChange)
			return err
		})
		return nil
	})
	return errors.Join(err, workers.Wait())
}

// changeDecoder has the buffers for one frame of changed accounts.
type changeDecoder struct {
	payload   []byte
	records   [prefetchCount]*accountRecord
	values    [prefetchCount]Account
	addresses [prefetchCount * common.AddressLength]byte
}

// applyFrame decodes a group of accounts before it touches them, so that their cache misses overlap.
func (c *changeDecoder) applyFrame(table *accountTable) (supplyChange uint256.Int, _ error) {
	if len(c.payload) <= crc32.Size {
		return supplyChange, fmt.Errorf("%w: a frame of %d bytes has no account", ErrCorruptSnapshot, len(c.payload))
	}
	length := len(c.payload) - crc32.Size
	expectedChecksum := binary.LittleEndian.Uint32(c.payload[length:])
	c.payload = slices.Grow(c.payload, wordBytes)
	var checksum uint32
	for remaining, nextIndex := c.payload[:length], uint64(0); len(remaining) > 0; {
		count := 0
		for ; len(remaining) > 0 && count < prefetchCount; count++ {
			skippedCount, byteCount := decodeCompactAccount(remaining, &c.values[count])
			if byteCount == 0 || skippedCount >= uint64(table.count)-nextIndex {
				return supplyChange, fmt.Errorf("%w: the change after index %d is malformed, or beyond %d accounts",
					ErrCorruptSnapshot, nextIndex, table.count)
			}
			c.records[count] = table.getRecord(uint32(nextIndex + skippedCount))
			nextIndex += skippedCount + 1
			remaining = remaining[byteCount:]
		}
		prefetchRecords(c.records[:count])
		for offset, record := range c.records[:count] {
			*(*common.Address)(c.addresses[offset*common.AddressLength:]) = record.address
			replaceAccount(record, &c.values[offset], &supplyChange)
		}
		checksum = crc32.Update(checksum, checksumTable, c.addresses[:count*common.AddressLength])
	}
	if checksum != expectedChecksum {
		return supplyChange, fmt.Errorf("%w: the addresses of a frame have the checksum %08x, expected %08x",
			ErrInapplicableDelta, checksum, expectedChecksum)
	}
	return supplyChange, nil
}

// prefetchRecords is described at prefetchCount.
//
//go:noinline
func prefetchRecords(records []*accountRecord) (sum uint32) {
	for _, record := range records {
		sum += record.newestUndo
	}
	return sum
}

func replaceAccount(record *accountRecord, value *Account, supplyChange *uint256.Int) {
	supplyChange.Add(supplyChange, &value.Balance)
	supplyChange.Sub(supplyChange, &record.Balance)
	record.Account = *value
	record.newestUndo = loadedUndo
}

// decodeCompactAccount reverses appendCompactAccount. byteCount is 0 if encoded is malformed. It reads whole
// words, so the capacity of encoded must exceed its length by wordBytes.
func decodeCompactAccount(encoded []byte, account *Account) (skippedCount uint64, byteCount int) {
	skippedCount, nonceOffset := binary.Uvarint(encoded)
	if nonceOffset <= 0 {
		return 0, 0
	}
	nonce, nonceBytes := binary.Uvarint(encoded[nonceOffset:])
	start := nonceOffset + nonceBytes + 1
	if nonceBytes <= 0 || start > len(encoded) {
		return 0, 0
	}
	end := start + int(encoded[start-1])
	if end > min(len(encoded), start+len(account.Balance)*wordBytes) {
		return 0, 0
	}
	*account = Account{Nonce: nonce}
	for offset := start; offset < end; offset += wordBytes {
		mask := uint64(math.MaxUint64) >> (8 * max(0, offset+wordBytes-end))
		account.Balance[(offset-start)/wordBytes] = binary.LittleEndian.Uint64(encoded[offset:offset+wordBytes]) & mask
	}
	return skippedCount, end
}

// loadNewAccounts finds the first of them in a ledger that is past the base.
func (d *deltaLoader) loadNewAccounts() error {
	table, index := &d.ledger.accounts, uint32(d.header.Base.AccountCount)
	err := d.readRecordGroups(table, 0, func(created *accountRecord) error {
		found, exists := table.findAccount(&created.address)
		if !exists && index == table.count && uint64(index) < d.header.Target.AccountCount {
			found = table.createAccount(&created.address, forThroughput)
		} else if !exists || found != index {
			return fmt.Errorf("%w: %s cannot have the index %d", ErrInapplicableDelta, created.address, index)
		}
		replaceAccount(table.getRecord(found), &created.Account, &d.supplyChange)
		index++
		return nil
	})
	if err == nil && (index != table.count || uint64(index) != d.header.Target.AccountCount) {
		return fmt.Errorf("%w: its accounts end at %d, expected %d, and the ledger has %d",
			ErrInapplicableDelta, index, d.header.Target.AccountCount, table.count)
	}
	return err
}

// readRecordGroups reads a section of encoded accounts or records, and prefetches their slots in the index of table.
func (d *deltaLoader) readRecordGroups(table *accountTable, flag uint32, handle func(*accountRecord) error) error {
	var records [prefetchCount]accountRecord
	var hashes [prefetchCount]uint64
	return d.frames.readSection(EncodedAccountBytes, func(payload []byte) error {
		for encoded := range slices.Chunk(payload, prefetchCount*EncodedAccountBytes) {
			group := records[:len(encoded)/EncodedAccountBytes]
			for offset := range group {
				decodeAccount((*[EncodedAccountBytes]byte)(encoded[offset*EncodedAccountBytes:]), &group[offset])
				hashes[offset] = group[offset].computeHash(flag)
			}
			if table.count > 0 {
				table.index.loadSlots(hashes[:len(group)])
			}
			for offset := range group {
				if err := handle(&group[offset]); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// loadNotices skips those that a ledger past the base has.
func (d *deltaLoader) loadNotices() error {
	notices, position := &d.ledger.notices, d.header.Base.NoticeCount
	err := d.frames.readSection(1, func(payload []byte) error {
		for remaining := bytes.NewReader(payload); remaining.Len() > 0; position++ {
			var notice chain.Notice
			if err := rlp.Decode(remaining, &notice); err != nil {
				return fmt.Errorf("%w: notice %d: %w", ErrCorruptSnapshot, position, err)
			}
			if position == notices.records.end {
				notices.addNotice(notice, 0)
			} else if notice != notices.records.getElement(position).Notice {
				return fmt.Errorf("%w: notice %d differs", ErrInapplicableDelta, position)
			}
		}
		return nil
	})
	if err == nil && (position != notices.records.end || position != d.header.Target.NoticeCount) {
		return fmt.Errorf("%w: its notices end at %d, expected %d, and the ledger has %d",
			ErrInapplicableDelta, position, d.header.Target.NoticeCount, notices.records.end)
	}
	return err
}

func (d *deltaLoader) loadDeletedKeys() error {
	const keyBytes = len(effects.Key{})
	if d.header.ReplacesRecords {
		d.ledger.records.table.free()
		d.ledger.records = recordState{}
	}
	return d.frames.readSection(keyBytes, func(payload []byte) error {
		for encoded := range slices.Chunk(payload, keyBytes) {
			key := (*effects.Key)(encoded)
			d.ledger.loadRecordChange(key, new(encodeRecord(key, &effects.Record{})))
		}
		return nil
	})
}

func (d *deltaLoader) loadRecords() error {
	return d.readRecordGroups(&d.ledger.records.table.accountTable, recordFlag, func(stored *accountRecord) error {
		key, err := stored.decodeLiveKey()
		if err == nil {
			d.ledger.loadRecordChange(&key, &stored.Account)
		}
		return err
	})
}

func (d *deltaLoader) loadStateChecksum() error {
	return d.frames.readSection(wordBytes, func(payload []byte) error {
		d.ledger.deltaChecksum = binary.LittleEndian.Uint64(payload)
		return nil
	})
}

// loadRecordChange is writeRecord for a ledger that is being loaded.
func (l *Ledger) loadRecordChange(key *effects.Key, value *Account) {
	table := &l.records.table
	index := table.findKey(key)
	if index == noIndex {
		if value.Balance.IsZero() {
			return
		}
		table.reclaimDeleted(&l.journal)
		index = table.createKey(key, forThroughput)
	}
	l.records.indexChange(index, value, 0)
	*table.getRecord(index) = accountRecord{Account: *value, address: *key.GetAccount(), newestUndo: loadedUndo}
}
