package walletapi

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

func TestOnlyTheFirstRepeatOfARecentPaymentIsAResend(t *testing.T) {
	filter, recent := new(repeatFilter), &chainview.PaymentRecord{IsRepeat: true}
	for index := range 10_000 {
		hash := common.Hash{byte(index), byte(index >> 8)}
		require.True(t, filter.isResend(hash, recent))
		require.False(t, filter.isResend(hash, recent))
	}
	require.False(t, filter.isResend(common.Hash{2: 1}, &chainview.PaymentRecord{RepeatDelay: maxResendDelay}))
}
