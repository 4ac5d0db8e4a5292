package checker

import (
	"maps"
	"math"
	"slices"
	"time"
)

const (
	forever = time.Duration(math.MaxInt64)
	// A started producer counts as up after these times: it loads its disk or copies a chain, and
	// waits one interval for its peers.
	producerRestartTime = 3 * time.Second
	producerRebuildTime = 15 * time.Second
)

// window is a time interval that includes both ends.
type window struct {
	start, end time.Duration
}

type windows []window

// findCovering returns the window that includes all of start to end.
func (w windows) findCovering(start, end time.Duration) (window, bool) {
	for _, candidate := range w {
		if candidate.start <= start && end <= candidate.end {
			return candidate, true
		}
	}
	return window{}, false
}

// measureOutside returns how much of start to end lies outside the windows, which must be disjoint.
func (w windows) measureOutside(start, end time.Duration) time.Duration {
	remaining := end - start
	for _, excluded := range w {
		remaining -= max(0, min(end, excluded.end)-max(start, excluded.start))
	}
	return remaining
}

type link struct {
	from, to string
}

// clusterState is the set of faults in force.
type clusterState struct {
	namesByRole map[string][]string
	down        map[string]bool
	cut         map[link]bool
	frozen      map[string]bool
}

func newClusterState(nodes []Node) *clusterState {
	state := &clusterState{
		namesByRole: map[string][]string{}, down: map[string]bool{}, cut: map[link]bool{}, frozen: map[string]bool{},
	}
	for _, node := range nodes {
		state.namesByRole[node.Role] = append(state.namesByRole[node.Role], node.Name)
	}
	return state
}

func (s *clusterState) apply(fault *Fault) {
	if fault.Action == "heal" && len(fault.From) == 0 {
		clear(s.cut)
		clear(s.frozen)
	}
	for _, from := range fault.From {
		switch fault.Action {
		case "stop", "kill", "pause", "wipe":
			s.down[from] = true
		case "start", "resume":
			delete(s.down, from)
		case "freeze":
			s.frozen[from] = true
		case "cut":
			for _, to := range fault.To {
				s.cut[link{from, to}] = true
				if !fault.IsOneWay {
					s.cut[link{to, from}] = true
				}
			}
		case "heal":
			for _, to := range fault.To {
				s.healLink(from, to)
				s.healLink(to, from)
			}
		}
	}
}

func (s *clusterState) healLink(from, to string) {
	delete(s.cut, link{from, to})
	if slices.Contains(s.namesByRole[RoleProducer], to) {
		delete(s.frozen, from)
	}
}

func (s *clusterState) canSend(from, to string) bool {
	return !s.down[from] && !s.down[to] && !s.cut[link{from, to}] && !s.frozen[from] && !s.frozen[to]
}

// canRelay reports whether some gateway carries messages from one of senders to one of receivers.
func (s *clusterState) canRelay(senders, receivers []string) bool {
	return slices.ContainsFunc(s.namesByRole[RoleGateway], func(gateway string) bool {
		return slices.ContainsFunc(senders, func(sender string) bool { return s.canSend(sender, gateway) }) &&
			slices.ContainsFunc(receivers, func(receiver string) bool { return s.canSend(gateway, receiver) })
	})
}

func (s *clusterState) holdsForBrokerMajority(predicate func(broker string) bool) bool {
	brokers := s.namesByRole[RoleBroker]
	matchCount := 0
	for _, broker := range brokers {
		if predicate(broker) {
			matchCount++
		}
	}
	return matchCount > len(brokers)/2
}

// isLogUnreachable reports whether no write can reach a broker, or no majority of acks can reach a
// producer. One broker is enough for writes, because brokers repair each other.
func (s *clusterState) isLogUnreachable() bool {
	producers := s.namesByRole[RoleProducer]
	return !s.canRelay(producers, s.namesByRole[RoleBroker]) ||
		!s.holdsForBrokerMajority(func(broker string) bool { return s.canRelay([]string{broker}, producers) })
}

// isGatewayStale reports whether gateway cannot complete a probe of a majority of the brokers.
func (s *clusterState) isGatewayStale(gateway string) bool {
	return !s.holdsForBrokerMajority(func(broker string) bool {
		return s.canSend(gateway, broker) && s.canSend(broker, gateway)
	})
}

// findFaultWindows returns the periods in which predicate certainly held: from the return of the
// action that made it true, to the start of the action that made it false.
func findFaultWindows(history *History, predicate func(*clusterState) bool) windows {
	var found windows
	state := newClusterState(history.Nodes)
	wasTrue := false
	for index := range history.Faults {
		fault := &history.Faults[index]
		state.apply(fault)
		isTrue := predicate(state)
		if isTrue && !wasTrue {
			found = append(found, window{fault.InForceAt, forever})
		} else if wasTrue && !isTrue {
			found[len(found)-1].end = fault.BeganAt
		}
		wasTrue = isTrue
	}
	return found
}

// findProducerOutages returns the periods in which possibly no producer was up.
func findProducerOutages(history *History) windows {
	upAt := map[string]time.Duration{}
	for _, node := range history.Nodes {
		if node.Role == RoleProducer {
			upAt[node.Name] = math.MinInt64
		}
	}
	var outages windows
	wiped := map[string]bool{}
	for _, fault := range history.Faults {
		for _, name := range fault.From {
			previous, isProducer := upAt[name]
			if !isProducer {
				continue
			}
			switch {
			case slices.Contains([]string{"stop", "kill", "pause", "wipe"}, fault.Action):
				upAt[name] = forever
				wiped[name] = wiped[name] || fault.Action == "wipe"
			case fault.Action == "resume":
				upAt[name] = min(previous, fault.InForceAt)
			case fault.Action == "start" && wiped[name]:
				upAt[name], wiped[name] = min(previous, fault.InForceAt+producerRebuildTime), false
			case fault.Action == "start":
				upAt[name] = min(previous, fault.InForceAt+producerRestartTime)
			}
		}
		if len(upAt) == 0 {
			break
		}
		firstUpAt := slices.Min(slices.Collect(maps.Values(upAt)))
		if len(outages) > 0 && outages[len(outages)-1].end >= fault.BeganAt {
			outages[len(outages)-1].end = firstUpAt
		} else if firstUpAt > fault.BeganAt {
			outages = append(outages, window{fault.BeganAt, firstUpAt})
		}
	}
	return outages
}
