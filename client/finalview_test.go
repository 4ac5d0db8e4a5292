package client_test

import (
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

func TestPayoutsArePaidOnceBehindABalancer(t *testing.T) {
	runBehindBalancers(t, func(t *testing.T, current *fakeCluster, url string) {
		p := newPayroll(t, 20)
		p.cluster, p.url = current, url
		p.finishAndRequirePaidOnce()
		p.addPayout()
		p.finishAndRequirePaidOnce()
	})
}

func TestCallsLeaveAFrozenGateway(t *testing.T) {
	t.Parallel()
	p := newPayroll(t, 3)
	urls := []string{p.cluster.freeze(t, p.cluster).startGateway(t, nil), p.url}
	results, err := newClient(t, urls...).RunPayouts(newContext(t), allocation.DeriveDevnetKey(0), p.journalPath, p.payouts, client.PayoutOptions{})
	require.NoError(t, err)
	_, err = newClient(t, urls...).WaitForFinal(newContext(t), results[0].Hash)
	require.NoError(t, err)
}

func TestClientThatOutlivesARestoreReportsTheLostPayout(t *testing.T) {
	p := newPayroll(t, 1)
	backup, b := p.cluster.clone(t), startBalancer(t, p.cluster)
	p.cluster.skipBlocks(10_000)
	connection := newClient(t, b.url)
	runPayouts := func() ([]client.PayoutResult, error) {
		return connection.RunPayouts(newContext(t), allocation.DeriveDevnetKey(0), p.journalPath, p.payouts, client.PayoutOptions{})
	}
	results, err := runPayouts()
	require.NoError(t, err)
	_, err = connection.WaitForFinal(newContext(t), results[0].Hash)
	require.NoError(t, err)

	b.setBackends(t, backup)
	_, err = connection.GetPaymentStatus(newContext(t), results[0].Hash)
	assert.ErrorIs(t, err, client.ErrChainReplaced)
	// A gateway that missed the restore still holds the payment as final.
	for offset := range int64(2) {
		b.setBackends(t, backup, p.cluster.freeze(t, backup))
		b.requestCount.Store(offset)
		_, err = runPayouts()
		assert.ErrorIs(t, err, client.ErrChainReplaced)
	}
}

func TestFrozenGatewayDoesNotPassForARestore(t *testing.T) {
	runBehindBalancers(t, func(t *testing.T, current *fakeCluster, url string) {
		paid := network.SignPayment(0, 0, merchant, 1, nil)
		require.NoError(t, current.execute(paid))
		connection := newClient(t, url)
		_, err := connection.WaitForFinal(newContext(t), paid.Hash)
		require.NoError(t, err)
		for range 3 {
			status, err := connection.GetPaymentStatus(newContext(t), paid.Hash)
			require.NoError(t, err)
			require.Equal(t, client.StatusFinal, status.Status)
		}
	})
}

func TestFundsMustCoverSignedAndAddedPayouts(t *testing.T) {
	p := newPayroll(t, 1)
	half := new(big.Int).Rsh(p.cluster.GetBalance(allocation.DeriveDevnetAddress(0), "").ToInt(), 1)
	p.payouts[0].Value = half
	p.runUntilNonce(0)
	p.payFromAnotherProgram(1)
	p.addPayout()
	p.payouts[1].Value = half
	results, err := p.run(newContext(t))
	require.ErrorContains(t, err, "insufficient funds")
	assert.Nil(t, results)
}

func TestEvictedStatusesDoNotBlockCallsAfterARestore(t *testing.T) {
	cluster, paid := newFakeCluster(), []common.Hash{}
	backup, b := cluster.clone(t), startBalancer(t, cluster)
	cluster.skipBlocks(10_000)
	connection := newClient(t, b.url)
	connection.LimitCachedOutcomes(1)
	for nonce := range uint64(2) {
		payment := network.SignPayment(0, nonce, merchant, 1, nil)
		require.NoError(t, cluster.execute(payment))
		paid = append(paid, payment.Hash)
	}
	for _, hash := range paid {
		_, err := connection.WaitForFinal(newContext(t), hash)
		require.NoError(t, err)
	}
	b.setBackends(t, backup)
	status, err := connection.GetPaymentStatus(newContext(t), common.Hash{1})
	require.NoError(t, err)
	assert.Equal(t, client.StatusUnknown, status.Status)
}

func TestEvictedStatusFailsAfterARestore(t *testing.T) {
	// The restored chain is shorter than the lost one, or has passed its height.
	for _, newBlockCount := range []int{0, 20_000} {
		t.Run(fmt.Sprint(newBlockCount), func(t *testing.T) {
			t.Parallel()
			cluster := newFakeCluster()
			backup, b := cluster.clone(t), startBalancer(t, cluster)
			cluster.skipBlocks(10_000)
			connection := newClient(t, b.url)
			connection.LimitCachedOutcomes(1)
			payAndWait := func(cluster *fakeCluster, value int64) common.Hash {
				payment := network.SignPayment(0, uint64(len(cluster.executed)), merchant, value, nil)
				require.NoError(t, cluster.execute(payment))
				_, err := connection.WaitForFinal(newContext(t), payment.Hash)
				require.NoError(t, err)
				return payment.Hash
			}
			lost := []common.Hash{payAndWait(cluster, 1), payAndWait(cluster, 1)}
			backup.skipBlocks(newBlockCount)
			b.setBackends(t, backup)
			time.Sleep(client.WitnessCheckPeriod)
			payAndWait(backup, 2)
			for _, hash := range lost {
				_, err := connection.GetPaymentStatus(newContext(t), hash)
				assert.ErrorIs(t, err, client.ErrChainReplaced)
			}
			status, err := connection.GetPaymentStatus(newContext(t), common.Hash{1})
			require.NoError(t, err)
			assert.Equal(t, client.StatusUnknown, status.Status)
		})
	}
}

func TestPayoutsOutlastTheRetentionOfTheirView(t *testing.T) {
	p := newPayroll(t, 2)
	p.cluster.hasPrunedHeaders = true
	p.finishAndRequirePaidOnce()
}
