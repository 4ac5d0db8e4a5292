package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"
)

// syncDirectory is a variable so that a test can observe it.
var syncDirectory = func(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// writeFileDurably replaces the file at path, and returns once it would survive a power loss.
func writeFileDurably(path string, contents []byte) error {
	if err := renameio.WriteFile(path, contents, 0o600); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

// lockDirectory takes a lock that ends with the process.
func lockDirectory(path string) (*flock.Flock, error) {
	lock := flock.New(filepath.Join(path, ".lock"))
	if isLocked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !isLocked {
		return nil, fmt.Errorf("another till is using %s", path)
	}
	return lock, nil
}
