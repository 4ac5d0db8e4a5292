// Command simulate runs the deterministic simulator on a range of seeds, or prints the trace of one seed.
// It exits with status 1 if any run violates a check.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"strconv"
	"syscall"
	"time"

	"github.com/zamora-pay/zanzibar/internal/testing/simulator"
)

// heapBytesPerWorker replaces the collector's default target, which is tiny because a run keeps little memory.
const heapBytesPerWorker = 64 << 20

// defineDecimalFlag replaces flag.Uint64, which reads a leading zero as the prefix of an octal number.
func defineDecimalFlag(name string, value uint64, usage string) *uint64 {
	flag.Func(name, fmt.Sprintf("%s (default %d)", usage, value), func(text string) (err error) {
		value, err = strconv.ParseUint(text, 10, 64)
		return err
	})
	return &value
}

func main() {
	var tracer simulator.Tracer
	firstSeed := defineDecimalFlag("seed", 1, "the first seed")
	producerCount := flag.Int("producers", 0, "3 or 5: require seeds of that many producers, and start at the first one")
	seedCount := defineDecimalFlag("count", 1000, "the number of seeds")
	workerCount := defineDecimalFlag("workers", uint64(runtime.GOMAXPROCS(0)), "the number of parallel runs")
	isTraced := flag.Bool("trace", false, "run only the first seed, and print its trace")
	flag.DurationVar(&tracer.MessagesFrom, "messages-from", 0, "with -trace, the virtual time from which to print every message")
	flag.DurationVar(&tracer.MessagesUntil, "messages-until", 0, "with -trace, the virtual time until which to print every message")
	flag.Parse()

	if *producerCount != 0 {
		if err := selectProducerCount(*producerCount, firstSeed); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(2)
		}
	}

	var isClean bool
	if *isTraced {
		isClean = traceSeed(*firstSeed, tracer)
	} else {
		isClean = runSeeds(*firstSeed, *seedCount, max(int(*workerCount), 1))
	}
	if !isClean {
		os.Exit(1)
	}
}

// selectProducerCount moves firstSeed to the range of producerCount, unless the option -seed has set it.
func selectProducerCount(producerCount int, firstSeed *uint64) error {
	if producerCount != 3 && producerCount != 5 {
		return fmt.Errorf("-producers is %d, expected 3 or 5", producerCount)
	}
	isSeedSet := false
	flag.Visit(func(option *flag.Flag) { isSeedSet = isSeedSet || option.Name == "seed" })
	if !isSeedSet && producerCount == 5 {
		*firstSeed = simulator.FirstFiveProducerSeed
	}
	if actual := simulator.GetProducerCount(*firstSeed); actual != producerCount {
		return fmt.Errorf("seed %d has %d producers, but -producers is %d; the seeds from %d on have 5",
			*firstSeed, actual, producerCount, uint64(simulator.FirstFiveProducerSeed))
	}
	return nil
}

func traceSeed(seed uint64, tracer simulator.Tracer) bool {
	output := bufio.NewWriter(os.Stdout)
	defer output.Flush()
	tracer.Output = output
	return simulator.Run(seed, tracer).Violation == nil
}

func runSeeds(firstSeed, seedCount uint64, workerCount int) bool {
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(int64(workerCount+2) * heapBytesPerWorker)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	startedAt := time.Now()
	summary := simulator.RunSeeds(ctx, firstSeed, seedCount, workerCount, func(result simulator.Result) {
		fmt.Printf("seed %d: %v\n", result.Seed, result.Violation)
	})
	fmt.Printf("from seed %d: %v; %s on %d workers\n", firstSeed, summary, time.Since(startedAt).Round(time.Millisecond), workerCount)
	return summary.ViolationCount == 0 && uint64(summary.SeedCount) == seedCount
}
