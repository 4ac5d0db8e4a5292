package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainview"
	"github.com/zamora-pay/zanzibar/internal/diskio"
)

// rangeMethod answers with the blocks from From.Block to Height, or to the first one that the producer lacks. Each is
// its length in 4 big-endian bytes and its RLP. The answer has at least one block.
const rangeMethod = "blocks"

// rangeLimits has a slot for every node of a cluster that starts at once. A slot holds one diskio.ChunkBytes.
var rangeLimits = limits{maxConcurrent: 16, maxQueued: 64, queueTimeout: blockLimits.queueTimeout}

const rangeBytesPerSecond = 512 << 20

func (h *handler) serveRange(class requestClass) func(context.Context, http.ResponseWriter, *query) error {
	return func(ctx context.Context, writer http.ResponseWriter, arguments *query) error {
		number := arguments.From.Block
		if number == 0 || number > arguments.Height {
			return fmt.Errorf("range is blocks %d to %d, expected at least one block after the genesis", number, arguments.Height)
		}
		h.waitForHeight(ctx, number)
		release, err := class.budget.acquire(ctx)
		if err != nil {
			return err
		}
		defer release(0)
		return sendBody(ctx, writer, class.limiter, func(body io.Writer) error {
			for buffer := make([]byte, diskio.ChunkBytes); ; {
				if err := h.store.checkRetained(number, number); err != nil {
					return err
				}
				if err := h.store.blocks.CopyBlock(body, number, buffer); err != nil {
					return err
				}
				if number++; number > arguments.Height || !h.store.blocks.GetCoverage().Covers(number, number) {
					return nil
				}
			}
		})
	}
}

// streamBlocks downloads the blocks from first on, and parses them with decode. It ends after last, or where a
// producer's stored blocks do. A response that breaks is resumed at the block that it was in.
func (c *Client) streamBlocks(ctx context.Context, first, last uint64, decode func([]byte) (*chain.Block, error)) *blockPipeline {
	return startPipeline(ctx, func(ctx context.Context, emit emitFunc) error {
		for next, isFinished := first, false; !isFinished && next <= last; {
			start := next
			err := c.call(ctx, rangeMethod, &query{From: chain.Slot{Block: start}, Height: last}, func(answer *response) error {
				var err error
				for err == nil {
					if err = readRangeBlock(answer, next, decode, emit); err == nil {
						next++
					}
				}
				if isFinished = errors.Is(err, io.EOF); next > start {
					return nil
				}
				isFinished = false
				return fmt.Errorf("%w: block %d: %w", chainview.ErrUnavailable, next, err)
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// readRangeBlock returns io.EOF only between blocks.
func readRangeBlock(body io.Reader, number uint64, decode func([]byte) (*chain.Block, error), emit emitFunc) error {
	var length uint32
	if err := binary.Read(body, binary.BigEndian, &length); err != nil {
		return err
	} else if length > maxAnswerBytes {
		return fmt.Errorf("block has length %d, expected at most %d", length, maxAnswerBytes)
	}
	encoded := make([]byte, length)
	if _, err := io.ReadFull(body, encoded); errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	return emit(len(encoded), func() (*chain.Block, error) { return decodeNumberedBlock(encoded, number, decode) })
}

func decodeNumberedBlock(encoded []byte, number uint64, decode func([]byte) (*chain.Block, error)) (*chain.Block, error) {
	block, err := decode(encoded)
	if err == nil && block.Number() != number {
		return nil, fmt.Errorf("answer is block %d, expected %d", block.Number(), number)
	}
	return block, err
}
