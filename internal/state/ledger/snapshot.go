package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sort"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// A snapshot holds all accounts, notices and records after one seal. The genesis accounts file is the snapshot at block
// 0. The file is snapshotMagic, the format version (4 bytes), and frames of at most 8 MiB, as snapshot_frames.go
// describes. Lengths, versions and the CRC-32C checksums are little-endian. The frames hold, in this order:
//
//   - The RLP of snapshotHeader, whose counts end the next two sections.
//   - Whole results of AppendAccount, in the order of the accounts' creation.
//   - Whole RLP lists as in a notice entry, in the order of the stream.
//   - From version 3 on, whole records in the encoding of an account, in any order, and then an empty frame.
//
// A reader refuses a duplicate address or key, and balances whose sum exceeds 2^256-1.

// SnapshotFormatVersion is the version of the format above. A snapshot of a block of
// chain.ProtocolVersion1 is written as changedSnapshotVersion, or without configuration changes as
// unchangedSnapshotVersion. All have the same layout.
const SnapshotFormatVersion = 3

const (
	unchangedSnapshotVersion = 1
	changedSnapshotVersion   = 2
	snapshotMagic            = "ZNZBSNAP"
	// EncodedAccountBytes is the size of the result of AppendAccount.
	EncodedAccountBytes = common.AddressLength + 8 + 32
	// framePayloadBytes is the size at which a frame is cut.
	framePayloadBytes = 128 << 10
	accountsPerFrame  = (framePayloadBytes + EncodedAccountBytes - 1) / EncodedAccountBytes
)

// Errors of WriteSnapshot and ReadSnapshot.
var (
	ErrVersionUnavailable = errors.New("ledger version is not readable")
	ErrCorruptSnapshot    = errors.New("corrupt snapshot")
	// ErrIncompatibleSnapshot reports a snapshot of another chain or format version.
	ErrIncompatibleSnapshot = errors.New("incompatible snapshot")
)

type snapshotHeader struct {
	GenesisHash               common.Hash
	Seal                      *chain.Entry
	AccountCount, NoticeCount uint64
	ConfigChanges             []chain.ConfigChange `rlp:"optional"`
	// HasRecords says that frames of records follow the notices.
	HasRecords bool `rlp:"optional"`
}

// AppendAccount appends the encoding of an account in snapshots and in the state commitment: the
// address, then the nonce and the balance, both little-endian.
func AppendAccount(buffer []byte, address *common.Address, account *Account) []byte {
	buffer = append(buffer, make([]byte, EncodedAccountBytes)...)
	encoded := (*[EncodedAccountBytes]byte)(buffer[len(buffer)-EncodedAccountBytes:])
	*(*common.Address)(encoded[:]) = *address
	binary.LittleEndian.PutUint64(encoded[common.AddressLength:], account.Nonce)
	for index := range account.Balance {
		binary.LittleEndian.PutUint64(encoded[common.AddressLength+8+8*index:], account.Balance[index])
	}
	return buffer
}

func decodeAccount(encoded *[EncodedAccountBytes]byte, record *accountRecord) {
	record.address = common.Address(encoded[:])
	record.Nonce = binary.LittleEndian.Uint64(encoded[common.AddressLength:])
	for index := range record.Balance {
		record.Balance[index] = binary.LittleEndian.Uint64(encoded[common.AddressLength+8+8*index:])
	}
	record.newestUndo = loadedUndo
}

// Snapshot describes the state at one version, for a Reader that writes it later. It is immutable.
type Snapshot struct {
	genesis *chain.Genesis
	// header lacks the genesis hash.
	header snapshotHeader
	at     Version
	// notices may be read up to header.NoticeCount. The writer changes only later ones.
	notices chunkList[noticeRecord]
	// recordCount bounds the indexes of the records that exist at that version.
	recordCount uint32
	// origin and deletions are those of the ledger, for a delta.
	origin    *deltaBase
	deletions deletionLog
}

// PrepareSnapshot describes the state at a readable version, which is the state after seal. It copies no account.
func (l *Ledger) PrepareSnapshot(seal *chain.Entry, at Version) *Snapshot {
	defer runtime.KeepAlive(l)
	l.requireReadable(at)
	if l.records.table.hasMoved {
		// recordCount may include records of the open group.
		l.publishTables()
	}
	header := snapshotHeader{
		Seal:          seal,
		AccountCount:  uint64(l.countAccounts(at)),
		NoticeCount:   uint64(l.notices.countNotices(at)),
		ConfigChanges: l.GetScheduleAt(at).Changes,
		HasRecords:    seal.GetProtocolVersion() > chain.ProtocolVersion1,
	}
	return &Snapshot{
		genesis: l.genesis, header: header, at: at, notices: l.notices.records, recordCount: l.records.table.count,
		origin: l.origin, deletions: l.records.deletionLog,
	}
}

// Seal returns the seal after which the state is.
func (s *Snapshot) Seal() *chain.Entry { return s.header.Seal }

// WriteSnapshot writes the state at a version, which is the state after seal. No writer may run meanwhile.
func (l *Ledger) WriteSnapshot(writer io.Writer, seal *chain.Entry, at Version) error {
	defer runtime.KeepAlive(l)
	if err := l.checkReadable(at); err != nil {
		return fmt.Errorf("write snapshot: %w", err)
	}
	var reader Reader
	var journalEnd atomic.Uint64
	journalEnd.Store(l.journal.end)
	reader.tables.Store(l.describeTables(&journalEnd))
	return reader.WriteSnapshot(writer, l.PrepareSnapshot(seal, at))
}

// WriteSnapshot writes a snapshot of the reader's ledger. Until it returns,
// the ledger's writer must not revert below the
// snapshot's version. If it releases that version, the result is ErrVersionUnavailable.
func (r *Reader) WriteSnapshot(writer io.Writer, snapshot *Snapshot) error {
	frames := &frameWriter{writer: r.newChunkSupplier(writer, snapshot)}
	err := snapshot.writeHeader(frames)
	if err == nil {
		err = r.writeAccounts(frames, snapshot, 0)
	}
	if err == nil {
		err = snapshot.writeNotices(frames, 0)
	}
	if err == nil {
		err = r.writeRecords(frames, snapshot)
	}
	if err != nil {
		return fmt.Errorf("write snapshot: %w", err)
	}
	return nil
}

func (s *Snapshot) writeHeader(frames *frameWriter) error {
	header := s.header
	header.GenesisHash = s.genesis.ComputeHash()
	version := uint32(unchangedSnapshotVersion)
	if header.Seal.GetProtocolVersion() > chain.ProtocolVersion1 {
		version = SnapshotFormatVersion
	} else if len(header.ConfigChanges) > 0 {
		version = changedSnapshotVersion
	}
	if _, err := frames.writer.Write(binary.LittleEndian.AppendUint32([]byte(snapshotMagic), version)); err != nil {
		return err
	}
	return frames.writeFrame(func(buffer []byte) []byte { return append(buffer, chain.MustEncodeRLP(&header)...) })
}

// writeAccounts writes the accounts from the index first on.
func (r *Reader) writeAccounts(frames *frameWriter, snapshot *Snapshot, first uint32) error {
	accountCount := uint32(snapshot.header.AccountCount)
	records := make([]accountRecord, min(accountsPerFrame, accountCount))
	for ; first < accountCount; first += accountsPerFrame {
		records = records[:min(accountsPerFrame, accountCount-first)]
		if !r.readRecords(records, 0, snapshot.at, func(*accountTable) (uint32, bool) { return first, true }) {
			return fmt.Errorf("%w: version %d was released at account %d of %d",
				ErrVersionUnavailable, snapshot.at, first, accountCount)
		}
		if err := frames.writeAccountFrame(records); err != nil {
			return err
		}
	}
	return nil
}

// writeNotices writes the notices from position on.
func (s *Snapshot) writeNotices(frames *frameWriter, position uint64) error {
	for position < s.header.NoticeCount {
		err := frames.writeFrame(func(buffer []byte) []byte {
			for ; position < s.header.NoticeCount && len(buffer) < framePayloadBytes; position++ {
				buffer = append(buffer, chain.MustEncodeRLP(&s.notices.getElement(position).Notice)...)
			}
			return buffer
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// countAccounts returns the number of accounts at a readable version. They are a prefix of the table.
func (l *Ledger) countAccounts(at Version) int {
	return sort.Search(l.AccountCount(), func(index int) bool {
		undo := l.journal.findOldestUndo(uint32(index), l.accounts.getRecord(uint32(index)), at)
		return undo != nil && undo.subject&createdFlag != 0
	})
}

// ReadSnapshot returns the ledger, at version 0, and the seal that WriteSnapshot wrote. It reads nothing past
// the end of the snapshot. It verifies the checksums and the chain, but neither the seal's signature nor its state root.
func ReadSnapshot(reader io.Reader, genesis *chain.Genesis) (*Ledger, *chain.Entry, error) {
	frames := &frameReader{reader: reader}
	ledger := New(genesis)
	header, err := readSnapshotHeader(frames, genesis)
	if err == nil {
		ledger.loadConfigChanges(header.Seal, header.ConfigChanges)
		err = ledger.readAccounts(frames, header.AccountCount)
	}
	if err == nil {
		err = ledger.readNotices(frames, header.NoticeCount)
	}
	if err == nil {
		err = ledger.readRecords(frames, header)
	}
	if err != nil {
		ledger.Close()
		return nil, nil, fmt.Errorf("read snapshot: %w", err)
	}
	ledger.setOrigin(header)
	return ledger, header.Seal, nil
}

func (l *Ledger) setOrigin(header *snapshotHeader) {
	l.origin = &deltaBase{Block: header.Seal.Block, AccountCount: header.AccountCount, NoticeCount: header.NoticeCount}
}

// ReadSnapshotSeal returns the seal of a snapshot from its header.
func ReadSnapshotSeal(reader io.Reader, genesis *chain.Genesis) (*chain.Entry, error) {
	header, err := readSnapshotHeader(&frameReader{reader: reader}, genesis)
	if err != nil {
		return nil, fmt.Errorf("read snapshot: %w", err)
	}
	return header.Seal, nil
}

func readSnapshotHeader(frames *frameReader, genesis *chain.Genesis) (*snapshotHeader, error) {
	header := new(snapshotHeader)
	if err := frames.readHeader(snapshotMagic, SnapshotFormatVersion, header); err != nil {
		return nil, err
	}
	return header, header.checkFields(genesis)
}

func (h *snapshotHeader) checkFields(genesis *chain.Genesis) error {
	if expected := genesis.ComputeHash(); h.GenesisHash != expected {
		return fmt.Errorf("%w: genesis hash %s, expected %s", ErrIncompatibleSnapshot, h.GenesisHash, expected)
	}
	if err := h.Seal.GetProtocolVersion().CheckSupport(h.Seal.Block); err != nil {
		return fmt.Errorf("%w: %w", ErrIncompatibleSnapshot, err)
	}
	if h.Seal.Seal() == nil || h.AccountCount > maxAccountCount {
		return fmt.Errorf("%w: header has no valid seal, or more than %d accounts", ErrCorruptSnapshot, maxAccountCount)
	}
	return nil
}

func (l *Ledger) readNotices(frames *frameReader, noticeCount uint64) error {
	for l.notices.records.end < noticeCount {
		payload, err := frames.readFrame()
		if err != nil {
			return err
		}
		for remaining := bytes.NewReader(payload); ; {
			var notice chain.Notice
			if err := rlp.Decode(remaining, &notice); err != nil {
				return fmt.Errorf("%w: notice %d: %w", ErrCorruptSnapshot, l.notices.records.end, err)
			}
			l.notices.addNotice(notice, 0)
			if remaining.Len() == 0 {
				break
			}
		}
	}
	if l.notices.records.end != noticeCount {
		return fmt.Errorf("%w: %d notices, expected %d", ErrCorruptSnapshot, l.notices.records.end, noticeCount)
	}
	return nil
}
