package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
)

func TestProofFileThatShowsAnotherClaimIsRefused(t *testing.T) {
	vectors, err := os.ReadFile("../../docs/formats/proof-vectors.json")
	require.NoError(t, err)
	proofs, falseHash := gjson.GetBytes(vectors, "valid.#.proof").Array(), `"0x`+strings.Repeat("ab", 32)+`"`
	require.NotEmpty(t, proofs)
	read := func(contents string) error {
		_, err := readProof("-", strings.NewReader(contents))
		return err
	}
	for _, vector := range proofs {
		valid := vector.Raw
		require.NoError(t, read(valid))
		require.NoError(t, read(`{"jsonrpc":"2.0","id":"a","result":`+valid+`}`))
		withFalseHash := `{"transactionHash":` + falseHash + `,`
		for name, contents := range map[string]string{
			"repeated key":        withFalseHash + valid[1:],
			"key in another case": withFalseHash + strings.Replace(valid[1:], "transactionHash", "TransactionHash", 1),
			"escaped key":         withFalseHash + strings.Replace(valid[1:], "transactionHash", `\u0074ransactionHash`, 1),
			"repeated nested key": strings.Replace(valid, `"signature"`, `"signature":"0x","signature"`, 1),
			"repeated result":     fmt.Sprintf(`{"result":%s,"result":{"transactionHash":%s}}`, valid, falseHash),
			"second result":       fmt.Sprintf(`{"Result":{"transactionHash":%s},"result":%s}`, falseHash, valid),
			"second response":     fmt.Sprintf(`{"result":%s} {"result":{"transactionHash":%s}}`, valid, falseHash),
		} {
			assert.ErrorIs(t, read(contents), proof.ErrInvalid, name)
		}
	}
}
