package bench

// rampResolution is how close the highest passing and the lowest failing rate are when a ramp ends.
const rampResolution = 1.1

// FindHighestRate doubles or halves firstRate until the result of tryRate changes, and then bisects
// to within 10%. It returns the highest rate that passed, or 0 if none of at least 1 per second did.
func FindHighestRate(firstRate float64, tryRate func(rate float64) (hasPassed bool, err error)) (float64, error) {
	var passing, failing float64
	for rate := firstRate; rate >= 1; {
		hasPassed, err := tryRate(rate)
		if err != nil {
			return passing, err
		}
		if hasPassed {
			passing = rate
		} else {
			failing = rate
		}
		switch {
		case failing == 0:
			rate *= 2
		case failing <= passing*rampResolution:
			return passing, nil
		default:
			rate = (passing + failing) / 2
		}
	}
	return passing, nil
}
