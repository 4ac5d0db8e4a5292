package planner

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/zamora-pay/zanzibar/internal/producer/rotation/wallclock"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// listNodes returns the nodes that can hold evidence.
func (in *Input) listNodes() []wire.NodeID {
	var nodes []wire.NodeID
	for index := range in.Genesis.Members().Members().All() {
		nodes = append(nodes, wire.Producer(index))
	}
	for index := range in.Genesis.BrokerKeys {
		nodes = append(nodes, wire.Broker(uint8(index)))
	}
	return append(nodes, in.Gateways...)
}

func (in *Input) isLost(node wire.NodeID) bool { return slices.Contains(in.Lost, node) }

func (in *Input) isTrusted(source *Source) bool {
	return !source.isGateway() || slices.Contains(in.Trusted, source.Node)
}

// hasSource reports whether a collection of node matches.
func (in *Input) hasSource(node wire.NodeID, matches func(*Source) bool) bool {
	return slices.ContainsFunc(in.Sources, func(source *Source) bool { return source.Node == node && matches(source) })
}

// checkNodes refuses unless every node is accounted for, and too few producers survive to continue by themselves.
func (in *Input) checkNodes() error {
	nodes := in.listNodes()
	for _, node := range slices.Concat(in.Lost, in.Trusted) {
		if !slices.Contains(nodes, node) {
			return fmt.Errorf("%s is no producer, broker or gateway of the topology", node)
		}
	}
	var silent []string
	var survivors membership.Set
	for _, node := range nodes {
		switch {
		case in.isLost(node):
		case !in.hasSource(node, func(*Source) bool { return true }):
			silent = append(silent, node.String())
		case node.Role != wire.RoleProducer:
		case in.hasSource(node, func(source *Source) bool { return source.IsIntact }):
			survivors = survivors.With(uint8(node.Index))
		default:
			// The evidence may be that of a replacement, which says nothing about the original machine.
			silent = append(silent, node.String()+" (its disk is empty, restored or damaged)")
		}
	}
	if len(silent) > 0 {
		return fmt.Errorf("%w: %s; collect from each original disk, or name the node in --lost",
			ErrSilentNode, strings.Join(silent, ", "))
	}
	if !in.Genesis.Members().HasQuorum(survivors) {
		return nil
	}
	var greatestEpoch uint64
	for _, source := range in.Sources {
		if source.Node.Role == wire.RoleProducer {
			greatestEpoch = max(greatestEpoch, source.Promised)
		}
	}
	for _, source := range in.Sources {
		if source.Node.Role == wire.RoleBroker && source.Fence > chain.GetGeneration(greatestEpoch) {
			return fmt.Errorf("%w, but %s is fenced already, and only a plan ends that; "+
				"name the same producers in --lost as for the fence: their evidence still counts",
				ErrQuorumReadable, source.Node)
		}
	}
	return fmt.Errorf("%w: start producers %s and replace the others, which loses nothing", ErrQuorumReadable,
		survivors)
}

// selectGeneration returns the greatest fence, or the latest time of one if that is greater: the lost disks may have
// reached a generation that no source has seen. Each surviving producer needs a fence above usedGeneration, which shows
// that it was stopped when it was collected.
func (in *Input) selectGeneration(usedGeneration uint64) (uint64, error) {
	for index := range in.Genesis.Members().Members().All() {
		node := wire.Producer(index)
		if !in.isLost(node) && !in.hasSource(node, func(source *Source) bool { return source.Fence > usedGeneration }) {
			return 0, fmt.Errorf("%w: stop %s and fence it", ErrNotFenced, node)
		}
	}
	var generation uint64
	for _, source := range in.Sources {
		if !source.isGateway() {
			generation = max(generation, source.Fence, source.FencedAt)
		}
	}
	if generation <= usedGeneration {
		return 0, fmt.Errorf("%w: no node has a fence above generation %d; fence the producers and the brokers",
			ErrNotFenced, usedGeneration)
	}
	return generation, nil
}

// getMaxSoloTime returns the latest date of a solo chain on a quorum chain of quorumTime that the first election of the
// new generation accepts. Like that election, it needs two producers' clocks, and takes their lower median.
func (in *Input) getMaxSoloTime(quorumTime uint64) uint64 {
	clocks := map[wire.NodeID]uint64{}
	for _, source := range in.Sources {
		if source.Node.Role == wire.RoleProducer && source.FencedAt > 0 {
			clocks[source.Node] = max(clocks[source.Node], source.FencedAt)
		}
	}
	if len(clocks) < 2 {
		return math.MaxUint64
	}
	times := slices.Sorted(maps.Values(clocks))
	return max(times[(len(times)-1)/2], quorumTime) + wallclock.MaxSoloLeadSeconds
}

// buildRequiredSchedule returns the published list, with the later changes that a trusted source holds as final.
// A change that became final just before the failure may never have been published.
//
// isCurrent excludes the sources that may have missed an earlier recovery, and so hold a change that it has given up.
func (in *Input) buildRequiredSchedule(isCurrent func(*Source) bool) (chain.Schedule, error) {
	required, err := chain.Schedule{Genesis: in.Genesis}.Merge(in.Changes)
	if err != nil {
		return required, fmt.Errorf("%w: %w", ErrChangeList, err)
	}
	for _, source := range in.Sources {
		if !in.isTrusted(source) || !isCurrent(source) {
			continue
		}
		held, err := chain.Schedule{Genesis: in.Genesis}.Merge(source.Changes)
		if err == nil && len(held.Changes) > len(required.Changes) && held.StartsWith(required.Changes) {
			required = held
		}
	}
	return required, nil
}
