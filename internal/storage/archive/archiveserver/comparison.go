package archiveserver

import (
	"context"
	"net/http"

	"github.com/zamora-pay/zanzibar/internal/storage/archive/admission"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

// NewComparisonHandler answers only archiveapi.CompareMethod, for a producer that may serve nothing else yet. It has
// a budget of its own, so that clients' lookups do not delay the start of a peer.
func NewComparisonHandler(store Store) http.Handler {
	budget, mux := admission.NewBudget(lookupLimits), http.NewServeMux()
	mux.HandleFunc(http.MethodPost+" "+archiveapi.PathPrefix+archiveapi.CompareMethod, func(writer http.ResponseWriter, request *http.Request) {
		serveRequest(writer, request, func(ctx context.Context, writer http.ResponseWriter, arguments *archiveapi.Query) error {
			release, err := budget.Acquire(ctx)
			if err != nil {
				return err
			}
			encoded, err := encodeAnswer(store.CompareBlock(archiveapi.BlockID{Number: arguments.Height, Hash: arguments.Hash}), nil)
			release(requestOverhead)
			_, _ = writer.Write(encoded)
			return err
		})
	})
	return mux
}
