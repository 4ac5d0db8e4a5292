package simulator

import (
	"errors"
	"fmt"
	"testing"

	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// failedSeeds lists every seed that has failed in a recorded run, and passes now. A change of timing changes what a seed does, so the
// scripted scenarios guard the causes. These guard against a return to the code that a seed exposed.
var failedSeeds = []uint64{
	15, 28, 37, 53, 69, 573, 620, 621, 683, 693, 973, 1034, 1098, 1217, 1270, 1756, 2035, 2482, 3177, 3460, 3690, 4116, 4934, 5183,
	10507, 11750, 13826, 17071, 31331, 32318, 32596, 36349, 39052, 67836, 74135, 86094, 103123, 111358, 112723, 244639,
	337876, 341267, 354797, 357055, 374878, 425078, 516811, 526039, 601311, 603275, 611758, 617803, 681815, 737132, 993859,
	1003453, 1012822, 1014646, 1023827, 1026973, 1033622, 1038266, 1038428,
	2056111, 2062886, 2174693, 2694651, 2698946, 5017331, 10302069, 10306090, 10614538, 10616853, 10653623, 11267915,
	11302831, 12719172, 15066228, 15262800, 15403094, 15576131, 16679924, 16857399,
	20062138, 20255561, 20808001, 20852881, 20902177, 31000268, 51576103, 51609285, 52455745, 53724791,
	600266857, 600895508, 600926273, 1200070044, 1200091885,
	1300001787, 1300022762, 1300022829, 1300028077, 1300028099, 1300032076, 1300036574, 1300038221, 1300083551,
	1400016116, 1400016649, 1400048807, 1400055183, 1400077931, 1400081114, 1400119455,
	34, 100, 2026, 3181, 3594, 3746, 3834, 4186, 6958, 16474, 64786, 65618,
}

func TestSeedsThatOnceFailed(t *testing.T) {
	if isRaceEnabled {
		t.Skip("a run has one goroutine, so the race detector only slows it")
	}
	t.Parallel()
	for _, seed := range failedSeeds {
		if result := Run(seed, Tracer{}); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}

// lateHeightSeeds have shown a new height or view after over 1.5 s, outside every exemption.
var lateHeightSeeds = []uint64{
	7015850, 7019708, 7027053, 7056026, 7058186, 7085674, 7093930, 7101292,
	7119148, 7124514, 7126668, 7143291, 7158698, 7164330, 7170994, 7190250,
}

func TestKnownIssueSeedsShowAHeightLate(t *testing.T) {
	if isRaceEnabled {
		t.Skip("a run has one goroutine, so the race detector only slows it")
	}
	t.Parallel()
	knownbug.ExpectFailure(t, "promise-11", func() (violations error) {
		for _, seed := range lateHeightSeeds {
			switch violation := Run(seed, Tracer{}).Violation; {
			case violation == nil:
			case violation.Check == CheckCadence:
				violations = errors.Join(violations, fmt.Errorf("seed %d: %w", seed, violation))
			default:
				t.Errorf("seed %d: %v", seed, violation)
			}
		}
		return violations
	})
}
