package archive

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

// unresolvedMethod asks whether the producer has a payment on disk in a batch that is not final. The answer is a bool.
const unresolvedMethod = "unresolved"

// AddUnresolvedHandler returns handler with the server of Client.HasUnresolvedPayment, whose answers hasPayment gives.
func AddUnresolvedHandler(handler http.Handler, hasPayment func(common.Hash) bool) http.Handler {
	lookups, mux := newBudget(lookupLimits), http.NewServeMux()
	serve := func(ctx context.Context, writer http.ResponseWriter, arguments *query) error {
		release, err := lookups.acquire(ctx)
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
	mux.HandleFunc(http.MethodPost+" "+PathPrefix+unresolvedMethod, func(writer http.ResponseWriter, request *http.Request) {
		serveRequest(writer, request, serve)
	})
	return mux
}

// HasUnresolvedPayment asks node whether it has the payment with hash on disk in a batch that is not final.
func (c *Client) HasUnresolvedPayment(ctx context.Context, node wire.NodeID, hash common.Hash) (bool, error) {
	for _, source := range c.producers {
		if source.Node != node {
			continue
		}
		answer, err := source.send(ctx, unresolvedMethod, &query{Hash: hash})
		if err != nil {
			return false, markUnavailable(err)
		}
		defer answer.close()
		isHeld, err := decodeAnswer[bool](answer)
		return isHeld != nil && *isHeld, markUnavailable(err)
	}
	return false, markUnavailable(fmt.Errorf("%s has no endpoint", node))
}
