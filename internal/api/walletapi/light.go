package walletapi

import (
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// LightMethods lists the reads that a gateway without a ledger answers itself, from the seals and the configuration.
// They include those that stock clients pair with a send, so a send succeeds while no replica is in reach.
var LightMethods = []string{
	"eth_chainId", "eth_accounts", "net_version", "net_listening", "web3_clientVersion", "zanzibar_getGenesis",
	"eth_blockNumber", "eth_gasPrice", "eth_maxPriorityFeePerGas", "eth_coinbase", "eth_syncing", "zanzibar_getStatus",
}

// finishOnReplica ends a send of a light gateway with a replica's answer, or with fallback if that takes nothing.
func (s *sendCall) finishOnReplica(fallback error) {
	call, hash := s.call, s.submission.Payment.Hash
	call.RepeatOnReplica(func(outcome jsonrpc.ReplicaOutcome) {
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
	case isPreconfirmed && !freshness.Preconfirming:
		// No preconfirmation comes from a node that cannot reach the log.
		return chainview.ErrNotConfirmed
	}
	return nil
}
