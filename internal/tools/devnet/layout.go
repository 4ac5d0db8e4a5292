package devnet

import (
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strconv"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

// PortCount is the size of a devnet's port range. The last port is left for a caller to lock the range with.
const PortCount = 1000

const loopbackHost = "127.0.0.1"

// layout assigns the ports of a devnet: first the public APIs, gateways before producers, then the
// nodes' other ports, the control port, and the proxies.
type layout struct {
	topology *provision.Topology
	// nodePorts lists all ports on which the nodes listen.
	nodePorts   []int
	controlPort int
	// proxyPorts is indexed by dialer and target. It is empty without link faults.
	proxyPorts map[[2]wire.NodeID]int
	// retentionBlocks is the producers' retention_blocks.
	retentionBlocks uint64
}

func newLayout(chosen settings, hasLinkFaults bool) (*layout, error) {
	topology := provision.NewDefaultTopology()
	topology.Genesis.Authority.Address = allocation.DeriveDevnetAddress(0)
	topology.Producers = make([]provision.Machine, chosen.ProducerCount)
	topology.Genesis.MaxRoundTrip.Milliseconds = chosen.MaxRoundTripMilliseconds
	for index, priority := range chosen.LeaderPriorities {
		topology.Producers[index].LeaderPriority = priority
	}
	topology.Brokers = make([]provision.Machine, chosen.BrokerCount)
	topology.Gateways = make([]provision.Machine, chosen.GatewayCount)
	topology.Verifiers = make([]provision.Machine, chosen.VerifierCount)
	l := &layout{topology: topology, proxyPorts: map[[2]wire.NodeID]int{}, retentionBlocks: chosen.RetentionBlocks}
	assignPorts := func(getField func(*provision.Ports) *uint16, roles ...[]provision.Machine) {
		for _, machines := range roles {
			for index := range machines {
				port := chosen.BasePort + len(l.nodePorts)
				l.nodePorts = append(l.nodePorts, port)
				machines[index].Host, machines[index].ListenHost = loopbackHost, loopbackHost
				*getField(&machines[index].Ports) = uint16(port)
			}
		}
	}
	assignPorts(func(ports *provision.Ports) *uint16 { return &ports.RPC }, topology.Gateways, topology.Producers)
	assignPorts(func(ports *provision.Ports) *uint16 { return &ports.Metrics }, topology.Gateways, topology.Producers, topology.Brokers, topology.Verifiers)
	assignPorts(func(ports *provision.Ports) *uint16 { return &ports.Admin }, topology.Gateways, topology.Producers, topology.Brokers, topology.Verifiers)
	assignPorts(func(ports *provision.Ports) *uint16 { return &ports.Cluster }, topology.Producers, topology.Brokers, topology.Verifiers)
	if chosen.LightGatewayCount > 0 {
		fullCount := chosen.GatewayCount - chosen.LightGatewayCount
		assignPorts(func(ports *provision.Ports) *uint16 { return &ports.Cluster }, topology.Gateways[:fullCount])
		for index := fullCount; index < chosen.GatewayCount; index++ {
			topology.Gateways[index].IsLight = true
		}
	}
	l.controlPort = chosen.BasePort + len(l.nodePorts)
	if hasLinkFaults {
		nodes := topology.ListNodes()
		for _, dialer := range nodes {
			for _, target := range nodes {
				if l.isDialedBy(target, dialer) {
					l.proxyPorts[[2]wire.NodeID{dialer, target}] = l.controlPort + 1 + len(l.proxyPorts)
				}
			}
		}
	}
	if portCount := len(l.nodePorts) + 1 + len(l.proxyPorts); portCount >= PortCount {
		return nil, fmt.Errorf("%d gateways, %d verifiers and %d brokers need %d ports, but a devnet has %d",
			chosen.GatewayCount, chosen.VerifierCount, chosen.BrokerCount, portCount, PortCount-1)
	}
	return l, nil
}

func (l *layout) isDialedBy(target, dialer wire.NodeID) bool {
	switch dialer.Role {
	case wire.RoleProducer:
		return target.Role == wire.RoleProducer && target != dialer
	case wire.RoleBroker:
		return target.Role == wire.RoleBroker && target.Index > dialer.Index
	case wire.RoleVerifier:
		return target.Role == wire.RoleProducer
	default:
		return target.Role != wire.RoleGateway ||
			l.topology.Gateways[dialer.Index].IsLight && l.topology.HasClusterPort(target)
	}
}

// buildConfiguration returns a node's configuration, with the proxies in place of the nodes that it dials.
func (l *layout) buildConfiguration(node wire.NodeID) *config.File {
	file := l.topology.BuildConfiguration(node)
	limitCaches(file, node.Role, len(l.topology.Gateways))
	if node.Role == wire.RoleProducer {
		file.RetentionBlocks = l.retentionBlocks
	}
	if node.Role == wire.RoleGateway {
		// The gateways' copies would compete with the producers and brokers for the one disk.
		file.StoresState = new(false)
	}
	for role, endpoints := range map[wire.Role][]string{wire.RoleProducer: file.Producers, wire.RoleBroker: file.Brokers} {
		for index := range endpoints {
			if port, isProxied := l.proxyPorts[[2]wire.NodeID{node, {Role: role, Index: uint16(index)}}]; isProxied {
				endpoints[index] = formatEndpoint(port)
			}
		}
	}
	for dialerAndTarget, port := range l.proxyPorts {
		switch target := dialerAndTarget[1]; {
		case dialerAndTarget[0] != node:
		case target.Role == wire.RoleVerifier:
			file.Verifiers[target.String()] = formatEndpoint(port)
		case target.Role == wire.RoleGateway:
			file.Replicas[target.String()] = formatEndpoint(port)
		}
	}
	return file
}

// openPorts reserves the nodes' ports, and listens on the control and proxy ports. listeners is indexed by port.
func (l *layout) openPorts() (listeners map[int]net.Listener, closeAll func(), err error) {
	var sockets []io.Closer
	closeAll = func() {
		for _, socket := range sockets {
			socket.Close()
		}
	}
	listeners = map[int]net.Listener{}
	for _, port := range slices.Concat(l.nodePorts, []int{l.controlPort}, slices.Sorted(maps.Values(l.proxyPorts))) {
		var socket io.Closer
		if port < l.controlPort {
			socket, err = reservePort(port)
		} else {
			listeners[port], err = net.Listen("tcp", formatEndpoint(port))
			socket = listeners[port]
		}
		if err != nil {
			closeAll()
			return nil, nil, fmt.Errorf("port %d is not available (%w); choose another --base-port", port, err)
		}
		sockets = append(sockets, socket)
	}
	return listeners, closeAll, nil
}

func formatEndpoint(port int) string { return net.JoinHostPort(loopbackHost, strconv.Itoa(port)) }
