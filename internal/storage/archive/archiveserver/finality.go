package archiveserver

import (
	"context"
	"net/http"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/admission"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// finalBlockWaitTimeout bounds a producer's wait to learn that a requested block is final. It is below finalityLookupTimeout.
	finalBlockWaitTimeout = 750 * time.Millisecond
)

var (
	// finalityLimits allows half a core. It is apart from lookupLimits, so that a flood of lookups delays no proof.
	finalityLimits = admission.Limits{MaxConcurrent: 2, MaxQueued: 512, QueueTimeout: 500 * time.Millisecond, DutyCycle: 0.25}
)

// serveFinality answers FinalityMethod. It waits for the last block to become final here, but not for the disk.
func (h *handler) serveFinality(class requestClass) func(context.Context, http.ResponseWriter, *archiveapi.Query) error {
	return func(ctx context.Context, writer http.ResponseWriter, arguments *archiveapi.Query) error {
		blocks := history.Range{First: arguments.From.Block, Last: arguments.Height}
		h.runBoundedWait(func() {
			ctx, cancel := context.WithTimeout(ctx, finalBlockWaitTimeout)
			defer cancel()
			h.store.WaitForFinalHeight(ctx, blocks.Last)
		})
		// An empty query makes serveAnswer wait for no height.
		return h.serveAnswer(class, func(source archiveapi.Lookups, _ *archiveapi.Query) ([]byte, error) {
			certificates, err := source.ReadFinalityCertificates(blocks)
			return encodeAnswer(&certificates, err)
		})(ctx, writer, &archiveapi.Query{})
	}
}

// encodeFinality returns the RLP of the certificate that follows a block. It has no signature if the producer cannot read any.
func encodeFinality(source archiveapi.Lookups, number uint64) []byte {
	var certificate chain.FinalityCertificate
	if held, err := source.ReadFinalityCertificates(history.Range{First: number, Last: number}); err == nil {
		certificate = held[0]
	}
	return chain.MustEncodeRLP(&certificate)
}
