// Package endpoints finds the public URLs of a cluster's nodes from its directory.
package endpoints

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"strconv"

	"github.com/zamora-pay/zanzibar/internal/base/textfile"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

// Node is one node, with the field names of devnet.json. A URL that the node lacks is empty.
type Node struct {
	Name       string `json:"name"`
	Role       string `json:"role"`
	Site       string `json:"site,omitempty"`
	IsLight    bool   `json:"light,omitempty"`
	RPCURL     string `json:"rpcUrl,omitempty"`
	MetricsURL string `json:"metricsUrl,omitempty"`
}

// Load returns the nodes of a running devnet's directory, or of a directory that "zanzibar init" wrote.
func Load(directory string) ([]Node, error) {
	manifest, err := devnet.ReadManifest(directory)
	if errors.Is(err, devnet.ErrNotRunning) {
		if nodes, topologyError := loadTopology(directory); !errors.Is(topologyError, fs.ErrNotExist) {
			return nodes, topologyError
		}
		return nil, fmt.Errorf("%w, or give a node's --url", err)
	} else if err != nil {
		return nil, err
	}
	var nodes []Node
	for _, node := range manifest.Nodes {
		nodes = append(nodes, Node{Name: node.Name, Role: node.Role, RPCURL: node.RPCURL, MetricsURL: node.MetricsURL})
	}
	return nodes, nil
}

func loadTopology(directory string) ([]Node, error) {
	topology, err := provision.ReadTopology(filepath.Join(directory, provision.TopologyName))
	if err != nil {
		return nil, err
	}
	var nodes []Node
	for _, id := range topology.ListNodes() {
		machine := topology.GetMachine(id)
		formatURL := func(scheme string, port uint16) string {
			return scheme + "://" + net.JoinHostPort(machine.Host, strconv.Itoa(int(port)))
		}
		node := Node{Name: id.String(), Role: id.Role.String(), MetricsURL: formatURL("http", machine.Ports.Metrics) + "/metrics"}
		node.Site = machine.Site
		node.IsLight = machine.IsLight
		if id.Role.ServesWallets() {
			file, err := readConfiguration(filepath.Join(provision.GetBundlePath(directory, id), provision.ConfigurationName))
			if err != nil {
				return nil, err
			}
			listenHost, _, _ := net.SplitHostPort(file.RPCListen) // The host is empty without a bundle.
			switch {
			case isLoopback(listenHost) && !isLoopback(machine.Host):
				// Only the node's own machine reaches that API.
			case file.RPCTLS != nil:
				node.RPCURL = formatURL("https", machine.Ports.RPC)
			default:
				node.RPCURL = formatURL("http", machine.Ports.RPC)
			}
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// readConfiguration returns an empty configuration if the bundle is absent. The topology alone then gives the URL.
func readConfiguration(path string) (*config.File, error) {
	file := new(config.File)
	contents, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return file, nil
	}
	if err == nil {
		err = config.DecodeTOML(contents, file)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// ListRPCURLs returns the URLs of the wallet API: those of the gateways, then those of the producers.
func ListRPCURLs(nodes []Node) []string {
	var gateways, others []string
	for _, node := range nodes {
		if node.Role == wire.RoleGateway.String() {
			gateways = append(gateways, node.RPCURL)
		} else if node.RPCURL != "" {
			others = append(others, node.RPCURL)
		}
	}
	return append(gateways, others...)
}
