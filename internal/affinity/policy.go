package affinity

import "time"

// The shares are of the capacity of the preferred CPUs.
const (
	// releaseShare is the use from which the process leaves its preferred CPUs.
	releaseShare = 0.9
	// It returns once its own use has stayed within returnShare for a delay.
	returnShare = 0.75
	// The delay is minReturnDelay after a rare burst, such as a garbage collection. It grows by delayFactor
	// each time that the process has to leave again within stableDuration, as it does under a heavy load.
	minReturnDelay = 200 * time.Millisecond
	maxReturnDelay = 10 * time.Second
	delayFactor    = 4
	stableDuration = 2 * time.Second
)

// policy decides whether the process is confined to its preferred CPUs. The zero value is confined.
type policy struct {
	releasedUntil, returnDelay time.Duration
}

// observe records the use of the last period, by this process and by all, and reports whether to be confined.
func (p *policy) observe(now time.Duration, ownShare, totalShare float64) (isConfined bool) {
	switch isConfined = now > p.releasedUntil; {
	case isConfined && max(ownShare, totalShare) > releaseShare:
		if now-p.releasedUntil > stableDuration {
			p.returnDelay = 0
		}
		p.returnDelay = min(max(delayFactor*p.returnDelay, minReturnDelay), maxReturnDelay)
	case isConfined || ownShare <= returnShare:
		return isConfined
	}
	p.releasedUntil = now + p.returnDelay
	return false
}
