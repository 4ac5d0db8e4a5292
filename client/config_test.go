package client_test

import (
	"math/big"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

const (
	activationHeight = 2 * chain.MinNoticeBlockCount
	feeChangeHeight  = 2 * activationHeight
)

// newActivatedNetwork returns a network like that of the tests, and its entry that activates the payment types.
func newActivatedNetwork() (*chainfixture.Network, *chainfixture.Branch, *chain.Entry) {
	changed := chainfixture.NewVersion1Network(1)
	branch, version := changed.NewBranch(), chain.EncodeInteger(uint64(chain.ProtocolVersion2))
	return changed, branch, branch.AddConfigChange(changed.ChangeSetting(activationHeight, chain.SettingProtocolVersion, 0, version))
}

var getActivation = sync.OnceValue(func() *chain.Entry {
	_, _, entry := newActivatedNetwork()
	return entry
})

// applyChange records a change in the ledger, and skips to the block at which it takes effect.
func (c *fakeCluster) applyChange(entry *chain.Entry, height uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, err := c.accounts.ApplyEntry(entry); err != nil {
		panic(err)
	}
	c.accounts.SelectBlock(&chain.EntryHeader{Block: height})
}

func (c *fakeCluster) changeBaseFee(baseFee uint64) {
	changed, branch, _ := newActivatedNetwork()
	change := changed.ChangeSetting(feeChangeHeight, chain.SettingBaseFee, 0, chain.EncodeInteger(baseFee))
	c.applyChange(branch.AddConfigChange(change), feeChangeHeight)
}

func TestWalletThatMissedAFeeRaiseIsRefusedAtMostOnce(t *testing.T) {
	cluster, transfer := newFakeCluster(), client.Transfer{To: merchant, Value: big.NewInt(1)}
	_, wallet := newWallet(t, 0, cluster.startGateway(t, nil))
	_, err := wallet.Pay(newContext(t), transfer)
	require.NoError(t, err)
	cluster.changeBaseFee(3 * network.Genesis.BaseFee)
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
	p.cluster.changeBaseFee(3 * network.Genesis.BaseFee)
	p.finishAndRequirePaidOnce()
}

func TestPayoutsNeedFundsOnlyForTheFeeAfterACut(t *testing.T) {
	p, reducedFee := newPayroll(t, 1), network.Genesis.BaseFee/4
	// The payment makes the client cache the price from before the cut.
	connection, wallet := newWallet(t, 0, p.url)
	_, err := wallet.Pay(newContext(t), client.Transfer{To: merchant, Value: big.NewInt(1)})
	require.NoError(t, err)
	p.cluster.changeBaseFee(reducedFee)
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
	cluster.changeBaseFee(3 * network.Genesis.BaseFee)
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
		current.changeBaseFee(3 * network.Genesis.BaseFee)
		p.finishAndRequirePaidOnce()
	})
}

func TestSmallRaiseIsHandledInFewRounds(t *testing.T) {
	const payoutCount = 100
	p := newPayroll(t, payoutCount)
	p.runUntilNonce(0)
	// The fee caps have a random addition of up to 2^24, so this makes about every second payment invalid.
	p.cluster.changeBaseFee(network.Genesis.BaseFee + 1<<23)
	attemptCount := 0
	p.setInterceptors(func(*chain.Payment) error { attemptCount++; return nil }, nil)
	p.finishAndRequirePaidOnce()
	assert.Less(t, attemptCount, 4*payoutCount)
}
