package provision_test

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

func TestPrepareFirstStartRefusesAChainThatMayHaveRun(t *testing.T) {
	producer, err := config.Load(filepath.Join(provision.GetBundlePath(createDeployment(t), wire.Producer(0)), provision.ConfigurationName))
	require.NoError(t, err)
	peer, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	producer.DataDirectory, producer.Producers = filepath.Join(t.TempDir(), "data"), []string{"", peer.Addr().String()}

	require.ErrorContains(t, provision.PrepareFirstStart(t.Context(), producer, time.Now()), "producer-1 is running")
	require.NoError(t, peer.Close())
	producer.Producers = nil
	require.ErrorContains(t, provision.PrepareFirstStart(t.Context(), producer, time.Now().Add(25*time.Hour)), "over 24 hours ago")
	require.NoDirExists(t, producer.DataDirectory)

	require.NoError(t, provision.PrepareFirstStart(t.Context(), producer, time.Now()))
	directory, err := datadir.Open(producer.DataDirectory, producer.ID, producer.Genesis.ComputeHash())
	require.NoError(t, err)
	require.True(t, directory.IsInitialized())
	require.NoError(t, os.Mkdir(directory.EntriesPath(), 0o700))
	require.NoError(t, directory.Close())
	require.ErrorIs(t, provision.PrepareFirstStart(t.Context(), producer, time.Now()), datadir.ErrNotEmpty)
}

func TestFeeAccountKeyIsGeneratedOnlyIfTheTopologyHasNoFeeAccount(t *testing.T) {
	directory := t.TempDir()
	created, err := provision.CreateDeployment(t.Context(), directory, parseValidTopology(t), openingBalances)
	require.NoError(t, err)
	key, err := crypto.LoadECDSA(created.FeeAccountKeyPath)
	require.NoError(t, err)
	opened, err := provision.OpenDeployment(directory)
	require.NoError(t, err)
	require.Equal(t, crypto.PubkeyToAddress(key.PublicKey), opened.Genesis.FeeAccount)
	require.Equal(t, opened.Genesis.FeeAccount, opened.Topology.Genesis.FeeAccount.Address)

	second, err := provision.CreateDeployment(t.Context(), t.TempDir(), opened.Topology, openingBalances)
	require.NoError(t, err)
	require.Empty(t, second.FeeAccountKeyPath)
	require.Equal(t, opened.Genesis.FeeAccount, second.Genesis.FeeAccount)
}
