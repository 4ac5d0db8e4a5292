package client_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func (c *fakeCluster) GasPrice() hexutil.Uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return hexutil.Uint64(c.accounts.GetSchedule().GetBaseFee(chain.NewestBlock))
}

// tripleBaseFee records a change in the ledger, and skips to the block at which it takes effect.
func (c *fakeCluster) tripleBaseFee(t *testing.T) {
	const height = 2 * chain.MinNoticeBlockCount
	changed := chainfixture.NewNetwork(1)
	entry := changed.NewBranch().AddConfigChange(changed.ChangeSetting(height, chain.SettingBaseFee, 0, chain.EncodeBaseFee(3*network.Genesis.BaseFee)))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err := c.accounts.ApplyEntry(entry)
	require.NoError(t, err)
	c.accounts.SelectBlock(height)
}

func TestWalletThatMissedAFeeRaiseIsRefusedAtMostOnce(t *testing.T) {
	cluster, transfer := newFakeCluster(), client.Transfer{To: merchant, Value: big.NewInt(1)}
	_, wallet := newWallet(t, 0, cluster.startGateway(t, nil))
	_, err := wallet.Pay(newContext(t), transfer)
	require.NoError(t, err)
	cluster.tripleBaseFee(t)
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
	p.cluster.tripleBaseFee(t)
	p.finishAndRequirePaidOnce()
}
