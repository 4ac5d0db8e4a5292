package simulator

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// traceVariable names the environment variable that makes the scenarios print their traces.
// A value such as "2s-2.1s" adds the messages of that time.
const traceVariable = "ZANZIBAR_TRACE"

const millisecond = time.Millisecond

// scenario is a cluster under a steady load of valid payments, with all checks in force.
type scenario struct {
	*cluster
	t *testing.T
}

// newScenario returns a cluster 500 ms into block 2. In the default turn of 4 blocks, the seal of block 3 hands over.
func newScenario(t *testing.T, seed uint64, adjust func(*settings)) scenario {
	t.Helper()
	s := startScenario(t, seed, adjust)
	s.waitUntil("block 1 is final", 2*time.Second, func() bool { return s.history.getFinalHeight() == 1 })
	s.advance(500 * millisecond)
	return s
}

func startScenario(t *testing.T, seed uint64, adjust func(*settings)) scenario {
	if isRaceEnabled {
		t.Skip("a scenario has one goroutine, so the race detector only slows it")
	}
	parameters := settings{
		gatewayCount: 4, turnLength: 4, limits: replica.DefaultLimits, linkDelay: 250 * time.Microsecond, fsyncDuration: millisecond,
		maxClockSkewPPM: 100, paymentPeriod: 5 * millisecond, walletCount: 256, maxSealGap: promisedSealGap,
	}
	if adjust != nil {
		adjust(&parameters)
	}
	var tracer Tracer
	if os.Getenv(traceVariable) != "" {
		tracer.Output = t.Output()
		if from, until, isRange := strings.Cut(os.Getenv(traceVariable), "-"); isRange {
			tracer.MessagesFrom, _ = time.ParseDuration(from)
			tracer.MessagesUntil, _ = time.ParseDuration(until)
		}
		fmt.Fprintf(tracer.Output, "scenario seed %d\n", seed)
	}
	return scenario{newCluster(rand.New(rand.NewPCG(seed, 0)), parameters, tracer), t}
}

func listMilliseconds(counts ...int) (durations []time.Duration) {
	for _, count := range counts {
		durations = append(durations, time.Duration(count)*millisecond)
	}
	return durations
}

func limitToLogFaults(parameters *settings) { parameters.maxSealGap = logFaultSealGap }

func limitToSingleLoss(parameters *settings) { parameters.maxSealGap = singleLossSealGap }

func allowVoids(parameters *settings) { parameters.allowsVoids = true }

func (s scenario) requireNoViolation() {
	s.t.Helper()
	if s.violation != nil {
		s.t.Fatal(s.violation)
	}
}

func (s scenario) advance(duration time.Duration) {
	s.t.Helper()
	s.runFor(duration)
	s.requireNoViolation()
}

// advanceToSeal runs until offset after the time at which the next seal is due.
func (s scenario) advanceToSeal(offset time.Duration) {
	s.t.Helper()
	s.advance(s.history.sealedAt + s.genesis.Interval() + offset - s.now)
}

// waitUntil returns the time until isDone.
func (s scenario) waitUntil(description string, timeout time.Duration, isDone func() bool) time.Duration {
	s.t.Helper()
	startedAt := s.now
	for ; !isDone(); s.advance(millisecond) {
		if s.now-startedAt >= timeout {
			s.t.Fatalf("at %s: timeout of %s while waiting until %s", s.now, timeout, description)
		}
	}
	return s.now - startedAt
}

// waitForPreconfirmation returns the time until a call that starts from now on ends with a preconfirmation.
func (s scenario) waitForPreconfirmation(timeout time.Duration) time.Duration {
	s.t.Helper()
	since := s.now
	return s.waitUntil("a new payment is preconfirmed", timeout, func() bool {
		return slices.ContainsFunc(s.nodes, func(n *node) bool { return n.isRunning() && n.follower != nil && n.follower.preconfirmedAt >= since })
	})
}

// end makes the checks of the end of a run. All faults must be healed.
func (s scenario) end() {
	s.t.Helper()
	s.finish()
	s.requireNoViolation()
}

// listLatencies returns the sorted latencies of the calls for small payments that began at nodes from
// since until until. A call that did not end with one of statuses counts as an hour.
func (s scenario) listLatencies(nodes nodeSet, since, until time.Duration, statuses ...chainview.Status) (latencies []time.Duration) {
	s.t.Helper()
	for _, p := range s.clients.payments {
		for _, made := range p.calls {
			if !nodes.contains(made.node) || made.startedAt < since || made.startedAt >= until || len(p.Raw) > largeMemoBytes {
				continue
			}
			latency := time.Hour
			if made.err == nil && slices.Contains(statuses, made.record.Status) {
				latency = made.endedAt - made.startedAt
			} else {
				s.t.Logf("the call for %s at %s from %s until %s ended with status %q and error %v", p, made.node, made.startedAt, made.endedAt, made.record.Status, made.err)
			}
			latencies = append(latencies, latency)
		}
	}
	if len(latencies) == 0 {
		s.t.Fatalf("no call began from %s until %s", since, until)
	}
	slices.Sort(latencies)
	return latencies
}

// requireP99 checks the time to a preconfirmation, or to an earlier final receipt, and returns it.
func (s scenario) requireP99(nodes nodeSet, since, until, limit time.Duration) time.Duration {
	s.t.Helper()
	latencies := s.listLatencies(nodes, since, until, chainview.StatusPreconfirmed, chainview.StatusFinal)
	p99 := latencies[len(latencies)*99/100]
	if p99 > limit {
		s.t.Errorf("p99 of %d calls from %s until %s is %s, expected at most %s", len(latencies), since, until, p99, limit)
	}
	return p99
}

// requireFullBlocks checks that every payment that was sent from since until until is final within an interval and a margin.
func (s scenario) requireFullBlocks(since, until time.Duration) {
	s.t.Helper()
	for _, p := range s.clients.payments {
		if len(p.calls) == 0 {
			continue
		}
		if sentAt := p.calls[0].startedAt; sentAt >= since && sentAt < until && (!p.isFinal() || p.resolvedAt-sentAt > 1200*millisecond) {
			s.t.Fatalf("payment %s was sent at %s and resolved at %s, final %t", p, sentAt, p.resolvedAt, p.isFinal())
		}
	}
}

// findLeader returns the leader, after any handover in progress.
func (s scenario) findLeader() *node {
	s.t.Helper()
	s.waitUntil("a producer leads", 100*millisecond, func() bool { return s.cluster.findLeader() != nil })
	return s.cluster.findLeader()
}

// findFollower returns a producer that does not lead.
func (s scenario) findFollower() *node { return s.nodes[(s.findLeader().index+1)%3] }

// getLogGateways returns the gateways that carry the leader's appends.
func (s scenario) getLogGateways() (active nodeSet) {
	for _, status := range s.findLeader().getProducerStatus().LogGateways {
		active |= s.getNode(status.Node).toSet()
	}
	return active
}

// worst keeps the greatest of each figure of a test, and logs them at its end.
type worst map[string]time.Duration

func newWorst(t *testing.T) worst {
	figures := worst{}
	t.Cleanup(func() { t.Logf("worst on the virtual clock: %v", figures) })
	return figures
}

func (w worst) record(name string, value time.Duration) {
	w[name] = max(w[name], value.Round(millisecond))
}
