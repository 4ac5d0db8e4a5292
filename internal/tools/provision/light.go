package provision

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func isLightGateway(machine Machine) bool { return machine.IsLight && !machine.IsRemoved }

func isFullGateway(machine Machine) bool { return !machine.IsLight && !machine.IsRemoved }

func (t *Topology) validateLightGateways() error {
	switch {
	case slices.ContainsFunc(slices.Concat(t.Producers, t.Brokers, t.Verifiers), isLightGateway):
		return errors.New("field light applies only to a gateway")
	case !slices.ContainsFunc(t.Gateways, isFullGateway):
		return errors.New("field light is set on every gateway, expected at least 1 without it, which answers their reads")
	}
	return nil
}

// HasClusterPort reports whether other nodes dial node. Only light gateways dial a gateway.
func (t *Topology) HasClusterPort(node wire.NodeID) bool {
	return node.Role != wire.RoleGateway ||
		isFullGateway(t.Gateways[node.Index]) && slices.ContainsFunc(t.Gateways, isLightGateway)
}

// listReplicaEndpoints returns the table replicas of a gateway, which is nil unless it is light.
func (t *Topology) listReplicaEndpoints(gateway Machine) map[string]string {
	if !gateway.IsLight {
		return nil
	}
	endpoints := map[string]string{}
	for index, machine := range t.Gateways {
		if isFullGateway(machine) {
			node := wire.NodeID{Role: wire.RoleGateway, Index: uint16(index)}
			endpoints[node.String()] = t.getClusterEndpoint(node)
		}
	}
	return endpoints
}

// linkLightGateways opens the cluster port of each full gateway once there is a light one, and lists added, if it is a
// full gateway, in the light ones.
func (d *Deployment) linkLightGateways(added wire.NodeID) error {
	listenPattern := regexp.MustCompile(`(?m)^[ \t]*cluster_listen[ \t]*=`)
	replicasPattern := regexp.MustCompile(`(?m)^[ \t]*\[replicas\].*\n`)
	isReplicaAdded := added.Role == wire.RoleGateway && d.Topology.HasClusterPort(added)
	return d.editConfigurations(func(node wire.NodeID, text string) string {
		if node.Role == wire.RoleGateway && d.Topology.HasClusterPort(node) && !listenPattern.MatchString(text) {
			text = fmt.Sprintf("cluster_listen = '%s'\n%s", d.Topology.BuildConfiguration(node).ClusterListen, text)
		}
		if isReplicaAdded {
			line := fmt.Sprintf("${0}%s = '%s'\n", added, d.Topology.getClusterEndpoint(added))
			text = replicasPattern.ReplaceAllString(text, line)
		}
		return text
	})
}
