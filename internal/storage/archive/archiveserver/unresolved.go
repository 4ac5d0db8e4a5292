package archiveserver

import (
	"context"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/admission"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

// AddUnresolvedHandler returns handler with the server of Client.FindUnresolvedPayment, whose answers findPayment gives.
func AddUnresolvedHandler(handler http.Handler, findPayment func(common.Hash) chainview.HolderAnswer) http.Handler {
	lookups, mux := admission.NewBudget(lookupLimits), http.NewServeMux()
	serve := func(ctx context.Context, writer http.ResponseWriter, arguments *archiveapi.Query) error {
		release, err := lookups.Acquire(ctx)
		if err != nil {
			return err
		}
		start := time.Now()
		found := findPayment(arguments.Hash)
		release(time.Since(start) + requestOverhead)
		answer := archiveapi.UnresolvedAnswer{MayLackBatches: found.MayLackBatches}
		if found.Payment != nil {
			answer.Raw, answer.Sender = found.Payment.Raw, found.Payment.Sender
		}
		_, _ = writer.Write(chain.MustEncodeRLP(&answer))
		return nil
	}
	mux.Handle("/", handler)
	mux.HandleFunc(http.MethodPost+" "+archiveapi.PathPrefix+archiveapi.UnresolvedMethod, func(writer http.ResponseWriter, request *http.Request) {
		serveRequest(writer, request, serve)
	})
	return mux
}
