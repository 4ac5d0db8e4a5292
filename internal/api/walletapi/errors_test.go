package walletapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func encodeReadError(t *testing.T, err error) string {
	encoded, err := json.Marshal(convertReadError(err))
	require.NoError(t, err)
	return gjson.GetBytes(encoded, "[code,data]").Raw
}

func TestPrunedMatchIsInTheDataWhetherOrNotAProducerIsDown(t *testing.T) {
	match := &chainview.PrunedMatchError{Slot: chain.Slot{Block: 26, Index: 4}}
	pruned := archivetest.StartServer(t, func(writer http.ResponseWriter, _ *http.Request) { http.Error(writer, match.Error(), http.StatusGone) })
	down := archivetest.StartServer(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	for code, endpoints := range map[int][]archiveapi.Endpoint{-32001: {pruned, pruned}, -32005: {pruned, down}} {
		_, err := archiveclient.New(archiveclient.Options{Genesis: chainfixture.NewNetwork(1).Genesis, Producers: archivetest.NumberEndpoints(endpoints...)}).FindPayment(t.Context(), common.Hash{1}, 30)
		require.JSONEq(t, fmt.Sprintf(`[%d,{"prunedMatch":{"blockNumber":"0x1a","transactionIndex":"0x4"}}]`, code), encodeReadError(t, err))
	}
	require.Equal(t, "[-32001]", encodeReadError(t, chainview.ErrPaymentMaybePruned))
}

func TestUnknownHeightBesideASendDoesNotSayNotTaken(t *testing.T) {
	require.Equal(t, "[-32002]", encodeReadError(t, fmt.Errorf("no height: %w", chainview.ErrOutcomeUnknown)))
}
