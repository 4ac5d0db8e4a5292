package evidencefile

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// createFile writes one record of each kind.
func createFile(t testing.TB, directory string) (*chainfixture.Network, *chainfixture.Branch, string) {
	network := chainfixture.NewNetwork(1)
	branch := network.NewBranch()
	batch := branch.AddTransfers(chainfixture.Transfer{Sender: 0, Receiver: 1, Value: 1})
	name, err := Create(directory, func(writer *Writer) (*Summary, error) {
		writer.AddEntry(branch.Entries[1])
		writer.AddCertificate(network.Certify(batch, batch, batch, batch))
		writer.AddFinalityCertificate(network.SignFinality(chain.SummarizeBlock(branch.Seal()), 0, 1))
		writer.AddEntry(batch)
		return &Summary{GenesisHash: network.Genesis.ComputeHash(), Source: "gateway-1", Final: batch.Position()}, nil
	})
	require.NoError(t, err)
	return network, branch, name
}

func TestFileReturnsWhatWasWritten(t *testing.T) {
	directory := t.TempDir()
	network, branch, name := createFile(t, directory)
	_, _, repeatedName := createFile(t, directory)
	require.Equal(t, name, repeatedName)
	_, err := Create(directory, func(*Writer) (*Summary, error) { return nil, errors.New("interrupted") })
	require.Error(t, err)
	names, err := ListNames(directory)
	require.NoError(t, err)
	require.Equal(t, []string{name}, names)

	file, err := Open(directory, name, network.Genesis)
	require.NoError(t, err)
	defer file.Close()
	require.Equal(t, branch.Entries[2].Position(), file.Final)
	require.Equal(t, branch.Entries[2].Prefix(), file.Certificates[0].Prefix)
	require.True(t, file.FinalityCertificates[0].IsComplete())
	var encoded [][]byte
	require.NoError(t, file.VisitEntries(func(_ *chain.Entry, offset int64) error {
		entry, err := file.ReadEntry(offset)
		encoded = append(encoded, entry.Encoded)
		return err
	}))
	require.Equal(t, [][]byte{branch.Entries[1].Encoded, branch.Entries[2].Encoded}, encoded)
}

func TestChangedFileIsRefused(t *testing.T) {
	directory := t.TempDir()
	network, _, name := createFile(t, directory)
	_, err := Open(directory, name, chainfixture.NewNetwork(2).Genesis)
	require.ErrorContains(t, err, "genesis hash")
	contents, err := os.ReadFile(filepath.Join(directory, name))
	require.NoError(t, err)
	requireRefusal := func(name string, changed []byte, expectedText string) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), changed, 0o600))
		_, err := Open(directory, name, network.Genesis)
		require.ErrorIs(t, err, ErrInvalid)
		require.ErrorContains(t, err, expectedText)
	}
	requireRefusal(strings.Replace(name, "gateway", "broker", 1), contents, "do not match the name")
	requireRefusal(name, append(slices.Clone(contents), 0), "does not end after")
	for offset := 0; offset < len(contents); offset += 7 {
		requireRefusal(name, contents[:offset], name)
		flipped := slices.Clone(contents)
		flipped[offset] ^= 0x10
		requireRefusal(name, flipped, name)
	}
	contents[len(magic)]++
	requireRefusal(name, contents, "format version 3, expected 1 to 2")
}

func TestOnlyAWholeSnapshotIsCopied(t *testing.T) {
	network, directory := chainfixture.NewNetwork(1), t.TempDir()
	accounts, seal := network.CloneAccounts(), network.Genesis.BuildSeal()
	var snapshot bytes.Buffer
	require.NoError(t, accounts.WriteSnapshot(&snapshot, seal, accounts.Checkpoint()))
	path := filepath.Join(t.TempDir(), "source")
	require.NoError(t, os.WriteFile(path, snapshot.Bytes(), 0o600))
	position, err := AddSnapshot(directory, path, network.Genesis)
	require.NoError(t, err)
	require.Equal(t, seal.Position(), position)

	require.NoError(t, os.WriteFile(path, snapshot.Bytes()[:snapshot.Len()-1], 0o600))
	position, err = AddSnapshot(directory, path, network.Genesis)
	require.Error(t, err)
	require.Zero(t, position)
	copied, err := os.ReadFile(GetSnapshotPath(directory, seal.Position()))
	require.NoError(t, err)
	require.Equal(t, snapshot.Bytes(), copied, "the earlier copy stays")
}

func FuzzRead(f *testing.F) {
	directory := f.TempDir()
	_, _, name := createFile(f, directory)
	contents, err := os.ReadFile(filepath.Join(directory, name))
	require.NoError(f, err)
	f.Add(contents)
	f.Fuzz(func(t *testing.T, input []byte) {
		summary, err := Read(bytes.NewReader(input), Visitor{
			VisitEntry:       func(*chain.Entry, int64) error { return nil },
			VisitCertificate: func(*chain.Certificate) {}, VisitFinalityCertificate: func(chain.FinalityCertificate) {},
		})
		require.True(t, summary != nil || errors.Is(err, ErrInvalid), "error %v", err)
	})
}
