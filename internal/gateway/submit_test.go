package gateway

import (
	"log/slog"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainview"
	"github.com/zamora-pay/zanzibar/internal/ledger"
	"github.com/zamora-pay/zanzibar/internal/monotime"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

func TestOverloadIsRefusedAtTheGateway(t *testing.T) {
	for name, test := range map[string]struct {
		isOverloaded [chain.ProducerCount]bool
		reportAge    time.Duration
		isRefused    bool
	}{
		"the leader":     {isOverloaded: [3]bool{0: true}, isRefused: true},
		"both followers": {isOverloaded: [3]bool{1: true, 2: true}, isRefused: true},
		"one follower":   {isOverloaded: [3]bool{1: true}},
		"an old report":  {isOverloaded: [3]bool{0: true}, reportAge: silenceTimeout},
	} {
		genesis, now := chain.NewDefaultGenesis(), monotime.Origin
		machine := New(Options{
			Genesis: genesis, ID: wire.Gateway(0), Environment: new(leaderInbox), Logger: slog.New(slog.DiscardHandler),
			Ledger: ledger.New(genesis), Final: genesis.BuildSeal(),
		})
		for index := range uint8(chain.ProducerCount) {
			report := &wire.ProducerReport{Nonce: uint64(now), Producer: index, Overloaded: test.isOverloaded[index]}
			machine.HandleMessage(now, getClientAddress(wire.Producer(index)), report)
		}
		machine.Submit(now+test.reportAge, &chainview.Submission{Payment: &chain.Payment{Hash: common.Hash{1}}, Timeout: time.Second})
		if completions := machine.TakeCompletions(); test.isRefused {
			require.Len(t, completions, 1, name)
			require.ErrorIs(t, completions[0].Error, chainview.ErrUnavailable, name)
		} else {
			require.Empty(t, completions, name)
		}
	}
}
