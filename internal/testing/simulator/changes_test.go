package simulator

import (
	"context"
	"runtime"
	"testing"
)

func TestConfigurationChangesUnderRandomFaults(t *testing.T) {
	if isRaceEnabled {
		t.Skip("a run has one goroutine, so the race detector only slows it")
	}
	t.Parallel()
	const seedCount = 16
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	t.Log(RunSeeds(ctx, FirstChangeSeed, seedCount, min(runtime.GOMAXPROCS(0), 4), func(result Result) {
		t.Errorf("seed %d: %v", result.Seed, result.Violation)
		cancel()
	}))
}
