package main

import (
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
)

func TestEnvelopesWithEqualTransfersAreReleasedOnceForEachFinalOne(t *testing.T) {
	// A letter is a hash, in lower case if its proof is a preconfirmation. expected counts the releases after each.
	for proofs, expected := range map[string]string{
		"abB":   "111",  // The payment has come back with another sponsor.
		"abBa":  "1111", // The first preconfirmation is repeated.
		"abcCb": "11111",
		"abAB":  "1112", // There are two purchases.
		"abBA":  "1112", // A void has changed their order.
		"aAb":   "112",
	} {
		output := new(strings.Builder)
		shop := &till{merchant: common.Address{2}, price: common.Big1, salesDirectory: t.TempDir(), output: output}
		for index, letter := range proofs {
			name := strings.ToUpper(string(letter))
			proven := &client.Payment{
				Hash: common.BytesToHash([]byte(name)), Status: client.StatusPreconfirmed,
				Transfers: []client.PaymentTransfer{{From: common.Address{1}, To: shop.merchant, Value: big.NewInt(5)}},
			}
			if name == string(letter) {
				proven.Status = client.StatusFinal
			}
			_, err := shop.releaseAndBook(proven)
			require.NoError(t, err)
			require.EqualValues(t, expected[index]-'0', strings.Count(output.String(), "release the goods"), proofs[:index+1])
		}
	}
}
