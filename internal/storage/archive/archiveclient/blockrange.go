package archiveclient

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/blockpipeline"
)

// StreamBlocks downloads the blocks from first on, and parses them with decode. It ends after last, or where a
// producer's stored blocks do. A response that breaks is resumed at the block that it was in.
func (c *Client) StreamBlocks(ctx context.Context, first, last uint64, decode func([]byte) (*chain.Block, error)) *blockpipeline.Pipeline {
	return blockpipeline.Start(ctx, func(ctx context.Context, emit blockpipeline.EmitFunc) error {
		for next, isFinished := first, false; !isFinished && next <= last; {
			start := next
			arguments := &archiveapi.Query{From: chain.Slot{Block: start}, Height: last, IncludesFinality: c.finalityHandler.Load() != nil}
			err := c.call(ctx, archiveapi.RangeMethod, arguments, func(answer *response) error {
				var err error
				for err == nil {
					if err = c.readRangeBlock(answer, next, arguments.IncludesFinality, decode, emit); err == nil {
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
func (c *Client) readRangeBlock(body io.Reader, number uint64, includesFinality bool, decode func([]byte) (*chain.Block, error), emit blockpipeline.EmitFunc) error {
	encoded, err := readFrame(body)
	if err != nil {
		return err
	}
	if includesFinality {
		certificate, err := readFrame(body)
		if err == nil {
			err = c.handleEncodedFinality(certificate)
		}
		if err != nil {
			return markUnexpectedEOF(err)
		}
	}
	return emit(len(encoded), func() (*chain.Block, error) { return decodeNumberedBlock(encoded, number, decode) })
}

// readFrame reads a length and that many bytes. It returns io.EOF only before the length.
func readFrame(body io.Reader) ([]byte, error) {
	var length uint32
	if err := binary.Read(body, binary.BigEndian, &length); err != nil {
		return nil, err
	} else if length > archiveapi.MaxAnswerBytes {
		return nil, fmt.Errorf("frame has length %d, expected at most %d", length, archiveapi.MaxAnswerBytes)
	}
	encoded := make([]byte, length)
	_, err := io.ReadFull(body, encoded)
	return encoded, markUnexpectedEOF(err)
}

func markUnexpectedEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func decodeNumberedBlock(encoded []byte, number uint64, decode func([]byte) (*chain.Block, error)) (*chain.Block, error) {
	block, err := decode(encoded)
	if err == nil && block.Number() != number {
		return nil, fmt.Errorf("answer is block %d, expected %d", block.Number(), number)
	}
	return block, err
}
