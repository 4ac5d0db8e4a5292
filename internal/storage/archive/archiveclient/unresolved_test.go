package archiveclient

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveserver"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

func TestUnresolvedPaymentIsNeverFalselyAbsent(t *testing.T) {
	t.Parallel()
	held, node := common.Hash{1}, wire.Producer(0)
	server := httptest.NewServer(archiveserver.AddUnresolvedHandler(http.NotFoundHandler(), func(hash common.Hash) bool { return hash == held }))
	defer server.Close()
	client := newTestClient(archivetest.NewChain(t, 1), archiveapi.Endpoint{Node: node, Client: server.Client(), BaseURL: server.URL})
	for _, hash := range []common.Hash{held, {2}} {
		isHeld, err := client.HasUnresolvedPayment(t.Context(), node, hash)
		require.NoError(t, err)
		require.Equal(t, hash == held, isHeld)
	}
	server.Close()
	_, err := client.HasUnresolvedPayment(t.Context(), node, held)
	require.ErrorIs(t, err, chainview.ErrUnavailable)
}
