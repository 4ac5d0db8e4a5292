package gateway

import (
	"errors"
	"testing"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// The chain has no such hold, as after a release in a solo block, so no leader writes the expiry again.
func TestAbandonedExpiryOfAnEndedHoldGetsAnOutcome(t *testing.T) {
	g := newOrderTest()
	raw, holds := []byte{0x7f, 1}, contract.HoldsAddress
	expiry := &chain.Payment{
		Raw: raw, Hash: chain.ComputeKeccak(raw), Sender: holds, Effects: &effects.Effects{Sender: holds, FeePayer: holds},
	}
	g.Resubmit([]*chain.Entry{g.branch.Fork(g.committed).AddPayments(expiry)}, 1)
	g.deliver(&wire.Refusals{})
	knownbug.ExpectFailure(t, "api-48", func() error {
		if g.GetResubmittedCount() > 0 && g.replica.GetRejection(expiry.Hash) == "" {
			return errors.New("the producer drops an expiry that is neither final nor rejected")
		}
		return nil
	})
}
