package linkauth

import "github.com/zamora-pay/zanzibar/internal/protocol/wire"

// Admit is Authenticate for a node that follows key changes, and has two effects. A valid heartbeat tells the verifier how
// far the chain has come. A probe loses a heartbeat of a retired key, which an honest gateway holds after a long absence.
func (a *Authenticator) Admit(from wire.Address, message wire.Message) bool {
	if !a.Authenticate(from, message) {
		return false
	}
	switch message := message.(type) {
	case *wire.Heartbeat:
		a.verifier.ObserveBlock(min(message.Final.Block, message.Tip.Block))
	case *wire.Probe:
		if from.Node.Role == wire.RoleGateway && message.Heartbeat != nil && a.isRetired(message.Heartbeat) {
			message.Heartbeat = nil
		}
	}
	return true
}

func (a *Authenticator) isRetired(heartbeat *wire.Heartbeat) bool {
	return !a.verifier.IsLiveKey(heartbeat.Producer, heartbeat.Tip.Block)
}
