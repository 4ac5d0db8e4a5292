package drive

import (
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

func TestEnvelopeIDsOfOneIntentDifferOnlyInBitZero(t *testing.T) {
	const sender, id = 3, record.FirstIntentID + 14
	ids := map[record.PaymentID]bool{}
	for feePayer := range uint32(16) {
		intent := record.Intent{ID: id, Sender: getWalletAddress(sender), Operations: []record.Operation{
			{Function: record.Transfer, To: getWalletAddress(4), Amount: 1},
		}}
		raw := signEnvelope(record.Genesis{ChainID: 1234, BaseFee: 7}, &intent, sender, feePayer)
		parsedID, _ := parsePayment(raw)
		require.Equal(t, intent.ID, parsedID)
		require.EqualValues(t, crypto.Keccak256(raw)[0]&1, parsedID-id)
		ids[parsedID] = true
	}
	require.Equal(t, map[record.PaymentID]bool{id: true, id.GetSibling(): true}, ids)
}
