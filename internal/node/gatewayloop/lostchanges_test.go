package gatewayloop

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestLostChangeIsNotRecordedWithoutItsCancellation(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	restored := network.GetSchedule()
	network.ChangeSetting(60, chain.SettingBaseFee, 0, chain.EncodeInteger(7))
	network.ReplaceKey(50, chain.SettingBrokerKey, 0)
	network.ChangeSetting(30, chain.SettingBaseFee, 0, chain.EncodeInteger(8))
	stored := network.GetSchedule()
	for block, expected := range map[uint64]bool{5: true, 14: true, 15: false, 25: false} {
		_, isPossible := findNextLostChange(restored, stored, block)
		assert.Equal(t, expected, isPossible, "block %d", block)
	}
	stored.Changes = stored.Changes[:2]
	_, isPossible := findNextLostChange(restored, stored, 45)
	assert.True(t, isPossible, "a change that nothing cancels needs only its own notice")
}

func TestLostChangeIsNotRecordedIfItsCancellationWillBeHeldBack(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	restored := network.GetSchedule()
	for index, height := range []uint64{80, 80, 45} {
		network.ChangeSetting(height, chain.SettingBaseFee, 0, chain.EncodeInteger(uint64(7+index)))
	}
	for block, expected := range map[uint64]bool{20: true, 40: false} {
		_, isPossible := findNextLostChange(restored, network.GetSchedule(), block)
		assert.Equal(t, expected, isPossible, "block %d", block)
	}
}
