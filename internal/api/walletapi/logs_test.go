package walletapi

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

var firstEmitter, secondEmitter = effects.GetAssetAddress(1), effects.GetAssetAddress(2)

func getTopic(number byte) common.Hash { return common.Hash{31: number} }

// addEvents appends a payment of sender with one event for each party, as its second topic.
func (n *testNode) addEvents(emitter common.Address, parties ...byte) {
	result := &effects.Effects{Sender: sender, FeePayer: sender}
	for _, payment := range chain.IteratePayments(n.branch.Entries[len(n.branch.Entries)-1-int(n.branch.Head().Offset):]) {
		if n.branch.Head().Kind != chain.KindSeal {
			result.FirstLogIndex += uint32(payment.Effects.CountLogs())
		}
	}
	for _, party := range parties {
		result.Events = append(result.Events, effects.Event{Address: emitter, Topics: []common.Hash{{0xee}, getTopic(party)}})
	}
	raw := fmt.Appendf([]byte{0x7f}, "payment %d", len(n.branch.Entries))
	n.branch.AddPayments(&chain.Payment{Raw: raw, Hash: chain.ComputeKeccak(raw), Sender: sender, Effects: result})
}

// describeLogs returns the block, the payment's index, the log's index and the party of each log.
func describeLogs(logs ...types.Log) (descriptions []string) {
	for _, log := range logs {
		descriptions = append(descriptions, fmt.Sprint(log.BlockNumber, log.TxIndex, log.Index, log.Topics[1][31]))
	}
	return descriptions
}

// Blocks 1 and 2 are outside the view, so a filter with parties reads their listings, and any other scans them.
func TestLogsAreTheSameFromListingsScansAndIndexes(t *testing.T) {
	chainfixture.RunFromVersion2(t, checkLogsAreTheSameFromListingsScansAndIndexes)
}

func checkLogsAreTheSameFromListingsScansAndIndexes(t *testing.T, version chain.ProtocolVersion) {
	node := startNodeOfVersion(t, version)
	for block := 1; block <= 6; block++ {
		if block != 2 {
			node.addEvents(firstEmitter, 1, 2)
			node.addEvents(secondEmitter, 2, 3)
		}
		node.branch.Seal()
	}
	node.publish()
	query := func(filter ethereum.FilterQuery) []string {
		logs, err := node.getEthereumClient().FilterLogs(t.Context(), filter)
		require.NoError(t, err)
		return describeLogs(logs...)
	}
	inEachBlock := func(suffixes ...string) (expected []string) {
		for _, block := range []int{1, 3, 4, 5, 6} {
			for _, suffix := range suffixes {
				expected = append(expected, fmt.Sprint(block, " ", suffix))
			}
		}
		return expected
	}
	require.Equal(t, inEachBlock("0 0 1", "0 1 2", "1 2 2", "1 3 3"), query(ethereum.FilterQuery{}))
	require.Equal(t, inEachBlock("1 2 2", "1 3 3"), query(ethereum.FilterQuery{Addresses: []common.Address{secondEmitter}}))
	parties := [][]common.Hash{nil, {getTopic(3), getTopic(1), getTopic(3)}}
	require.Equal(t, inEachBlock("0 0 1", "1 3 3"), query(ethereum.FilterQuery{Topics: parties}))
	require.Equal(t, inEachBlock("0 0 1"), query(ethereum.FilterQuery{Topics: parties, Addresses: []common.Address{firstEmitter}}))
	require.Equal(t, []string{"1 0 0 1", "1 1 3 3"}, query(ethereum.FilterQuery{Topics: parties, ToBlock: toBig(2)}))
	hash := node.branch.Blocks[3].SealEntry().Seal().BlockHash
	require.Equal(t, []string{"3 0 0 1", "3 1 3 3"}, query(ethereum.FilterQuery{Topics: parties, BlockHash: &hash}))
	require.Empty(t, query(ethereum.FilterQuery{Topics: [][]common.Hash{nil, nil, nil}}))

	node.requireCallError(jsonrpc.CodeInvalidInput, "ends after the latest block", "eth_getLogs", map[string]any{"toBlock": "0x7"})
	node.requireCallError(jsonrpc.CodeInvalidParams, "fromBlock 3 is after toBlock 2", "eth_getLogs",
		map[string]any{"fromBlock": "0x3", "toBlock": "0x2"})
	// No answer may omit the logs of a pruned block.
	node.Prune(3)
	node.oldestListedBlock.Store(3)
	for _, topics := range []any{nil, parties} {
		node.requireCallError(jsonrpc.CodeNotFound, "pruned", "eth_getLogs", map[string]any{"fromBlock": "0x1", "topics": topics})
	}
}

func TestRangeWithTooManyLogsNamesAShorterOne(t *testing.T) {
	chainfixture.RunFromVersion2(t, checkRangeWithTooManyLogsNamesAShorterOne)
}

func checkRangeWithTooManyLogsNamesAShorterOne(t *testing.T, version chain.ProtocolVersion) {
	const logsPerPayment = 1000
	node := startNodeOfVersion(t, version)
	for _, logCount := range []int{logsPerPayment, maxLogCount + logsPerPayment} {
		for range logCount / logsPerPayment {
			node.addEvents(firstEmitter, make([]byte, logsPerPayment)...)
		}
		node.branch.Seal()
	}
	node.publish()
	node.requireCallError(jsonrpc.CodeInvalidParams, "more than 10000 results. Try with this block range [0x1, 0x1]",
		"eth_getLogs", map[string]any{"fromBlock": "0x1"})
	require.Len(t, node.call("eth_getLogs", map[string]any{"fromBlock": "0x2"}).Array(), maxLogCount+logsPerPayment)
}

func TestScanOfTooManyBlocksIsRefusedBeforeAnyRead(t *testing.T) {
	chainfixture.RunFromVersion2(t, checkScanOfTooManyBlocksIsRefusedBeforeAnyRead)
}

func checkScanOfTooManyBlocksIsRefusedBeforeAnyRead(t *testing.T, version chain.ProtocolVersion) {
	node := startNodeOfVersion(t, version)
	node.branch.SealUntil(maxScannedBlockCount + 2)
	node.publish()
	node.requireCallError(jsonrpc.CodeInvalidParams, fmt.Sprintf("[0x0, %#x]", maxScannedBlockCount-1),
		"eth_getLogs", map[string]any{"fromBlock": "0x0"})
	filter := map[string]any{"fromBlock": "0x0", "toBlock": hexutil.Uint64(maxScannedBlockCount - 1)}
	require.Equal(t, "[]", node.call("eth_getLogs", filter).Raw)
	require.Zero(t, node.blockReads.Load(), "a block without logs is not read")
}

func TestLogsSubscriptionHasEachFinalLogOnce(t *testing.T) {
	chainfixture.RunFromVersion2(t, checkLogsSubscriptionHasEachFinalLogOnce)
}

func checkLogsSubscriptionHasEachFinalLogOnce(t *testing.T, version chain.ProtocolVersion) {
	node := startNodeOfVersion(t, version)
	logs := make(chan types.Log, 8)
	filter := ethereum.FilterQuery{Topics: [][]common.Hash{nil, {getTopic(2)}}}
	subscription, err := node.getEthereumClient().SubscribeFilterLogs(t.Context(), filter, logs)
	require.NoError(t, err)
	defer subscription.Unsubscribe()
	for range 2 {
		node.addEvents(firstEmitter, 1, 2)
		node.publish()
		node.branch.Seal()
	}
	node.publish()
	for _, expected := range []string{"1 0 1 2", "2 0 1 2"} {
		select {
		case log := <-logs:
			require.Equal(t, []string{expected}, describeLogs(log))
		case <-time.After(time.Minute):
			t.Fatal("no notification of", expected)
		}
	}
}

func FuzzParseTopics(f *testing.F) {
	f.Add(`[null,["` + getTopic(1).Hex() + `",null],"` + getTopic(2).Hex() + `"]`)
	f.Add(`[[],[],[],[],[]]`)
	f.Fuzz(func(t *testing.T, text string) {
		filter := &logFilter{grant: access.Unrestricted}
		if gjson.Valid(text) && filter.parseTopics(gjson.Parse(text)) == nil {
			require.LessOrEqual(t, len(filter.topics), maxTopicCount)
			require.LessOrEqual(t, len(filter.selectParties()), maxListedPartyCount)
			filter.matches(effects.Log{})
		}
	})
}

func TestLogsSubscriptionThatStartsInABriefOutageOmitsNoBlock(t *testing.T) {
	chainfixture.RunFromVersion2(t, checkLogsSubscriptionThatStartsInABriefOutageOmitsNoBlock)
}

func checkLogsSubscriptionThatStartsInABriefOutageOmitsNoBlock(t *testing.T, version chain.ProtocolVersion) {
	node := startNodeOfVersion(t, version)
	node.SetFreshness(chainview.Freshness{Recent: true})
	logs := make(chan types.Log, 8)
	subscription, err := node.getEthereumClient().SubscribeFilterLogs(t.Context(), ethereum.FilterQuery{}, logs)
	require.NoError(t, err)
	defer subscription.Unsubscribe()
	for range 3 {
		node.addEvents(firstEmitter, 1)
		node.branch.Seal()
	}
	node.publish()
	node.SetFreshness(chainfixture.Fresh)
	node.addEvents(firstEmitter, 1)
	node.branch.Seal()
	node.publish()
	for block := range uint64(4) {
		require.Equal(t, block+1, (<-logs).BlockNumber)
	}
}

// Such a node cannot tell the blocks before the subscription from those after it.
func TestLogsSubscriptionIsRefusedOnAnOldView(t *testing.T) {
	chainfixture.RunFromVersion2(t, checkLogsSubscriptionIsRefusedOnAnOldView)
}

func checkLogsSubscriptionIsRefusedOnAnOldView(t *testing.T, version chain.ProtocolVersion) {
	node := startNodeOfVersion(t, version)
	for _, freshness := range []chainview.Freshness{{}, {Provisional: true, Recent: true, Behind: true}} {
		node.SetFreshness(freshness)
		node.requireCallError(jsonrpc.CodeUnavailable, "stale", "eth_subscribe", "logs", map[string]any{})
	}
}
