package client_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// newScriptedClient returns a client whose gateway answers each method with fixed JSON.
func newScriptedClient(t *testing.T, results map[string]string) *client.Client {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var call struct {
			ID     int
			Method string
		}
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&call))
		fmt.Fprintf(writer, `{"jsonrpc":"2.0","id":%d,"result":%s}`, call.ID, results[call.Method])
	}))
	t.Cleanup(server.Close)
	connection, err := client.New([]string{server.URL}, client.Options{})
	require.NoError(t, err)
	return connection
}

func newVerifier(t *testing.T) *client.Verifier {
	genesisJSON, err := json.Marshal(network.Genesis)
	require.NoError(t, err)
	verifier, err := client.NewVerifier(genesisJSON)
	require.NoError(t, err)
	return verifier
}

func TestVerifyPaymentCatchesALyingGateway(t *testing.T) {
	branch := network.NewBranch()
	batch := branch.AddTransfers(chainfixture.Transfer{Receiver: 1, Value: 5})
	preconfirmation, err := proof.Build(branch.Entries[1:], network.Certify(batch, batch, batch, batch), 0)
	require.NoError(t, err)
	verifier := newVerifier(t)
	proofJSON, err := json.Marshal(preconfirmation)
	require.NoError(t, err)
	paid, unpaid := &batch.Payments()[0], network.SignPayment(0, 0, merchant, 1000, nil)
	verify := func(hash common.Hash, proofJSON string, raw []byte) (*client.Payment, error) {
		payment, _, err := newScriptedClient(t, map[string]string{
			"zanzibar_getPreconfirmation": proofJSON, "eth_getRawTransactionByHash": fmt.Sprintf(`"%#x"`, raw),
		}).VerifyPayment(newContext(t), verifier, hash)
		return payment, err
	}

	payment, err := verify(paid.Hash, string(proofJSON), paid.Raw)
	require.NoError(t, err)
	assert.Equal(t, []any{paid.Sender, paid.To, "5"}, []any{payment.From, payment.To, payment.Value.String()})
	_, err = verify(paid.Hash, string(proofJSON), unpaid.Raw)
	assert.ErrorContains(t, err, "did not send the transaction")
	_, err = verify(unpaid.Hash, string(proofJSON), unpaid.Raw)
	assert.ErrorIs(t, err, client.ErrInvalidPreconfirmation)
	_, err = verify(unpaid.Hash, "null", unpaid.Raw)
	assert.ErrorIs(t, err, client.ErrNoPreconfirmation)
}

func TestProvePaymentTakesBothKindsOfProof(t *testing.T) {
	branch := network.NewBranch()
	batch := branch.AddTransfers(chainfixture.Transfer{Receiver: 1, Value: 5})
	branch.Seal()
	block, paid := branch.Blocks[1], &batch.Payments()[0]
	preconfirmation, err := proof.Build(block.Entries, network.Certify(batch, batch, batch, batch), 0)
	require.NoError(t, err)
	finality, err := new(proof.Cache).BuildFinality(block.SealEntry(), network.SignFinality(chain.SummarizeBlock(block.SealEntry()), 0, 1).Signatures,
		0, func() ([]*chain.Entry, error) { return block.Entries, nil })
	require.NoError(t, err)
	prove := func(hash common.Hash, served any) (*client.Payment, error) {
		proofJSON, err := json.Marshal(served)
		require.NoError(t, err)
		payment, _, err := newScriptedClient(t, map[string]string{
			"zanzibar_getPaymentProof": string(proofJSON), "eth_getRawTransactionByHash": fmt.Sprintf(`"%#x"`, paid.Raw),
		}).ProvePayment(newContext(t), newVerifier(t), hash)
		return payment, err
	}

	for status, served := range map[client.Status]any{client.StatusPreconfirmed: preconfirmation, client.StatusFinal: finality} {
		payment, err := prove(paid.Hash, served)
		require.NoError(t, err)
		assert.Equal(t, []any{status, paid.To, "5", client.Position{BlockNumber: 1}}, []any{payment.Status, payment.To, payment.Value.String(), payment.Position})
		_, err = prove(common.Hash{1}, served)
		assert.ErrorIs(t, err, client.ErrInvalidProof)
	}
	finality.Signatures[1].Signature[0]++
	_, err = prove(paid.Hash, finality)
	assert.ErrorIs(t, err, client.ErrInvalidProof)
	_, err = prove(paid.Hash, nil)
	assert.ErrorIs(t, err, client.ErrNoProof)
}

func TestGetOutcome(t *testing.T) {
	const atPromise, elsewhere = `"blockNumber":"0x5","transactionIndex":"0x3"`, `"blockNumber":"0x6","transactionIndex":"0x0"`
	for _, test := range []struct {
		finalHeight   int
		status, marks string
		expected      client.Outcome
	}{
		{4, `"status":"preconfirmed",` + atPromise, ``, client.OutcomePending},
		{4, `"status":"unknown","blockNumber":null`, ``, client.OutcomePending},
		{4, `"status":"provisional",` + atPromise, `{"firstIndex":"0x0"}`, client.OutcomePending},
		{4, `"status":"void"`, `{"firstIndex":"0x3"}`, client.OutcomeProvisionallyVoided},
		{4, `"status":"final",` + atPromise, `{"firstIndex":"0x0"}`, client.OutcomeHonored},
		{4, `"status":"final",` + elsewhere, `{"firstIndex":"0x3"}`, client.OutcomeVoided},
		{5, `"status":"rejected","voided":[{` + atPromise + `}]`, ``, client.OutcomeVoided},
		{6, `"status":"final",` + elsewhere, `{"firstIndex":"0x4"}`, client.OutcomeBroken},
		{5, `"status":"unknown"`, ``, client.OutcomeBroken},
	} {
		results := map[string]string{
			"zanzibar_getStatus":            fmt.Sprintf(`{"finalHeight":"%#x"}`, test.finalHeight),
			"zanzibar_getTransactionStatus": "{" + test.status + "}",
			"zanzibar_getVoids":             "[" + test.marks + "]",
		}
		outcome, err := newScriptedClient(t, results).GetOutcome(newContext(t), &client.Preconfirmation{BlockNumber: 5, TransactionIndex: 3})
		require.NoError(t, err)
		assert.Equal(t, test.expected, outcome, "%+v", test)
	}
}
