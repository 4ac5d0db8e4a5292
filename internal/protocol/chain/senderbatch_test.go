package chain

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
)

// requireSameResultInBatch compares CheckPayments with ParsePayment and RecoverSender. Two copies use the lanes.
func requireSameResultInBatch(t *testing.T, genesis *Genesis, raw []byte) {
	requireSameResults(t, genesis, [][]byte{raw, raw})
}

func requireSameResults(t *testing.T, genesis *Genesis, raws [][]byte) {
	checks := make([]PaymentCheck, len(raws))
	for index, raw := range raws {
		checks[index].Payment = &Payment{Raw: raw}
	}
	CheckPayments(genesis, checks)
	for index, raw := range raws {
		expected, err := ParsePayment(genesis, raw)
		if err == nil {
			err = expected.RecoverSender(genesis.ChainID)
		}
		if err != nil {
			require.EqualError(t, checks[index].Error, err.Error(), "%x", raw)
			continue
		}
		require.NoError(t, checks[index].Error, "%x", raw)
		require.Equal(t, expected, checks[index].Payment)
	}
}

func TestCheckPaymentsMatchesSingleChecks(t *testing.T) {
	raws := generateTransactions(t, 150)
	for index := 0; index < len(raws); index += 4 {
		raws[index][len(raws[index])-1-index%70] ^= 0x80
	}
	requireSameResults(t, NewDefaultGenesis(), raws)
}

func TestCheckPaymentsKeepsATrustedSender(t *testing.T) {
	raw := generateTransactions(t, 1)[0]
	checks := []PaymentCheck{{Payment: &Payment{Raw: raw, Sender: common.Address{1}}}, {Payment: &Payment{Raw: raw}}}
	CheckPayments(NewDefaultGenesis(), checks)
	require.Equal(t, common.Address{1}, checks[0].Payment.Sender)
	require.Equal(t, testSender, checks[1].Payment.Sender)
	require.Equal(t, ComputeKeccak(raw), checks[0].Payment.Hash)
}
