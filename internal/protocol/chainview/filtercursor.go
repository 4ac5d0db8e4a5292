package chainview

import (
	"context"
	"errors"
	"math"
)

// Consecutive polls of a filter of eth_newFilter reach different gateways, which have no links to each other. So the
// producers keep each filter's position. A gateway reads and writes it at a quorum, and each poll writes it to all.

// ErrNoFilterCursors means that the producers run a release that keeps no cursors.
var ErrNoFilterCursors = errors.New("the producers keep no filters")

// FilterKey identifies a filter. It is random.
type FilterKey [16]byte

// UninstalledFilterBlock is FilterCursor.NextBlock after eth_uninstallFilter.
const UninstalledFilterBlock = math.MaxUint64

// FilterCursor is the position of one filter.
type FilterCursor struct {
	// NextBlock is the first block whose logs the filter has not delivered. It is 0 if there is no cursor.
	NextBlock uint64
	// The newest poll had the tag RequestTag, and delivered the blocks from PreviousBlock up to NextBlock.
	PreviousBlock, RequestTag uint64
	// LastLogBlock is the block of that poll's last log, or 0 if it had none. ConfirmedBlock is that
	// of the newest log that a node has sent to a client that was still connected.
	LastLogBlock, ConfirmedBlock uint64
}

// Merge returns the cursor with the greater NextBlock, or else c, with the greater ConfirmedBlock of both.
func (c FilterCursor) Merge(other FilterCursor) FilterCursor {
	confirmedBlock := max(c.ConfirmedBlock, other.ConfirmedBlock)
	if other.NextBlock > c.NextBlock {
		c = other
	}
	c.ConfirmedBlock = confirmedBlock
	return c
}

// FilterCursors is the cursors of the whole cluster. It is safe for concurrent use.
type FilterCursors interface {
	// MergeFilterCursor offers cursor to all producers, and returns the newest that a quorum then has. The zero value
	// only reads. After an error, which wraps ErrUnavailable or is ErrNoFilterCursors, any of them may have taken it.
	MergeFilterCursor(ctx context.Context, key FilterKey, cursor FilterCursor) (FilterCursor, error)
}
