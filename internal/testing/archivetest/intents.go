package archivetest

import (
	"testing"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

// NewChainWithIntents returns a chain in which each block has one payment of wallet 0 with an intent ID.
func NewChainWithIntents(t testing.TB, height uint64) *Chain {
	built := newEmptyChain(t)
	built.Network.Genesis.SetProtocolVersion(chain.ProtocolVersion2)
	branch, sender := built.Network.NewBranch(), allocation.DeriveDevnetAddress(0)
	for number := range height {
		const unknownType = 0x7f
		raw := append([]byte{unknownType}, chain.MustEncodeRLP(number)...)
		result := &effects.Effects{Sender: sender, FeePayer: sender, IntentID: chain.ComputeKeccak(raw[1:])}
		branch.AddPayments(&chain.Payment{Raw: raw, Hash: chain.ComputeKeccak(raw), Sender: sender, Effects: result})
		branch.Seal()
	}
	built.finish(t, branch)
	return built
}
