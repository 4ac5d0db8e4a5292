package schedule

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	// producerQuietMargin separates the loss of a producer's disk from the faults on the other producers.
	producerQuietMargin = 10 * time.Second
	// brokerLossMargin separates two losses of brokers' disks.
	brokerLossMargin = 10 * time.Second
	// reuseMargin separates two faults on one node or link, so that an undo cannot end the next fault.
	reuseMargin = time.Second
	// endMargin is the time without faults at the end of the load.
	endMargin = 8 * time.Second
)

func intersects(first, second []string) bool {
	return slices.ContainsFunc(first, func(name string) bool { return slices.Contains(second, name) })
}

func isLossOf(fault Fault, names []string) bool {
	return fault.Kind.IsDiskLoss() && intersects(fault.Nodes, names)
}

// Validate returns an error if the faults leave the fault model of docs/guarantees.md, or cannot be undone independently.
func Validate(cluster record.Cluster, faults []Fault, duration time.Duration) error {
	for index, fault := range faults {
		if err := validateAddition(cluster, faults[:index], fault, duration); err != nil {
			return fmt.Errorf("fault %d (%s of %v): %w", fault.ID, fault.Kind, fault.Nodes, err)
		}
	}
	return nil
}

func validateAddition(cluster record.Cluster, earlierFaults []Fault, fault Fault, duration time.Duration) error {
	producers, brokers := cluster.ListNames(record.Producer), cluster.ListNames(record.Broker)
	for _, name := range slices.Concat(fault.Nodes, fault.Peers) {
		if !slices.ContainsFunc(cluster.Nodes, func(node record.Node) bool { return node.Name == name }) {
			return fmt.Errorf("the cluster has no node %q", name)
		}
	}
	switch {
	case !slices.Contains(AllKinds, fault.Kind):
		return errors.New("the kind is unknown")
	case len(fault.Nodes) == 0 || fault.Kind.IsLinkFault() != (len(fault.Peers) > 0):
		return errors.New("every fault needs nodes, and only a link fault has peers")
	case fault.StartMilliseconds < 0 || fault.EndMilliseconds <= fault.StartMilliseconds || fault.EndMilliseconds > (duration-endMargin).Milliseconds():
		return fmt.Errorf("it must start before it ends, and end %v before the load does", endMargin)
	case isLossOf(fault, brokers) && len(fault.Nodes) > 1:
		return errors.New("brokers may lose only one disk at a time")
	case isLossOf(fault, producers) && len(fault.Nodes) > len(producers)/2:
		return errors.New("only a minority of the producers may lose a disk at a time")
	}
	for _, other := range earlierFaults {
		if reason := findConflict(producers, brokers, fault, other) + findConflict(producers, brokers, other, fault); reason != "" {
			return fmt.Errorf("conflict with fault %d: %s", other.ID, reason)
		}
	}
	return nil
}

// findConflict is not symmetric, so it is called in both orders.
func findConflict(producers, brokers []string, fault, other Fault) string {
	disturbsProducers := intersects(other.Nodes, producers) && (!other.Kind.IsLinkFault() || intersects(other.Peers, producers))
	sharesLink := slices.ContainsFunc(fault.Nodes, func(node string) bool {
		return slices.ContainsFunc(fault.Peers, func(peer string) bool { return other.HasLink(node, peer) })
	})
	sharesNode := !fault.Kind.IsLinkFault() && !other.Kind.IsLinkFault() && intersects(fault.Nodes, other.Nodes)
	isolatesOnlyTheLoss := other.Kind.IsLinkFault() && (slices.Equal(other.Nodes, fault.Nodes) || slices.Equal(other.Peers, fault.Nodes))
	switch {
	case fault.ID == other.ID:
		return "the IDs are equal. "
	case isLossOf(fault, producers) && disturbsProducers && !isolatesOnlyTheLoss && fault.overlaps(other, producerQuietMargin):
		// The recovery needs a majority of the producers beside the lost ones, and no block is final without them.
		return fmt.Sprintf("a producer loses its disk within %v of another fault on producers. ", producerQuietMargin)
	case isLossOf(fault, producers) && isLossOf(other, producers) && fault.Kind == CorruptDisk && other.Kind == CorruptDisk && fault.Nodes[0] != other.Nodes[0]:
		// Corruption is latent. With two corrupt histories, the loss of the third disk can remove the last copy of a block.
		return "the disks of two different producers are corrupted. "
	case isLossOf(fault, brokers) && isLossOf(other, brokers) && fault.overlaps(other, brokerLossMargin):
		return fmt.Sprintf("two brokers lose their disks within %v. ", brokerLossMargin)
	case (sharesLink || sharesNode) && fault.overlaps(other, reuseMargin):
		return "both act on one node or link at the same time. "
	}
	return ""
}

// Metric values that the other nodes of a role must show before one of them may lose its disk.
var requiredMetrics = map[string]map[string]float64{
	record.Producer: {
		"zanzibar_producer_voter":                   1,
		"zanzibar_producer_needs_recovery":          0,
		"zanzibar_producer_missing_blocks":          0,
		"zanzibar_producer_unresolved_batches":      0,
		"zanzibar_producer_under_replicated_blocks": 0,
		"zanzibar_ready":                            1,
	},
	record.Broker: {"zanzibar_broker_recovering": 0},
}

// maxProducerHeightSpread bounds the difference between any two sealed or final heights of the producers.
const maxProducerHeightSpread = 1

// CheckLiveState returns an error unless fault is safe now. A schedule cannot know how long a recovery takes, so before
// a disk is lost, all other nodes of that role must report that they have recovered. No answer or no metric is a refusal.
func CheckLiveState(ctx context.Context, cluster record.Cluster, fault Fault) error {
	for role, expectedValues := range requiredMetrics {
		if !isLossOf(fault, cluster.ListNames(role)) {
			continue
		}
		var heights []float64
		for _, index := range cluster.ListIndexes(role) {
			node := cluster.Nodes[index]
			if role == record.Producer && slices.Contains(fault.Nodes, node.Name) {
				continue
			}
			values, err := record.FetchMetrics(ctx, node.MetricsURL)
			if err != nil {
				return fmt.Errorf("read the metrics of %s: %w", node.Name, err)
			}
			for name, expected := range expectedValues {
				if !slices.Equal(values[name], []float64{expected}) {
					return fmt.Errorf("%s has %s = %v, expected %v", node.Name, name, values[name], expected)
				}
			}
			heights = append(heights, values["zanzibar_height"]...)
		}
		if role == record.Producer && (len(heights) == 0 || slices.Max(heights)-slices.Min(heights) > maxProducerHeightSpread) {
			return fmt.Errorf("the producers have zanzibar_height = %v, expected a spread of at most %d", heights, maxProducerHeightSpread)
		}
	}
	return nil
}
