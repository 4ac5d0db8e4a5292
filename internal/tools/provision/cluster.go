// Package provision writes the genesis, keys and configuration of a cluster.
//
// A cluster directory holds:
//
//	genesis.json   written last, so its presence means that the chain was created completely
//	ca/            the certificate authority, which no node needs
//	token.key      the key that signs tokens, which no node needs either
//	token-keys.pem the public keys whose tokens the nodes accept
//	nodes/NAME/    the bundle of one node: all that its machine needs
package provision

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/base/keyfile"
	"github.com/zamora-pay/zanzibar/internal/network/clusterca"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
)

// Names in a cluster directory and in a bundle.
const (
	GenesisName       = "genesis.json"
	ConfigurationName = "node.toml"
	DataDirectoryName = "data"
	authorityName     = "ca"
	bundlesName       = "nodes"
	accountsName      = "accounts.snapshot"
	SigningKeyName    = "signing.key"
	feeAccountKeyName = "fee-account.key"
)

// Funding lists the opening balances.
type Funding struct {
	// WalletCount is the number of devnet wallets.
	WalletCount int
	Rows        []allocation.Row
	// Progress may be nil.
	Progress func(done, total int)
}

// Cluster is an open cluster directory.
type Cluster struct {
	Directory string
	Genesis   *chain.Genesis
	authority *clusterca.Authority
}

// GetBundlePath returns the directory of a node's bundle within a cluster directory.
func GetBundlePath(directory string, node wire.NodeID) string {
	return filepath.Join(directory, bundlesName, node.String())
}

// ReadBalances reads a CSV file of opening balances.
func ReadBalances(path string) ([]allocation.Row, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows, err := allocation.ReadCSV(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return rows, nil
}

// FindRoundedBalance returns the first row that a spreadsheet's number format has probably rounded: a balance of
// over 15 digits, with 14 or 15 before its trailing zeros. A balance with more proves that the column was text.
func FindRoundedBalance(rows []allocation.Row) (rounded allocation.Row, isFound bool) {
	const spreadsheetDigitCount = 15
	for _, row := range rows {
		digits := row.Balance.Dec()
		significantCount := len(strings.TrimRight(digits, "0"))
		if significantCount > spreadsheetDigitCount {
			return allocation.Row{}, false
		}
		if !isFound && len(digits) > spreadsheetDigitCount && significantCount >= spreadsheetDigitCount-1 {
			rounded, isFound = row, true
		}
	}
	return rounded, isFound
}

// OpenCluster opens a directory that CreateCluster wrote.
func OpenCluster(directory string) (*Cluster, error) {
	genesis, err := config.ReadGenesis(filepath.Join(directory, GenesisName))
	if err != nil {
		return nil, fmt.Errorf("open cluster directory %s: %w", directory, err)
	}
	authority, err := clusterca.Load(filepath.Join(directory, authorityName))
	if err != nil {
		return nil, err
	}
	return &Cluster{Directory: directory, Genesis: genesis, authority: authority}, nil
}

var clusterEntryNames = []string{
	GenesisName, authorityName, bundlesName, feeAccountKeyName, TokenKeyName, TokenKeysName, syncedTopologyName,
}

// CheckAbsent returns an error if directory holds anything that CreateCluster would write.
func CheckAbsent(directory string) error {
	for _, name := range clusterEntryNames {
		if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
			return fmt.Errorf("%s already exists; choose another directory", filepath.Join(directory, name))
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// RemoveCluster deletes all that CreateCluster and WriteBundle wrote into directory.
func RemoveCluster(directory string) error {
	var err error
	for _, name := range clusterEntryNames {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, name)))
	}
	return err
}

// CreateCluster creates a new chain in directory: the genesis, the authority, and the parts of each
// bundle that never change. WriteBundle completes a bundle. On failure it leaves none of these behind.
func CreateCluster(ctx context.Context, directory string, topology *Topology, funding Funding) (*Cluster, error) {
	if err := CheckAbsent(directory); err != nil {
		return nil, err
	}
	genesis := topology.newGenesis()
	genesis.Timestamp = uint64(time.Now().Unix())
	signingKeys := map[wire.NodeID]ed25519.PrivateKey{}
	for role, publicKeys := range map[wire.Role][]chain.PublicKey{wire.RoleProducer: genesis.ProducerKeys, wire.RoleBroker: genesis.BrokerKeys} {
		for index := range publicKeys {
			publicKey, key, err := ed25519.GenerateKey(nil)
			if err != nil {
				return nil, err
			}
			publicKeys[index], signingKeys[wire.NodeID{Role: role, Index: uint16(index)}] = chain.PublicKey(publicKey), key
		}
	}
	accounts, err := buildAccounts(ctx, genesis, funding)
	if err != nil {
		return nil, err
	}
	defer accounts.Close()
	cluster := &Cluster{Directory: directory, Genesis: genesis}
	if err := cluster.writeChain(signingKeys, accounts); err != nil {
		return nil, errors.Join(err, RemoveCluster(directory))
	}
	return cluster, nil
}

// buildAccounts returns as soon as ctx ends, although the funding itself cannot be interrupted.
func buildAccounts(ctx context.Context, genesis *chain.Genesis, funding Funding) (*ledger.Ledger, error) {
	var accounts *ledger.Ledger
	done := make(chan error, 1)
	go func() {
		var err error
		accounts, err = allocation.Build(genesis, funding.WalletCount, funding.Rows, funding.Progress)
		done <- err
	}()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case err := <-done:
		if err != nil {
			return nil, fmt.Errorf("fund the opening balances: %w", err)
		}
		return accounts, nil
	}
}

func (c *Cluster) writeChain(signingKeys map[wire.NodeID]ed25519.PrivateKey, accounts *ledger.Ledger) (err error) {
	if err := diskio.CreateDirectory(c.Directory); err != nil {
		return err
	}
	if c.authority, err = clusterca.Create(filepath.Join(c.Directory, authorityName)); err != nil {
		return err
	}
	for node, key := range signingKeys {
		bundle := GetBundlePath(c.Directory, node)
		if err := datadir.Initialize(filepath.Join(bundle, DataDirectoryName), node, c.Genesis.ComputeHash()); err != nil {
			return err
		}
		if err := keyfile.Write(filepath.Join(bundle, SigningKeyName), key); err != nil {
			return err
		}
	}
	if err := c.writeAccounts(accounts); err != nil {
		return err
	}
	return c.writeGenesis(c.Directory)
}

// writeAccounts gives every producer the accounts file: one copy with hard links where the file system has them.
func (c *Cluster) writeAccounts(accounts *ledger.Ledger) error {
	getPath := func(index uint8) string {
		return filepath.Join(GetBundlePath(c.Directory, wire.Producer(index)), accountsName)
	}
	for index := range c.Genesis.Members().All() {
		if index > 0 && os.Link(getPath(0), getPath(index)) == nil {
			continue
		}
		if err := diskio.WriteFile(getPath(index), func(writer io.Writer) error {
			return accounts.WriteSnapshot(writer, c.Genesis.BuildSeal(), accounts.Checkpoint())
		}); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) writeGenesis(directory string) error {
	return diskio.WriteFile(filepath.Join(directory, GenesisName), func(writer io.Writer) error {
		encoder := json.NewEncoder(writer)
		encoder.SetIndent("", "  ")
		return encoder.Encode(c.Genesis)
	})
}

// WriteBundle writes a node's configuration, a new certificate and the genesis into its bundle.
// It leaves the node's keys and data as they are. EnsureTokenKeys must precede it.
func (c *Cluster) WriteBundle(node wire.NodeID, file *config.File, certificateValidity time.Duration) error {
	bundle := GetBundlePath(c.Directory, node)
	if err := diskio.CreateDirectory(filepath.Join(bundle, DataDirectoryName)); err != nil {
		return err
	}
	if _, err := c.authority.Issue(bundle, node, certificateValidity); err != nil {
		return err
	}
	if err := c.writeGenesis(bundle); err != nil {
		return err
	}
	if node.Role.ServesWallets() {
		if err := c.copyTokenKeys(bundle); err != nil {
			return err
		}
	}
	return writeTOML(filepath.Join(bundle, ConfigurationName), file)
}

// RenewCertificate writes a new certificate for the node's key into its bundle.
func (c *Cluster) RenewCertificate(node wire.NodeID, validity time.Duration) error {
	_, err := c.authority.Renew(GetBundlePath(c.Directory, node), node, validity)
	return err
}

func writeTOML(path string, value any) error {
	return diskio.WriteFile(path, func(writer io.Writer) error { return toml.NewEncoder(writer).Encode(value) })
}
