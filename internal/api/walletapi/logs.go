package walletapi

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// The bounds of eth_getLogs. A range of one block is exempt, so that a reader can always go on.
const (
	maxLogCount = 10_000
	// maxScannedBlockCount and maxScannedPaymentCount apply where blocks are read whole.
	maxScannedBlockCount   = 10_000
	maxScannedPaymentCount = 1_000_000
	// maxListedPaymentCount applies where the listings of the filter's parties are read.
	maxListedPaymentCount = 20_000
	// maxLogQueryCount calls run at a time.
	maxLogQueryCount = 16
	// sealChunkCount seals are held at a time.
	sealChunkCount = 256
)

// logQuery is one call of eth_getLogs.
type logQuery struct {
	api    *api
	call   *jsonrpc.Call
	filter *logFilter
	view   *chainview.View
	// first and last are the blocks of the range, which view holds as sealed.
	first, last uint64
	// shorterLast is set by newRangeError, to the end of the range that it names.
	shorterLast uint64

	buffer                               []byte
	logCount, scannedCount, listingCount int
	// listedLogCount and listedBytes count the listedLogs that are not in buffer yet.
	listedLogCount, listedBytes int
}

func (a *api) getLogs(call *jsonrpc.Call) ([]byte, error) {
	var value gjson.Result
	if err := call.ParseParams(1, &value); err != nil {
		return nil, err
	}
	return a.queryLogs(call, value)
}

// queryLogs returns the logs of a filter object.
func (a *api) queryLogs(call *jsonrpc.Call, value gjson.Result) ([]byte, error) {
	filter, err := parseLogFilter(call, value)
	if err != nil {
		return nil, err
	}
	query := &logQuery{api: a, call: call, filter: filter, buffer: []byte("[")}
	if err := query.resolveRange(value); err != nil {
		return nil, err
	}
	return query.run()
}

func (q *logQuery) run() ([]byte, error) {
	// The blocks of protocol version 1 have no logs, and need not be retained.
	q.first = max(q.first, findFirstBlockWithLogs(q.view.GetSchedule(q.api.genesis), q.last))
	if q.first > q.last {
		return emptyList, nil
	}
	release, err := waitForTurn(q.call.Context(), q.api.logQueries, q.call)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := q.readRange(); err != nil {
		return nil, err
	}
	return append(q.buffer, ']'), nil
}

// findFirstBlockWithLogs returns the first block up to last that has the payment types, or last+1.
func findFirstBlockWithLogs(schedule chain.Schedule, last uint64) uint64 {
	return uint64(sort.Search(int(last)+1, func(block int) bool {
		return schedule.GetProtocolVersion(uint64(block)) >= chain.ProtocolVersion2
	}))
}

// resolveRange refuses a block that does not exist yet, because an empty answer would say that it has no logs.
func (q *logQuery) resolveRange(value gjson.Result) error {
	from, to, hash := value.Get("fromBlock"), value.Get("toBlock"), value.Get("blockHash")
	if hash.Type != gjson.Null {
		if from.Type != gjson.Null || to.Type != gjson.Null {
			return newParamError("filter", "either blockHash, or fromBlock and toBlock")
		}
		if _, err := parseHash(hash); err != nil {
			return err
		}
		from, to = hash, hash
	}
	fromSelector, fromError := parseBlockSelector(from)
	toSelector, toError := parseBlockSelector(to)
	if err := cmp.Or(fromError, toError); err != nil {
		return err
	}
	// The open block has no receipts, so it has no logs either.
	if toSelector.kind == selectPending {
		toSelector.kind = selectLatest
	}
	last, err := q.api.resolveBlock(q.call, toSelector)
	if err != nil {
		return err
	}
	if last == nil || last.published != nil {
		return jsonrpc.Errorf(jsonrpc.CodeInvalidInput, "header not found: the range ends after the latest block")
	}
	q.view, q.last = last.view, last.number
	if hash.Type != gjson.Null {
		q.first = q.last
		return nil
	}
	latest := getLatestSeal(q.view, q.call.IsProvisional()).Block
	q.first, err = parseHeight("fromBlock", from, latest, q.view.Final.Block)
	if err == nil && q.first > q.last && !toSelector.isTag() && !fromSelector.isTag() {
		err = jsonrpc.Errorf(jsonrpc.CodeInvalidParams,
			"invalid block range: fromBlock %d is after toBlock %d", q.first, q.last)
	}
	return err
}

func (q *logQuery) readRange() error {
	next := q.first
	firstIndexed := q.view.Final.Block + 1 - min(indexedBlockCount, uint64(len(q.view.Blocks)))
	if q.filter.parties != nil && next < firstIndexed {
		next = min(firstIndexed, q.last+1)
		if err := q.readListings(next); err != nil {
			return err
		}
	}
	if q.last+1-next > maxScannedBlockCount {
		return q.newRangeError(next+maxScannedBlockCount, "reads more than %d blocks", maxScannedBlockCount)
	}
	for ; next <= q.last; next += sealChunkCount {
		seals, err := q.loadSeals(next, min(sealChunkCount, q.last+1-next))
		if err != nil {
			return err
		}
		for _, seal := range seals {
			if err := q.scanBlock(seal); err != nil {
				return err
			}
		}
	}
	return nil
}

// newRangeError names the range that ends before block, in the form from which indexers read it.
func (q *logQuery) newRangeError(block uint64, format string, limit int) error {
	q.shorterLast = max(q.first+1, block) - 1
	return jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "query %s. Try with this block range [%#x, %#x].",
		fmt.Sprintf(format, limit), q.first, q.shorterLast)
}

func (q *logQuery) loadSeals(first, count uint64) ([]*chain.Entry, error) {
	seals := make([]*chain.Entry, count)
	group, ctx := errgroup.WithContext(q.call.Context())
	group.SetLimit(maxSealLookupCount)
	for index := range count {
		seals[index] = getHeldSeal(q.view, first+index)
		if seals[index] == nil {
			group.Go(func() (err error) {
				seals[index], err = q.api.backend.GetFinalSeal(ctx, first+index)
				return err
			})
		}
	}
	return seals, group.Wait()
}

func (q *logQuery) scanBlock(seal *chain.Entry) error {
	if !hasLogs(seal) {
		return nil
	}
	q.scannedCount += int(seal.Count)
	if q.scannedCount > maxScannedPaymentCount && q.first < q.last {
		return q.newRangeError(seal.Block, "reads more than %d payments", maxScannedPaymentCount)
	}
	load := &blockLoad{api: q.api, call: q.call}
	defer load.finish()
	block, err := q.api.loadBlock(q.call.Context(), load, referToSealedBlock(q.view, seal.Block))
	if err != nil {
		return err
	}
	defer q.call.ReleaseComputeSlot()
	if err := q.call.AcquireComputeSlot(); err != nil {
		return err
	}
	for index, payment := range q.api.logIndexes.iterateCandidates(q.view, block, q.filter) {
		record := block.buildRecord(index, payment)
		if err := q.addLogs(&record); err != nil {
			return err
		}
	}
	return nil
}

// readListings adds the logs of the blocks from first up to, and excluding, end.
//
// It keeps only the encoded logs of each page, because a payment may be a hundred times as large.
func (q *logQuery) readListings(end uint64) error {
	var listed []listedLogs
	seen := map[chain.Slot]bool{}
	for _, party := range q.filter.parties {
		listing := &listingQuery{address: party}
		for start, isComplete := (chain.Slot{Block: q.first}), false; !isComplete; {
			page, err := q.api.listRange(newRequest(q.call), listing, start,
				chain.Slot{Block: end}, maxRoundPaymentCount)
			if err != nil {
				return err
			}
			isComplete = len(page) < maxRoundPaymentCount
			if len(page) > 0 {
				start = page[len(page)-1].Slot
				start.Index++
			}
			q.listingCount += len(page)
			if q.listingCount > maxListedPaymentCount && q.first < q.last {
				// The range must shrink even if this party's payments end late, since the others' count too.
				return q.newRangeError(min(start.Block, (q.first+q.last+1)/2),
					"reads more than %d payments of its addresses", maxListedPaymentCount)
			}
			if listed, err = q.encodePage(listed, page, seen); err != nil {
				return err
			}
		}
	}
	slices.SortFunc(listed, func(a, b listedLogs) int { return a.slot.Compare(b.slot) })
	for _, next := range listed {
		if err := q.countLogs(next.slot.Block, next.count); err != nil {
			return err
		}
		q.buffer = append(appendSeparator(q.buffer), next.encoded...)
	}
	q.listedBytes = 0
	return q.reserveMemory()
}

// listedLogs is the selected logs of one payment.
type listedLogs struct {
	slot  chain.Slot
	count int
	// encoded has commas between the logs.
	encoded []byte
}

// encodePage appends the logs of those payments of page that are not in seen, and adds the payments to it.
func (q *logQuery) encodePage(
	listed []listedLogs, page []chainview.PaymentRecord, seen map[chain.Slot]bool,
) ([]listedLogs, error) {
	defer q.call.ReleaseComputeSlot()
	if err := q.call.AcquireComputeSlot(); err != nil {
		return nil, err
	}
	for index := range page {
		record := &page[index]
		if seen[record.Slot] {
			continue
		}
		seen[record.Slot] = true
		next := listedLogs{slot: record.Slot}
		// Past the limit, the logs are only counted, to find the block at which the range must end.
		isEncoded := q.listedLogCount <= maxLogCount || q.first == q.last
		for logIndex, log := range q.filter.iterateLogs(record.Payment) {
			next.count++
			if isEncoded {
				next.encoded = append(appendLog(next.encoded, record, logIndex, log), ',')
			}
		}
		if next.count > 0 {
			q.listedLogCount += next.count
			q.listedBytes += cap(next.encoded)
			next.encoded = bytes.TrimSuffix(next.encoded, []byte(","))
			listed = append(listed, next)
		}
	}
	return listed, q.reserveMemory()
}

// reserveMemory charges what the query holds so far, so that a result which would be refused is not built.
func (q *logQuery) reserveMemory() error { return q.call.ReserveResult(cap(q.buffer) + q.listedBytes) }

func (q *logQuery) countLogs(block uint64, count int) error {
	q.logCount += count
	if q.logCount > maxLogCount && q.first < q.last {
		return q.newRangeError(block, "returned more than %d results", maxLogCount)
	}
	return nil
}

func (q *logQuery) addLogs(record *chainview.PaymentRecord) error {
	for logIndex, log := range q.filter.iterateLogs(record.Payment) {
		if err := q.countLogs(record.Slot.Block, 1); err != nil {
			return err
		}
		q.buffer = appendLog(appendSeparator(q.buffer), record, logIndex, log)
	}
	return q.reserveMemory()
}
