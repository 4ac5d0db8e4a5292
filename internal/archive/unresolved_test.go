package archive

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/chainview"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

func TestUnresolvedPaymentIsNeverFalselyAbsent(t *testing.T) {
	t.Parallel()
	held, node := common.Hash{1}, wire.Producer(0)
	server := httptest.NewServer(AddUnresolvedHandler(http.NotFoundHandler(), func(hash common.Hash) bool { return hash == held }))
	defer server.Close()
	client := newTestChain(t, 1).newClient(Endpoint{Node: node, Client: server.Client(), BaseURL: server.URL})
	for _, hash := range []common.Hash{held, {2}} {
		isHeld, err := client.HasUnresolvedPayment(t.Context(), node, hash)
		require.NoError(t, err)
		require.Equal(t, hash == held, isHeld)
	}
	server.Close()
	_, err := client.HasUnresolvedPayment(t.Context(), node, held)
	require.ErrorIs(t, err, chainview.ErrUnavailable)
}
