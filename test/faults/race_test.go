package faults

import (
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/scenario"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// TestNodesHaveNoDataRace wipes, kills and restarts nodes that are built with the race detector,
// under payments, reads and readers. devnettest fails the test if a node has logged a race.
func TestNodesHaveNoDataRace(t *testing.T) {
	acquireDevnetSlot(t)
	selected, err := scenario.Load("producer-wipe")
	require.NoError(t, err)
	workload := buildWorkload(t, selected, true)
	workload.ReadRate, workload.ReaderCount, workload.MerchantCount = 20, 2, 2
	options := devnettest.Options{GatewayCount: 2, HasRaceDetector: true}
	if isSmallMachine {
		// Ten instrumented nodes saturate two cores, and then the log never counts as fresh.
		options.BrokerCount, workload.Rate = 3, 20
	}
	cluster := devnettest.Start(t, options)
	summary := runScenario(t, cluster, selected, workload)
	// The race detector slows a node about tenfold, so block gaps are left to TestScenario, which runs the same steps.
	require.Contains(t, summary.Verdicts[0].Name, "Promise 1")
	summary.Verdicts = summary.Verdicts[1:]
	require.NoError(t, summary.Judge())
}

// TestRoutesHaveNoDataRace keeps so many payments in flight that gateways, the embedded ones too, spread them over their routes.
func TestRoutesHaveNoDataRace(t *testing.T) {
	const batchLength, routedCount, timeout = 30, 5000, 2 * time.Minute
	acquireDevnetSlot(t)
	cluster := devnettest.Start(t, devnettest.Options{BrokerCount: 1, GatewayCount: 1, HasRaceDetector: true, Arguments: []string{"--verifiers", "1"}})
	genesis, round := cluster.ReadGenesis(), uint64(0)
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(genesis.ChainID))
	// An embedded gateway shares memory only with its own producer, which is one of its routes.
	for name, checker := range map[string]string{"gateway-0": "verifier-0", "producer-0": "producer-0"} {
		node := cluster.GetNode(name)
		client, err := rpc.DialContext(t.Context(), node.RPCURL)
		require.NoError(t, err)
		for deadline := time.Now().Add(timeout); countRoutedPayments(t, node.MetricsURL, checker) < routedCount; round++ {
			require.True(t, time.Now().Before(deadline), "%s has not sent %d payments through %s in %s", name, routedCount, checker, timeout)
			var batches [60][batchLength]rpc.BatchElem
			for index := range len(batches) * batchLength {
				// Every round has other payments with nonce 0, which take the same routes whether or not they execute.
				transaction := &types.LegacyTx{To: &common.Address{1}, Value: new(big.Int).SetUint64(round), Gas: 21_000, GasPrice: new(big.Int).SetUint64(genesis.BaseFee)}
				raw, err := types.MustSignNewTx(allocation.DeriveDevnetKey(uint64(index)), signer, transaction).MarshalBinary()
				require.NoError(t, err)
				batches[index/batchLength][index%batchLength] = rpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{hexutil.Bytes(raw)}, Result: new(common.Hash)}
			}
			var calls errgroup.Group
			for index := range batches {
				calls.Go(func() error { return client.BatchCallContext(t.Context(), batches[index][:]) })
			}
			require.NoError(t, calls.Wait())
		}
		client.Close()
	}
}

func countRoutedPayments(t *testing.T, metricsURL, checker string) float64 {
	for _, metric := range fetchMetrics(t, metricsURL)["zanzibar_route_payments_total"].GetMetric() {
		if metric.GetLabel()[0].GetValue() == checker {
			return metric.GetCounter().GetValue()
		}
	}
	return 0
}
