package devnet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/notefile"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

// The producers' vote notes must outlive a devnet's processes, and nothing runs when a user deletes its directory. So a
// marker beside the notes names that directory, and a later devnet removes the notes once the directory is gone.
// A running supervisor holds a shared lock on its marker, because its directory may be in another mount namespace.
const markerSuffix = "devnet"

func getNotePrefix(genesis *chain.Genesis) string {
	return notefile.GetPath(fmt.Sprintf("%x-", genesis.ComputeHash()))
}

func readNotePrefix(directory string) (string, error) {
	genesis, err := config.ReadGenesis(filepath.Join(directory, provision.GenesisName))
	if err != nil {
		return "", err
	}
	return getNotePrefix(genesis), nil
}

// markVoteNotes writes the marker of the devnet in directory, and keeps it locked until unlock is called. A failure, such as on
// a system without notefile.Directory, only leaves the notes behind.
func markVoteNotes(genesis *chain.Genesis, directory string) (unlock func()) {
	marker, _, err := notefile.OpenPrivate(getNotePrefix(genesis)+markerSuffix, os.O_CREATE)
	if err != nil {
		return func() {}
	}
	if syscall.Flock(int(marker.Fd()), syscall.LOCK_SH) == nil && marker.Truncate(0) == nil {
		_, _ = marker.WriteAt([]byte(directory), 0)
	}
	return func() { _ = marker.Close() }
}

// removeOrphanedVoteNotes removes the notes of each devnet whose directory no longer holds its chain. What it cannot remove stays for the next call.
func removeOrphanedVoteNotes() {
	markerPaths, _ := filepath.Glob(notefile.GetPath("*-" + markerSuffix))
	for _, path := range markerPaths {
		prefix := strings.TrimSuffix(path, markerSuffix)
		_ = removeUnusedNotes(prefix, func(directory string) bool {
			current, err := readNotePrefix(directory)
			return directory != "" && (errors.Is(err, fs.ErrNotExist) || err == nil && current != prefix)
		})
	}
}

// RemoveVoteNotes removes the vote notes of the stopped devnet or deployment in directory, which the caller is about to delete.
func RemoveVoteNotes(directory string) error {
	prefix, err := readNotePrefix(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return removeUnusedNotes(prefix, func(string) bool { return true })
}

// removeUnusedNotes removes the files that begin with prefix, if no devnet with them runs, and if isDeleted is true for the
// directory in their marker, or for "" without a marker.
func removeUnusedNotes(prefix string, isDeleted func(directory string) bool) error {
	marker, directory, err := notefile.OpenPrivate(prefix+markerSuffix, 0)
	if err == nil {
		defer marker.Close()
		if syscall.Flock(int(marker.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
			return nil
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if !isDeleted(string(directory)) {
		return nil
	}
	paths, err := filepath.Glob(prefix + "*")
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}
