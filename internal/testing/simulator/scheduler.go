package simulator

import (
	"math/rand/v2"
	"time"
)

// event is an input for a process, a timer of a process, or an action of the simulation.
type event struct {
	receiver *process
	input    input
	action   func()
}

type scheduledEvent struct {
	at    time.Duration
	order uint64
	event *event
}

func (s *scheduledEvent) isBefore(other *scheduledEvent) bool {
	return s.at < other.at || s.at == other.at && s.order < other.order
}

// scheduler is the virtual clock and the only source of randomness. Events of equal time run in the
// order in which they were scheduled. The heap is specialized because it dominates the cost of a run.
type scheduler struct {
	now       time.Duration
	random    *rand.Rand
	heap      []scheduledEvent
	lastOrder uint64
	free      []*event
}

func (s *scheduler) schedule(at time.Duration, content event) {
	var pooled *event
	if last := len(s.free) - 1; last >= 0 {
		pooled, s.free = s.free[last], s.free[:last]
	} else {
		pooled = new(event)
	}
	*pooled = content
	s.lastOrder++
	item, index := scheduledEvent{max(at, s.now), s.lastOrder, pooled}, len(s.heap)
	s.heap = append(s.heap, item)
	for ; index > 0 && item.isBefore(&s.heap[(index-1)/2]); index = (index - 1) / 2 {
		s.heap[index] = s.heap[(index-1)/2]
	}
	s.heap[index] = item
}

// takeNext advances the clock to the next event and returns it. The result is valid until the next schedule.
func (s *scheduler) takeNext() *event {
	first, last, index := s.heap[0], s.heap[len(s.heap)-1], 0
	size := len(s.heap) - 1
	for child := 1; child < size; index, child = child, 2*child+1 {
		if child+1 < size && s.heap[child+1].isBefore(&s.heap[child]) {
			child++
		}
		if last.isBefore(&s.heap[child]) {
			break
		}
		s.heap[index] = s.heap[child]
	}
	s.heap[index] = last
	s.heap, s.now, s.free = s.heap[:size], first.at, append(s.free, first.event)
	return first.event
}

func (s *scheduler) runAfter(delay time.Duration, action func()) {
	s.schedule(s.now+delay, event{action: action})
}

// drawDuration returns a uniform duration from low to high.
func (s *scheduler) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

// drawMilliseconds returns one of counts, as a duration.
func (s *scheduler) drawMilliseconds(counts ...int) time.Duration {
	return time.Duration(drawElement(s.random, counts...)) * time.Millisecond
}

// drawPercent returns true with that probability.
func (s *scheduler) drawPercent(percent int) bool { return percent > 0 && s.random.IntN(100) < percent }

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}
