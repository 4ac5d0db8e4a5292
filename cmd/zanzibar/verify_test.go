package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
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

func TestVerifyTakesTheChangesBesideTheGenesisAndRemembersThoseOfTheNodes(t *testing.T) {
	vectors, err := os.ReadFile("../../docs/formats/proof-vectors.json")
	require.NoError(t, err)
	steps := gjson.GetBytes(vectors, `scenarios.#(name=="a replaced broker key acknowledges nothing").steps`).Array()
	t.Chdir(t.TempDir())
	for name, contents := range map[string]string{
		"genesis.json": gjson.GetBytes(vectors, "genesis").Raw,
		"forged.json":  steps[1].Get("proof").Raw,
		"genuine.json": steps[2].Get("proof").Raw,
	} {
		require.NoError(t, os.WriteFile(name, []byte(contents), 0o600))
	}
	runVerify := func(arguments ...string) (string, error) {
		command, output := newRootCommand(), new(strings.Builder)
		command.SetOut(output)
		command.SetArgs(append([]string{"verify", "--genesis", "genesis.json", "--timeout", "3s"}, arguments...))
		err := command.ExecuteContext(t.Context())
		return output.String(), err
	}
	output, err := runVerify("forged.json")
	require.NoError(t, err)
	assert.Contains(t, output, "keys: those of the genesis, with 0 configuration changes; no list of changes was found")

	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"jsonrpc":"2.0","id":1,"result":%s}`, steps[0].Get("configChanges").Raw)
	}))
	defer gateway.Close()
	_, err = runVerify("forged.json", "--outcome", "--url", gateway.URL)
	assert.ErrorIs(t, err, proof.ErrInvalid)

	_, err = runVerify("forged.json")
	assert.ErrorIs(t, err, proof.ErrInvalid)
	output, err = runVerify("genuine.json")
	require.NoError(t, err)
	assert.Contains(t, output, "changes.json")

	t.Log("The proof verifiers of other users need to read the list.")
	info, err := os.Stat("changes.json")
	require.NoError(t, err)
	assert.Equal(t, os.FileMode(0o644), info.Mode().Perm())
}
