package report

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

func TestRefusedCopyOfAnAnsweredPaymentIsNotStranded(t *testing.T) {
	payments := []checker.Payment{
		{Hash: common.Hash{1}, Outcome: checker.OutcomeFinal, Flags: checker.FlagHeld},
		{Hash: common.Hash{1}, Outcome: checker.OutcomeRefused, Flags: checker.FlagHeld},
		{Hash: common.Hash{2}, Outcome: checker.OutcomeRefused, Flags: checker.FlagFailed},
		{Hash: common.Hash{2}, Outcome: checker.OutcomeRefused, Flags: checker.FlagHeld},
		{Hash: common.Hash{3}, Outcome: checker.OutcomeFinal},
	}
	for index, expected := range []bool{false, false, true, true, false} {
		require.Equal(t, expected, isStranded(payments, index), "payment %d", index)
	}
}
