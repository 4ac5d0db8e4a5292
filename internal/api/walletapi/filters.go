package walletapi

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"
	"golang.org/x/sync/singleflight"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// The filter methods exist for ethers, whose fallback to eth_getLogs delivers each log up to four times. Any node
// serves any filter: the ID holds the filter object, and the producers hold its cursor. A poll
//
//  1. reads the cursor,
//  2. encodes the logs of the final blocks from there on, and reserves room for them,
//  3. advances the cursor, unless its client has left,
//  4. confirms them to the producers, as the client's own node writes the response.
//
// The next poll gets the same blocks again if that confirmation is missing, or if it is a load balancer's next attempt
// at the same request.

const (
	methodGetFilterChanges = "eth_getFilterChanges"
	// maxFilterObjectBytes allows the greatest filter, and keeps its ID within what a light gateway forwards.
	maxFilterObjectBytes = 400 << 10
	// maxFilterCallCount bounds the calls that wait for a quorum's cursor.
	maxFilterCallCount = 16
	// confirmationWait is how long a poll waits for the confirmation of the previous one, and confirmationTimeout how
	// long a node repeats one that has failed: the libraries poll every 4 s. Both try every confirmationRetryDelay.
	confirmationWait       = time.Second
	confirmationTimeout    = 5 * time.Second
	confirmationRetryDelay = 50 * time.Millisecond
)

var (
	// errFilterNotFound has the code and the text of go-ethereum, on which viem installs the filter again.
	errFilterNotFound = jsonrpc.Errorf(jsonrpc.CodeInvalidInput, "filter not found")
	errAbandonedPoll  = jsonrpc.Errorf(jsonrpc.CodeUnavailable, "the client has closed its connection")
)

// filterID is what the ID of a filter holds. Its RLP starts with a digit other than 0, as a quantity must.
type filterID struct {
	Key chainview.FilterKey
	// The filter delivers the blocks from FirstBlock to LastBlock.
	FirstBlock, LastBlock uint64
	// IsStored is set if a quorum had a cursor when the ID was issued. A missing cursor is then a lost one.
	IsStored bool
	// Object is the JSON of the filter object.
	Object string
}

type filterAPI struct {
	*api
	cursors chainview.FilterCursors
}

func (a *api) registerFilterMethods(server *jsonrpc.Server, cursors chainview.FilterCursors) {
	f := filterAPI{a, cursors}
	server.Handle("eth_newFilter", access.RuleAddress, withReadErrors(f.installFilter))
	// withStaleMark may run a handler twice.
	server.Handle(methodGetFilterChanges, access.RuleAddress, withConfirmation(cursors, withReadErrors(f.getFilterChanges)))
	server.Handle("eth_getFilterLogs", access.RuleAddress, withReadErrors(a.withStaleMark(f.getFilterLogs)))
	server.Handle("eth_uninstallFilter", access.RuleAddress, f.uninstallFilter)
}

// installFilter succeeds without a quorum, because ethers never repeats the call.
func (f filterAPI) installFilter(call *jsonrpc.Call) ([]byte, error) {
	var object gjson.Result
	if err := call.ParseParams(1, &object); err != nil {
		return nil, err
	}
	if len(object.Raw) > maxFilterObjectBytes || object.Get("blockHash").Type != gjson.Null {
		return nil, newParamError("filter", fmt.Sprintf("at most %d bytes, and no blockHash", maxFilterObjectBytes))
	}
	if _, err := parseLogFilter(call, object); err != nil {
		return nil, err
	}
	if !f.isViewRecent() {
		if _, err := f.backend.WaitForView(newRequest(call), chainview.Consistency{}); err != nil {
			return nil, err
		}
	}
	next := f.getHeldView().Final.Block + 1
	first, fromError := parseHeight("fromBlock", object.Get("fromBlock"), next, next)
	last, toError := parseHeight("toBlock", object.Get("toBlock"), math.MaxInt64, math.MaxInt64)
	if err := cmp.Or(fromError, toError); err != nil {
		return nil, err
	}
	id := filterID{FirstBlock: min(max(first, 1), math.MaxInt64), LastBlock: last, Object: object.Raw}
	_, _ = rand.Read(id.Key[:]) // It never fails.
	_, err := f.mergeCursor(call, &id, chainview.FilterCursor{NextBlock: id.FirstBlock})
	if errors.Is(err, chainview.ErrNoFilterCursors) {
		return nil, jsonrpc.Errorf(jsonrpc.CodeMethodNotFound,
			"the method eth_newFilter does not exist/is not available until the producers are upgraded")
	}
	id.IsStored = err == nil
	return appendData(nil, "", chain.MustEncodeRLP(&id)), nil
}

// mergeCursor takes a turn among the connections, which bounds the requests to the producers.
func (f filterAPI) mergeCursor(call *jsonrpc.Call, id *filterID, offer chainview.FilterCursor) (chainview.FilterCursor, error) {
	release, err := waitForTurn(call.Context(), f.filterCalls, call)
	if err != nil {
		return chainview.FilterCursor{}, err
	}
	defer release()
	return f.cursors.MergeFilterCursor(call.Context(), id.Key, offer)
}

func parseFilterID(call *jsonrpc.Call) (*filterID, error) {
	var value gjson.Result
	if err := call.ParseParams(1, &value); err != nil {
		return nil, err
	}
	id := new(filterID)
	if len(value.Str) > 2*maxFilterObjectBytes+headerBytes {
		return nil, errFilterNotFound
	}
	encoded, err := parseData("id", value)
	isValid := err == nil && rlp.DecodeBytes(encoded, id) == nil && jsontext.Value(id.Object).IsValid() &&
		id.FirstBlock > 0 && id.FirstBlock <= math.MaxInt64
	if !isValid {
		return nil, errFilterNotFound
	}
	return id, nil
}

// readCursor returns the cursor of an installed filter.
func (f filterAPI) readCursor(call *jsonrpc.Call, id *filterID) (chainview.FilterCursor, error) {
	var offer chainview.FilterCursor
	if !id.IsStored {
		offer.NextBlock = id.FirstBlock
	}
	cursor, err := f.mergeCursor(call, id, offer)
	isMissing := err == nil && (cursor.NextBlock == 0 || cursor.NextBlock == chainview.UninstalledFilterBlock)
	if isMissing || errors.Is(err, chainview.ErrNoFilterCursors) {
		return cursor, errFilterNotFound
	}
	return cursor, err
}

func (f filterAPI) getFilterChanges(call *jsonrpc.Call) ([]byte, error) {
	id, err := parseFilterID(call)
	if err != nil {
		return nil, err
	}
	filter, err := parseLogFilter(call, gjson.Parse(id.Object))
	if err != nil {
		return nil, err
	}
	cursor, err := f.readCursor(call, id)
	tag := call.GetRequestTag()
	for deadline := time.Now().Add(confirmationWait); err == nil; cursor, err = f.readCursor(call, id) {
		isRetry, isConfirmed := tag != 0 && cursor.RequestTag == tag, cursor.ConfirmedBlock >= cursor.LastLogBlock
		if isRetry {
			return f.repeatPoll(call, filter, cursor.PreviousBlock, cursor.NextBlock-1)
		}
		if !isConfirmed && time.Now().After(deadline) {
			return f.repeatPoll(call, filter, max(cursor.PreviousBlock, cursor.ConfirmedBlock+1), cursor.NextBlock-1)
		}
		if isConfirmed {
			break
		}
		time.Sleep(confirmationRetryDelay)
	}
	if err != nil {
		return nil, err
	}
	// A confirmation may have reached producers that its poll's cursor has not.
	view, first := f.getHeldView(), max(cursor.NextBlock, cursor.ConfirmedBlock+1)
	logs, last, err := f.readLeadingLogs(call, filter, view, first, min(id.LastBlock, view.Final.Block))
	if err != nil || last < first {
		return logs, err
	}
	release, err := waitForTurn(call.Context(), f.filterCalls, call)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := call.ReserveResult(len(logs)); err != nil {
		return nil, err
	}
	if call.IsAbandoned() {
		return nil, errAbandonedPoll
	}
	advanced := chainview.FilterCursor{NextBlock: last + 1, PreviousBlock: first, RequestTag: tag, LastLogBlock: findLastLogBlock(logs)}
	// After an error, a producer has the old cursor or an unconfirmed one. The next poll returns the logs with either.
	if _, err := f.cursors.MergeFilterCursor(call.Context(), id.Key, advanced); err != nil && advanced.LastLogBlock > 0 {
		return nil, err
	}
	return logs, nil
}

// readLeadingLogs returns the logs of the blocks from first to end, or to the last that one query may read.
func (f filterAPI) readLeadingLogs(
	call *jsonrpc.Call, filter *logFilter, view *chainview.View, first, end uint64,
) (logs []byte, last uint64, err error) {
	for last = end; ; {
		query := &logQuery{api: f.api, call: call, filter: filter, buffer: []byte("["), view: view, first: first, last: last}
		logs, err = query.run()
		if query.shorterLast == 0 || query.shorterLast >= last {
			return logs, last, err
		}
		last = query.shorterLast
	}
}

// repeatPoll returns the logs of the blocks from first to last, which an earlier poll has read.
func (f filterAPI) repeatPoll(call *jsonrpc.Call, filter *logFilter, first, last uint64) ([]byte, error) {
	view := f.getHeldView()
	if view.Final.Block < last {
		var err error
		if view, err = f.waitForBarrier(call); err != nil {
			return nil, err
		}
	}
	if view.Final.Block < last {
		return nil, fmt.Errorf("%w: block %d is not final on this node yet", chainview.ErrUnavailable, last)
	}
	// The first attempt has read these blocks, but a node with another view may need several queries.
	all := []byte("[")
	for first <= last {
		logs, end, err := f.readLeadingLogs(call, filter, view, first, last)
		if err != nil {
			return nil, err
		}
		if len(logs) > len(emptyList) {
			all = append(appendSeparator(all), logs[1:len(logs)-1]...)
		}
		if err := call.ReserveResult(len(all)); err != nil {
			return nil, err
		}
		first = end + 1
	}
	return append(all, ']'), nil
}

// findLastLogBlock returns the block of the last log of an encoded array, or 0. No string in it has a quote.
func findLastLogBlock(logs []byte) uint64 {
	const member = `"blockNumber":"0x`
	start := bytes.LastIndex(logs, []byte(member))
	if start < 0 {
		return 0
	}
	digits, _, _ := bytes.Cut(logs[start+len(member):], []byte(`"`))
	block, _ := strconv.ParseUint(string(digits), 16, 64)
	return block
}

// withConfirmation adds step 4 to poll, which a light gateway forwards.
func withConfirmation(cursors chainview.FilterCursors, poll jsonrpc.Handler) jsonrpc.Handler {
	return func(call *jsonrpc.Call) ([]byte, error) {
		id, err := parseFilterID(call)
		if err != nil {
			return nil, err
		}
		if call.IsAbandoned() {
			return nil, errAbandonedPoll
		}
		logs, err := poll(call)
		if block := findLastLogBlock(logs); block > 0 {
			call.OnDelivery(func() { go confirmLogs(cursors, id.Key, block) })
		}
		return logs, err
	}
}

// withQuorumCheck refuses a poll on a light gateway that could not confirm it, although its replica may reach the producers.
// Concurrent polls share one check.
func withQuorumCheck(cursors chainview.FilterCursors, forward jsonrpc.Handler) jsonrpc.Handler {
	var checks singleflight.Group
	return func(call *jsonrpc.Call) ([]byte, error) {
		id, err := parseFilterID(call)
		if err != nil {
			return nil, err
		}
		// A key without a cursor would wait for all producers.
		_, err, _ = checks.Do("", func() (any, error) {
			return cursors.MergeFilterCursor(context.Background(), id.Key, chainview.FilterCursor{})
		})
		if errors.Is(err, chainview.ErrUnavailable) {
			return nil, jsonrpc.Errorf(jsonrpc.CodeUnavailable, "%v", err)
		}
		return forward(call)
	}
}

func confirmLogs(cursors chainview.FilterCursors, key chainview.FilterKey, block uint64) {
	for deadline := time.Now().Add(confirmationTimeout); time.Now().Before(deadline); time.Sleep(confirmationRetryDelay) {
		_, err := cursors.MergeFilterCursor(context.Background(), key, chainview.FilterCursor{ConfirmedBlock: block})
		if err == nil {
			return
		}
	}
}

func (f filterAPI) getFilterLogs(call *jsonrpc.Call) ([]byte, error) {
	id, err := parseFilterID(call)
	if err != nil {
		return nil, err
	}
	if _, err := f.readCursor(call, id); err != nil {
		return nil, err
	}
	return f.queryLogs(call, gjson.Parse(id.Object))
}

// uninstallFilter reports a failure as false, because ethers does not handle an error of this call.
func (f filterAPI) uninstallFilter(call *jsonrpc.Call) ([]byte, error) {
	if err := call.AuthorizeAll(); err != nil {
		return nil, err
	}
	isRemoved := false
	if id, err := parseFilterID(call); err == nil {
		if _, err := f.readCursor(call, &filterID{Key: id.Key, IsStored: true}); err == nil {
			_, err = f.mergeCursor(call, id, chainview.FilterCursor{NextBlock: chainview.UninstalledFilterBlock})
			isRemoved = err == nil
		}
	}
	return fmt.Append(nil, isRemoved), nil
}
