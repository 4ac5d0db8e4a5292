package walletapi

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// lightMethods lists the reads that a gateway without a ledger answers itself, from the seals and the configuration.
// They include those that stock clients pair with a send, so a send succeeds while no replica is in reach.
var lightMethods = []string{
	"eth_chainId", "eth_accounts", "net_version", "net_listening", "web3_clientVersion", "zanzibar_getGenesis",
	"eth_blockNumber", "eth_gasPrice", "eth_maxPriorityFeePerGas", "eth_coinbase", "eth_syncing", "zanzibar_getStatus",
}

// withheldProofPollInterval is the pause before a replica is asked again for a proof that may be served.
const withheldProofPollInterval = 100 * time.Millisecond

// ForwardToReplicas makes server that of a light gateway. While backend is not preconfirming, no read or
// subscription shows a preconfirmation, although the replica may reach the log.
func ForwardToReplicas(
	server *jsonrpc.Server, backend chainview.Backend, cursors chainview.FilterCursors, replicas []jsonrpc.Replica,
) {
	server.ForwardMethods(replicas, lightMethods...)
	server.WithholdPreconfirmationsWhile(func() bool { return !backend.GetFreshness().Preconfirming })
	filter := preconfirmationFilter{backend}
	server.WrapForwarded(methodGetFilterChanges, func(forward jsonrpc.Handler) jsonrpc.Handler {
		return withConfirmation(cursors, withQuorumCheck(cursors, forward))
	})
	server.WrapForwarded("zanzibar_getTransactionStatus", filter.wrapStatus)
	server.WrapForwarded("zanzibar_getPreconfirmation", func(forward jsonrpc.Handler) jsonrpc.Handler {
		return filter.wrapProof(forward, 0)
	})
	server.WrapForwarded("zanzibar_getPaymentProof", func(forward jsonrpc.Handler) jsonrpc.Handler {
		return filter.wrapProof(forward, backend.Genesis().Scale(maxPaymentProofWait))
	})
}

// preconfirmationFilter weakens a replica's results to those of a gateway with the freshness of backend.
type preconfirmationFilter struct{ backend chainview.Backend }

func (f preconfirmationFilter) wrapStatus(forward jsonrpc.Handler) jsonrpc.Handler {
	return func(call *jsonrpc.Call) ([]byte, error) {
		result, err := forward(call)
		rest, isPreconfirmed := bytes.CutPrefix(result, []byte(`{"status":"`+chainview.StatusPreconfirmed+`"`))
		if isPreconfirmed && !f.backend.GetFreshness().Preconfirming {
			result = append([]byte(`{"status":"`+chainview.StatusAccepted+`"`), rest...)
		}
		return result, err
	}
}

// wrapProof waits up to maxWait for the log or for the final block.
func (f preconfirmationFilter) wrapProof(forward jsonrpc.Handler, maxWait time.Duration) jsonrpc.Handler {
	return func(call *jsonrpc.Call) ([]byte, error) {
		for {
			result, err := forward(call)
			if err != nil || !f.mustWithhold(result) {
				return result, err
			}
			isOutOfTime := time.Since(call.ArrivalTime()) >= maxWait
			if isOutOfTime || ctxtime.Sleep(call.Context(), withheldProofPollInterval) != nil {
				return nil, convertReadError(errProofWithheld)
			}
		}
	}
}

// mustWithhold reports whether proof is a preconfirmation that needs a fresh log, and the log is not fresh.
func (f preconfirmationFilter) mustWithhold(proof []byte) bool {
	if f.backend.GetFreshness().Preconfirming || !gjson.GetBytes(proof, "brokerAcks").Exists() {
		return false
	}
	view, _ := f.backend.GetView()
	blockNumber, err := hexutil.DecodeUint64(gjson.GetBytes(proof, "blockNumber").Str)
	return err != nil || blockNumber > view.Final.Block
}

// finishOnReplica ends a send of a light gateway with a replica's answer, or with fallback if that takes nothing.
func (s *sendCall) finishOnReplica(fallback error) {
	call, hash := s.call, s.submission.Payment.Hash
	call.RepeatOnReplica(func(outcome jsonrpc.ReplicaOutcome) {
		if outcome.MayBeTaken && isMarkedAsRepeat(outcome) && outcome.Error == nil && hasFilledTip(s.submission.Payment) {
			// No other purchase has these bytes, so the caller loses nothing with the mark.
			outcome.Result = append(bytes.TrimSuffix(outcome.Result, []byte(duplicateMark)), '}')
		}
		err := overrideOutcome(outcome, fallback, s.api.backend.GetFreshness())
		if err != nil {
			call.Finish(nil, convertSubmitError(err, hash))
			return
		}
		call.Finish(outcome.Result, outcome.Error)
	})
}

// overrideOutcome returns the error that replaces a replica's outcome, or nil.
func overrideOutcome(outcome jsonrpc.ReplicaOutcome, fallback error, freshness chainview.Freshness) error {
	isPreconfirmed := gjson.GetBytes(outcome.Result, "confirmation").Str == string(chainview.StatusPreconfirmed)
	switch {
	case outcome.IsRefused && outcome.MayBeTaken:
		return chainview.ErrOutcomeUnknown
	case outcome.IsRefused:
		return fallback
	case outcome.MayBeTaken && isMarkedAsRepeat(outcome):
		return errMayRepeatItself
	case isPreconfirmed && !freshness.Preconfirming:
		// No preconfirmation comes from a node that cannot reach the log.
		return chainview.ErrNotConfirmed
	}
	return nil
}

// errMayRepeatItself replaces the mark of a repeat whose original may be an unanswered attempt of the same call.
// A plain success would be wrong too, because the original may also be another purchase with the same bytes.
var errMayRepeatItself = fmt.Errorf("%w: the payment is accepted, and executes once, so do not pay again; "+
	"a replica has not answered whether this call was its first", chainview.ErrOutcomeUnknown)

// isMarkedAsRepeat reports whether a replica says that another call has sent the same bytes.
func isMarkedAsRepeat(outcome jsonrpc.ReplicaOutcome) bool {
	failure, hasFailed := errors.AsType[*jsonrpc.Error](outcome.Error)
	if hasFailed {
		return strings.HasPrefix(failure.Message, alreadyKnownText)
	}
	// The receipt of another hash of the same intent is no verdict on the call.
	return bytes.HasSuffix(outcome.Result, []byte(duplicateMark)) &&
		!gjson.GetBytes(outcome.Result, "sentTransactionHash").Exists()
}
