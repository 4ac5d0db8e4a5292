package client_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// startScriptedGateway answers each call with the next of its method's JSON results, in a cycle. A fake cluster answers the other methods.
func startScriptedGateway(t *testing.T, results map[string][]string) string {
	cluster := newFakeCluster().newHandler(t)
	var mutex sync.Mutex
	callCounts := map[string]int{}
	b := startBalancer(t)
	b.splitsBatches.Store(true)
	b.backends.Store(&[]http.Handler{http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		var call struct {
			ID     int
			Method string
		}
		assert.NoError(t, json.Unmarshal(body, &call))
		if cycle := results[call.Method]; cycle != nil {
			mutex.Lock()
			defer mutex.Unlock()
			fmt.Fprintf(writer, `{"jsonrpc":"2.0","id":%d,"result":%s}`, call.ID, cycle[callCounts[call.Method]%len(cycle)])
			callCounts[call.Method]++
			return
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		cluster.ServeHTTP(writer, request)
	})})
	return b.url
}

// newScriptedClient returns a client whose gateway answers each method with fixed JSON.
func newScriptedClient(t *testing.T, results map[string]string) *client.Client {
	cycles := map[string][]string{}
	for method, result := range results {
		cycles[method] = []string{result}
	}
	return newClient(t, startScriptedGateway(t, cycles))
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
		{4, `"status":"final",` + elsewhere, `{"firstIndex":"0x3","final":true}`, client.OutcomeVoided},
		{5, `"status":"rejected","voided":[{` + atPromise + `}]`, ``, client.OutcomeVoided},
		{6, `"status":"final",` + elsewhere, `{"firstIndex":"0x4","final":true}`, client.OutcomeBroken},
		{5, `"status":"unknown"`, ``, client.OutcomeBroken},
	} {
		results := map[string]string{
			"eth_getHeaderByNumber":         `{"extraData":"0x"}`,
			"zanzibar_getTransactionStatus": fmt.Sprintf(`{"finalHeight":"%#x",%s}`, test.finalHeight, test.status),
			"zanzibar_getVoids":             "[" + test.marks + "]",
		}
		outcome, err := newScriptedClient(t, results).GetOutcome(newContext(t), &client.Preconfirmation{BlockNumber: 5, TransactionIndex: 3})
		require.NoError(t, err)
		assert.Equal(t, test.expected, outcome, "%+v", test)
	}
}

func TestOutcomeDoesNotJoinTheAnswersOfTwoNodes(t *testing.T) {
	branch := network.NewBranch()
	branch.OpenSoloEpoch()
	markedHeader := fmt.Sprintf(`{"extraData":"%#x"}`, branch.Seal().Seal().Header.Extra)
	const moved = `{"status":"final","blockNumber":"0x2","transactionIndex":"0x0","finalHeight":"0x9","hasQuorum":true}`
	for name, test := range map[string]struct {
		status, marks string
		headers       []string
		expected      client.Outcome
	}{
		"the status is from a solo producer":  {`{"status":"void","finalHeight":"0x0"}`, `[{"firstIndex":"0x0"}]`, nil, client.OutcomeProvisionallyVoided},
		"the status is from a frozen gateway": {`{"status":"unknown","finalHeight":"0x0","hasQuorum":true}`, `[]`, nil, client.OutcomePending},
		"the marks are from a frozen gateway": {moved, `[]`, []string{"null", markedHeader}, client.OutcomeVoided},
		"the marks are from a solo producer":  {moved, `[{"firstIndex":"0x0"}]`, []string{"null", `{"extraData":"0x"}`}, client.OutcomeBroken},
	} {
		outcome, err := newClient(t, startScriptedGateway(t, map[string][]string{
			"zanzibar_getStatus": {`{"finalHeight":"0x9"}`}, "zanzibar_getTransactionStatus": {test.status}, "zanzibar_getVoids": {test.marks}, "eth_getHeaderByNumber": test.headers,
		})).GetOutcome(newContext(t), &client.Preconfirmation{BlockNumber: 1})
		require.NoError(t, err, name)
		assert.Equal(t, test.expected, outcome, name)
	}
}

func TestOutcomeIsHonoredIfAnyBackendHoldsTheFinalBlock(t *testing.T) {
	const honored = `{"status":"final","blockNumber":"0x1","transactionIndex":"0x0","finalHeight":"0x9","hasQuorum":true}`
	for _, behind := range []string{`{"status":"void","finalHeight":"0x0"}`, `{"status":"unknown","finalHeight":"0x0","hasQuorum":true}`} {
		outcome, err := newClient(t, startScriptedGateway(t, map[string][]string{
			"zanzibar_getTransactionStatus": {behind, behind, honored}, "zanzibar_getStatus": {`{"finalHeight":"0x9"}`}, "zanzibar_getVoids": {`[{"firstIndex":"0x0"}]`},
		})).GetOutcome(newContext(t), &client.Preconfirmation{BlockNumber: 1})
		require.NoError(t, err)
		assert.Equal(t, client.OutcomeHonored, outcome, behind)
	}
}

// newProvenPayment returns a preconfirmed payment with memo, and the JSON of its proof.
func newProvenPayment(t *testing.T, memo []byte) (*chain.Payment, string) {
	branch, paid := network.NewBranch(), network.SignPayment(0, 0, merchant, 5, memo)
	batch := branch.AddPayments(paid)
	preconfirmation, err := proof.Build(branch.Entries[1:], network.Certify(batch, batch, batch, batch), 0)
	require.NoError(t, err)
	proofJSON, err := json.Marshal(preconfirmation)
	require.NoError(t, err)
	return paid, string(proofJSON)
}

func TestProvePaymentOutlastsAGatewayThatLacksThePayment(t *testing.T) {
	paid, proofJSON := newProvenPayment(t, nil)
	raw, statuses := fmt.Sprintf(`"%#x"`, paid.Raw), []string{`{"status":"unknown","finalHeight":"0x0","hasQuorum":true}`, `{"status":"final"}`}
	for name, results := range map[string]map[string][]string{
		"no transaction": {"zanzibar_getPaymentProof": {proofJSON}, "eth_getRawTransactionByHash": {"null", raw}},
		"no proof":       {"zanzibar_getPaymentProof": {"null", "null", proofJSON}, "eth_getRawTransactionByHash": {raw}, "zanzibar_getTransactionStatus": statuses},
	} {
		payment, _, err := newClient(t, startScriptedGateway(t, results)).ProvePayment(newContext(t), newVerifier(t), paid.Hash)
		if assert.NoError(t, err, name) {
			assert.Equal(t, "5", payment.Value.String(), name)
		}
	}
}

func TestProvePaymentEndsIfThePaymentIsVoidedBetweenItsCalls(t *testing.T) {
	paid, proofJSON := newProvenPayment(t, nil)
	url := startScriptedGateway(t, map[string][]string{"zanzibar_getPaymentProof": {proofJSON, "null"}, "eth_getRawTransactionByHash": {"null"}})
	_, _, err := newClient(t, url).ProvePayment(newContext(t), newVerifier(t), paid.Hash)
	assert.ErrorIs(t, err, client.ErrNoProof)
}

func TestProvenPaymentHasItsMemo(t *testing.T) {
	paid, proofJSON := newProvenPayment(t, []byte("invoice 42"))
	payment, _, err := newScriptedClient(t, map[string]string{
		"zanzibar_getPaymentProof": proofJSON, "eth_getRawTransactionByHash": fmt.Sprintf(`"%#x"`, paid.Raw),
	}).ProvePayment(newContext(t), newVerifier(t), paid.Hash)
	require.NoError(t, err)
	assert.Equal(t, "invoice 42", string(payment.Memo))
}

func TestOutcomeComparesTheTransfersAtThePromisedPosition(t *testing.T) {
	marked := network.NewBranch()
	marked.OpenSoloEpoch()
	markedHeader := fmt.Sprintf(`{"extraData":"%#x"}`, marked.Seal().Seal().Header.Extra)
	promised := &client.Preconfirmation{BlockNumber: 1, Transfers: &proof.Transfers{Count: 2, Root: common.Hash{1}}}
	encodeProof := func(served any) string {
		encoded, err := json.Marshal(served)
		require.NoError(t, err)
		return string(encoded)
	}
	const position = `"blockNumber":"0x1","transactionIndex":"0x0"`
	const final = `{"status":"final","finalHeight":"0x9",` + position + `}`
	const provisional = `{"status":"provisional",` + position + `,"voided":[{` + position + `}]}`
	getFinality := func(root common.Hash) string {
		return encodeProof(&proof.Finality{BlockNumber: 1, Transfers: &proof.Transfers{Count: 2, Root: root}})
	}
	for name, test := range map[string]struct {
		status, header string
		proofs         []string
		expected       client.Outcome
	}{
		"no void mark":    {final, `{"extraData":"0x"}`, nil, client.OutcomeHonored},
		"equal transfers": {final, markedHeader, []string{getFinality(common.Hash{1})}, client.OutcomeHonored},
		"other transfers": {final, markedHeader, []string{getFinality(common.Hash{2})}, client.OutcomeVoided},
		"the first proof is from a gateway on the abandoned chain": {
			final, markedHeader, []string{encodeProof(promised), getFinality(common.Hash{2})}, client.OutcomeVoided,
		},
		"other transfers in a provisional block": {provisional, markedHeader, nil, client.OutcomeProvisionallyVoided},
	} {
		outcome, err := newClient(t, startScriptedGateway(t, map[string][]string{
			"zanzibar_getStatus": {`{"finalHeight":"0x9"}`}, "zanzibar_getTransactionStatus": {test.status},
			"zanzibar_getVoids": {"[]"}, "eth_getHeaderByNumber": {test.header}, "zanzibar_getPaymentProof": test.proofs,
		})).GetOutcome(newContext(t), promised)
		require.NoError(t, err, name)
		assert.Equal(t, test.expected, outcome, name)
	}
}
