package archiveserver

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"

	"github.com/zamora-pay/zanzibar/internal/storage/archive/admission"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// rangeLimits has a slot for every node of a cluster that starts at once. A slot holds one diskio.ChunkBytes.
var rangeLimits = admission.Limits{MaxConcurrent: 16, MaxQueued: 64, QueueTimeout: blockLimits.QueueTimeout}

const rangeBytesPerSecond = 512 << 20

// serveRange answers a query for the blocks From.Block to Height with what write produces.
func (h *handler) serveRange(
	class requestClass, write func(io.Writer, *archiveapi.Query) error,
) func(context.Context, http.ResponseWriter, *archiveapi.Query) error {
	return func(ctx context.Context, writer http.ResponseWriter, arguments *archiveapi.Query) error {
		number := arguments.From.Block
		if number == 0 || number > arguments.Height {
			return fmt.Errorf("range is blocks %d to %d, expected at least one block after the genesis", number, arguments.Height)
		}
		h.waitForHeight(ctx, number)
		release, err := class.budget.Acquire(ctx)
		if err != nil {
			return err
		}
		defer release(0)
		return sendBody(ctx, writer, class.limiter, func(body io.Writer) error { return write(body, arguments) })
	}
}

func (h *handler) writeBlocks(body io.Writer, arguments *archiveapi.Query) error {
	return h.store.CopyBlocks(body, arguments.From.Block, arguments.Height, func(copied uint64) error {
		if !arguments.IncludesFinality {
			return nil
		}
		encoded := encodeFinality(h.store, copied)
		_, err := body.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...))
		return err
	})
}

func (h *handler) writeSegment(body io.Writer, arguments *archiveapi.Query) error {
	return h.store.ExportSegment(body, history.Range{First: arguments.From.Block, Last: arguments.Height})
}
