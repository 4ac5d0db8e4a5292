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
	"github.com/zamora-pay/zanzibar/internal/storage/filterfile"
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
	// slotIndex is the entry's position in the file.
	slotIndex int
}

// FilterCursorTable holds one producer's cursors. It is safe for concurrent use.
type FilterCursorTable struct {
	mutex   sync.Mutex
	entries lru.BasicLRU[chainview.FilterKey, filterEntry]
	file    *filterfile.File
}

// OpenFilterCursorTable returns the table that is stored at path, or else an empty one.
func OpenFilterCursorTable(path string) (*FilterCursorTable, error) {
	file, records, err := filterfile.Open(path, MaxFilterCount)
	if err != nil {
		return nil, err
	}
	t := &FilterCursorTable{entries: lru.NewBasicLRU[chainview.FilterKey, filterEntry](MaxFilterCount), file: file}
	for slotIndex, record := range records {
		t.entries.Add(record.Key, filterEntry{cursor: record.Cursor, usedAt: time.Now(), slotIndex: slotIndex})
	}
	return t, nil
}

// Close closes the table's file.
func (t *FilterCursorTable) Close() error { return t.file.Close() }

// Merge keeps the newer of the offered cursor and the held one, and returns it.
func (t *FilterCursorTable) Merge(offer archiveapi.FilterCursorOffer) (chainview.FilterCursor, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry, isHeld := t.entries.Peek(offer.Key)
	if !isHeld && (offer.Cursor.NextBlock == 0 || offer.Cursor.NextBlock == chainview.UninstalledFilterBlock) {
		return entry.cursor, nil
	}
	if !isHeld {
		entry.slotIndex = t.entries.Len()
	}
	if entry.slotIndex == MaxFilterCount {
		_, oldest, _ := t.entries.GetOldest()
		if time.Since(oldest.usedAt) < minFilterIdleTime {
			return entry.cursor, errTooManyFilters
		}
		entry.slotIndex = oldest.slotIndex
	}
	merged := entry.cursor.Merge(offer.Cursor)
	if merged != entry.cursor {
		if err := t.file.Write(entry.slotIndex, filterfile.Record{Key: offer.Key, Cursor: merged}); err != nil {
			return entry.cursor, fmt.Errorf("%w: %w", chainview.ErrUnavailable, err)
		}
	}
	entry.cursor, entry.usedAt = merged, time.Now()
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
