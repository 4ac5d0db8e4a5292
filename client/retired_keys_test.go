package client_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

// readScenario returns a new verifier for the test vectors, and the steps of the named scenario.
func readScenario(t *testing.T, name string) (*client.Verifier, []gjson.Result) {
	vectors, err := os.ReadFile("../docs/formats/proof-vectors.json")
	require.NoError(t, err)
	verifier, err := client.NewVerifier([]byte(gjson.GetBytes(vectors, "genesis").Raw))
	require.NoError(t, err)
	return verifier, gjson.GetBytes(vectors, `scenarios.#(name=="`+name+`").steps`).Array()
}

func startGatewayWithChanges(t *testing.T, changesJSON string, proof gjson.Result) string {
	return startScriptedGateway(t, map[string][]string{
		"zanzibar_getConfigChanges":   {changesJSON},
		"zanzibar_getPaymentProof":    {proof.Raw},
		"eth_getRawTransactionByHash": {`"0x"`},
	})
}

func TestProvePaymentRefusesARetiredKeyThatAnotherGatewayReports(t *testing.T) {
	for _, falseList := range []string{"[]", "[{}]", "7"} {
		verifier, steps := readScenario(t, "a replaced broker key acknowledges nothing")
		forged := steps[1].Get("proof")
		hash := common.HexToHash(forged.Get("transactionHash").Str)
		lyingURL := startGatewayWithChanges(t, falseList, forged)
		failingURL := startServer(t, http.NotFound)
		honestURL := startGatewayWithChanges(t, steps[0].Get("configChanges").Raw, forged)
		_, _, err := newClient(t, lyingURL, failingURL, honestURL).ProvePayment(newContext(t), verifier, hash)
		require.ErrorIs(t, err, client.ErrInvalidProof, falseList)

		_, _, err = newClient(t, lyingURL).ProvePayment(newContext(t), verifier, hash)
		require.ErrorIs(t, err, client.ErrInvalidProof, "the verifier must remember the changes")
	}
}

func TestProvePaymentFailsIfTwoSignedListsConflict(t *testing.T) {
	verifier, steps := readScenario(t, "a retired key cannot rewrite the known changes")
	forged := steps[2].Get("proof")
	hash := common.HexToHash(forged.Get("transactionHash").Str)
	lyingURL := startGatewayWithChanges(t, steps[1].Get("configChanges").Raw, forged)
	honestURL := startGatewayWithChanges(t, steps[0].Get("configChanges").Raw, forged)
	_, _, err := newClient(t, lyingURL).ProvePayment(newContext(t), verifier, hash)
	require.ErrorContains(t, err, "did not send the transaction", "the only gateway can mislead a new verifier")

	verifier, _ = readScenario(t, "")
	_, _, err = newClient(t, lyingURL, honestURL).ProvePayment(newContext(t), verifier, hash)
	require.ErrorIs(t, err, client.ErrInvalidConfigChange)
}

func TestDefaultOptionsSignOnlyForTheDevnet(t *testing.T) {
	genesis := *network.Genesis
	genesis.ChainID = 1
	genesisJSON, err := json.Marshal(&genesis)
	require.NoError(t, err)
	connection := newScriptedClient(t, map[string]string{"zanzibar_getGenesis": string(genesisJSON)})
	key := allocation.DeriveDevnetKey(0)
	_, err = connection.NewWallet(newContext(t), key, client.WalletOptions{})
	require.ErrorIs(t, err, client.ErrOtherChain)
	p := newPayroll(t, 1)
	_, err = connection.RunPayouts(newContext(t), key, p.journalPath, p.payouts, client.PayoutOptions{})
	require.ErrorIs(t, err, client.ErrOtherChain)

	wallet, err := connection.NewWallet(newContext(t), key, client.WalletOptions{ChainID: 1})
	require.NoError(t, err)
	wallet.Close()
}

func TestProvePaymentRefusesWithoutTheListOfChanges(t *testing.T) {
	t.Parallel()
	verifier, steps := readScenario(t, "a replaced broker key acknowledges nothing")
	forged := steps[1].Get("proof")
	hash := common.HexToHash(forged.Get("transactionHash").Str)
	connection := newClient(t, startGatewayWithChanges(t, `"withheld"`, forged))
	_, _, err := connection.ProvePayment(newContext(t), verifier, hash)
	require.ErrorIs(t, err, client.ErrNoConfigChanges)
}

func TestFinalBlockGetsItsListOfChangesWithoutAQuorum(t *testing.T) {
	verifier, steps := readScenario(t, "a replaced broker key acknowledges nothing")
	url := startServer(t, newCallHandler(func(call json.RawMessage) json.RawMessage {
		if gjson.GetBytes(call, "params.0").Str != "0x7" {
			return refuseCall(call, "null")
		}
		const format = `{"jsonrpc":"2.0","id":%s,"result":%s}`
		return fmt.Appendf(nil, format, gjson.GetBytes(call, "id").Raw, steps[0].Get("configChanges").Raw)
	}))
	require.NoError(t, newClient(t, url).RefreshConfigChangesForBlock(newContext(t), verifier, 7))
	require.NotEmpty(t, verifier.GetConfigChanges())
}
