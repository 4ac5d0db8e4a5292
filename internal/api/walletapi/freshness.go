package walletapi

import "github.com/zamora-pay/zanzibar/internal/api/jsonrpc"

func (a *api) getServiceLevel() jsonrpc.ServiceLevel {
	freshness := a.backend.GetFreshness()
	switch {
	case freshness.Final:
		return jsonrpc.LevelFresh
	case freshness.IsAccepting() && !freshness.Behind:
		return jsonrpc.LevelStale
	}
	return jsonrpc.LevelCutOff
}

// withStaleMark returns a read that marks its result as stale unless a quorum vouches for the view that it came from.
func (a *api) withStaleMark(read jsonrpc.Handler) jsonrpc.Handler {
	return func(call *jsonrpc.Call) ([]byte, error) {
		wasFresh := a.backend.GetFreshness().HasQuorumProof()
		result, err := read(call)
		if err != nil {
			return nil, err
		}
		if !wasFresh && a.backend.GetFreshness().HasQuorumProof() {
			// The result may be from the view before the quorum returned, or from the one that the read waited for.
			call.ReleaseComputeSlot()
			result, err = read(call)
		}
		if !a.backend.GetFreshness().HasQuorumProof() {
			call.MarkStale()
		}
		return result, err
	}
}
