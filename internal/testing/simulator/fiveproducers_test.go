package simulator

import (
	"context"
	"runtime"
	"testing"
)

// runFiveProducerSeeds stops at the first violation.
func runFiveProducerSeeds(t *testing.T, firstSeed uint64, seedCount int) *Summary {
	if isRaceEnabled {
		t.Skip("a run has one goroutine, so the race detector only slows it")
	}
	if testing.Short() {
		seedCount = max(1, seedCount/20)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	summary := RunSeeds(ctx, firstSeed, uint64(seedCount), runtime.GOMAXPROCS(0), func(result Result) {
		t.Errorf("seed %d: %v", result.Seed, result.Violation)
		cancel()
	})
	t.Log(summary)
	return summary
}

func TestRandomSeedsOfFiveProducers(t *testing.T) {
	const seedCount = 600
	summary := runFiveProducerSeeds(t, FirstFiveProducerSeed, seedCount)
	if summary.SeedCount == seedCount && min(summary.SoloEpochs, summary.Voids, summary.Rejections, summary.Reads) == 0 {
		t.Errorf("the seeds left a part of the protocol unexercised: %+v", summary.Counts)
	}
}

func TestConfigurationChangesOfFiveProducers(t *testing.T) {
	t.Parallel()
	runFiveProducerSeeds(t, FirstFiveProducerChangeSeed, 8)
}
