package linkauth

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Admit is Authenticate for a node that follows key changes, and has two effects. A valid heartbeat tells a broker how
// far the chain has come. A gateway's probe or fetch result loses the attachments that this node cannot use.
func (a *Authenticator) Admit(from wire.Address, message wire.Message) bool {
	if probe, isProbe := message.(*wire.Probe); isProbe && from.Node.Role == wire.RoleGateway {
		a.removeInvalidAttachments(probe)
	}
	if !a.Authenticate(from, message) {
		return false
	}
	if result, isResult := message.(*wire.FetchResult); isResult && from.Node.Role == wire.RoleGateway {
		result.FinalityCertificates = a.selectValidFinality(result)
	}
	if heartbeat, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat && a.role == wire.RoleBroker {
		a.verifier.ObserveBlock(min(heartbeat.Final.Block, heartbeat.Tip.Block))
	}
	return true
}

// removeInvalidAttachments lets probe be answered. An honest gateway can hold signatures of a retired key, or of a fork with
// other key changes, and it replaces them only after an answer.
func (a *Authenticator) removeInvalidAttachments(probe *wire.Probe) {
	probe.RemoveHeartbeats(a.isInvalid)
	if a.role == wire.RoleProducer && len(probe.Certificates) <= wire.MaxCertificateCount {
		probe.Certificates = slices.DeleteFunc(slices.Clone(probe.Certificates), a.IsForged)
	}
}

// selectValidFinality returns the valid certificates of result, and checks at most one for each of its entries.
func (a *Authenticator) selectValidFinality(result *wire.FetchResult) (valid []chain.FinalityCertificate) {
	for _, claimed := range result.FinalityCertificates[:min(len(result.FinalityCertificates), len(result.Entries))] {
		if len(claimed.Signatures) != a.verifier.GetMembers(claimed.Block.Number).QuorumSize() {
			continue
		}
		verified := chain.FinalityCertificate{Block: claimed.Block}.Merge(claimed.Signatures, a.verifier)
		if len(verified.Signatures) == len(claimed.Signatures) {
			valid = append(valid, verified)
		}
	}
	return valid
}

func (a *Authenticator) isInvalid(heartbeat *wire.Heartbeat) bool {
	return a.isRetired(heartbeat) || !a.verifyHeartbeat(heartbeat)
}

func (a *Authenticator) isRetired(heartbeat *wire.Heartbeat) bool {
	return !a.verifier.IsLiveKey(heartbeat.Producer, heartbeat.Tip.Block)
}
