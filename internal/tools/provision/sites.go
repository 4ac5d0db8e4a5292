package provision

import (
	"fmt"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/tools/placement"
)

// RoundTrip is a duration of whole milliseconds, with a text such as "150ms".
type RoundTrip struct{ Milliseconds uint64 }

// MarshalText implements encoding.TextMarshaler.
func (r RoundTrip) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%dms", r.Milliseconds), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *RoundTrip) UnmarshalText(text []byte) error {
	duration, err := time.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf("the round trip is %.40q, expected a duration such as \"150ms\"", text)
	}
	r.Milliseconds, err = chain.ConvertMaxRoundTrip(duration)
	if err != nil {
		return fmt.Errorf("the round trip %w", err)
	}
	return nil
}

func hasLeaderPriority(machine Machine) bool { return machine.LeaderPriority != 0 }

func (t *Topology) validateLeaderPriorities() error {
	for _, node := range t.ListNodes() {
		if node.Role != wire.RoleProducer && hasLeaderPriority(t.GetMachine(node)) {
			return fmt.Errorf("%s: field leader_priority applies only to a producer", node)
		}
	}
	return nil
}

// listLeaderPriorities returns chain.Genesis.LeaderPriorities.
func (t *Topology) listLeaderPriorities() (priorities []uint64) {
	if !slices.ContainsFunc(t.Producers, hasLeaderPriority) {
		return nil
	}
	for _, producer := range t.Producers {
		priorities = append(priorities, producer.LeaderPriority)
	}
	return priorities
}

func (t *Topology) validateSites() error {
	nodes := t.ListNodes()
	if !slices.ContainsFunc(nodes, func(node wire.NodeID) bool { return t.GetMachine(node).Site != "" }) {
		return nil
	}
	for _, node := range nodes {
		if site := t.GetMachine(node).Site; !hostNamePattern.MatchString(site) {
			return fmt.Errorf("%s: field site is %q, expected letters, digits and ._- on every node or on none",
				node, site)
		}
	}
	return nil
}

// DescribePlacement returns sentences on the failures that the cluster survives.
func (t *Topology) DescribePlacement() []string {
	var nodes []placement.Node
	for _, id := range t.ListNodes() {
		machine := t.GetMachine(id)
		nodes = append(nodes, placement.Node{
			Role: id.Role, Site: machine.Site, Host: machine.Host, IsLight: machine.IsLight,
		})
	}
	return placement.Describe(nodes)
}
