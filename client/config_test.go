package client_test

import (
	"math/big"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func (c *fakeCluster) GasPrice() hexutil.Uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return hexutil.Uint64(c.accounts.GetSchedule().GetBaseFee(chain.NewestBlock))
}

// changeBaseFee records a change in the ledger, and skips to the block at which it takes effect.
func (c *fakeCluster) changeBaseFee(t *testing.T, baseFee uint64) {
	const height = 2 * chain.MinNoticeBlockCount
	changed := chainfixture.NewVersion1Network(1)
	entry := changed.NewBranch().AddConfigChange(changed.ChangeSetting(height, chain.SettingBaseFee, 0, chain.EncodeInteger(baseFee)))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err := c.accounts.ApplyEntry(entry)
	require.NoError(t, err)
	c.accounts.SelectBlock(&chain.EntryHeader{Block: height})
}

func TestWalletThatMissedAFeeRaiseIsRefusedAtMostOnce(t *testing.T) {
	cluster, transfer := newFakeCluster(), client.Transfer{To: merchant, Value: big.NewInt(1)}
	_, wallet := newWallet(t, 0, cluster.startGateway(t, nil))
	_, err := wallet.Pay(newContext(t), transfer)
	require.NoError(t, err)
	cluster.changeBaseFee(t, 3*network.Genesis.BaseFee)
	if _, err = wallet.Pay(newContext(t), transfer); err != nil {
		require.ErrorContains(t, err, chain.ErrFeeCapTooLow.Error())
		_, err = wallet.Pay(newContext(t), transfer)
	}
	require.NoError(t, err)
	assert.EqualValues(t, 2, cluster.getMerchantBalance())
}

func TestPayoutsSignedBeforeAFeeRaiseArePaidOnce(t *testing.T) {
	p := newPayroll(t, 5)
	p.runUntilNonce(2)
	p.cluster.changeBaseFee(t, 3*network.Genesis.BaseFee)
	p.finishAndRequirePaidOnce()
}

func TestPayoutsNeedFundsOnlyForTheFeeAfterACut(t *testing.T) {
	p, reducedFee := newPayroll(t, 1), network.Genesis.BaseFee/4
	// The payment makes the client cache the price from before the cut.
	connection, wallet := newWallet(t, 0, p.url)
	_, err := wallet.Pay(newContext(t), client.Transfer{To: merchant, Value: big.NewInt(1)})
	require.NoError(t, err)
	p.cluster.changeBaseFee(t, reducedFee)
	runPayouts := func(value *big.Int) error {
		p.payouts[0].Value = value
		_, err := connection.RunPayouts(newContext(t), allocation.DeriveDevnetKey(0), p.journalPath, p.payouts, client.PayoutOptions{})
		return err
	}

	fee := new(big.Int).SetUint64(reducedFee * chain.ComputeGasUsed(nil, 0, 0))
	affordable := new(big.Int).Sub(p.cluster.GetBalance(wallet.Address(), "").ToInt(), fee)
	require.ErrorContains(t, runPayouts(new(big.Int).Add(affordable, big.NewInt(1))), "insufficient funds")
	require.NoFileExists(t, p.journalPath)
	require.NoError(t, runPayouts(affordable))
	assert.Equal(t, affordable, p.cluster.GetBalance(p.payouts[0].To, "").ToInt())
}

func TestWalletPaysARaisedFeeOverASlowLink(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster()
	cluster.changeBaseFee(t, 3*network.Genesis.BaseFee)
	_, wallet := newWallet(t, 0, cluster.startGateway(t, func() bool {
		time.Sleep(600 * time.Millisecond)
		return false
	}))
	_, err := wallet.Pay(newContext(t), client.Transfer{To: merchant, Value: big.NewInt(1)})
	require.NoError(t, err)
}

func TestPayoutsArePaidAfterARaiseThatAFrozenGatewayMissed(t *testing.T) {
	runBehindBalancers(t, func(t *testing.T, current *fakeCluster, url string) {
		p := newPayroll(t, 3)
		p.cluster, p.url = current, url
		current.changeBaseFee(t, 3*network.Genesis.BaseFee)
		p.finishAndRequirePaidOnce()
	})
}

func TestSmallRaiseIsHandledInFewRounds(t *testing.T) {
	const payoutCount = 100
	p := newPayroll(t, payoutCount)
	p.runUntilNonce(0)
	journal, err := os.ReadFile(p.journalPath)
	require.NoError(t, err)
	// The median of the fee caps makes every second payment invalid.
	var feeCaps []uint64
	for _, feeCap := range gjson.GetBytes(journal, "contents.payouts.#.transaction.maxFeePerGas").Array() {
		feeCaps = append(feeCaps, hexutil.MustDecodeUint64(feeCap.Str))
	}
	slices.Sort(feeCaps)
	p.cluster.changeBaseFee(t, feeCaps[payoutCount/2])
	attemptCount := 0
	p.setInterceptors(func(*chain.Payment) error { attemptCount++; return nil }, nil)
	p.finishAndRequirePaidOnce()
	assert.Less(t, attemptCount, 4*payoutCount)
}
