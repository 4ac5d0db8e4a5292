package simulator

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// Summary describes the runs of a range of seeds.
type Summary struct {
	Counts
	SeedCount, ViolationCount int
	WorstSealGap              time.Duration
	// Digest is the sum of the digests of the runs. A change that leaves it equal has moved no event.
	Digest uint64
}

func (s *Summary) add(result *Result) {
	s.SeedCount++
	s.Digest += result.Digest
	if result.Violation != nil {
		s.ViolationCount++
	}
	s.WorstSealGap = max(s.WorstSealGap, result.WorstSealGap)
	s.Counts = Counts{
		s.VirtualTime + result.VirtualTime, s.Events + result.Events, s.FinalBlocks + result.FinalBlocks, s.Payments + result.Payments,
		s.Reads + result.Reads, s.Statuses + result.Statuses, s.QuorumEpochs + result.QuorumEpochs, s.SoloEpochs + result.SoloEpochs, s.Voids + result.Voids,
		s.Rejections + result.Rejections, s.OldAnswers + result.OldAnswers, s.Recoveries + result.Recoveries,
	}
}

func (s *Summary) String() string {
	return fmt.Sprintf("%d seeds, %d violations, worst seal gap %s; %s of virtual time, %d events, %d final blocks, %d payments, "+
		"%d barrier reads, %d statuses, %d quorum epochs, %d solo epochs, %d voided preconfirmations, %d rejections, %d replayed answers, %d recoveries; digest %016x",
		s.SeedCount, s.ViolationCount, s.WorstSealGap.Round(time.Millisecond), s.VirtualTime.Round(time.Second), s.Events, s.FinalBlocks, s.Payments,
		s.Reads, s.Statuses, s.QuorumEpochs, s.SoloEpochs, s.Voids, s.Rejections, s.OldAnswers, s.Recoveries, s.Digest)
}

// RunSeeds runs seedCount seeds from firstSeed on workerCount goroutines, until ctx ends. It calls
// onViolation for each failed run, never concurrently.
func RunSeeds(ctx context.Context, firstSeed, seedCount uint64, workerCount int, onViolation func(Result)) *Summary {
	var (
		summary Summary
		mutex   sync.Mutex
		taken   atomic.Uint64
		workers sync.WaitGroup
	)
	for range workerCount {
		workers.Go(func() {
			for number := taken.Add(1); number <= seedCount && ctx.Err() == nil; number = taken.Add(1) {
				result := Run(firstSeed+number-1, Tracer{})
				mutex.Lock()
				if summary.add(&result); result.Violation != nil {
					onViolation(result)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return &summary
}
