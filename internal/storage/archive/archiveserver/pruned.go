package archiveserver

import (
	"context"
	"io"
	"net/http"

	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

func (h *handler) serveIndex(ctx context.Context, writer http.ResponseWriter, arguments *archiveapi.Query) error {
	release, err := h.snapshots.budget.Acquire(ctx)
	if err != nil {
		return err
	}
	defer release(0)
	blocks := history.Range{First: arguments.From.Block, Last: arguments.Height}
	return sendBody(ctx, writer, h.snapshots.limiter, func(body io.Writer) error {
		return h.store.ExportIndex(body, blocks)
	})
}
