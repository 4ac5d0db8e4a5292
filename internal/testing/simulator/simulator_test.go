package simulator

import (
	"bytes"
	"context"
	"os"
	"reflect"
	"runtime"
	"testing"
	"time"
)

// expectedCheckVariable names the environment variable with the check that must report a mutation. A defect breaks
// several checks, and any change of timing decides anew which of them the first failing seed shows.
const expectedCheckVariable = "ZANZIBAR_EXPECTED_CHECK"

// runSeedsUntilViolation stops at the first violation, or at the first of the check in expectedCheckVariable.
func runSeedsUntilViolation(t *testing.T, firstSeed uint64, seedCount int) *Summary {
	expectedCheck := Check(os.Getenv(expectedCheckVariable))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	summary := RunSeeds(ctx, firstSeed, uint64(seedCount), runtime.GOMAXPROCS(0), func(result Result) {
		t.Errorf("seed %d: %v", result.Seed, result.Violation)
		if expectedCheck == "" || result.Violation.Check == expectedCheck {
			cancel()
		}
	})
	t.Log(summary)
	return summary
}

func TestRandomSeeds(t *testing.T) {
	const seedsPerCore, maxSeedCount = 250, 3000
	seedCount := min(seedsPerCore*runtime.GOMAXPROCS(0), maxSeedCount)
	if isRaceEnabled {
		seedCount = runtime.GOMAXPROCS(0)
	} else if testing.Short() {
		seedCount /= 20
	}
	summary := runSeedsUntilViolation(t, 1, seedCount)
	if counts := summary.Counts; !t.Failed() && seedCount >= seedsPerCore && min(counts.SoloEpochs, counts.Voids, counts.Rejections, counts.OldAnswers, counts.Reads) == 0 {
		t.Errorf("the seeds left a part of the protocol unexercised: %+v", counts)
	}
}

func TestSeedReproducesRun(t *testing.T) {
	if isRaceEnabled {
		t.Skip("a run has one goroutine, so the race detector only slows it")
	}
	t.Parallel()
	digests := map[uint64]bool{}
	for seed := range uint64(16) {
		var firstTrace, secondTrace bytes.Buffer
		untraced := Run(seed, Tracer{})
		first := Run(seed, Tracer{Output: &firstTrace, MessagesFrom: 2 * time.Second, MessagesUntil: 2100 * millisecond})
		second := Run(seed, Tracer{Output: &secondTrace, MessagesFrom: 2 * time.Second, MessagesUntil: 2100 * millisecond})
		// A Result points to its Violation, so == would report any violation as a difference.
		if !reflect.DeepEqual(first, untraced) || !reflect.DeepEqual(first, second) || !bytes.Equal(firstTrace.Bytes(), secondTrace.Bytes()) {
			t.Fatalf("seed %d gave different runs:\n%+v\n%+v\n%+v", seed, untraced, first, second)
		}
		if digests[first.Digest] {
			t.Errorf("seed %d repeats the run of an earlier seed", seed)
		}
		digests[first.Digest] = true
	}
}
