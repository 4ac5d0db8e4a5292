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

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/gofrs/flock"
)

const (
	// journalFormatVersion keeps an earlier SDK from adding payments that have no tag, sending one before its prerequisite, or dropping fields.
	journalFormatVersion = 3
	oldestJournalVersion = 1
)

// journalEnvelope is the file. Checksum is the SHA-256 of Contents.
type journalEnvelope struct {
	Version  int             `json:"version"`
	Checksum common.Hash     `json:"checksum"`
	Contents json.RawMessage `json:"contents"`
}

type journalContents struct {
	GenesisHash common.Hash      `json:"genesisHash"`
	Payer       common.Address   `json:"payer"`
	Records     []*journalRecord `json:"payouts"`
	// AccountedNonce and ReservedUntil are those of payoutRun. Version 1 has neither.
	AccountedNonce *uint64 `json:"accountedNonce,omitempty"`
	ReservedUntil  uint64  `json:"reservedUntil,omitempty"`
	// FirstNonce and AccountedBlock are those of payoutRun, from version 3 on.
	FirstNonce     *uint64      `json:"firstNonce,omitempty"`
	AccountedBlock *blockHeader `json:"accountedBlock,omitempty"`
}

// journalRecord is one payout. In the file it always has a Transaction.
type journalRecord struct {
	ID string `json:"id"`
	// Transaction is the only signed payment of this payout that is, or can still be, executed.
	Transaction *types.Transaction `json:"transaction"`
	// Prerequisite, unless it is zero, is the payment that must be final before Transaction is sent.
	Prerequisite common.Hash `json:"prerequisite,omitzero"`
	// Replaced lists the earlier payments, which can never be executed.
	Replaced []common.Hash `json:"replaced,omitempty"`
	IsPaid   bool          `json:"paid"`
	// Position is zero unless the payout is paid in a block that was retained when that was found.
	Position Position `json:"position,omitzero"`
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
	var envelope journalEnvelope
	if err := json.Unmarshal(encoded, &envelope); err != nil {
		return nil, err
	}
	if envelope.Version < oldestJournalVersion || envelope.Version > journalFormatVersion {
		return nil, fmt.Errorf("its version is %d, expected %d to %d", envelope.Version, oldestJournalVersion, journalFormatVersion)
	}
	if sha256.Sum256(envelope.Contents) != envelope.Checksum {
		return nil, errors.New("its checksum does not match")
	}
	contents := new(journalContents)
	if err := json.Unmarshal(envelope.Contents, contents); err != nil {
		return nil, err
	}
	for index, record := range contents.Records {
		if record == nil || record.Transaction == nil || record.Transaction.To() == nil {
			return nil, fmt.Errorf("payout %d has no payment", index)
		}
	}
	return contents, nil
}

// write returns once contents are durable. The lock makes a fixed temporary name safe, so crashes leave no growing set of files.
func (f *journalFile) write(contents *journalContents) error {
	encoded, err := json.Marshal(contents)
	if err != nil {
		return err
	}
	if encoded, err = json.Marshal(journalEnvelope{Version: journalFormatVersion, Checksum: sha256.Sum256(encoded), Contents: encoded}); err != nil {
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
