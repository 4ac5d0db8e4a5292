package affinity

import "time"

// The shares are of the capacity of the preferred CPUs.
const (
	// releaseShare is the use from which the process leaves its preferred CPUs.
	releaseShare = 0.6
	// It returns once its own use has stayed within returnShare for a delay. A node with a higher use has
	// bursts, as after each seal, that one CPU would turn into latency.
	returnShare = 0.3
	// A confined thread cannot move off a CPU that the hypervisor has taken. So the process also leaves
	// for stealDelay whenever the steal time passes maxStealShare.
	maxStealShare = 0.03
	stealDelay    = 3 * time.Second
	// The delay is minReturnDelay after a rare burst, such as a garbage collection. It grows by delayFactor
	// each time that the process has to leave again within stableDuration, as it does under a heavy load.
	minReturnDelay = 200 * time.Millisecond
	maxReturnDelay = 10 * time.Second
	delayFactor    = 4
	stableDuration = 2 * time.Second
)

// usage holds shares of the preferred CPUs in the last period. total and steal are 0 in most periods, which do not measure them.
type usage struct{ own, total, steal float64 }

// policy decides whether the process is confined to its preferred CPUs. The zero value is confined.
type policy struct {
	releasedUntil, returnDelay time.Duration
}

// observe records the use of the last period, and reports whether to be confined.
func (p *policy) observe(now time.Duration, shares usage) (isConfined bool) {
	if shares.steal > maxStealShare {
		p.releasedUntil = max(p.releasedUntil, now+stealDelay)
	}
	switch isConfined = now > p.releasedUntil; {
	case isConfined && max(shares.own, shares.total) > releaseShare:
		if now-p.releasedUntil > stableDuration {
			p.returnDelay = 0
		}
		p.returnDelay = min(max(delayFactor*p.returnDelay, minReturnDelay), maxReturnDelay)
	case isConfined || shares.own <= returnShare:
		return isConfined
	}
	p.releasedUntil = max(p.releasedUntil, now+p.returnDelay)
	return false
}
