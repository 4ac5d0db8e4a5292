package drive

import (
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

// FuzzParsePayment compares the parser with go-ethereum's. The seeds are payments of the three types.
func FuzzParsePayment(f *testing.F) {
	for id := range record.PaymentID(3) {
		f.Add(signPayment(record.Genesis{ChainID: 1234, BaseFee: 7}, &record.Call{ID: 5<<32 + id, Sender: 1, Nonce: 300}, 100))
	}
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, raw []byte) {
		id, gas := parsePayment(raw)
		var transaction types.Transaction
		if transaction.UnmarshalBinary(raw) == nil && transaction.Type() <= types.DynamicFeeTxType && transaction.Value().IsUint64() {
			require.Equal(t, transaction.Value().Uint64(), uint64(id))
			require.Equal(t, uint32(transaction.Gas()), gas)
		}
	})
}
