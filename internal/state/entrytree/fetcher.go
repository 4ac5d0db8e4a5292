package entrytree

import (
	"cmp"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/flow"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// emptyResultDelay is the pause before a source that had nothing is asked again.
	emptyResultDelay = 20 * time.Millisecond
	// requestLifetime is the wait for a result that no echo has proven lost, before its source is asked again.
	requestLifetime = time.Second
	// roundTripPeriod is short, so that the queues of other senders count as part of a source's round trip.
	roundTripPeriod = time.Second
)

// Attempt is an owner's choice of the next request.
type Attempt struct {
	Source wire.Address
	Target chain.Position
	// Timeout is the least wait before another source is asked.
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
	// ByteCount is the size of all entries of the result.
	ByteCount int
}

// Fetcher fills the gaps of a tree, for producers, gateways and brokers alike. Its owner supplies only the policy:
// what is missing, and which node to ask. The zero value is ready.
//
//  1. Step sends the owner's next Attempt, unless a request is outstanding and has not timed out. The timeout is at
//     least twice the last latency, and doubles with each request that is outstanding.
//  2. A source has at most one request. It answers in order, so only ObserveEcho can tell a lost result from a late one.
//  3. HandleResult inserts the entries of any result, however late. The current one permits the next request: at
//     once, or after emptyResultDelay if it was empty.
//  4. A request names the last fetched entry, so a gap that needs several results is not fetched again from its start.
//     It limits its result to a flow.TransferSize.
type Fetcher struct {
	lastID uint64
	nextAt monotime.Time
	// lastFetched lets a long fetch continue on a fork that the requester does not follow yet.
	lastFetched chain.Position
	// latency is that of the last result, which arrived at answeredAt.
	latency    time.Duration
	answeredAt monotime.Time
	// outstanding holds the requests without a result, oldest first.
	outstanding []request
	size        flow.TransferSize
	roundTrips  map[source]flow.RecentMinimum[time.Duration]
}

// NewUrgentFetcher returns a fetcher whose first result already has the greatest size, for an owner with a deadline.
func NewUrgentFetcher() Fetcher { return Fetcher{size: flow.NewTransferSize(maxFetchBytes)} }

// source is a link, and the broker behind it if the link leads to a relay.
type source struct {
	address wire.Address
	broker  uint8
}

type request struct {
	id     uint64
	source source
	sentAt monotime.Time
}

// Step calls selectAttempt if the next request is permitted, and sends that request unless it returns false or its
// source still owes a result.
func (f *Fetcher) Step(now monotime.Time, tree *Tree, sender wire.Sender, selectAttempt func() (Attempt, bool)) {
	if now < f.nextAt {
		return
	}
	attempt, isSelected := selectAttempt()
	if !isSelected {
		return
	}
	f.outstanding = slices.DeleteFunc(f.outstanding, func(r request) bool { return now-r.sentAt >= requestLifetime })
	from := source{attempt.Source, attempt.Broker}
	if slices.ContainsFunc(f.outstanding, func(r request) bool { return r.source == from }) {
		f.nextAt = now + emptyResultDelay
		return
	}
	f.lastID++
	f.nextAt = now + f.getTimeout(now, attempt.Timeout)
	f.outstanding = append(f.outstanding, request{id: f.lastID, source: from, sentAt: now})
	sender.Send(attempt.Source, &wire.Fetch{
		ID: f.lastID, Target: attempt.Target, Known: f.listKnown(tree, &attempt), WithinBlock: tree.final == nil,
		Broker: attempt.Broker, Producer: attempt.Producer, MaxBytes: uint64(f.size.Get()),
	})
}

func (f *Fetcher) getTimeout(now monotime.Time, minTimeout time.Duration) time.Duration {
	timeout := minTimeout
	if now-f.answeredAt < requestLifetime {
		timeout = max(timeout, 2*f.latency)
	}
	for _, r := range f.outstanding {
		if r.sentAt >= f.answeredAt {
			timeout = min(2*timeout, requestLifetime)
		}
	}
	return max(minTimeout, min(timeout, requestLifetime))
}

func (f *Fetcher) listKnown(tree *Tree, attempt *Attempt) (positions []chain.Position) {
	lastFetched := cmp.Or(tree.entries[f.lastFetched.Hash], tree.quarantine.entries[f.lastFetched.Hash])
	for _, known := range []*chain.Entry{lastFetched, attempt.Head, tree.best, tree.final, attempt.LastConnected} {
		if known != nil {
			positions = append(positions, known.Position())
		}
	}
	return positions
}

// recordRoundTrip returns the least recent round trip of from.
func (f *Fetcher) recordRoundTrip(now monotime.Time, from source, roundTrip time.Duration) time.Duration {
	if f.roundTrips == nil {
		f.roundTrips = map[source]flow.RecentMinimum[time.Duration]{}
	}
	least := f.roundTrips[from]
	least.Record(now, roundTripPeriod, roundTrip)
	f.roundTrips[from] = least
	return least.Get()
}

// ObserveEcho records that a source has answered another message, which was sent on the link of its requests at sentAt.
// An earlier request without a result is lost. broker is that of the Attempt.
func (f *Fetcher) ObserveEcho(now monotime.Time, address wire.Address, broker uint8, sentAt monotime.Time) {
	from := source{address, broker}
	f.recordRoundTrip(now, from, now-sentAt)
	f.outstanding = slices.DeleteFunc(f.outstanding, func(r request) bool { return r.source == from && r.sentAt < sentAt })
}

// HandleResult passes each entry of result to insertEntry, which returns the number of entries that it connected.
func (f *Fetcher) HandleResult(now monotime.Time, result *wire.FetchResult, insertEntry func(*chain.Entry) int) Outcome {
	outcome := Outcome{IsCurrent: result.ID == f.lastID, IsEmpty: len(result.Entries) == 0}
	for _, entry := range result.Entries {
		f.lastFetched = entry.Position()
		outcome.ByteCount += len(entry.Encoded)
		outcome.ConnectedCount += insertEntry(entry)
	}
	index := slices.IndexFunc(f.outstanding, func(r request) bool { return r.id == result.ID })
	if index >= 0 {
		answered := f.outstanding[index]
		f.outstanding = slices.Delete(f.outstanding, index, index+1)
		f.latency, f.answeredAt = now-answered.sentAt, now
		f.size.RecordPart(outcome.ByteCount, f.latency, f.recordRoundTrip(now, answered.source, f.latency))
	}
	if outcome.IsCurrent {
		f.nextAt = now
		if outcome.IsEmpty {
			f.nextAt += emptyResultDelay
		}
	}
	return outcome
}

// SkipWait permits the next request at once, for an owner that will send it to another source.
func (f *Fetcher) SkipWait(now monotime.Time) { f.nextAt = now }
