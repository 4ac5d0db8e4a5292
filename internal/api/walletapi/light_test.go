package walletapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestLightGatewayWeakensTheAnswerOfAReplica(t *testing.T) {
	preconfirmed := jsonrpc.ReplicaOutcome{Result: []byte(`{"confirmation":"preconfirmed"}`)}
	final := jsonrpc.ReplicaOutcome{Result: []byte(`{"confirmation":"final"}`)}
	refused := jsonrpc.ReplicaOutcome{IsRefused: true}
	interrupted := jsonrpc.ReplicaOutcome{IsRefused: true, MayBeTaken: true}
	fallback, fresh, withoutLog := chainview.ErrUnavailable, chainfixture.Fresh, chainview.Freshness{Final: true}
	require.NoError(t, overrideOutcome(preconfirmed, fallback, fresh))
	require.NoError(t, overrideOutcome(final, fallback, withoutLog))
	require.Equal(t, chainview.ErrNotConfirmed, overrideOutcome(preconfirmed, fallback, withoutLog))
	require.Equal(t, fallback, overrideOutcome(refused, fallback, fresh))
	require.Equal(t, chainview.ErrOutcomeUnknown, overrideOutcome(interrupted, fallback, fresh))
}
