// Command blockphase prints the latency of a bench run by the time since the start of the payment's block, which shows
// what a seal and a handover cost. journal/leader-pipeline.md has the results.
//
// Usage: blockphase FILE.history
package main

import (
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// binStartMilliseconds ascends. The last bin holds the payments just before a seal.
var binStartMilliseconds = []int64{0, 10, 25, 50, 100, 200, 500, 975}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: blockphase FILE.history")
	}
	history, err := checker.ReadFile(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	payments := slices.DeleteFunc(history.Payments, func(p checker.Payment) bool { return !p.Outcome.IsConfirmed() })
	// The payment with index 0 marks the start of its block.
	startedAt := map[uint64]time.Duration{}
	for _, payment := range payments {
		if payment.Slot.Index == 0 {
			startedAt[payment.Slot.Block] = payment.ScheduledAt
		}
	}
	withinTurn := make([][]time.Duration, len(binStartMilliseconds))
	afterHandover := make([][]time.Duration, len(binStartMilliseconds))
	bySecond := make([][]time.Duration, history.Duration/time.Second+1)
	for _, payment := range payments {
		second := min(int(payment.ScheduledAt/time.Second), len(bySecond)-1)
		bySecond[second] = append(bySecond[second], payment.Latency.Duration())
		if payment.Slot.Block == payments[0].Slot.Block {
			// The load began within that block.
			continue
		}
		offset := max(payment.ScheduledAt-startedAt[payment.Slot.Block], 0)
		nextBin, _ := slices.BinarySearch(binStartMilliseconds, offset.Milliseconds()+1)
		bins := withinTurn
		if payment.Slot.Block%history.Genesis.TurnLength == 0 {
			bins = afterHandover
		}
		bins[nextBin-1] = append(bins[nextBin-1], payment.Latency.Duration())
	}
	fmt.Println("p50/p99 in ms, from these offsets in ms:", binStartMilliseconds)
	printBins("within a turn", withinTurn)
	printBins("after a handover", afterHandover)
	printBins("by second", bySecond)
}

func printBins(name string, bins [][]time.Duration) {
	fmt.Printf("%s:", name)
	for _, latencies := range bins {
		if len(latencies) == 0 {
			fmt.Print(" -")
			continue
		}
		slices.Sort(latencies)
		median, tail := latencies[len(latencies)/2], latencies[len(latencies)*99/100]
		fmt.Printf(" %d/%d", median.Milliseconds(), tail.Milliseconds())
	}
	fmt.Println()
}
