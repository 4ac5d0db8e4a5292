package archiveapi

import "github.com/zamora-pay/zanzibar/internal/protocol/chainview"

// FilterCursorMethod has no query. Its body is the RLP of a FilterCursorOffer, and its answer that of the
// chainview.FilterCursor that the producer then has. A producer of an earlier release answers with status 404.
const FilterCursorMethod = "filter-cursor"

// FilterCursorOffer holds the arguments of chainview.FilterCursors.MergeFilterCursor.
type FilterCursorOffer struct {
	Key    chainview.FilterKey
	Cursor chainview.FilterCursor
}
