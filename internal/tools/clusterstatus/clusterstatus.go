// Package clusterstatus asks every node of a cluster for its state, and prints the answers.
package clusterstatus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/node/statuspage"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/tools/endpoints"
	"github.com/zamora-pay/zanzibar/internal/tools/placement"
)

// probeTimeout outlasts the wait for a report, and then the 500 ms for which a stale node holds a read.
const probeTimeout = 1500 * time.Millisecond

// State is the health of one node.
type State string

// The states.
const (
	StateReady State = "ready"
	// StateNotReady means that the node runs, but is stale or catching up.
	StateNotReady State = "not ready"
	StateDown     State = "down"
)

// NodeStatus is what one node answered.
type NodeStatus struct {
	endpoints.Node
	State State `json:"state"`
	// Health is the state on the status page, such as "frozen". It is empty if the metrics port did not answer.
	Health string `json:"health,omitempty"`
	// Detail says why the node is not ready or not healthy.
	Detail string `json:"detail,omitempty"`
	// Version is the node's release, which supports the protocol versions from MinProtocolVersion to MaxProtocolVersion.
	// All three are unset if the metrics port did not answer.
	Version            string                `json:"version,omitempty"`
	MinProtocolVersion chain.ProtocolVersion `json:"minProtocolVersion,omitempty"`
	MaxProtocolVersion chain.ProtocolVersion `json:"maxProtocolVersion,omitempty"`
	// Chain is nil for a broker, and for a node that did not answer.
	Chain *ChainStatus `json:"chain,omitempty"`
	// isWorking is set if the metrics port shows that the node does its part in a preconfirmation.
	isWorking    bool
	linkVersions monitoring.LinkVersions
	// requiredVersion includes a pending activation, and connectedNodes names the nodes that this one has a link to.
	requiredVersion chain.ProtocolVersion
	connectedNodes  []string
}

// ChainStatus is the result of zanzibar_getStatus.
type ChainStatus struct {
	Leader        string   `json:"leader"`
	SealedHeight  uint64   `json:"sealedHeight"`
	FinalHeight   uint64   `json:"finalHeight"`
	Preconfirming bool     `json:"preconfirming"`
	LogGateways   []string `json:"logGateways"`
	// ProtocolVersion is that of the newest final block. Only the metrics port reports it.
	ProtocolVersion chain.ProtocolVersion `json:"protocolVersion,omitempty"`
}

// Status is the state of a cluster.
type Status struct {
	Nodes []NodeStatus `json:"nodes"`
	// Placement says which further failures the cluster survives. It needs every producer and broker in Nodes.
	Placement []string `json:"placement,omitempty"`
	// Cluster is the data of the status page. It is nil unless a metrics port answered.
	Cluster *statuspage.Cluster `json:"-"`
}

// Collect asks all nodes at once: on the metrics port, or else on the public API. Status.Nodes is in the
// order of nodes. genesis is needed only if a node has a MetricsURL.
func Collect(ctx context.Context, genesis *chain.Genesis, nodes []endpoints.Node) Status {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	metricsEndpoints := map[string]string{}
	for _, node := range nodes {
		if address, err := url.Parse(node.MetricsURL); err == nil && address.Host != "" {
			metricsEndpoints[node.Name] = address.Host
		}
	}
	status, diagnosed := Status{Nodes: make([]NodeStatus, len(nodes))}, map[string]*statuspage.Node{}
	if len(metricsEndpoints) > 0 {
		cluster := statuspage.FetchCluster(ctx, genesis, metricsEndpoints)
		for _, node := range cluster.ListNodes() {
			if diagnosed[node.Name] = node; node.Report != nil {
				status.Cluster = cluster
			}
		}
	}
	var probes sync.WaitGroup
	for index, node := range nodes {
		result, diagnosis := &status.Nodes[index], diagnosed[node.Name]
		result.Node = node
		switch {
		case diagnosis != nil && diagnosis.Report != nil:
			result.setFromReport(diagnosis)
		case diagnosis != nil && node.RPCURL == "":
			result.State, result.Detail = StateDown, diagnosis.Evidence
		default:
			probes.Go(func() {
				if err := result.probeAPI(ctx); err != nil {
					result.State, result.Detail = StateDown, describeFailure(err)
				}
			})
		}
	}
	probes.Wait()
	if genesis != nil {
		status.Placement = describePlacement(genesis, status.Nodes)
	}
	return status
}

func describePlacement(genesis *chain.Genesis, statuses []NodeStatus) []string {
	var nodes []placement.Node
	signerCount := 0
	for _, status := range statuses {
		id, idError := wire.ParseNodeID(status.Name)
		address, addressError := url.Parse(status.MetricsURL)
		if idError != nil || addressError != nil {
			return nil
		}
		if id.Role.HasSigningKey() {
			signerCount++
		}
		nodes = append(nodes, placement.Node{
			Role: id.Role, Site: status.Site, Host: address.Hostname(), IsLight: status.IsLight,
			IsDown: !status.isWorking,
		})
	}
	if signerCount != len(genesis.ProducerKeys)+len(genesis.BrokerKeys) {
		return nil
	}
	return placement.Describe(nodes)
}

func (s *NodeStatus) setFromReport(node *statuspage.Node) {
	report := node.Report
	s.State, s.Health, s.Detail = StateReady, node.State, cmp.Or(node.Evidence, report.NotReadyReason)
	s.Version = report.Version
	s.linkVersions = report.LinkVersions
	s.connectedNodes = report.ConnectedNodes
	s.isWorking = node.IsWorking()
	s.MinProtocolVersion, s.MaxProtocolVersion = report.MinProtocolVersion, report.MaxProtocolVersion
	if report.NotReadyReason != "" {
		s.State = StateNotReady
	}
	view := report.Gateway
	if view == nil {
		return
	}
	s.Chain = &ChainStatus{Leader: view.Leader, SealedHeight: view.SealedHeight, FinalHeight: view.FinalHeight, Preconfirming: view.IsPreconfirming}
	s.Chain.ProtocolVersion = view.ProtocolVersion
	s.requiredVersion = max(view.ProtocolVersion, view.RequiredProtocolVersion)
	if report.Producer != nil {
		for _, gateway := range report.Producer.LogGateways {
			if gateway.IsClosed {
				s.Chain.LogGateways = append(s.Chain.LogGateways, gateway.Name)
			}
		}
	}
}

func (s *NodeStatus) probeAPI(ctx context.Context) error {
	node, err := rpc.DialContext(ctx, s.RPCURL)
	if err != nil {
		return err
	}
	defer node.Close()
	var answer struct {
		ChainStatus
		Role         string         `json:"role"`
		SealedHeight hexutil.Uint64 `json:"sealedHeight"`
		FinalHeight  hexutil.Uint64 `json:"finalHeight"`
	}
	if err := node.CallContext(ctx, &answer, "zanzibar_getStatus"); err != nil {
		return err
	}
	s.Role, s.Chain = answer.Role, &answer.ChainStatus
	s.Chain.SealedHeight, s.Chain.FinalHeight = uint64(answer.SealedHeight), uint64(answer.FinalHeight)
	// Without the metrics port, a state read at the head gives the verdict of /readyz. A node without a quorum still serves eth_blockNumber.
	s.State = StateReady
	if err := node.CallContext(ctx, new(hexutil.Big), "eth_getBalance", common.Address{}, "latest"); err != nil {
		s.State, s.Detail = StateNotReady, describeFailure(err)
	}
	return nil
}

func describeFailure(err error) string {
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Sprintf("no answer in %s", probeTimeout)
	}
	if socketError, isSocketError := errors.AsType[*net.OpError](err); isSocketError {
		return socketError.Err.Error()
	}
	return err.Error()
}
