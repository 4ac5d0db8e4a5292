package entrytree

import (
	"cmp"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// emptyResultDelay is the pause before a source that had nothing is asked again.
const emptyResultDelay = 20 * time.Millisecond

// Attempt is an owner's choice of the next request.
type Attempt struct {
	Source  wire.Address
	Target  chain.Position
	Timeout time.Duration
	// Head and LastConnected are likely ancestors of Target, or nil. The result starts after the newest one that is.
	Head, LastConnected *chain.Entry
	// Broker and Producer address a request that Source, a gateway, relays to the log.
	Broker, Producer uint8
}

// Outcome describes one result to the owner.
type Outcome struct {
	// IsCurrent is set if the result answers the newest request.
	IsCurrent, IsEmpty bool
	// ConnectedCount is the number of entries that joined the tree.
	ConnectedCount int
}

// Fetcher fills the gaps of a tree, for producers, gateways and brokers alike. Its owner supplies only the policy:
// what is missing, and which node to ask. The zero value is ready.
//
//  1. Step sends the owner's next Attempt, unless a request is outstanding and has not timed out.
//  2. HandleResult inserts the entries of any result, however late. The current one permits the next request: at
//     once, or after emptyResultDelay if it was empty.
//  3. A request names the last fetched entry, so a gap that needs several results is not fetched again from its start.
type Fetcher struct {
	lastID uint64
	nextAt monotime.Time
	// lastFetched lets a long fetch continue on a fork that the requester does not follow yet.
	lastFetched chain.Position
	// lastByteCount is the size of the last result, until the next request. If that follows at once, its result may be as large.
	lastByteCount int
}

// Step calls selectAttempt if the next request is permitted, and sends that request unless it returns false.
func (f *Fetcher) Step(now monotime.Time, tree *Tree, sender wire.Sender, selectAttempt func() (Attempt, bool)) {
	if now < f.nextAt {
		return
	}
	attempt, isSelected := selectAttempt()
	if !isSelected {
		return
	}
	request := f.newRequest(now, attempt.Timeout, tree, attempt.Target, attempt.Head)
	request.Broker, request.Producer = attempt.Broker, attempt.Producer
	if attempt.LastConnected != nil {
		request.Known = append(request.Known, attempt.LastConnected.Position())
	}
	sender.Send(attempt.Source, request)
}

func (f *Fetcher) newRequest(now monotime.Time, timeout time.Duration, tree *Tree, target chain.Position, head *chain.Entry) *wire.Fetch {
	f.lastID++
	if now-f.nextAt < timeout {
		timeout *= time.Duration(max(1, f.lastByteCount/maxFetchBytes))
	}
	f.nextAt, f.lastByteCount = now+timeout, 0
	request := &wire.Fetch{ID: f.lastID, Target: target, WithinBlock: tree.final == nil}
	lastFetched := cmp.Or(tree.entries[f.lastFetched.Hash], tree.quarantine.entries[f.lastFetched.Hash])
	for _, known := range []*chain.Entry{lastFetched, head, tree.best, tree.final} {
		if known != nil {
			request.Known = append(request.Known, known.Position())
		}
	}
	return request
}

// HandleResult passes each entry of result to insertEntry, which returns the number of entries that it connected.
func (f *Fetcher) HandleResult(now monotime.Time, result *wire.FetchResult, insertEntry func(*chain.Entry) int) Outcome {
	outcome := Outcome{IsCurrent: f.recordResult(now, result), IsEmpty: len(result.Entries) == 0}
	for _, entry := range result.Entries {
		outcome.ConnectedCount += insertEntry(entry)
	}
	return outcome
}

// recordResult reports whether result answers the newest request.
func (f *Fetcher) recordResult(now monotime.Time, result *wire.FetchResult) bool {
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

// SkipWait permits the next request at once, for an owner that will send it to another source.
func (f *Fetcher) SkipWait(now monotime.Time) { f.nextAt = now }
