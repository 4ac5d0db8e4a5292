package proof_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
)

// The file has proofs that the release df36867a issued for blocks of protocol version 2.
func TestOnlyTheTransactionProvesAMemoOfProtocolVersion2(t *testing.T) {
	contents, err := os.ReadFile("../../../docs/formats/proof-vectors-memo.json")
	require.NoError(t, err)
	var file struct {
		Genesis  *chain.Genesis
		Payments []struct {
			Proof                proof.PaymentProof
			RawTransaction, Memo hexutil.Bytes
		}
	}
	require.NoError(t, json.Unmarshal(contents, &file))
	verifier, err := proof.NewVerifier(file.Genesis)
	require.NoError(t, err)
	require.NotEmpty(t, file.Payments)
	for index, payment := range file.Payments {
		completed, transfers := &payment.Proof, payment.Proof.GetTransfers()
		committedMemo := transfers.Disclosed[0].Memo
		require.NoError(t, verifier.VerifyPaymentProof(completed))
		require.True(t, verifier.NeedsTransaction(completed))
		transfers.Disclosed[0].Memo = payment.Memo
		require.ErrorContains(t, verifier.VerifyPaymentProof(completed), "do not lead to the root")

		completed.AttachTransaction(payment.RawTransaction)
		require.NoError(t, verifier.VerifyPaymentProof(completed))
		require.False(t, verifier.NeedsTransaction(completed))
		require.Equal(t, payment.Memo, transfers.Disclosed[0].Memo)

		transfers.Disclosed[0].Memo = committedMemo
		require.ErrorContains(t, verifier.VerifyPaymentProof(completed), "is not the memo of transfers.transaction")
		completed.AttachTransaction(file.Payments[(index+1)%len(file.Payments)].RawTransaction)
		require.ErrorContains(t, verifier.VerifyPaymentProof(completed), "transfers.transaction has the hash")
	}
}
