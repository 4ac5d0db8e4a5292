package simulator

import (
	"testing"
	"time"
)

func TestLeaderWithAFlappingDiskLosesItsTurnsUntilItRecovers(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	slow := s.findLeader()
	for cycle := range 8 {
		heal := slow.slowDisk(80 * millisecond)
		s.advance(time.Second)
		heal()
		s.advance(time.Second)
		if s.cluster.findLeader() == slow {
			t.Fatalf("%s leads in cycle %d of its slow disk", slow, cycle)
		}
	}
	s.waitUntil("the recovered producer leads", 20*time.Second, func() bool { return s.cluster.findLeader() == slow })
	s.end()
}

func TestEquallySlowDisksCauseNoEarlyHandover(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.turnLength = 16 })
	leader := s.findLeader()
	expectedEpoch := leader.getProducerStatus().State.Promised
	for producer := range s.iterate(s.producers) {
		producer.slowDisk(80 * millisecond)
	}
	s.advance(5 * time.Second)
	if epoch := leader.getProducerStatus().State.Promised; epoch != expectedEpoch {
		t.Errorf("the epoch is %d, expected %d", epoch, expectedEpoch)
	}
}
