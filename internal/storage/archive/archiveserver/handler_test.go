package archiveserver

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

// blockedStore holds each ReadSeal until released is closed.
type blockedStore struct {
	Store
	entered, released chan struct{}
}

func (s blockedStore) ReadSeal(uint64) (*chain.Entry, error) {
	s.entered <- struct{}{}
	<-s.released
	return nil, http.ErrServerClosed
}

func (blockedStore) GetInventory() *archiveapi.Inventory { return &archiveapi.Inventory{} }

func (blockedStore) GetStatus() archiveapi.Status { return archiveapi.Status{} }

func (blockedStore) GetGeneration() uint64 { return 0 }

func (blockedStore) WaitForStoredHeight(context.Context, uint64) {}

func TestInventoryIsServedWhileLookupsAreRefused(t *testing.T) {
	store := blockedStore{entered: make(chan struct{}), released: make(chan struct{})}
	defer close(store.released)
	server := NewHandler(store, nil)
	query, err := rlp.EncodeToBytes(&archiveapi.Query{})
	require.NoError(t, err)
	callMethod := func(method string) int {
		response := httptest.NewRecorder()
		server.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, archiveapi.PathPrefix+method, bytes.NewReader(query)))
		return response.Code
	}
	for range lookupLimits.MaxConcurrent {
		go callMethod(archiveapi.SealMethod)
		<-store.entered
	}
	require.NotEqual(t, http.StatusOK, callMethod(archiveapi.SealMethod))
	require.Equal(t, http.StatusOK, callMethod(archiveapi.InventoryMethod))
}
