package devnet_test

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/node/producernode"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

// createVoteNote does what the fake producers leave out, and returns the path.
func (d *runningDevnet) createVoteNote() string {
	producer, err := config.Load(d.getNode("producer-1").ConfigFile)
	require.NoError(d.t, err)
	path := producernode.GetVoteNotePath(producer)
	require.NoError(d.t, os.WriteFile(path, nil, 0o600))
	return path
}

func TestVoteNotesLastAsLongAsTheDirectoryOfTheirDevnet(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has the directory of the vote notes")
	}
	first := startDevnet(t, newOptions(t))
	firstNote := first.createVoteNote()
	first.stop()
	second := startDevnet(t, newOptions(t))
	secondNote := second.createVoteNote()
	require.FileExists(t, firstNote, "the first devnet can start again")

	// The second devnet still runs, but its directory looks deleted, as it would from another mount namespace.
	require.NoError(t, os.RemoveAll(first.directory))
	genesisPath := filepath.Join(second.directory, provision.GenesisName)
	require.NoError(t, os.Rename(genesisPath, genesisPath+".hidden"))
	startDevnet(t, newOptions(t))
	require.NoError(t, os.Rename(genesisPath+".hidden", genesisPath))
	waitUntil(t, func() bool { return !fileExists(firstNote) })
	require.FileExists(t, secondNote)

	second.stop()
	// A devnet of another test holds the marker's lock while it checks the directory.
	waitUntil(t, func() bool { return devnet.RemoveVoteNotes(second.directory) == nil && !fileExists(secondNote) })
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
