package history

import (
	"io"
	"iter"
	"slices"
)

// EncodeRun writes an index file of blocks. encodedItems yields whole items, in order and in their stored encoding.
// unverifiedHeight is described at Index.GetUnverifiedHeight.
func EncodeRun(output io.Writer, blocks Range, unverifiedHeight uint64, encodedItems iter.Seq2[[]byte, error]) error {
	writer := newRunWriter(output, blocks, nil)
	writer.written.unverifiedHeight = unverifiedHeight
	var items []item
	for encoded, err := range encodedItems {
		if err != nil {
			return err
		}
		items = items[:0]
		for next := range slices.Chunk(encoded, itemBytes) {
			items = append(items, decodeItem(next))
		}
		if err := writer.add(items); err != nil {
			return err
		}
	}
	return writer.finish()
}
