package provision

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"text/template"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/base/textfile"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/storage/objectstore"
)

const (
	// TopologyName is the copy of the topology, with all defaults filled in, that later commands read.
	TopologyName = "topology.toml"
	// refusedDevnetWalletCount is the number of devnet wallets whose addresses a deployment refuses.
	refusedDevnetWalletCount = 4096
	// A random chain ID avoids the small numbers of public chains, and keeps EIP-155's v within 32 bits.
	minRandomChainID = 1_000_000_000
	maxRandomChainID = 2_000_000_000
)

//go:embed unit.service.tmpl
var unitTemplateText string

var unitTemplate = template.Must(template.New("unit").Parse(unitTemplateText))

// Deployment is a cluster directory for real machines, with its topology.
type Deployment struct {
	*Cluster
	Topology *Topology
	// FeeAccountKeyPath is set if CreateDeployment generated the fee account.
	FeeAccountKeyPath string
}

// ReadTopology reads and validates a topology file.
func ReadTopology(path string) (*Topology, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	topology, err := ParseTopology(contents)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return topology, nil
}

// CreateDeployment creates a new chain and the bundles of all its nodes in directory, which must be empty or absent.
// Nobody has the key of the default fee account, so it generates an account in its place.
func CreateDeployment(ctx context.Context, directory string, topology *Topology, rows []allocation.Row) (*Deployment, error) {
	if err := refuseUnownedAddresses(topology, rows); err != nil {
		return nil, err
	}
	completed := *topology
	switch chainID := topology.Genesis.ChainID; chainID {
	case 0:
		completed.Genesis.ChainID = minRandomChainID + rand.Uint64N(maxRandomChainID-minRandomChainID)
	case chain.NewDefaultGenesis().ChainID:
		return nil, fmt.Errorf("field genesis.chain_id is %d, as on every devnet, so payments could be replayed "+
			"between them; remove the field to get a random ID", chainID)
	}
	if topology.Genesis.FeeAccount != NewDefaultTopology().Genesis.FeeAccount {
		return createDeployment(ctx, directory, &completed, Funding{Rows: rows}, nil)
	}
	feeAccountKey, err := crypto.GenerateKey()
	if err != nil {
		return nil, err
	}
	completed.Genesis.FeeAccount.Address = crypto.PubkeyToAddress(feeAccountKey.PublicKey)
	return createDeployment(ctx, directory, &completed, Funding{Rows: rows}, feeAccountKey)
}

// CreateTestDeployment is CreateDeployment for a chain of test money, which may fund the devnet wallets. Its chain ID
// is by default the devnet's, and its producers serve their API to other machines.
func CreateTestDeployment(ctx context.Context, directory string, topology *Topology, funding Funding) (*Deployment, error) {
	completed := *topology
	completed.ReadAccess = cmp.Or(topology.ReadAccess, access.ModePublic)
	completed.Genesis.ChainID = topology.newGenesis().ChainID
	completed.isTestChain = true
	return createDeployment(ctx, directory, &completed, funding, nil)
}

// createDeployment saves feeAccountKey, unless it is nil, before any bundle can start.
func createDeployment(ctx context.Context, directory string, topology *Topology, funding Funding, feeAccountKey *ecdsa.PrivateKey) (*Deployment, error) {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return nil, fmt.Errorf("output directory %s is not empty", directory)
	}
	cluster, err := CreateCluster(ctx, directory, topology, funding)
	if err != nil {
		return nil, err
	}
	deployment := &Deployment{Cluster: cluster, Topology: topology}
	if feeAccountKey != nil {
		deployment.FeeAccountKeyPath = filepath.Join(directory, feeAccountKeyName)
		err = diskio.WriteFile(deployment.FeeAccountKeyPath, func(writer io.Writer) error {
			_, err := fmt.Fprintf(writer, "%x\n", crypto.FromECDSA(feeAccountKey))
			return err
		})
	}
	if err == nil {
		err = deployment.writeBundles(topology.ListNodes())
	}
	if err != nil {
		return nil, errors.Join(err, RemoveCluster(directory))
	}
	return deployment, nil
}

// indexDevnetWallets returns the index of each refused devnet wallet.
var indexDevnetWallets = sync.OnceValue(func() map[common.Address]uint64 {
	walletIndexes := make(map[common.Address]uint64, refusedDevnetWalletCount)
	for index := range uint64(refusedDevnetWalletCount) {
		walletIndexes[allocation.DeriveDevnetAddress(index)] = index
	}
	return walletIndexes
})

// RefuseDevnetWallet returns an error that names subject if everybody has the key of address.
func RefuseDevnetWallet(subject string, address common.Address) error {
	if index, isDevnet := indexDevnetWallets()[address]; isDevnet {
		return fmt.Errorf("%s is devnet wallet %d, whose private key is public", subject, index)
	}
	return nil
}

// refuseUnownedAddresses refuses the addresses whose key nobody has, or everybody.
func refuseUnownedAddresses(topology *Topology, rows []allocation.Row) error {
	walletIndexes := indexDevnetWallets()
	if err := chain.ValidateReceiver(topology.Genesis.FeeAccount.Address); err != nil {
		return fmt.Errorf("field genesis.fee_account: %w", err)
	}
	if err := RefuseDevnetWallet("field genesis.fee_account", topology.Genesis.FeeAccount.Address); err != nil {
		return err
	}
	if err := RefuseDevnetWallet("field genesis.authority", topology.Genesis.Authority.Address); err != nil {
		return err
	}
	for _, row := range rows {
		if err := chain.ValidateReceiver(row.Address); err != nil {
			return fmt.Errorf("opening balances, line %d: %w", row.Line, err)
		}
		if index, isDevnet := walletIndexes[row.Address]; isDevnet {
			return fmt.Errorf("opening balances, line %d: %s is devnet wallet %d, whose private key is public", row.Line, row.Address, index)
		}
	}
	return nil
}

// OpenDeployment opens a directory that CreateDeployment wrote.
func OpenDeployment(directory string) (*Deployment, error) {
	cluster, err := OpenCluster(directory)
	if err != nil {
		return nil, err
	}
	topology, err := ReadTopology(filepath.Join(directory, TopologyName))
	if err != nil {
		return nil, err
	}
	return &Deployment{Cluster: cluster, Topology: topology}, nil
}

// AddNode writes the bundle of a new gateway or verifier with the next free index, and lists it in the configurations of the others.
func (d *Deployment) AddNode(role wire.Role, machine Machine) (wire.NodeID, error) {
	machines := d.Topology.getMachineList(role)
	node := wire.NodeID{Role: role, Index: uint16(len(*machines))}
	*machines = append(*machines, machine)
	if err := d.Topology.Validate(); err != nil {
		*machines = (*machines)[:node.Index]
		return node, err
	}
	if err := d.copyPendingFields(); err != nil {
		return node, err
	}
	if err := d.setEndpoints(node, d.Topology.getMetricsEndpoint(node), d.Topology.getClusterEndpoint(node)); err != nil {
		return node, err
	}
	if err := d.linkLightGateways(node); err != nil {
		return node, err
	}
	return node, d.writeBundles([]wire.NodeID{node})
}

// RemoveNode marks the named gateway or verifier as removed, revokes its name, and deletes its bundle and its lines in the configurations of the others.
// It also takes a removed node whose name is not revoked.
func (d *Deployment) RemoveNode(role wire.Role, name string) error {
	node, _ := wire.ParseNodeID(name)
	if node.Role != role || int(node.Index) >= len(d.Topology.getMachines(role)) || !slices.Contains(d.Topology.ListNodes(), node) && d.authority.IsNameRevoked(node) {
		return fmt.Errorf("%q is not a %s in %s", name, role, filepath.Join(d.Directory, TopologyName))
	}
	machine := &d.Topology.getMachines(role)[node.Index]
	machine.IsRemoved = true
	if err := d.Topology.Validate(); err != nil {
		machine.IsRemoved = false
		return fmt.Errorf("%s cannot be removed: %w", name, err)
	}
	if err := d.authority.RevokeName(node); err != nil {
		return err
	}
	if err := d.writeAuthorityFiles(); err != nil {
		return err
	}
	if err := d.setEndpoints(node, "", ""); err != nil {
		return err
	}
	if err := os.RemoveAll(GetBundlePath(d.Directory, node)); err != nil {
		return err
	}
	return d.saveTopology()
}

// setEndpoints sets the line of node in every status_endpoints table and, for a verifier, in every gateway's verifiers
// table. It deletes the lines if the endpoints are empty. It edits the text, which keeps the operator's fields and comments.
func (d *Deployment) setEndpoints(node wire.NodeID, metricsEndpoint, clusterEndpoint string) error {
	statusPattern := regexp.MustCompile(`(?m)^[ \t]*\[status_endpoints\].*\n`)
	verifiersPattern := regexp.MustCompile(`(?m)^[ \t]*\[verifiers\].*\n`)
	linePattern := regexp.MustCompile(`(?m)^[ \t]*` + node.String() + `[ \t]*=.*\n?`)
	return d.editConfigurations(func(other wire.NodeID, text string) string {
		text = linePattern.ReplaceAllString(text, "")
		if metricsEndpoint != "" {
			text = statusPattern.ReplaceAllString(text, fmt.Sprintf("${0}%s = '%s'\n", node, metricsEndpoint))
		}
		if clusterEndpoint != "" && node.Role == wire.RoleVerifier && other.Role == wire.RoleGateway {
			if !verifiersPattern.MatchString(text) {
				text += "\n[verifiers]\n"
			}
			text = verifiersPattern.ReplaceAllString(text, fmt.Sprintf("${0}%s = '%s'\n", node, clusterEndpoint))
		}
		return text
	})
}

// editConfigurations replaces the text of each node's configuration, if its bundle exists.
func (d *Deployment) editConfigurations(edit func(node wire.NodeID, text string) string) error {
	for _, node := range d.Topology.ListNodes() {
		path := filepath.Join(GetBundlePath(d.Directory, node), ConfigurationName)
		contents, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		contents, err = textfile.ConvertToUTF8(contents)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		text := edit(node, string(contents))
		if err := diskio.WriteFile(path, func(writer io.Writer) error { _, err := io.WriteString(writer, text); return err }); err != nil {
			return err
		}
	}
	return nil
}

// selectNodes returns the named nodes, or all if names is empty.
func (d *Deployment) selectNodes(names []string) ([]wire.NodeID, error) {
	nodes := d.Topology.ListNodes()
	for _, name := range names {
		if node, _ := wire.ParseNodeID(name); !slices.Contains(nodes, node) {
			return nil, fmt.Errorf("node %q is not in %s", name, filepath.Join(d.Directory, TopologyName))
		}
	}
	return slices.DeleteFunc(nodes, func(node wire.NodeID) bool { return len(names) > 0 && !slices.Contains(names, node.String()) }), nil
}

// RenewCertificates replaces the certificates of the named nodes, or of all if names is empty, and returns their paths.
func (d *Deployment) RenewCertificates(names []string) ([]string, error) {
	nodes, err := d.selectNodes(names)
	if err != nil {
		return nil, err
	}
	var paths []string
	for _, node := range nodes {
		files, err := d.authority.Renew(GetBundlePath(d.Directory, node), node, d.getCertificateValidity())
		if err != nil {
			return nil, err
		}
		paths = append(paths, files.Certificate)
	}
	return paths, nil
}

func (d *Deployment) getCertificateValidity() time.Duration {
	return time.Duration(d.Topology.CertificateValidityDays) * 24 * time.Hour
}

func (d *Deployment) writeBundles(nodes []wire.NodeID) error {
	if err := d.EnsureTokenKeys(); err != nil {
		return err
	}
	d.Topology.ReadAccess = d.Topology.getReadAccess()
	for _, node := range nodes {
		if err := d.WriteBundle(node, d.Topology.BuildConfiguration(node), d.getCertificateValidity()); err != nil {
			return err
		}
		err := diskio.WriteFile(getUnitPath(d.Directory, node), func(writer io.Writer) error {
			return d.Topology.writeUnit(writer, node)
		})
		if err != nil {
			return err
		}
	}
	return d.saveTopology()
}

func getUnitPath(directory string, node wire.NodeID) string {
	return filepath.Join(GetBundlePath(directory, node), "zanzibar-"+node.String()+".service")
}

func (t *Topology) writeUnit(writer io.Writer, node wire.NodeID) error {
	return unitTemplate.Execute(writer, map[string]any{
		"Node": node, "Service": t.Service, "Configuration": ConfigurationName,
		"HistoryDirectory": objectstore.GetDirectory(t.BuildConfiguration(node).HistoryURL),
	})
}
