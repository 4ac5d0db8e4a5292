package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zamora-pay/zanzibar/client"
)

// envelopeStore keeps one signed envelope for each ID. A real service uses a table with the ID as its primary key.
type envelopeStore struct {
	directory string
}

// loadOrStore stores candidate unless id has an envelope, and returns the envelope of id once that is durable.
func (s envelopeStore) loadOrStore(id string, candidate *client.SignedEnvelope) (*client.SignedEnvelope, error) {
	encoded, err := candidate.MarshalBinary()
	if err != nil {
		return nil, err
	}
	path := filepath.Join(s.directory, fmt.Sprintf("%x", sha256.Sum256([]byte(id))))
	if err := s.createFile(path, encoded); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	// The process that created the file or the directory may have been killed before these syncs.
	if err := errors.Join(syncDirectory(s.directory), syncDirectory(s.directory+"/..")); err != nil {
		return nil, err
	}
	stored, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	signed := new(client.SignedEnvelope)
	if err := signed.UnmarshalBinary(stored); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return signed, nil
}

// createFile makes path appear with all of contents, or fails with fs.ErrExist.
func (s envelopeStore) createFile(path string, contents []byte) error {
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(s.directory, "temporary-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(contents)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Link(file.Name(), path)
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
