package client

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/gofrs/flock"

	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
)

const (
	// journalFormatVersion is that of a journal with a cancellation, or without a payout. Any other keeps the oldest
	// version that can hold it, so that an earlier SDK can still finish it.
	journalFormatVersion   = 5
	nonceKeyJournalVersion = 4
	releasedJournalVersion = 3
	oldestJournalVersion   = 1

	nonceKeyBytes = 16
)

// journalFileContents is the file. Checksum is the SHA-256 of Contents.
type journalFileContents struct {
	Version  int             `json:"version"`
	Checksum common.Hash     `json:"checksum"`
	Contents json.RawMessage `json:"contents"`
}

type journalContents struct {
	GenesisHash common.Hash      `json:"genesisHash"`
	Payer       common.Address   `json:"payer"`
	Records     []*journalRecord `json:"payouts"`
	// These three are described at payoutRun. Payments is indexed by nonce.
	NonceKey     *hexutil.Big    `json:"nonceKey,omitempty"`
	InitialCount uint64          `json:"initialCount,omitempty"`
	Payments     []hexutil.Bytes `json:"payments,omitempty"`

	// The other fields are about the account's own nonces, in a journal that an earlier release has begun.

	// FirstNonce is the lowest that a transaction of any copy may have, and AccountedNonce that of a newer copy.
	FirstNonce     *uint64 `json:"firstNonce,omitempty"`
	AccountedNonce *uint64 `json:"accountedNonce,omitempty"`
	// AccountedBlock is a final block of the chain on which AccountedNonce was true.
	AccountedBlock *blockHeader `json:"accountedBlock,omitempty"`
	// ReservedUntil follows the last nonce that another copy is known to have signed.
	ReservedUntil uint64 `json:"reservedUntil,omitempty"`
	Tag           uint64 `json:"tag,omitempty"`
	// IsClosed is set once no transaction of any copy can execute any more.
	IsClosed bool `json:"closed,omitempty"`
}

// isReleased reports whether an earlier release has begun the journal. It needs convertReleased to have run.
func (j *journalContents) isReleased() bool { return j.FirstNonce != nil }

// journalRecord is one payout. In the file it has either Nonce and Transfer, or Transaction.
type journalRecord struct {
	ID       string           `json:"id"`
	Nonce    *uint64          `json:"nonce,omitempty"`
	Transfer *journalTransfer `json:"transfer,omitempty"`
	IsPaid   bool             `json:"paid"`
	// Position is zero unless the payout is paid in a block that was retained when that was found.
	Position Position `json:"position,omitzero"`

	// Transaction is the payment that an earlier release has signed. isDead is set if it can never execute.
	Transaction *types.Transaction `json:"transaction,omitempty"`
	isDead      bool
	// Prerequisite, unless it is zero, is the transaction that must be final before Transaction is sent.
	Prerequisite common.Hash `json:"prerequisite,omitzero"`
	// Replaced lists the transactions before that one.
	Replaced []common.Hash `json:"replaced,omitempty"`
}

type journalTransfer struct {
	To    common.Address `json:"to"`
	Value *hexutil.Big   `json:"value"`
	Memo  hexutil.Bytes  `json:"memo,omitempty"`
}

func (r *journalRecord) getTransfer() Transfer {
	if signed := r.Transaction; signed != nil {
		return Transfer{To: *signed.To(), Value: signed.Value(), Memo: signed.Data()}
	}
	return Transfer{To: r.Transfer.To, Value: r.Transfer.Value.ToInt(), Memo: r.Transfer.Memo}
}

// journalFile is a locked journal. It is only ever replaced as a whole, so a crash leaves the old or the new contents.
type journalFile struct {
	path string
	lock *flock.Flock
}

func lockJournal(path string) (*journalFile, error) {
	if path == "" {
		return nil, errors.New("journalPath is empty")
	}
	// A rename would replace a symbolic link instead of its target, and each link would have its own lock.
	if _, err := os.Lstat(path); err == nil {
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return nil, fmt.Errorf("resolve the path of the payout journal: %w", err)
		}
	}
	file := &journalFile{path: path, lock: flock.New(path + ".lock")}
	if isLocked, err := file.lock.TryLock(); err != nil {
		return nil, fmt.Errorf("lock the payout journal: %w", err)
	} else if !isLocked {
		return nil, fmt.Errorf("%w: %s", ErrJournalLocked, path)
	}
	return file, nil
}

// read returns nil if the journal does not exist.
func (f *journalFile) read() (*journalContents, error) {
	encoded, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	contents, err := decodeJournal(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w; its payouts may be paid, and its signed payments may still be executed, "+
			"so use a copy of it, or move the whole balance of the key to a new key for good, "+
			"and then check the payer's payments before you start a new journal", ErrJournalDamaged, f.path, err)
	}
	return contents, nil
}

func decodeJournal(encoded []byte) (*journalContents, error) {
	var file journalFileContents
	if err := json.Unmarshal(encoded, &file); err != nil {
		return nil, err
	}
	if file.Version < oldestJournalVersion || file.Version > journalFormatVersion {
		return nil, fmt.Errorf("its version is %d, expected %d to %d",
			file.Version, oldestJournalVersion, journalFormatVersion)
	}
	if sha256.Sum256(file.Contents) != file.Checksum {
		return nil, errors.New("its checksum does not match")
	}
	contents := new(journalContents)
	if err := json.Unmarshal(file.Contents, contents); err != nil {
		return nil, err
	}
	if err := contents.validate(file.Version); err != nil {
		return nil, err
	}
	if file.Version < nonceKeyJournalVersion {
		contents.convertReleased()
	}
	return contents, nil
}

func (j *journalContents) validate(version int) error {
	for index, record := range j.Records {
		switch {
		case record == nil:
		case record.Nonce == nil && record.Transaction != nil && record.Transaction.To() != nil:
			continue
		case record.Nonce == nil || record.Transaction != nil || version < nonceKeyJournalVersion:
		case *record.Nonce < uint64(len(j.Payments)) && record.Transfer != nil && record.Transfer.Value != nil:
			continue
		}
		return fmt.Errorf("payout %d has no payment", index)
	}
	hasTransaction := slices.ContainsFunc(j.Records,
		func(record *journalRecord) bool { return record.Transaction != nil })
	switch {
	case version < journalFormatVersion && len(j.Records) == 0 || j.InitialCount > uint64(len(j.Payments)):
		return errors.New("it has no payouts, or lacks a payment")
	case version < nonceKeyJournalVersion:
		return nil
	case j.NonceKey == nil || j.NonceKey.ToInt().Sign() == 0:
		return errors.New("it has no nonceKey")
	case (hasTransaction || j.isReleased()) && (j.FirstNonce == nil || j.AccountedNonce == nil):
		return errors.New("it has transactions without firstNonce and accountedNonce")
	}
	return nil
}

// decodePayments does not recover the signatures, which the checksum covers.
func (j *journalContents) decodePayments() ([]*SignedEnvelope, error) {
	payments := make([]*SignedEnvelope, len(j.Payments))
	hasPayout := make([]bool, len(j.Payments))
	for _, record := range j.Records {
		if record.Nonce != nil {
			hasPayout[*record.Nonce] = true
		}
	}
	for nonce, raw := range j.Payments {
		content := new(envelope.Envelope)
		if err := content.Decode(raw); err != nil || content.Nonce != uint64(nonce) {
			return nil, fmt.Errorf("%w: payment %d is not an envelope with that nonce", ErrJournalDamaged, nonce)
		}
		if !hasPayout[nonce] && !isCancellation(content) {
			return nil, fmt.Errorf("%w: payment %d has no payout", ErrJournalDamaged, nonce)
		}
		payments[nonce] = &SignedEnvelope{content: content, raw: raw, hash: crypto.Keccak256Hash(raw), sender: j.Payer}
	}
	return payments, nil
}

// write returns once contents are durable. The lock makes a fixed temporary name safe, so crashes leave no growing set of files.
func (f *journalFile) write(contents *journalContents, hasCancellation bool) error {
	encoded, err := json.Marshal(contents)
	if err != nil {
		return err
	}
	file := journalFileContents{Version: nonceKeyJournalVersion, Checksum: sha256.Sum256(encoded), Contents: encoded}
	if hasCancellation || len(contents.Records) == 0 {
		file.Version = journalFormatVersion
	} else if contents.isReleased() && !contents.IsClosed && len(contents.Payments) == 0 {
		file.Version = releasedJournalVersion
	}
	encoded, err = json.Marshal(file)
	if err != nil {
		return err
	}
	temporary, err := os.OpenFile(f.path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = temporary.Write(encoded)
	if err = errors.Join(err, temporary.Sync(), temporary.Close()); err != nil {
		return err
	}
	// Windows cannot sync a directory.
	if err := os.Rename(temporary.Name(), f.path); err != nil || runtime.GOOS == "windows" {
		return err
	}
	directory, err := os.Open(filepath.Dir(f.path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
