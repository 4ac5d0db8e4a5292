package provision

import (
	"errors"
	"io/fs"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// RekeyNodes revokes the TLS keys of the named nodes, and gives each a new key and certificate in its bundle.
func (d *Deployment) RekeyNodes(names []string) ([]wire.NodeID, error) {
	nodes, err := d.selectNodes(names)
	if err != nil {
		return nil, err
	}
	for _, node := range nodes {
		if err := d.revokeKey(node); err != nil {
			return nil, err
		}
		if err := d.authority.Rekey(GetBundlePath(d.Directory, node), node, d.getCertificateValidity()); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

// revokeKey revokes the key of the certificate in the bundle of node, and updates the CA file of every bundle that exists.
func (d *Deployment) revokeKey(node wire.NodeID) error {
	if err := d.authority.Revoke(GetBundlePath(d.Directory, node), node); err != nil {
		return err
	}
	return d.writeAuthorityFiles()
}

func (d *Deployment) writeAuthorityFiles() error {
	for _, other := range d.Topology.ListNodes() {
		if err := d.authority.WriteAuthorityFile(GetBundlePath(d.Directory, other)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
