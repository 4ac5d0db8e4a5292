package chainview

// NeedsReplicaError ends a call on a light gateway, which has sequenced nothing for it. Repeat the call on a gateway
// with a ledger. Fallback is its error if that gateway refuses it too, or is out of reach.
type NeedsReplicaError struct{ Fallback error }

func (e *NeedsReplicaError) Error() string { return e.Fallback.Error() }

func (e *NeedsReplicaError) Unwrap() error { return e.Fallback }
