package node

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/keyring"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestSealerLoadsAKeyThatItsFileHasGained(t *testing.T) {
	const installedHeight, missingHeight = 20, 30
	network, path := chainfixture.NewNetwork(1), filepath.Join(t.TempDir(), "signing.key")
	s, state, branch := &sealer{process: newStartingProcess(t, t.Context(), func() {})}, network.CloneAccounts(), network.NewBranch()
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
	require.NoError(t, s.initializeKeys())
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
	newBroker := func() *process {
		p := newStartingProcess(t, t.Context(), func() {})
		p.ID = wire.Broker(0)
		require.NoError(t, p.initializeKeys())
		return p
	}
	stopped, restarted := newBroker(), newBroker()
	stored := stopped.getFinalChanges()
	stopped.keys.Final.SetChanges(network.GetSchedule().Changes)
	stopped.keys.RestoreGeneration(generation)
	require.NoError(t, stopped.storeConfigChanges(path, &stored))

	require.NoError(t, loadConfigChanges(path, restarted.keys))
	changes, attested := restarted.keys.GetAttestedChanges()
	require.Equal(t, network.GetSchedule().Changes, changes)
	require.EqualValues(t, generation, attested.Generation)
}
