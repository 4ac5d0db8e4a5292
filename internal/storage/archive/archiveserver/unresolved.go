package archiveserver

import (
	"context"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/admission"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

// AddUnresolvedHandler returns handler with the server of Client.HasUnresolvedPayment, whose answers hasPayment gives.
func AddUnresolvedHandler(handler http.Handler, hasPayment func(common.Hash) bool) http.Handler {
	lookups, mux := admission.NewBudget(lookupLimits), http.NewServeMux()
	serve := func(ctx context.Context, writer http.ResponseWriter, arguments *archiveapi.Query) error {
		release, err := lookups.Acquire(ctx)
		if err != nil {
			return err
		}
		start := time.Now()
		isHeld := hasPayment(arguments.Hash)
		release(time.Since(start) + requestOverhead)
		_, _ = writer.Write(chain.MustEncodeRLP(isHeld))
		return nil
	}
	mux.Handle("/", handler)
	mux.HandleFunc(http.MethodPost+" "+archiveapi.PathPrefix+archiveapi.UnresolvedMethod, func(writer http.ResponseWriter, request *http.Request) {
		serveRequest(writer, request, serve)
	})
	return mux
}
