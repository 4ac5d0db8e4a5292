package archiveserver

import (
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

const (
	// MaxFilterCount bounds a FilterCursorTable, to about 40 MB.
	MaxFilterCount = 200_000
	// minFilterIdleTime is the time without a poll from which a full table drops a filter. A flood of new filters
	// therefore ends none that is in use.
	minFilterIdleTime = 5 * time.Minute
)

var errTooManyFilters = fmt.Errorf("%w: %d filters are in use", chainview.ErrUnavailable, MaxFilterCount)

type filterEntry struct {
	cursor chainview.FilterCursor
	usedAt time.Time
}

// FilterCursorTable holds one producer's cursors. It is safe for concurrent use.
type FilterCursorTable struct {
	mutex   sync.Mutex
	entries lru.BasicLRU[chainview.FilterKey, filterEntry]
}

// NewFilterCursorTable returns an empty table.
func NewFilterCursorTable() *FilterCursorTable {
	return &FilterCursorTable{entries: lru.NewBasicLRU[chainview.FilterKey, filterEntry](MaxFilterCount)}
}

// Merge keeps the newer of the offered cursor and the held one, and returns it.
func (t *FilterCursorTable) Merge(offer archiveapi.FilterCursorOffer) (chainview.FilterCursor, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry, isHeld := t.entries.Peek(offer.Key)
	if !isHeld && (offer.Cursor.NextBlock == 0 || offer.Cursor.NextBlock == chainview.UninstalledFilterBlock) {
		return entry.cursor, nil
	}
	if !isHeld && t.entries.Len() == MaxFilterCount {
		_, oldest, _ := t.entries.GetOldest()
		if time.Since(oldest.usedAt) < minFilterIdleTime {
			return entry.cursor, errTooManyFilters
		}
	}
	entry.cursor = entry.cursor.Merge(offer.Cursor)
	entry.usedAt = time.Now()
	t.entries.Add(offer.Key, entry)
	return entry.cursor, nil
}

// AddHandler returns handler with the server of archiveapi.FilterCursorMethod.
func (t *FilterCursorTable) AddHandler(handler http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", handler)
	mux.HandleFunc(http.MethodPost+" "+archiveapi.PathPrefix+archiveapi.FilterCursorMethod, t.serveOffer)
	return mux
}

func (t *FilterCursorTable) serveOffer(writer http.ResponseWriter, request *http.Request) {
	var offer archiveapi.FilterCursorOffer
	if err := rlp.NewStream(request.Body, archiveapi.MaxQueryBytes).Decode(&offer); err != nil {
		http.Error(writer, "malformed offer: "+err.Error(), http.StatusBadRequest)
		return
	}
	held, err := t.Merge(offer)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = writer.Write(chain.MustEncodeRLP(&held))
}
