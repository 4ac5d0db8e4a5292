package producernode

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/node/shell"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/keyring"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func newProcess(t *testing.T) *shell.Process {
	node := &config.Node{ID: wire.Gateway(0), Genesis: chainfixture.NewNetwork(1).Genesis}
	node.DataDirectory = t.TempDir()
	return &shell.Process{Node: node, Logger: slog.New(slog.DiscardHandler), Context: t.Context(), Stopping: t.Context()}
}

func TestSealerLoadsAKeyThatItsFileHasGained(t *testing.T) {
	const installedHeight, missingHeight = 20, 30
	network, path := chainfixture.NewNetwork(1), filepath.Join(t.TempDir(), "signing.key")
	s, state, branch := &sealer{Process: newProcess(t)}, network.CloneAccounts(), network.NewBranch()
	s.ID = wire.Producer(1)
	recordKey := func(height uint64, keyPath string) {
		key, err := keyring.Generate(keyPath, s.ID, s.Genesis)
		require.NoError(t, err)
		_, err = state.ApplyEntry(branch.AddConfigChange(network.ChangeSetting(height, chain.SettingProducerKey, 1, key[:])))
		require.NoError(t, err)
	}
	recordKey(installedHeight-5, path)
	var err error
	s.Keyring, err = keyring.Load(path, s.ID, s.Genesis)
	require.NoError(t, err)
	require.NoError(t, s.InitializeKeys())
	signer, err := s.newLedgerSigner(state, &chain.Entry{EntryHeader: chain.EntryHeader{Block: installedHeight - 5}})
	require.NoError(t, err)

	recordKey(installedHeight, path)
	recordKey(missingHeight, filepath.Join(t.TempDir(), "uninstalled.key"))
	verifier := network.NewVerifier()
	verifier.SetChanges(state.GetSchedule().Changes)
	require.True(t, verifier.VerifyProducer(1, chain.DomainEntry, installedHeight, nil, signer.Sign(chain.DomainEntry, installedHeight, nil)))
	require.PanicsWithValue(t, missingKeyPanic{missingHeight}, func() { signer.Sign(chain.DomainEntry, missingHeight, nil) })
}

func TestRestartedBrokerKeepsTheGenerationOfItsChanges(t *testing.T) {
	const generation = 7
	network, path := chainfixture.NewNetwork(1), filepath.Join(t.TempDir(), "config-changes.json")
	network.ReplaceKey(20, chain.SettingProducerKey, 1)
	newBroker := func() *shell.Process {
		p := newProcess(t)
		p.ID = wire.Broker(0)
		require.NoError(t, p.InitializeKeys())
		return p
	}
	stopped, restarted := newBroker(), newBroker()
	stored := stopped.GetFinalChanges()
	stopped.Keys.Final.SetChanges(network.GetSchedule().Changes)
	stopped.Keys.RestoreGeneration(generation)
	require.NoError(t, stopped.StoreConfigChanges(path, &stored))

	require.NoError(t, shell.LoadConfigChanges(path, restarted.Keys))
	changes, restoredGeneration := restarted.Keys.GetInstalledChanges()
	require.Equal(t, network.GetSchedule().Changes, changes)
	require.EqualValues(t, generation, restoredGeneration)
}
