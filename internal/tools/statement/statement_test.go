package statement

import (
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"math/big"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
)

const (
	modelHeight      = 1500
	modelGenesisTime = 1_000_000
	// The fee account and the base fee change at feeChangeBlock.
	feeChangeBlock = 1100
)

// The first two are the fee accounts, and only the third is funded in the genesis.
var modelAddresses = []common.Address{{1}, {2}, {3}, {4}}

// modelChain answers calls from random payments, and knows the balances after every block.
type modelChain struct {
	headers        []header
	payments       []client.Payment
	balances       [][4]int64
	oldestBlock    uint64
	staleReadCount int
	// isProducerDown makes the reads of pruned blocks time out, as a client's retries of -32005 do.
	isProducerDown bool
	// maxTimelyLimit, unless it is 0, makes larger pages time out, as on a slow link.
	maxTimelyLimit int
}

func newModelChain() *modelChain {
	random, balances := rand.New(rand.NewPCG(1, 2)), [4]int64{2: 1e12}
	c := &modelChain{headers: []header{{Timestamp: modelGenesisTime}}, balances: [][4]int64{balances}}
	for number := uint64(1); number <= modelHeight; number++ {
		collector := int(number / feeChangeBlock)
		baseFee := int64(3 + 4*collector)
		block := header{
			Number: hexutil.Uint64(number), Timestamp: hexutil.Uint64(modelGenesisTime + 10*number),
			Miner: modelAddresses[collector], BaseFeePerGas: hexutil.Big(*big.NewInt(baseFee)),
		}
		for range random.IntN(6) {
			from, to, gas := random.IntN(4), random.IntN(4), 21+random.Int64N(5)
			if fee := gas * baseFee; balances[from] > fee {
				value := random.Int64N(balances[from] - fee + 1)
				balances[from] -= value + fee
				balances[to] += value
				balances[collector] += fee
				block.GasUsed += hexutil.Uint64(gas)
				c.payments = append(c.payments, client.Payment{
					From: modelAddresses[from], To: modelAddresses[to], Value: big.NewInt(value), Fee: big.NewInt(fee),
					Time: block.getTime(), Position: client.Position{BlockNumber: number},
				})
			}
		}
		c.headers, c.balances = append(c.headers, block), append(c.balances, balances)
	}
	return c
}

func (c *modelChain) Call(_ context.Context, result any, method string, params ...any) error {
	var pruned error = &client.Error{Code: client.CodeExpired, Message: "pruned"}
	if c.isProducerDown {
		pruned = context.DeadlineExceeded
	}
	switch method {
	case "eth_getHeaderByNumber":
		number, err := hexutil.DecodeUint64(params[0].(string))
		if err != nil {
			number = modelHeight
		} else if number > 0 && number < c.oldestBlock {
			return pruned
		}
		*result.(**header) = &c.headers[number]
	case "eth_getBalance":
		if c.staleReadCount--; c.staleReadCount >= 0 {
			return context.DeadlineExceeded
		}
		result.(*hexutil.Big).ToInt().SetInt64(c.balances[params[1].(hexutil.Uint64)][params[0].(common.Address)[0]-1])
	default:
		options, page := params[1].(map[string]any), result.(*client.PaymentPage)
		limit := options["limit"].(int)
		if c.maxTimelyLimit > 0 && limit > c.maxTimelyLimit {
			return context.DeadlineExceeded
		}
		cursor, _ := options["cursor"].(string)
		for index, _ := strconv.Atoi(cursor); index < len(c.payments) && !page.HasMore; index++ {
			payment := c.payments[index]
			number := hexutil.Uint64(payment.BlockNumber)
			if payment.From != params[0] && payment.To != params[0] || number < options["fromBlock"].(hexutil.Uint64) || number > options["toBlock"].(hexutil.Uint64) {
				continue
			} else if payment.BlockNumber < c.oldestBlock {
				return pruned
			}
			page.Payments, page.Cursor = append(page.Payments, payment), strconv.Itoa(index+1)
			page.HasMore = len(page.Payments) == limit
		}
	}
	return nil
}

func getModelTime(seconds int64) time.Time { return time.Unix(modelGenesisTime+seconds, 0) }

func TestBalancesMatchTheLedgerAcrossAChangeOfTheFee(t *testing.T) {
	chain := newModelChain()
	for _, test := range []struct {
		period                   Period
		first, last, oldestBlock uint64
	}{
		{Period{}, 1, modelHeight, 0},
		{Period{FirstBlock: 7, LastBlock: new(uint64(7))}, 7, 7, 0},
		{Period{FirstBlock: 1000, LastBlock: new(uint64(1200))}, 1000, 1200, 1000},
		{Period{Start: getModelTime(9000), End: getModelTime(12000)}, 900, 1199, 899},
		{Period{Start: getModelTime(-5), End: getModelTime(1e6)}, 1, modelHeight, 0},
		{Period{Start: getModelTime(51), End: getModelTime(59)}, 6, 5, 0},
	} {
		for index, address := range modelAddresses {
			chain.oldestBlock, chain.staleReadCount = test.oldestBlock, 2
			var output strings.Builder
			summary, err := Write(t.Context(), chain, address, client.NativeAsset, test.period, &output)
			require.NoError(t, err)
			require.Equal(t, []uint64{test.first, test.last}, []uint64{summary.FirstBlock, summary.LastBlock})
			rows, err := csv.NewReader(strings.NewReader(output.String())).ReadAll()
			require.NoError(t, err)
			require.Equal(t, []string{kindOpening, kindClosing}, []string{rows[1][0], rows[len(rows)-1][0]})
			lastBalances := map[string]string{}
			for _, row := range rows[1:] {
				lastBalances[row[2]] = row[9]
			}
			for block, balance := range lastBalances {
				number, _ := strconv.Atoi(block)
				require.Equal(t, fmt.Sprint(chain.balances[number][index]), balance, "address %d, block %d", index, number)
			}
		}
	}
}

func TestPagesShrinkOnASlowLink(t *testing.T) {
	chain := newModelChain()
	var outputs [2]strings.Builder
	for index := range outputs {
		chain.maxTimelyLimit = 8 * index
		_, err := Write(t.Context(), chain, modelAddresses[3], client.NativeAsset, Period{}, &outputs[index])
		require.NoError(t, err)
	}
	require.Equal(t, outputs[0].String(), outputs[1].String())
}

func TestRetainedRangeNeedsNoAnswerAboutPrunedBlocks(t *testing.T) {
	chain := newModelChain()
	chain.oldestBlock = 899
	for _, period := range []Period{{FirstBlock: 900}, {Start: getModelTime(9000), End: getModelTime(12000)}} {
		var outputs [2]strings.Builder
		for index := range outputs {
			chain.isProducerDown = index == 1
			_, err := Write(t.Context(), chain, modelAddresses[2], client.NativeAsset, period, &outputs[index])
			require.NoError(t, err)
		}
		require.Equal(t, outputs[0].String(), outputs[1].String())
	}
	_, err := Write(t.Context(), chain, modelAddresses[2], client.NativeAsset, Period{Start: getModelTime(500)}, io.Discard)
	require.ErrorIs(t, err, context.DeadlineExceeded, "an unread block must not shorten the range")
}

func TestImpossibleRangesAreRefused(t *testing.T) {
	chain := newModelChain()
	chain.oldestBlock = 100
	for _, test := range []struct {
		period   Period
		expected string
	}{
		{Period{}, "needs pruned history"},
		{Period{FirstBlock: 99}, "needs pruned history"},
		{Period{Start: getModelTime(500)}, "needs pruned history"},
		{Period{LastBlock: new(uint64(modelHeight + 1))}, "not final yet"},
		{Period{FirstBlock: 201, LastBlock: new(uint64(200))}, "after its end"},
		{Period{Start: getModelTime(3000), End: getModelTime(2000)}, "after its end"},
		{Period{Start: getModelTime(1e6)}, "after the newest final block"},
	} {
		var output strings.Builder
		_, err := Write(t.Context(), chain, modelAddresses[0], client.NativeAsset, test.period, &output)
		require.ErrorContains(t, err, test.expected)
		require.Empty(t, output.String())
	}
}

func TestWrongPaymentFailsTheReconciliation(t *testing.T) {
	chain := newModelChain()
	chain.payments[0].From, chain.payments[0].To, chain.payments[0].Value = modelAddresses[2], modelAddresses[3], big.NewInt(1e15)
	_, err := Write(t.Context(), chain, modelAddresses[3], client.NativeAsset, Period{}, io.Discard)
	require.ErrorContains(t, err, "does not reconcile")
}

func TestMemosStayText(t *testing.T) {
	for memo, expected := range map[string]string{
		"": "", "=1+1": "'=1+1", "007": "'007", "a\r\n=b\t+c": "'a  =b +c", `a; b;=c; "@d`: `'a; b;'=c;' "@d`, "café\xff": "'café\ufffd",
	} {
		require.Equal(t, expected, formatMemo([]byte(memo)))
	}
}
