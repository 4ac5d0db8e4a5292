// Package gate is the pre-seal gate: a pure function that decides whether a producer seals or
// yields to another. It reads only values that are already in memory, so it cannot wait for the log.
package gate

// View is what a producer's background reader has learned from the log.
type View struct {
	// IsFresh is set if a majority of the brokers signed a recent nonce. A successful read without
	// that proof says nothing: a frozen gateway answers quickly too.
	IsFresh bool
	// HasClaim is set if the log shows another producer as a leader.
	HasClaim bool
	// IsAdvancing is set if that producer's heartbeats are recent and its seals are on time.
	IsAdvancing bool
	// IsPreferred is set if the rotation rules would keep that producer's chain over the local one.
	IsPreferred bool
}

// Input is the state that the gate judges.
type Input struct {
	HasRecentPeerAck bool
	View             View
}

// Verdict is the gate's decision with its reason. Every verdict but Yield means "proceed".
type Verdict uint8

// The verdicts.
const (
	ProceedPeerAck Verdict = iota
	// ProceedDeadline counts the seals that the watchdog forces. The gate is not asked about them.
	ProceedDeadline
	ProceedStaleView
	ProceedNoClaim
	ProceedClaimStalled
	ProceedClaimNotPreferred
	Yield
	VerdictCount
)

func (v Verdict) String() string {
	return [VerdictCount]string{
		"peer_ack", "deadline", "stale_view", "no_claim", "claim_stalled", "claim_not_preferred", "yield",
	}[v]
}

// Evaluate returns Yield only if the log proves that another producer is advancing a preferred chain.
func Evaluate(input Input) Verdict {
	switch {
	case input.HasRecentPeerAck:
		return ProceedPeerAck
	case !input.View.IsFresh:
		return ProceedStaleView
	case !input.View.HasClaim:
		return ProceedNoClaim
	case !input.View.IsAdvancing:
		return ProceedClaimStalled
	case !input.View.IsPreferred:
		return ProceedClaimNotPreferred
	default:
		return Yield
	}
}
