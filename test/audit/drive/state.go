package drive

import (
	"context"
	"fmt"
	"math/big"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	statePollInterval = 25 * time.Millisecond
	// A read under load is of one of the newest maxReadDepth final blocks, of which a node serves 32.
	maxReadDepth = 20
	// stateReadDelay lets the payments that precede a read become final.
	stateReadDelay = 2 * time.Second
	// holdAmountWord is the index of the amount in the result of getHold.
	holdAmountWord = 2
	// Every listedWalletStride-th wallet of the intents has its payments listed.
	listedWalletStride = 5
)

func encodeStateRead(read record.Operation, block string) (method, parameters string) {
	switch {
	case read.Function == record.BalanceOf && read.Asset == 0:
		return "eth_getBalance", fmt.Sprintf(`"%s","%s"`, read.From, block)
	case read.Function == record.GetNonce && read.Key == 0:
		return record.MethodNonce, fmt.Sprintf(`"%s","%s"`, read.From, block)
	}
	to, _, input := encodeCall(read)
	return "eth_call", fmt.Sprintf(`{"to":"%s","data":"%#x"},"%s"`, to, input, block)
}

// parseStateValue returns nil if the call failed, or its result is malformed.
func parseStateValue(read record.Operation, answer reply) *hexutil.Big {
	text := answer.result.Str
	if words := common.FromHex(text); read.Function == record.GetHold && len(words) > holdAmountWord*common.HashLength {
		text = hexutil.Encode(words[holdAmountWord*common.HashLength:][:common.HashLength])
	}
	value, _ := new(big.Int).SetString(text, 0)
	return (*hexutil.Big)(value)
}

func newStateRead(read record.Operation, block uint32, node int, answer reply) record.StateRead {
	probe := newProbe(record.Call{}, node, string(read.Function), answer)
	return record.StateRead{Probe: probe, Block: block, Operation: read, Value: parseStateValue(read, answer)}
}

// listStateReads returns the reads of all that the ledger holds about account, but for allowances and holds.
func listStateReads(account common.Address) []record.Operation {
	reads := []record.Operation{{Function: record.IsFrozen, From: account}}
	for asset := range byte(assetCount + 1) {
		reads = append(reads, record.Operation{Function: record.BalanceOf, Asset: asset, From: account})
		if asset > 0 {
			reads = append(reads, record.Operation{Function: record.TotalSupply, Asset: asset})
		}
	}
	for key := range uint64(nonceKeyCount) {
		reads = append(reads, record.Operation{Function: record.GetNonce, From: account, Key: key})
	}
	return reads
}

// startStateRead asks a random node about a recent final block, after stateReadDelay.
func (s *shard) startStateRead(read record.Operation) {
	time.AfterFunc(stateReadDelay, func() {
		c, height := s.pickReadConnection(), s.firstReader.height.Load()
		block := height - min(height, rand.Uint32N(2)*rand.Uint32N(maxReadDepth))
		method, parameters := encodeStateRead(read, hexutil.EncodeUint64(uint64(block)))
		c.startCall(method, parameters, func(answer reply) {
			s.writer.AppendJSON(record.StateReadsFile, newStateRead(read, block, c.node, answer))
		})
	})
}

func (s *shard) pollState(ctx context.Context, w *intentWorker) {
	sleepFor(ctx, time.Duration(s.plan.StartAt-record.Now()))
	for sleepFor(ctx, statePollInterval) {
		reads := listStateReads(getWalletAddress(w.drawWallet()))
		s.startStateRead(reads[rand.IntN(len(reads))])
	}
}

// readIntentStream records the final events of an address until ctx ends. On a private chain it has an address token.
func (r *reader) readIntentStream(ctx context.Context, address common.Address) {
	listing := record.Listing{IsStream: true, Address: address}
	s := stream{cluster: r.shard.plan.Cluster, fromBlock: 1, addresses: []common.Address{address}}
	if r.shard.accessProber != nil {
		s.cluster.Token = r.shard.accessProber.tokens[record.AddressToken]
	}
	s.onEvent = func(node int, eventType string, event gjson.Result) bool {
		switch {
		case eventType == "heartbeat" && event.Get("checkpoint").Str != "":
			r.height.Store(uint32(record.ParseQuantity(event, "finalHeight")))
		case eventType == "payment" && event.Get("status").Str == "final":
			listing.Hashes = append(listing.Hashes, record.ParseHash(event, "hash"))
		case eventType == "error":
			listing.Node, listing.Error = node, event.Raw
		}
		return eventType != "error"
	}
	s.followEvents(ctx)
	listing.ToBlock = r.shard.endHeight
	r.shard.writer.AppendJSON(record.ListingsFile, listing)
}

// collectState reads the state of every wallet of the intents after block height, which must still be recent.
func (c *collector) collectState(ctx context.Context, height uint32) error {
	var group errgroup.Group
	group.SetLimit(probeConcurrency)
	for index := range IntentWalletCount + passkeyCount {
		for _, read := range listStateReads(getWalletAddress(getIntentWallet(c.plan, index))) {
			group.Go(func() error {
				node := c.connections[rand.IntN(len(c.connections))]
				method, parameters := encodeStateRead(read, hexutil.EncodeUint64(uint64(height)))
				answer := node.callWithRetries(ctx, collectTimeout, method, parameters)
				entry := newStateRead(read, height, node.node, answer)
				entry.IsSettled = true
				c.writer.AppendJSON(record.StateReadsFile, entry)
				return ctx.Err()
			})
		}
	}
	return group.Wait()
}

// collectListings reads each page of a listing from a random node.
func (c *collector) collectListings(ctx context.Context, height uint32) error {
	var group errgroup.Group
	group.SetLimit(len(c.connections))
	for index := 0; index < IntentWalletCount+passkeyCount; index += listedWalletStride {
		group.Go(func() error {
			listing := record.Listing{ToBlock: height, Address: getWalletAddress(getIntentWallet(c.plan, index))}
			for cursor, hasMore := "", true; hasMore; {
				node := c.connections[rand.IntN(len(c.connections))]
				parameters := fmt.Sprintf(`"%s",{"toBlock":"%#x","limit":250%s}`, listing.Address, height, cursor)
				answer := node.callWithRetries(ctx, collectTimeout, "zanzibar_listPayments", parameters)
				if listing.Node = node.node; answer.err != nil {
					listing.Error = answer.err.Error()
				}
				for _, hash := range answer.result.Get("payments.#.hash").Array() {
					listing.Hashes = append(listing.Hashes, common.HexToHash(hash.Str))
				}
				cursor, hasMore = `,"cursor":`+answer.result.Get("cursor").Raw, answer.result.Get("hasMore").Bool()
			}
			c.writer.AppendJSON(record.ListingsFile, listing)
			return ctx.Err()
		})
	}
	return group.Wait()
}
