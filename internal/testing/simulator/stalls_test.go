package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stallRepeatedly lets each of nodes run for up to maxRunDuration and then pause for up to maxStallDuration, in turn,
// until duration has passed.
func (s scenario) stallRepeatedly(nodes nodeSet, duration, maxRunDuration, maxStallDuration time.Duration) {
	endAt := s.now + duration
	var scheduleStall func(n *node)
	scheduleStall = func(n *node) {
		s.runAfter(s.drawDuration(0, maxRunDuration), func() {
			if s.now >= endAt {
				return
			}
			resume := n.pause()
			s.runAfter(s.drawDuration(0, maxStallDuration), func() {
				resume()
				scheduleStall(n)
			})
		})
	}
	for n := range s.iterate(nodes) {
		scheduleStall(n)
	}
	s.advance(duration + maxStallDuration)
}

func newStallScenario(t *testing.T, producerCount int) scenario {
	return newScenario(t, 1, func(parameters *settings) {
		parameters.producerCount = producerCount
		parameters.gatewayCount = 2
		parameters.paymentPeriod = 40 * millisecond
	})
}

// A leader that goes solo seals a void mark, but holds every batch that it has preconfirmed.
func TestStallsOfAllProducersCauseSoloEpochsAndVoidNothing(t *testing.T) {
	t.Parallel()
	for _, producerCount := range []int{3, 5} {
		s := newStallScenario(t, producerCount)
		s.allowsWithdrawnBlocks = true
		const minSoloEpochCount = 3
		for s.history.soloOpenCount < minSoloEpochCount {
			require.Less(t, s.now, 2*time.Minute, "%d producers opened too few solo epochs", producerCount)
			s.stallRepeatedly(s.producers, 5*time.Second, 700*millisecond, 700*millisecond)
		}
		s.end()
	}
}

func TestShortStallsOfAllNodesChangeNoTurn(t *testing.T) {
	t.Parallel()
	for _, producerCount := range []int{3, 5} {
		s := newStallScenario(t, producerCount)
		s.stallRepeatedly(s.producers|s.gateways|s.brokers, 22*time.Second, 100*millisecond, 30*millisecond)
		for _, block := range s.history.blocks[1:] {
			expected := uint8(block.Number() / s.turnLength % uint64(producerCount))
			if sealer := block.SealEntry().Producer; sealer != expected {
				t.Errorf("producer %d of %d sealed block %d, expected %d", sealer, producerCount, block.Number(), expected)
			}
		}
	}
}
