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
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestUnresolvedPaymentIsNeverFalselyAbsent(t *testing.T) {
	t.Parallel()
	network, node := chainfixture.NewNetwork(1), wire.Producer(0)
	held := network.SignPayment(0, 0, common.Address{1}, 1, nil)
	answers := map[common.Hash]chainview.HolderAnswer{held.Hash: {Payment: held}, {2}: {}, {3}: {MayLackBatches: true}}
	server := httptest.NewServer(archiveserver.AddUnresolvedHandler(http.NotFoundHandler(), func(hash common.Hash) chainview.HolderAnswer { return answers[hash] }))
	defer server.Close()
	client := newTestClient(archivetest.NewChain(t, 1), archiveapi.Endpoint{Node: node, Client: server.Client(), BaseURL: server.URL})
	for hash, expected := range answers {
		answer, err := client.FindUnresolvedPayment(t.Context(), node, hash)
		require.NoError(t, err)
		require.Equal(t, expected, answer)
	}
	server.Close()
	_, err := client.FindUnresolvedPayment(t.Context(), node, held.Hash)
	require.ErrorIs(t, err, chainview.ErrUnavailable)
}
