package check

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/zamora-pay/zanzibar/test/audit/record"
	"github.com/zamora-pay/zanzibar/test/audit/schedule"
)

// never is later than any time of a record, and leaves room for additions.
const never = math.MaxInt64 / 2

type interval struct{ from, to int64 }

// intervals is a set of times: sorted, disjoint and not adjacent.
type intervals []interval

func mergeIntervals(list []interval) intervals {
	slices.SortFunc(list, func(a, b interval) int { return cmp.Compare(a.from, b.from) })
	var merged intervals
	for _, next := range list {
		if last := len(merged) - 1; last >= 0 && next.from <= merged[last].to {
			merged[last].to = max(merged[last].to, next.to)
		} else if next.from < next.to {
			merged = append(merged, next)
		}
	}
	return merged
}

// findOverlaps returns the times that at least minCount of the sets contain.
func findOverlaps(sets []intervals, minCount int) intervals {
	changes := map[int64]int{}
	for _, part := range slices.Concat(sets...) {
		changes[part.from]++
		changes[part.to]--
	}
	var parts []interval
	times, count := slices.Sorted(maps.Keys(changes)), 0
	for index, at := range times {
		if count += changes[at]; count >= minCount {
			parts = append(parts, interval{at, times[index+1]})
		}
	}
	return mergeIntervals(parts)
}

func (set intervals) getComplement() intervals {
	var parts []interval
	from := int64(0)
	for _, part := range set {
		parts, from = append(parts, interval{from, part.from}), part.to
	}
	return mergeIntervals(append(parts, interval{from, never}))
}

func (set intervals) contains(from, to int64) bool {
	index := sort.Search(len(set), func(index int) bool { return set[index].to >= to })
	return index < len(set) && set[index].from <= from
}

// measureOverlap returns how much of the time between from and to is in the set.
func (set intervals) measureOverlap(from, to int64) (total int64) {
	for _, part := range set {
		total += max(0, min(to, part.to)-max(from, part.from))
	}
	return total
}

// appliedFault has the time in which a fault was certainly in force, and the wider time in which it may have been.
type appliedFault struct {
	schedule.Fault
	certain, possible interval
}

// timeline has what the checks need to know about the faults. A check demands a refusal only in the certain time of
// a fault, and accepts a fault as an excuse in all of its possible time.
type timeline struct {
	faults []appliedFault
	// producersUp has, for each producer, the times at which promise 1 counts it as up.
	producersUp   map[int]intervals
	anyProducerUp intervals
	// logDown has the times at which no majority of the brokers could store a batch.
	logDown intervals
	// staleViews has, for each gateway, the times at which it could reach no majority of the brokers, or no producer.
	staleViews map[int]intervals
	// producerFaults has the possible times of the faults on producers or on the links between them.
	producerFaults intervals
	// producerLosses has the possible times of the faults that erase a producer's disk.
	producerLosses intervals
	// voidExcuses has the times at which a producer may have been unable to read the log, or was behind after its return.
	voidExcuses intervals
	// quorumFaults has, for each possible quorum, the possible times of the faults on its members or between them.
	quorumFaults      []intervals
	allFaults, stalls intervals
}

func (c *checker) buildTimeline() {
	undoSteps := map[int]schedule.Step{}
	for _, step := range c.Steps {
		c.expectf(RecordComplete, step.Error == "", "%s of fault %d failed: %s", step.Action, step.Fault.ID, step.Error)
		if step.Action == schedule.ActionUndo {
			undoSteps[step.Fault.ID] = step
		}
	}
	for _, step := range c.Steps {
		if step.SkipReason != "" {
			c.Counts["faults skipped by the guard"]++
		} else if step.Action == schedule.ActionApply {
			undo, isUndone := undoSteps[step.Fault.ID]
			c.expectf(RecordComplete, isUndone, "fault %d has no undo", step.Fault.ID)
			c.Counts["faults applied: "+string(step.Fault.Kind)]++
			c.faults = append(c.faults, appliedFault{
				Fault:    step.Fault,
				certain:  interval{step.FinishedAt + c.clockError, undo.StartedAt - c.clockError},
				possible: interval{step.StartedAt - c.clockError, cmp.Or(undo.FinishedAt, never) + c.clockError},
			})
		}
	}
	cluster := c.Plan.Cluster
	producers, brokers := cluster.ListNames(record.Producer), cluster.ListNames(record.Broker)
	blockingCount := len(brokers) - len(brokers)/2
	c.logDown = findOverlaps(c.listOutages("", brokers), blockingCount)
	c.staleViews = map[int]intervals{}
	for _, node := range cluster.ListIndexes(record.Gateway) {
		name := cluster.Nodes[node].Name
		c.staleViews[node] = mergeIntervals(slices.Concat(
			findOverlaps(c.listOutages(name, brokers), blockingCount), findOverlaps(c.listOutages(name, producers), len(producers))))
	}
	c.producerFaults = c.selectPossibleTimes(func(fault appliedFault) bool {
		isProducer := func(name string) bool { return slices.Contains(producers, name) }
		return slices.ContainsFunc(fault.Nodes, isProducer) && (!fault.Kind.IsLinkFault() || slices.ContainsFunc(fault.Peers, isProducer))
	})
	c.producerLosses = c.selectPossibleTimes(func(fault appliedFault) bool {
		return fault.Kind.IsDiskLoss() && slices.Contains(producers, fault.Nodes[0])
	})
	c.voidExcuses = c.findVoidExcuses(producers)
	c.quorumFaults = c.listQuorumFaults(producers)
	c.allFaults = c.selectPossibleTimes(func(appliedFault) bool { return true })
	c.producersUp = map[int]intervals{}
	for _, node := range cluster.ListIndexes(record.Producer) {
		c.producersUp[node] = c.findUpTimes(node)
		c.anyProducerUp = mergeIntervals(slices.Concat(c.anyProducerUp, c.producersUp[node]))
	}
	for _, stall := range c.Stalls {
		c.stalls = append(c.stalls, interval{stall.From, stall.To})
		c.updateMaximum("longest stall of the observer", stall.To-stall.From)
	}
	c.stalls = mergeIntervals(c.stalls)
}

func (c *checker) findVoidExcuses(producers []string) intervals {
	var parts []interval
	for _, fault := range c.faults {
		isOnProducers := !slices.ContainsFunc(slices.Concat(fault.Nodes, fault.Peers), func(name string) bool { return !slices.Contains(producers, name) })
		switch {
		case fault.IsOnStorage():
		case isOnProducers && (fault.Kind.IsExit() || fault.Kind == schedule.Pause):
			parts = append(parts, interval{fault.certain.to, fault.possible.to})
		case !isOnProducers || !fault.Kind.IsLinkFault():
			parts = append(parts, fault.possible)
		}
	}
	return mergeIntervals(parts)
}

func (c *checker) listQuorumFaults(producers []string) (quorumFaults []intervals) {
	for members := range uint(1) << len(producers) {
		isMember := func(name string) bool {
			index := slices.Index(producers, name)
			return index >= 0 && members>>index&1 == 1
		}
		if bits.OnesCount(members) == len(producers)/2+1 {
			quorumFaults = append(quorumFaults, c.selectPossibleTimes(func(fault appliedFault) bool {
				return slices.ContainsFunc(fault.Nodes, isMember) &&
					(!fault.Kind.IsLinkFault() || slices.ContainsFunc(fault.Peers, isMember))
			}))
		}
	}
	return quorumFaults
}

func (c *checker) selectPossibleTimes(isSelected func(appliedFault) bool) intervals {
	var parts []interval
	for _, fault := range c.faults {
		if isSelected(fault) {
			parts = append(parts, fault.possible)
		}
	}
	return mergeIntervals(parts)
}

// listOutages returns, for each of the nodes, the times at which it certainly could not answer a probe of gateway.
// With no gateway, only faults of the node itself count.
func (c *checker) listOutages(gateway string, nodes []string) []intervals {
	var outages []intervals
	for _, node := range nodes {
		var parts []interval
		for _, fault := range c.faults {
			isDown := (fault.Kind.IsExit() || fault.Kind == schedule.Pause) && slices.Contains(fault.Nodes, node)
			isBroker := slices.Contains(c.Plan.Cluster.ListNames(record.Broker), node)
			isCut := fault.Kind == schedule.Cut || fault.Kind == schedule.CutOneWay || fault.Kind == schedule.Freeze && isBroker
			if isDown || isCut && fault.HasLink(gateway, node) {
				parts = append(parts, fault.certain)
			}
		}
		outages = append(outages, mergeIntervals(parts))
	}
	return outages
}

// findUpTimes applies the definition in docs/guarantees.md. After a start, a producer is up from its
// first answer. With an empty disk, that answer must show a chain. It is not up while it is paused or starved of CPU.
func (c *checker) findUpTimes(node int) intervals {
	down := []interval{{0, c.Plan.StartAt}, {c.Plan.StartAt + int64(c.Plan.Duration), never}}
	for _, fault := range c.faults {
		if !slices.Contains(fault.Nodes, c.Plan.Cluster.Nodes[node].Name) {
			continue
		}
		if fault.Kind == schedule.Pause || fault.Kind == schedule.CPUStarvation {
			down = append(down, fault.possible)
		} else if fault.Kind.IsExit() {
			index := slices.IndexFunc(c.Statuses, func(status record.Status) bool {
				return status.Node == node && status.SentAt > fault.certain.to && (status.SealedHeight > 0 || !fault.Kind.IsDiskLoss())
			})
			c.expectf(RecordComplete, index >= 0, "%s never answered after fault %d", c.getNodeName(node), fault.ID)
			upAt := int64(never)
			if index >= 0 {
				upAt = c.Statuses[index].AnsweredAt
				c.updateMaximum("slowest first answer of a restarted producer", c.Statuses[index].AnsweredAt-fault.certain.to)
			}
			down = append(down, interval{fault.possible.from, upAt})
		}
	}
	return mergeIntervals(down).getComplement()
}

// formatTime gives the time in seconds from the start of the load, as in the schedule.
func (c *checker) formatTime(at int64) string {
	if at >= never {
		return "never"
	}
	return time.Duration(at - c.Plan.StartAt).Round(time.Millisecond).String()
}
