package archive

import (
	"bytes"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveserver"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

func FuzzHandler(f *testing.F) {
	final := archivetest.NewChain(f, 3)
	store, err := Open(Options{Directory: f.TempDir(), Genesis: final.Network.Genesis})
	require.NoError(f, err)
	defer store.Close()
	require.NoError(f, store.storeBlocks(f.Context(), store.blocks.NewWriter(), final.Blocks[1:]))
	store.state.Height.Store(math.MaxUint64) // No query waits for the writer.
	handler := archiveserver.NewHandler(store, fixedSource{final.Blocks[0].SealEntry(), final.EncodeSnapshot(f, 0), func() {}})
	methods := []string{
		archiveapi.StatusMethod, archiveapi.SnapshotMethod, archiveapi.BlockMethod, archiveapi.SealMethod, archiveapi.BlockNumberMethod, archiveapi.PaymentMethod, archiveapi.CertificatesMethod,
		archiveapi.UploadMethod, archiveapi.VoidsMethod, archiveapi.VoidSetMethod, archiveapi.PaymentsMethod,
	}
	for index := range methods {
		f.Add(uint8(index), chain.MustEncodeRLP(&archiveapi.Query{Height: 2, Address: getFirstPayment(final, 1).To, Limit: 3}))
		f.Add(uint8(index), chain.MustEncodeRLP(&archiveapi.Query{Height: math.MaxUint64, From: chain.Slot{Block: math.MaxUint64, Index: math.MaxUint32}}))
	}
	f.Fuzz(func(t *testing.T, methodIndex uint8, body []byte) {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, archiveapi.PathPrefix+methods[int(methodIndex)%len(methods)], bytes.NewReader(body)))
		require.Contains(t, []int{http.StatusOK, http.StatusNoContent, http.StatusBadRequest, http.StatusServiceUnavailable}, recorder.Code)
	})
}
