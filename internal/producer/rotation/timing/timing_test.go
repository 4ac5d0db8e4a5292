package timing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// A successor withholds preconfirmations for MaxStepDownDelay, so the old leader's lease must end within it.
func TestLeaseEndsWithinTheStepDownDelay(t *testing.T) {
	timeouts := New(chain.NewDefaultGenesis())
	require.Greater(t, timeouts.MaxStepDownDelay, timeouts.LeaseGrace+timeouts.MaxBackoff)
}
