package entrytree

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// maxFetchBytes ends a FetchResult for a gateway or a broker. A result always has room for one entry.
	maxFetchBytes = 1 << 20
	// maxPeerFetchBytes ends the result for a producer, which otherwise runs on to the end of the block. At one
	// maxFetchBytes per round trip, the copy of a busy solo chain would be slower than its growth.
	maxPeerFetchBytes = wire.MaxMessageBytes - maxFetchBytes
	// maxFetchEntryCount bounds the work of answering one Fetch.
	maxFetchEntryCount = 4096
	// maxFetchesPerStep is the budget of one link. A gateway's log link relays one request of each producer.
	maxFetchesPerStep = 2 * chain.ProducerCount
	// emptyResultDelay is the pause before a source that had nothing is asked again.
	emptyResultDelay = 20 * time.Millisecond
)

// AnswerFetch returns the result for request.
func (t *Tree) AnswerFetch(request *wire.Fetch) *wire.FetchResult {
	return t.answerFetch(request, maxFetchBytes)
}

// AnswerPeerFetch returns the result for a request of another producer.
func (t *Tree) AnswerPeerFetch(request *wire.Fetch) *wire.FetchResult {
	return t.answerFetch(request, maxPeerFetchBytes)
}

// answerFetch ends the result with the block that reaches maxFetchBytes, or at byteLimit.
func (t *Tree) answerFetch(request *wire.Fetch, byteLimit int) *wire.FetchResult {
	result := &wire.FetchResult{ID: request.ID, Producer: request.Producer}
	target := t.entries[request.Target.Hash]
	if target == nil || t.runs[target.Hash] == nil {
		return result
	}
	var afterSequence uint64
	isConnected := request.WithinBlock
	if request.WithinBlock {
		afterSequence = target.Sequence - uint64(target.Offset) - 1
	}
	for _, known := range request.Known[:min(len(request.Known), wire.MaxKnownCount)] {
		// The child is checked, because the tree may have pruned the known entry itself.
		if child := t.GetAncestor(target, known.Sequence+1); child != nil && child.Parent == known.Hash &&
			t.runs[child.Hash] != nil && known.Sequence >= afterSequence {
			afterSequence, isConnected = known.Sequence, true
		}
	}
	if !isConnected {
		return result
	}
	last := t.GetAncestor(target, min(target.Sequence, afterSequence+maxFetchEntryCount))
	byteCount := 0
	for _, entry := range t.GetPath(afterSequence, last) {
		if byteCount += len(entry.Encoded); len(result.Entries) > 0 && (byteCount > byteLimit || byteCount > maxFetchBytes && entry.Offset == 0) {
			break
		}
		result.Entries = append(result.Entries, entry)
	}
	return result
}

// FetchBudget counts each link's requests in one step of a state machine, so that a gateway cannot make
// the step long. The owner clears it after each step.
type FetchBudget map[wire.Address]int

// TryTake counts a request from that link, and reports whether it may be answered.
func (b FetchBudget) TryTake(from wire.Address) bool {
	b[from]++
	return b[from] <= maxFetchesPerStep
}

// Fetcher paces the Fetch requests to one source: one at a time, and again after a timeout.
type Fetcher struct {
	lastID uint64
	nextAt monotime.Time
	// lastFetched lets a long fetch continue on a fork that the requester does not follow yet.
	lastFetched chain.Position
	// lastByteCount is the size of the last result, until the next request. If that follows at once, its result may be as large.
	lastByteCount int
}

// IsReady reports whether the next request may be sent.
func (f *Fetcher) IsReady(now monotime.Time) bool { return now >= f.nextAt }

// NewRequest returns the request for target. head is the requester's likeliest ancestor of target, or nil.
func (f *Fetcher) NewRequest(now monotime.Time, timeout time.Duration, tree *Tree, target chain.Position, head *chain.Entry) *wire.Fetch {
	f.lastID++
	if now-f.nextAt < timeout {
		timeout *= time.Duration(max(1, f.lastByteCount/maxFetchBytes))
	}
	f.nextAt, f.lastByteCount = now+timeout, 0
	request := &wire.Fetch{ID: f.lastID, Target: target, WithinBlock: tree.final == nil}
	for _, known := range []*chain.Entry{tree.entries[f.lastFetched.Hash], head, tree.best, tree.final} {
		if known != nil {
			request.Known = append(request.Known, known.Position())
		}
	}
	return request
}

// HandleResult records an answer, and reports whether it answers the newest request. The caller
// inserts the entries in either case.
func (f *Fetcher) HandleResult(now monotime.Time, result *wire.FetchResult) bool {
	f.lastByteCount = 0
	for _, entry := range result.Entries {
		f.lastFetched, f.lastByteCount = entry.Position(), f.lastByteCount+len(entry.Encoded)
	}
	if result.ID != f.lastID {
		return false
	}
	f.nextAt = now
	if len(result.Entries) == 0 {
		f.nextAt += emptyResultDelay
	}
	return true
}

// Skip permits the next request at once, for a caller that will send it to another source.
func (f *Fetcher) Skip(now monotime.Time) { f.nextAt = now }
