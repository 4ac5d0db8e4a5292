package walletapi

import (
	"fmt"
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

const (
	maxTopicCount = 4
	// maxFilterValueCount bounds the addresses of a filter, and the alternatives of each topic.
	maxFilterValueCount = 1000
	// maxListedPartyCount bounds the addresses whose listings replace the scan of old blocks.
	maxListedPartyCount = 100
)

// logFilter selects the logs that match the filter object of a call, and that its caller may read.
type logFilter struct {
	grant *access.Grant
	// emitters and each element of topics are sorted alternatives. An empty list matches all.
	emitters []common.Address
	topics   [][]common.Hash
	// parties is nil, or has a party of the payment of each log that the filter selects.
	parties []common.Address
}

// parseLogFilter authorizes the call: a token reads those of the matching logs that concern its addresses.
func parseLogFilter(call *jsonrpc.Call, value gjson.Result) (*logFilter, error) {
	err := jsonrpc.ValidateOptions("filter", value, "address", "topics", "fromBlock", "toBlock", "blockHash")
	if err != nil {
		return nil, err
	}
	filter := &logFilter{grant: call.Grant()}
	filter.emitters, err = parseAlternatives("address", value.Get("address"), parseAddress)
	if err != nil {
		return nil, err
	}
	if err := filter.parseTopics(value.Get("topics")); err != nil {
		return nil, err
	}
	filter.parties = filter.selectParties()
	return filter, call.AuthorizeAll()
}

func (f *logFilter) parseTopics(value gjson.Result) (err error) {
	errShape := newParamError("topics", fmt.Sprintf("an array of at most %d elements", maxTopicCount))
	if value.Type == gjson.Null {
		return nil
	}
	if !value.IsArray() {
		return errShape
	}
	value.ForEach(func(_, element gjson.Result) bool {
		var alternatives []common.Hash
		alternatives, err = parseAlternatives("topics", element, parseHash)
		f.topics = append(f.topics, alternatives)
		if len(f.topics) > maxTopicCount {
			err = errShape
		}
		return err == nil
	})
	return err
}

// parseAlternatives parses null, one value or an array. As in go-ethereum, a null in the array matches all.
func parseAlternatives[Value interface{ Cmp(Value) int }](
	name string, value gjson.Result, parse func(gjson.Result) (Value, error),
) (alternatives []Value, err error) {
	addAlternative := func(_, element gjson.Result) bool {
		if element.Type == gjson.Null {
			alternatives = nil
			return false
		}
		var parsed Value
		parsed, err = parse(element)
		alternatives = append(alternatives, parsed)
		if len(alternatives) > maxFilterValueCount {
			err = newParamError(name, fmt.Sprintf("at most %d alternatives", maxFilterValueCount))
		}
		return err == nil
	}
	if value.IsArray() {
		value.ForEach(addAlternative)
	} else {
		addAlternative(gjson.Result{}, value)
	}
	slices.SortFunc(alternatives, Value.Cmp)
	return alternatives, err
}

// selectParties prefers the addresses of a topic, because a token may have many. But it never takes an address that
// the token does not cover: the cost of that address's listing would show its activity.
func (f *logFilter) selectParties() []common.Address {
	// The last topic may be a memo, which is in no index.
	for position := 1; position < min(len(f.topics), maxTopicCount-1); position++ {
		if position == effects.HoldIDTopic && f.maySelectHolds() {
			continue
		}
		var parties []common.Address
		for _, topic := range f.topics[position] {
			address, isAddress := convertTopic(topic)
			if isAddress && address != (common.Address{}) && f.grant.Covers(address) {
				parties = append(parties, address)
			}
		}
		if len(parties) > 0 && len(parties) == len(f.topics[position]) && len(parties) <= maxListedPartyCount {
			return slices.Compact(parties)
		}
	}
	return f.grant.ListAddresses()
}

// maySelectHolds reports whether the addresses and the first topic of the filter match an event of a hold.
func (f *logFilter) maySelectHolds() bool {
	for _, event := range contract.Holds.Events {
		if isAlternative(f.emitters, contract.HoldsAddress) && isAlternative(f.topics[0], event.ID) {
			return true
		}
	}
	return false
}

func isAlternative[Value interface{ Cmp(Value) int }](alternatives []Value, value Value) bool {
	_, isFound := slices.BinarySearchFunc(alternatives, value, Value.Cmp)
	return isFound || len(alternatives) == 0
}

func (f *logFilter) matches(log effects.Log) bool {
	if len(f.topics) > len(log.Topics) || !isAlternative(f.emitters, log.Address) {
		return false
	}
	for position, alternatives := range f.topics {
		if !isAlternative(alternatives, log.Topics[position]) {
			return false
		}
	}
	return true
}

// iterateLogs is iterateVisibleLogs for the logs that match. The caller may be no party to payment.
func (f *logFilter) iterateLogs(payment *chain.Payment) iter.Seq2[uint32, effects.Log] {
	return func(yield func(uint32, effects.Log) bool) {
		if payment.Effects == nil {
			return
		}
		shown := visibility{grant: f.grant, showsAll: f.grant.Covers(payment.Sender)}
		for logIndex, log := range iterateVisibleLogs(payment, shown) {
			if f.matches(log) && !yield(logIndex, log) {
				return
			}
		}
	}
}

// hasLogs reports whether the block of seal has a log.
func hasLogs(seal *chain.Entry) bool { return seal.Seal().Header.Bloom != types.Bloom{} }
