package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// phaseNames are the parts of a payment's time, which add up to the last.
var phaseNames = []string{
	"Gateway: until it is sent", "Signature check, with its queue", "Leader: until the batch is cut",
	"Commit: own fsync and a follower's", "Brokers: the rest of the wait for three acks", "Certificate's fsync",
	"Links and mailboxes, both ways", "All, at the gateway",
}

// sample is one preconfirmed payment.
type sample struct {
	// nodes are its gateway, the node that checked it, and its leader.
	nodes     [3]string
	durations []time.Duration
}

func (s sample) getTotal() time.Duration { return s.durations[len(s.durations)-1] }

// collectSamples returns the payments whose call began within window, in ascending order of their time.
func collectSamples(traces []*nodeTrace, window [2]time.Duration) (samples []sample, missCount int) {
	for _, gateway := range traces {
		for id, phases := range gateway.payments {
			submitted, isSubmitted := phases["submitted"]
			if !isSubmitted || submitted.at < window[0] || submitted.at >= window[1] {
				continue
			}
			next, isComplete := buildSample(traces, gateway, id)
			if _, isMissed := phases["missed"]; isMissed || !isComplete {
				missCount++
				continue
			}
			samples = append(samples, next)
		}
	}
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(a.getTotal(), b.getTotal()) })
	return samples, missCount
}

func buildSample(traces []*nodeTrace, gateway *nodeTrace, id string) (_ sample, isComplete bool) {
	leaderIndex := slices.IndexFunc(traces, func(trace *nodeTrace) bool { return trace.payments[id]["cut"].at != 0 })
	atGateway := gateway.payments[id]
	if leaderIndex < 0 || atGateway["answered"].at == 0 {
		return sample{}, false
	}
	leader, checker := traces[leaderIndex], traces[leaderIndex]
	for _, trace := range traces {
		if trace != leader && trace.payments[id]["checked"].at != 0 {
			checker = trace
		}
	}
	cut := leader.payments[id]["cut"]
	committedAt, certifiedAt := leader.findTime("committed", cut), leader.findTime("certified", cut)
	publishedAt := leader.findTime("published", cut)
	// The leader certifies before it publishes the commit of the same step.
	committedAt = min(committedAt, certifiedAt)
	durations := []time.Duration{
		atGateway["sent"].at - atGateway["submitted"].at,
		checker.payments[id]["checked"].at - checker.payments[id]["queued"].at,
		cut.at - leader.payments[id]["checked"].at,
		committedAt - cut.at, certifiedAt - committedAt, publishedAt - certifiedAt,
	}
	total := atGateway["answered"].at - atGateway["submitted"].at
	remainder := total
	for _, duration := range durations {
		remainder -= duration
	}
	durations = append(durations, remainder, total)
	return sample{[3]string{gateway.name, checker.name, leader.name}, durations}, slices.Min(durations) >= 0
}

func getSlowestPercent(samples []sample) []sample { return samples[len(samples)*99/100:] }

func printPhases(samples []sample) {
	fmt.Println("| Phase, ms | p50 | p90 | p99 | Last | Mean | Mean in the slowest 1% |")
	fmt.Println("| --- | --- | --- | --- | --- | --- | --- |")
	for phase, name := range phaseNames {
		var milliseconds []float64
		for _, next := range samples {
			milliseconds = append(milliseconds, 1000*next.durations[phase].Seconds())
		}
		mean, tailMean := computeMean(milliseconds), computeMean(milliseconds[len(samples)*99/100:])
		slices.Sort(milliseconds)
		fmt.Print("| ", name)
		for _, percent := range []int{50, 90, 99, 100} {
			fmt.Printf(" | %.1f", milliseconds[(len(milliseconds)-1)*percent/100])
		}
		fmt.Printf(" | %.1f | %.1f |\n", mean, tailMean)
	}
}

func computeMean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}

func printSlowestNodes(samples []sample) {
	for role, roleName := range []string{"gateway", "checker", "leader"} {
		counts, tailCounts := map[string]int{}, map[string]int{}
		for _, next := range samples {
			counts[next.nodes[role]]++
		}
		tail := getSlowestPercent(samples)
		for _, next := range tail {
			tailCounts[next.nodes[role]]++
		}
		fmt.Printf("\nShare of the slowest 1%% (and of all), by %s:", roleName)
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			fmt.Printf(" %s %d%% (%d%%)", name, 100*tailCounts[name]/len(tail), 100*counts[name]/len(samples))
		}
	}
	fmt.Println()
}

// printLoops prints the share of the time that each event loop spent in its steps,
// over the window and in its busiest second.
func printLoops(traces []*nodeTrace, window [2]time.Duration) {
	fmt.Print("\nBusy loops:")
	for _, trace := range traces {
		for _, phase := range slices.Sorted(maps.Keys(trace.positions)) {
			var shares []float64
			for _, second := range trace.positions[phase] {
				if strings.HasPrefix(phase, "loop-") && second.at >= window[0]+time.Second && second.at < window[1] {
					shares = append(shares, 100*float64(second.block)/float64(second.count))
				}
			}
			if len(shares) > 0 {
				fmt.Printf(" %s/%s %.0f%% (%.0f%%)", trace.name, phase, computeMean(shares), slices.Max(shares))
			}
		}
	}
	fmt.Println()
}
