package walletapi

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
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

func TestLightGatewayWithoutTheLogShowsNoPreconfirmation(t *testing.T) {
	branch := chainfixture.NewNetwork(1).NewBranch()
	branch.Seal()
	backend := chainfixture.NewBackend(branch)
	filter := preconfirmationFilter{backend}
	answerWith := func(result []byte) jsonrpc.Handler {
		return func(*jsonrpc.Call) ([]byte, error) { return result, nil }
	}
	encodeStatus := func(status chainview.Status) []byte {
		return appendStatus(nil, &chainview.PaymentRecord{Status: status}, 0)
	}
	readStatus := func(status chainview.Status) []byte {
		result, err := filter.wrapStatus(answerWith(encodeStatus(status)))(nil)
		require.NoError(t, err)
		return result
	}
	encodeProof := func(blockNumber uint64) []byte {
		return fmt.Appendf(nil, `{"blockNumber":"%#x","brokerAcks":[]}`, blockNumber)
	}
	require.Equal(t, encodeStatus(chainview.StatusPreconfirmed), readStatus(chainview.StatusPreconfirmed))
	require.False(t, filter.mustWithhold(encodeProof(2)))

	backend.SetFreshness(chainview.Freshness{Final: true})
	require.Equal(t, encodeStatus(chainview.StatusAccepted), readStatus(chainview.StatusPreconfirmed))
	require.Equal(t, encodeStatus(chainview.StatusFinal), readStatus(chainview.StatusFinal))
	require.True(t, filter.mustWithhold(encodeProof(2)))
	require.False(t, filter.mustWithhold(encodeProof(1)), "the block is final")
	require.False(t, filter.mustWithhold([]byte(`{"blockNumber":"0x2"}`)), "a finality proof")
	require.False(t, filter.mustWithhold([]byte("null")))
}

// The replica that did not answer may have sequenced the call, whose second attempt is then a repeat of itself.
func TestLightGatewayMarksNoRepeatAfterAnUnansweredAttempt(t *testing.T) {
	known := convertSubmitError(errAlreadyKnown, common.Hash{1})
	duplicate := []byte(`{"confirmation":"final"` + duplicateMark)
	for _, outcome := range []jsonrpc.ReplicaOutcome{{Error: known}, {Result: duplicate}} {
		require.NoError(t, overrideOutcome(outcome, chainview.ErrUnavailable, chainfixture.Fresh))
		outcome.MayBeTaken = true
		err := overrideOutcome(outcome, chainview.ErrUnavailable, chainfixture.Fresh)
		require.ErrorIs(t, err, chainview.ErrOutcomeUnknown)
		require.NotContains(t, err.Error(), "already known")
	}
	original := jsonrpc.ReplicaOutcome{Result: []byte(`{"confirmation":"final"}`), MayBeTaken: true}
	require.NoError(t, overrideOutcome(original, chainview.ErrUnavailable, chainfixture.Fresh))
}
