package producernode

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/node/shell"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/notefile"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestProducerStopsIfItCanNeitherUpdateNorRemoveItsVoteNote(t *testing.T) {
	genesis := *chainfixture.NewNetwork(1).Genesis
	genesis.Timestamp = uint64(time.Now().UnixMicro()) // The note's path is then this test's own.
	configuration := &config.Node{ID: wire.Producer(0), Genesis: &genesis}
	closedFile, _, err := notefile.Open(filepath.Join(t.TempDir(), "note"))
	require.NoError(t, err)
	require.NoError(t, closedFile.Close())
	storeNote := func() {
		s := &sealer{Process: &shell.Process{Node: configuration, Logger: slog.New(slog.DiscardHandler)}}
		s.voteNote = closedFile
		s.StoreVoteNote(rotation.VoteNote{})
	}
	require.NotPanics(t, storeNote, "a producer without a note is safe")

	// A directory that is not empty cannot be removed.
	path := GetVoteNotePath(configuration)
	require.NoError(t, os.MkdirAll(filepath.Join(path, "entry"), 0o700))
	defer os.RemoveAll(path)
	require.Panics(t, storeNote)
}
