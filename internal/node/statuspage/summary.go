package statuspage

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
)

// latencyTarget is the time within which a wallet should get its preconfirmation.
const latencyTarget = 100 * time.Millisecond

// getView returns the report of the node's public API, or nil if it has none or did not answer.
func (n *Node) getView() *monitoring.GatewayReport {
	if n.Report == nil {
		return nil
	}
	return n.Report.Gateway
}

// service is what a node offers its clients. Each level includes those before it.
type service int

const (
	serviceNone service = iota
	// serviceStale refuses payments, and reads at the head.
	serviceStale
	// serviceProvisional takes payments only at /provisional.
	serviceProvisional
	serviceFinal
	servicePreconfirming
)

func (n *Node) getService() service {
	switch view := n.getView(); {
	case view == nil:
		return serviceNone
	case n.State == stateStalled:
		return serviceStale
	case view.IsPreconfirming:
		return servicePreconfirming
	case view.IsFinalFresh:
		return serviceFinal
	case view.IsProvisionalFresh:
		return serviceProvisional
	default:
		return serviceStale
	}
}

func findBestService(nodes []*Node) (best service) {
	for _, node := range nodes {
		best = max(best, node.getService())
	}
	return best
}

func countUnreachable(nodes []*Node) int {
	return len(slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool { return node.Report != nil }))
}

// listFindings returns one line for each state that is not healthy, with its nodes. Critical states come first.
func (c *Cluster) listFindings() (findings []string) {
	for _, severity := range []Severity{SeverityCritical, SeverityWarning} {
		remaining := slices.DeleteFunc(c.ListNodes(), func(node *Node) bool { return node.Severity != severity })
		for len(remaining) > 0 {
			state := remaining[0].State
			names := formatNames(slices.DeleteFunc(slices.Clone(remaining), func(node *Node) bool { return node.State != state }))
			findings = append(findings, fmt.Sprintf("%s%s: %s", strings.ToUpper(state[:1]), state[1:], names))
			remaining = slices.DeleteFunc(remaining, func(node *Node) bool { return node.State == state })
		}
	}
	return findings
}

func (c *Cluster) isLeaderRefusing() bool {
	return slices.ContainsFunc(c.Producers, func(node *Node) bool {
		return node.Name == c.Leader && node.Report != nil && node.Report.Producer != nil &&
			node.Report.Producer.RefusalReason != ""
	})
}

// summarize returns the worst that is true for clients. Wallets use the gateways, so a service that only
// the producers offer counts as lost. c.Findings must be set.
func (c *Cluster) summarize(isLeaderSolo bool) (Severity, string) {
	best, bestOfGateways := findBestService(c.ListNodes()), findBestService(c.Gateways)
	if len(c.Gateways) == 0 {
		bestOfGateways = best
	}
	refusingCount := len(slices.DeleteFunc(slices.Clone(c.Gateways), func(node *Node) bool {
		return node.getService() != serviceStale && node.getService() != serviceProvisional
	}))
	switch {
	case best == serviceNone:
		return SeverityCritical, "No producer or gateway reports a chain"
	case c.SealedAge > c.GapLimit:
		return SeverityCritical, fmt.Sprintf("No block for %.1f s", c.SealedAge)
	case best == serviceStale:
		return SeverityCritical, "Payments are refused: no node has a proof from a leader"
	case best == serviceProvisional:
		summary := "Blocks are provisional: no node reaches a leader with a quorum"
		if isLeaderSolo {
			summary = "Blocks are provisional: " + c.Leader + " has no quorum"
		}
		if bestOfGateways <= serviceStale {
			return SeverityCritical, summary + ", and no gateway accepts payments"
		}
		return SeverityCritical, "Payments are refused, except at /provisional. " + summary
	case c.isLeaderRefusing():
		return SeverityCritical, "Payments are refused by the leader, " + c.Leader + "; blocks are on schedule"
	case bestOfGateways <= serviceStale:
		return SeverityCritical, "No gateway accepts payments, only producers do; blocks are on schedule"
	case bestOfGateways == serviceProvisional:
		return SeverityCritical, "Payments are refused by every gateway: they reach only a producer without a quorum"
	case len(c.Gateways) > 0 && !slices.ContainsFunc(c.Gateways, func(node *Node) bool { return node.Report != nil && node.Report.NotReadyReason == "" }):
		return SeverityCritical, "No gateway is ready, so a load balancer that checks /readyz uses none; blocks are on schedule"
	case refusingCount > 0:
		summary := fmt.Sprintf("Payments are refused by %d of %d gateways", refusingCount, len(c.Gateways))
		if bestOfGateways < servicePreconfirming {
			summary += ", and preconfirmations are paused"
		}
		return SeverityWarning, summary + "; blocks are on schedule"
	case bestOfGateways < servicePreconfirming:
		return SeverityWarning, "Preconfirmations are paused; blocks are on schedule"
	case countUnreachable(c.Producers) > c.members.ToleratedFailureCount():
		return SeverityCritical, "No quorum of producers reports, although the gateways last saw one"
	case len(c.Brokers) >= c.BrokerQuorum && len(c.Brokers)-countUnreachable(c.Brokers) < c.BrokerQuorum:
		return SeverityWarning, "No quorum of brokers reports, although the gateways last saw one"
	case c.RecentLatency.P99 > latencyTarget.Seconds():
		return SeverityWarning, fmt.Sprintf("Confirmations are slow, with a p99 of %.0f ms; blocks are on schedule", 1000*c.RecentLatency.P99)
	case len(c.Findings) > 0:
		return SeverityWarning, "Blocks are on schedule and preconfirmations continue, but some nodes need attention"
	default:
		return SeverityOK, "Blocks are on schedule and all nodes are healthy"
	}
}
