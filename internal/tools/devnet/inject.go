package devnet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// startTimeout bounds the wait of the start action for a node to answer /healthz.
const startTimeout = 2 * time.Minute

var processActions = map[string]func(*nodeProcess) error{
	"stop": (*nodeProcess).stop, "kill": (*nodeProcess).kill, "pause": (*nodeProcess).pause,
	"resume": (*nodeProcess).resume, "start": (*nodeProcess).start, "wipe": (*nodeProcess).wipe,
}

// FaultResult names the nodes that a fault was applied to, with "leader" and the roles resolved.
type FaultResult struct {
	// Nodes holds NODES or FROM, and Peers holds TO.
	Nodes []string `json:"nodes"`
	Peers []string `json:"peers,omitempty"`
}

// applyFault returns when fault is in force.
func (s *supervisor) applyFault(ctx context.Context, fault *Fault) (*FaultResult, error) {
	action, isProcessAction := processActions[fault.Action]
	switch fault.Action {
	case "start":
		action = func(process *nodeProcess) error { return process.startProgram(fault.Program) }
	case ThrottleAction:
		action, isProcessAction = func(process *nodeProcess) error { return process.throttle(fault.Amount) }, true
	case RenewAction:
		validity := time.Duration(fault.Amount * float64(time.Second))
		action, isProcessAction = func(process *nodeProcess) error { return s.cluster.RenewCertificate(process.id, validity) }, true
	}
	if !isProcessAction && s.network == nil && fault.Action != "heal" {
		return nil, fmt.Errorf("%s needs a devnet that was started with --faults", fault.Action)
	}
	sides, err := s.resolveSelectors(ctx, fault.Selectors)
	if err != nil {
		return nil, err
	}
	result := &FaultResult{Nodes: listNames(sides[0])}
	if len(sides) > 1 {
		result.Peers = listNames(sides[1])
	}
	if !isProcessAction {
		return result, s.applyLinkFault(fault, sides)
	}
	processes := slices.DeleteFunc(slices.Clone(s.processes), func(process *nodeProcess) bool { return !slices.Contains(sides[0], process.id) })
	if err := s.runProcessAction(processes, action); err != nil || fault.Action != "start" {
		return result, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	processes = slices.DeleteFunc(processes, func(process *nodeProcess) bool { return process.describe().State == StatePaused })
	return result, s.waitForNodes(ctx, processes, processes, s.checkStarted)
}

// checkStarted also requires that a broker listens for links and a gateway for clients. Neither needs another node.
func (s *supervisor) checkStarted(ctx context.Context, node *Node) error {
	id, err := wire.ParseNodeID(node.Name)
	var port int
	switch {
	case err != nil:
		return err
	case id.Role == wire.RoleBroker:
		port = int(s.layout.topology.Brokers[id.Index].Ports.Cluster)
	case id.Role == wire.RoleGateway:
		port = int(s.layout.topology.Gateways[id.Index].Ports.RPC)
	default:
		return checkHealthy(ctx, node)
	}
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", formatEndpoint(port))
	if err != nil {
		return err
	}
	return errors.Join(connection.Close(), checkHealthy(ctx, node))
}

func (s *supervisor) runProcessAction(processes []*nodeProcess, action func(*nodeProcess) error) error {
	s.shutdownMu.RLock()
	defer s.shutdownMu.RUnlock()
	if s.isShuttingDown {
		return fmt.Errorf("the devnet in %s is shutting down", s.directory)
	}
	actionError := forEachProcess(processes, action)
	if err := s.updateManifest(); err != nil {
		return err
	}
	return actionError
}

func (s *supervisor) applyLinkFault(fault *Fault, sides [][]wire.NodeID) error {
	if s.network == nil {
		return nil
	}
	switch fault.Action {
	case "cut":
		s.network.Cut(sides[0], sides[1])
		if !fault.IsOneWay {
			s.network.Cut(sides[1], sides[0])
		}
	case "delay":
		s.network.SetDelay(sides[0], sides[1], time.Duration(fault.Amount*float64(time.Millisecond)))
	case "loss":
		s.network.SetLoss(sides[0], sides[1], fault.Amount)
	case "heal":
		s.network.Heal(sides[0], sides[1])
	case "freeze":
		for _, node := range sides[0] {
			if node.Role != wire.RoleGateway {
				return fmt.Errorf("freeze applies to gateways only, not to %s", node)
			}
		}
		s.network.Freeze(sides[0])
	}
	return nil
}

// resolveSelectors returns the nodes of each selector. "leader" is the same node in all of them.
func (s *supervisor) resolveSelectors(ctx context.Context, selectors [][]string) ([][]wire.NodeID, error) {
	var leader wire.NodeID
	for _, name := range slices.Concat(selectors...) {
		var err error
		isNodeName := func(process *nodeProcess) bool { return process.description.Name == name }
		if name == leaderSelector && leader == (wire.NodeID{}) {
			leader, err = findLeader(ctx, s.listProcesses(wire.RoleProducer))
		} else if !slices.Contains(ListGroupSelectors(), name) && !slices.ContainsFunc(s.processes, isNodeName) {
			err = fmt.Errorf("this devnet has no node %s", name)
		}
		if err != nil {
			return nil, err
		}
	}
	sides := make([][]wire.NodeID, len(selectors))
	for index, selector := range selectors {
		for _, process := range s.processes {
			if slices.Contains(selector, process.description.Name) || slices.Contains(selector, process.description.Role+"s") ||
				process.id == leader && slices.Contains(selector, leaderSelector) {
				sides[index] = append(sides[index], process.id)
			}
		}
	}
	return sides, nil
}

func listNames(nodes []wire.NodeID) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.String()
	}
	return names
}
