// Command phasetrace prints where the time of a payment goes.
// journal/where-the-time-goes.md has the method and the results.
//
// It reads the files that the nodes of a build with one of the patches here write. Every duration is the difference of two
// readings of one machine's clock, so the clocks need not agree.
//
// Usage: phasetrace FIRST_UNIX_SECOND LAST_UNIX_SECOND FILE.trace...
package main

import (
	"bufio"
	"cmp"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// position is the first count payments of a block.
type position struct{ block, count uint64 }

type event struct {
	at time.Duration
	position
}

// nodeTrace has the events of one node.
type nodeTrace struct {
	name string
	// payments has the first event of each phase, by payment and phase.
	payments map[string]map[string]event
	// positions has the events of each phase that concerns no single payment, in order.
	positions map[string][]event
}

func readTrace(path string) (*nodeTrace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	trace := &nodeTrace{
		name:     strings.TrimSuffix(filepath.Base(path), ".trace"),
		payments: map[string]map[string]event{}, positions: map[string][]event{},
	}
	lines := bufio.NewScanner(file)
	for lines.Scan() {
		var phase, id string
		var next event
		var microseconds int64
		// The last line of a running node may be incomplete.
		if _, err := fmt.Sscan(lines.Text(), &phase, &microseconds, &id, &next.block, &next.count); err != nil {
			break
		}
		next.at = time.Duration(microseconds) * time.Microsecond
		if id == "x" {
			trace.positions[phase] = append(trace.positions[phase], next)
			continue
		}
		if trace.payments[id] == nil {
			trace.payments[id] = map[string]event{}
		}
		if _, isRepeat := trace.payments[id][phase]; !isRepeat {
			trace.payments[id][phase] = next
		}
	}
	return trace, lines.Err()
}

// findTime returns when the node's phase first reached the position of cut, or 0.
func (t *nodeTrace) findTime(phase string, cut event) time.Duration {
	events := t.positions[phase]
	start, _ := slices.BinarySearchFunc(
		events, cut.at, func(e event, at time.Duration) int { return cmp.Compare(e.at, at) },
	)
	for _, candidate := range events[start:] {
		if candidate.block > cut.block || (candidate.block == cut.block && candidate.count >= cut.count) {
			return candidate.at
		}
	}
	return 0
}

func main() {
	if len(os.Args) < 4 {
		log.Fatal("usage: phasetrace FIRST_UNIX_SECOND LAST_UNIX_SECOND FILE.trace...")
	}
	var window [2]time.Duration
	for index := range window {
		seconds, err := strconv.ParseInt(os.Args[1+index], 10, 64)
		if err != nil {
			log.Fatal(err)
		}
		window[index] = time.Duration(seconds) * time.Second
	}
	var traces []*nodeTrace
	for _, path := range os.Args[3:] {
		trace, err := readTrace(path)
		if err != nil {
			log.Fatal(err)
		}
		traces = append(traces, trace)
	}
	samples, missCount := collectSamples(traces, window)
	if len(samples) == 0 {
		log.Fatal("no payment was preconfirmed in that time")
	}
	fmt.Printf("%d sampled payments were preconfirmed at their first call, and %d were not.\n\n", len(samples), missCount)
	printPhases(samples)
	printSlowestNodes(samples)
	printLoops(traces, window)
}
