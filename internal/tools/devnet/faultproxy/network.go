// Package faultproxy relays the links between the nodes of a devnet and injects link faults, so that
// the nodes need no test hooks and the user no privileges.
//
// Each ordered pair of nodes has its own listener, which tells the proxy who is dialing. Bytes are
// relayed as they are, except on the log lane between a gateway and a producer: there the proxy
// terminates TLS with the nodes' own keys, so that it can answer in place of a frozen gateway.
package faultproxy

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Node is one node as the proxy sees it.
type Node struct {
	Credentials *transport.Credentials
	// Endpoint is the node's real cluster address. It is empty for a gateway.
	Endpoint string
}

// conditions are the faults of one direction between two nodes.
type conditions struct {
	isCut bool
	// isCutByFreeze is set between a frozen gateway and a broker, in both directions.
	isCutByFreeze bool
	delay         time.Duration
	lossPercent   float64
	// frozenWindow is set from a producer to a gateway that is frozen to it.
	frozenWindow *window
	// replaced is closed when newer conditions exist.
	replaced chan struct{}
}

func (c *conditions) isWithholding() bool { return c.isCut || c.isCutByFreeze }

// path is one direction between two nodes.
type path struct {
	atomic.Pointer[conditions]
}

type nodeState struct {
	Node
	// dialTurn is held by the one relay that is dialing the node, so a dead node is polled only once.
	dialTurn      chan struct{}
	frozenAnswers atomic.Uint64
}

// Network holds the proxies and the faults of one devnet. It is safe for concurrent use.
type Network struct {
	ctx   context.Context
	nodes map[wire.NodeID]*nodeState
	paths map[[2]wire.NodeID]*path
	// updateMu serializes changes of conditions.
	updateMu sync.Mutex
	recorder recorder
}

// NewNetwork returns a network without faults. Its listeners and connections close when ctx ends.
func NewNetwork(ctx context.Context, nodes []Node) *Network {
	n := &Network{ctx: ctx, nodes: map[wire.NodeID]*nodeState{}, paths: map[[2]wire.NodeID]*path{}, recorder: recorder{current: newWindow()}}
	for _, node := range nodes {
		n.nodes[node.Credentials.Node()] = &nodeState{Node: node, dialTurn: make(chan struct{}, 1)}
	}
	for from := range n.nodes {
		for to := range n.nodes {
			if from != to && (n.nodes[from].Endpoint != "" || n.nodes[to].Endpoint != "") {
				direction := new(path)
				direction.Store(&conditions{replaced: make(chan struct{})})
				n.paths[[2]wire.NodeID{from, to}] = direction
			}
		}
	}
	return n
}

// Relay forwards the connections that listener accepts, as those of dialer to target, in the background.
func (n *Network) Relay(listener net.Listener, dialer, target wire.NodeID) {
	context.AfterFunc(n.ctx, func() { listener.Close() })
	route := &route{
		network: n, dialer: n.nodes[dialer], target: n.nodes[target],
		forward: n.paths[[2]wire.NodeID{dialer, target}], backward: n.paths[[2]wire.NodeID{target, dialer}],
	}
	go func() {
		for n.ctx.Err() == nil {
			if connection, err := listener.Accept(); err == nil {
				go route.relay(connection)
			} else {
				time.Sleep(dialRetryInterval)
			}
		}
	}()
}

// update changes the conditions from each node of senders to each node of receivers. The caller holds updateMu.
func (n *Network) update(senders, receivers []wire.NodeID, change func(*conditions)) {
	for _, from := range senders {
		for _, to := range receivers {
			if direction := n.paths[[2]wire.NodeID{from, to}]; direction != nil {
				next := *direction.Load()
				next.replaced = make(chan struct{})
				change(&next)
				close(direction.Swap(&next).replaced)
			}
		}
	}
}

func (n *Network) updateBothWays(first, second []wire.NodeID, change func(*conditions)) {
	n.update(first, second, change)
	n.update(second, first, change)
}

func (n *Network) listNodes(role wire.Role) []wire.NodeID {
	var nodes []wire.NodeID
	for node := range n.nodes {
		if node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Cut withholds all that senders send to receivers, the end of a connection included, until Heal.
func (n *Network) Cut(senders, receivers []wire.NodeID) {
	n.updateMu.Lock()
	defer n.updateMu.Unlock()
	n.update(senders, receivers, func(c *conditions) { c.isCut = true })
}

// SetDelay delays the traffic between two sets of nodes by delay in each direction.
func (n *Network) SetDelay(first, second []wire.NodeID, delay time.Duration) {
	n.updateMu.Lock()
	defer n.updateMu.Unlock()
	n.updateBothWays(first, second, func(c *conditions) { c.delay = delay })
}

// SetLoss stalls the traffic between two sets of nodes as TCP does when percent of its segments are lost.
func (n *Network) SetLoss(first, second []wire.NodeID, percent float64) {
	n.updateMu.Lock()
	defer n.updateMu.Unlock()
	n.updateBothWays(first, second, func(c *conditions) { c.lossPercent = percent })
}

// Freeze makes the proxy answer the producers' log requests to gateways from what the log has shown
// until now, and cuts those gateways from the brokers. A gateway that is already frozen keeps its window.
func (n *Network) Freeze(gateways []wire.NodeID) {
	n.updateMu.Lock()
	defer n.updateMu.Unlock()
	frozenWindow := n.recorder.copyWindow()
	n.update(n.listNodes(wire.RoleProducer), gateways, func(c *conditions) {
		if c.frozenWindow == nil {
			c.frozenWindow = frozenWindow
		}
	})
	n.updateFreezeCuts()
}

// Heal ends the cuts, delays, losses and freezes between two sets of nodes, in both directions.
func (n *Network) Heal(first, second []wire.NodeID) {
	n.updateMu.Lock()
	defer n.updateMu.Unlock()
	n.updateBothWays(first, second, func(c *conditions) { *c = conditions{isCutByFreeze: c.isCutByFreeze, replaced: c.replaced} })
	n.updateFreezeCuts()
}

// updateFreezeCuts cuts from the brokers exactly those gateways that are frozen to some producer.
func (n *Network) updateFreezeCuts() {
	producers, brokers := n.listNodes(wire.RoleProducer), n.listNodes(wire.RoleBroker)
	for _, gateway := range n.listNodes(wire.RoleGateway) {
		isFrozen := false
		for _, producer := range producers {
			isFrozen = isFrozen || n.paths[[2]wire.NodeID{producer, gateway}].Load().frozenWindow != nil
		}
		n.updateBothWays([]wire.NodeID{gateway}, brokers, func(c *conditions) { c.isCutByFreeze = isFrozen })
	}
}

// CountFrozenAnswers returns, by gateway name, how many requests the proxy has answered from a frozen window.
func (n *Network) CountFrozenAnswers() map[string]uint64 {
	counts := map[string]uint64{}
	for _, gateway := range n.listNodes(wire.RoleGateway) {
		counts[gateway.String()] = n.nodes[gateway].frozenAnswers.Load()
	}
	return counts
}
